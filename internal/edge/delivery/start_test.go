package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

func TestResumeFarBeyondTheLivePointIsRefused(t *testing.T) {
	const duration = testSegmentDuration
	for name, testCase := range map[string]struct {
		// saveInterval lies between the two newest saves, and lead between the newest segment and the viewer's.
		saveInterval, newestAge, lead time.Duration
		expected                      wire.RefusalReason
	}{
		"within the lead":          {duration, 0, maxResumeLead, 0},
		"edge is cut off":          {duration, time.Hour, time.Hour + maxResumeLead, 0},
		"replaced timeline":        {duration, 0, 2 * maxResumeLead, wire.RefusalOutsideWindow},
		"first save of a backlog":  {time.Hour, 0, time.Hour, wire.RefusalUnavailable},
		"later save of a backlog":  {duration / 10, 0, time.Hour, wire.RefusalUnavailable},
		"cut off within a backlog": {0, time.Minute, time.Hour, wire.RefusalUnavailable},
	} {
		recent := []*Segment{
			{Entry: &media.Entry{Sequence: 1, Duration: duration, TargetDuration: duration}},
			{Entry: &media.Entry{Sequence: 2, Start: duration, Duration: duration, TargetDuration: duration}, SavedTime: testCase.saveInterval},
		}
		now, sequence := testCase.saveInterval+testCase.newestAge, 2+uint64(testCase.lead/duration)
		if actual := checkResumeSequence(now, recent, sequence); actual != testCase.expected {
			t.Errorf("%s: got %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestResumeWithinTheLeadIsAcceptedWithShortSegments(t *testing.T) {
	const duration = testSegmentDuration / 4
	recent := []*Segment{
		{Entry: &media.Entry{Sequence: 1, Duration: duration, TargetDuration: testSegmentDuration}},
		{Entry: &media.Entry{Sequence: 2, Start: duration, Duration: duration, TargetDuration: testSegmentDuration}, SavedTime: duration},
	}
	if reason := checkResumeSequence(duration, recent, 2+uint64(maxResumeLead/duration)); reason != 0 {
		t.Errorf("got the refusal %v, expected none", reason)
	}
}

func TestReplayStartsAtOffsetWithSegmentsLongerThanTheTarget(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 100e3)
	s.channel.editEntry = func(entry *media.Entry) { entry.TargetDuration = testSegmentDuration * 4 / 5 }
	s.runUntil(2 * time.Minute)
	s.channel.oldestSequence = getNewest(s.channel.segments).Sequence - 30
	viewer := s.addViewer(2*time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 28 * testSegmentDuration })
	requireAtLeast(t, "segments", s.measurePlayback(2*time.Minute+5*time.Second, viewer).segmentCount, 1)
}

func TestLiveStartIsInTheNewestStream(t *testing.T) {
	const duration = testSegmentDuration
	recent := []*Segment{
		{Entry: &media.Entry{Sequence: 1, Duration: duration}},
		{Entry: &media.Entry{Sequence: 2, Start: duration, Duration: time.Millisecond, Program: media.Program{IsEnd: true}}},
		{Entry: &media.Entry{Sequence: 3, Start: duration + time.Millisecond, Duration: duration, TargetDuration: duration}},
	}
	if sequence := findLiveStart(0, duration, recent).Sequence; sequence != 3 {
		t.Errorf("the viewer starts at entry %d, expected 3", sequence)
	}
}

func TestReplayAtAnEarlierEndStartsWithTheNextStream(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 100e3)
	const joinTime, distance = time.Minute + testSegmentDuration/2, 10
	s.runUntil(joinTime)
	end := s.channel.segments[len(s.channel.segments)-distance]
	end.IsEnd = true
	viewer := s.addViewer(joinTime, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = distance * testSegmentDuration })
	s.runUntil(joinTime + 5*time.Second)
	index := slices.IndexFunc(viewer.events, func(event playout.Event) bool { return event.Sequence != 0 })
	if index < 0 || viewer.events[index].Sequence != end.Sequence+1 {
		t.Errorf("the replay does not start at entry %d, which follows the end", end.Sequence+1)
	}
}
