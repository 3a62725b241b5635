package viewer

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReplayFromAFutureDateWaitsForIt(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.config.StartTime = testEpoch.Add(startTime + 13*second)
		s.start()
		s.runFor(25 * second)
		const expectedSequence = uint64((startTime+13*second)/segmentDuration) + 1
		for _, kind := range []EventKind{EventSegment, EventPart} {
			if events := s.listEvents(kind); len(events) > 0 && events[0].Sequence != expectedSequence {
				t.Errorf("expected the segment %d first, got%s", expectedSequence, formatEvents(events))
			}
		}
		if len(s.listEvents(EventSegment)) < 4 || s.getTotalStall() > 0 {
			t.Errorf("expected smooth playback, got%s", formatEvents(s.events))
		}
		notices := s.listEvents(EventStreamLate)
		if len(notices) == 0 || notices[0].Time > startTime+5*second {
			t.Errorf("expected a notice within 5 s, got%s", formatEvents(s.events))
		}
		for _, notice := range notices {
			if !errors.Is(notice.Err, ErrSourceLate) || notice.Sequence > expectedSequence {
				t.Errorf("expected notices only with ErrSourceLate and before the first segment, got %+v", notice)
			}
		}
		s.finish()
	})
}

func TestReplayFromTheNextSegmentsDateHasNoNotice(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(_ *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.config.StartTime = testEpoch.Add(startTime)
		s.start()
		s.runFor(15 * second)
		s.expectCounts(map[EventKind]int{EventStreamLate: 0})
		s.finish()
	})
}

func TestSegmentStatesItsDistanceToTheLivePoint(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.config.ReplayOffset = 10*segmentDuration - second
		s.start()
		s.runFor(3 * second)
		if segments := s.listEvents(EventSegment); len(segments) == 0 || segments[0].LiveDistance != 10*segmentDuration {
			t.Errorf("expected a first segment %s before the live point, got %+v", 10*segmentDuration, segments[:min(1, len(segments))])
		}
		s.finish()
	})
}

func TestDistanceToTheLivePointExcludesTheEndOfAStream(t *testing.T) {
	t.Parallel()
	var p playhead
	p.live.observeStatus(0, 0, &wire.Status{NewestSequence: 21, NewestEnd: 40*second + media.EndDuration, TargetDuration: 2 * second, Ended: true})
	if event := p.describeSegment(&wire.Announcement{Sequence: 15, Start: 28 * second, Duration: 2 * second}); event.LiveDistance != 12*second {
		t.Errorf("LiveDistance is %s, expected 12s", event.LiveDistance)
	}
}

func TestReplayThatBeginsInAGapStartsAtOnce(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.isGap = func(sequence uint64) bool { return sequence >= 10 && sequence < 25 }
		s.config.StartSequence = 11
		s.start()
		s.runFor(10 * second)
		s.expectCounts(map[EventKind]int{EventSkip: 14})
		if segments := s.listEvents(EventSegment); len(segments) == 0 || segments[0].Sequence != 25 || segments[0].PlayAt > startTime+2*second || s.getTotalStall() > 0 {
			t.Errorf("expected the segment 25 to play within 2 s, got%s", formatEvents(s.events))
		}
		s.finish()
	})
}

func TestReturnToLiveDeliversTheSkippedTags(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.getTags = func(sequence uint64) string { return fmt.Sprintf("#CUE:%d\n", sequence) }
		s.config.ReplayOffset = 80 * second
		s.start()
		s.runFor(7 * second)
		s.viewer.ReturnToLive(s.now)
		s.runFor(20 * second)
		testutil.RequireSuccess(t, s.checkSkippedTags())
		s.finish()
	})
}
