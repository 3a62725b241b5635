package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// An encoder that stops just after a key frame leaves such a segment. A floor that rises with it makes a full edge shed viewers.
func TestSegmentOfOneFrameBarelyMovesTheMeanRate(t *testing.T) {
	t.Parallel()
	const byteRate = 50e3
	segment := NewSegment(&media.Entry{
		Duration: 20 * time.Millisecond, TargetDuration: testSegmentDuration, Renditions: []media.Rendition{{Bitrate: 8 * byteRate, Length: 20e3}},
	}, 0, 0, nil)
	requireAtMost(t, "mean byte rate", segment.meanByteRates[0], 1.01*byteRate)
}

func TestReplayAboveTheNominalBitrateDoesNotStall(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 400e3)
	s.runUntil(2 * time.Minute)
	// An edge knows no predecessor of an older entry, so its mean rate is the nominal one.
	s.channel.bitrates[0] = 250e3
	for index, segment := range s.channel.segments {
		segment.Renditions[0].Bitrate = s.channel.bitrates[0]
		s.channel.segments[index] = NewSegment(segment.Entry, segment.SavedTime, segment.DueTime, nil)
	}
	viewer := s.addViewer(2*time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 2 * time.Minute })
	result := s.measurePlayback(3*time.Minute, viewer)
	requireAtLeast(t, "segments", result.segmentCount, 30)
	requireAtMost(t, "stall ratio", result.stallRatio, 0)
}

func TestReplayCrossesExpiredEntriesFasterThanItMayFetch(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 100e3)
	s.runUntil(5 * time.Minute)
	viewer := s.addViewer(5*time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 5 * time.Minute })
	s.runUntil(5*time.Minute + time.Second)
	s.channel.oldestSequence = 120
	s.runUntil(5*time.Minute + 15*time.Second)
	segments := viewer.listEvents(playout.EventSegment)
	requireAtLeast(t, "newest sequence number", int(segments[len(segments)-1].Sequence), 120)
}

func TestLateFetchLowersRenditionBeforeTheBufferIsUsed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		fetchDelay      time.Duration
		hasSlowViewer   bool
		expectedBitrate float64
	}{
		{"a fetch within the margin keeps the rendition", time.Second, false, 1e6},
		{"the lowest rendition is fetched", time.Minute, false, 100e3},
		{"another viewer's rendition is ready", time.Minute, true, 400e3},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1e9, 10, smallLadder...)
			viewer := s.addViewer(0, newFixedLink(20e6, 0))
			if test.hasSlowViewer {
				s.addViewer(0, newFixedLink(700e3, 0))
			}
			s.runUntil(10 * time.Second)
			s.channel.extraFetchDelays[2] = test.fetchDelay
			s.runUntil(14 * time.Second)
			if measured := s.measurePlayback(30*time.Second, viewer); measured.meanBitrate != test.expectedBitrate {
				t.Errorf("mean bitrate is %v, expected %v", measured.meanBitrate, test.expectedBitrate)
			}
			for _, event := range viewer.listEvents(playout.EventSegment)[2:] {
				requireAtLeast(t, "buffer at the arrival of a segment", event.PlayAt-event.Time, 1500*time.Millisecond)
			}
		})
	}
}

// A viewer leaves an edge that misses a probe and reports a late fetch.
func TestFetchedSegmentThatWaitsForThePacerIsNotLate(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(10 * time.Second)
	s.channel.extraFetchDelays[2] = time.Second
	for len(s.engine.fetchWaiters) == 0 && s.now < simulationStart+15*time.Second {
		s.runUntil(s.now - simulationStart + time.Millisecond)
	}
	waiter := s.engine.fetchWaiters[0]
	wasLate := s.engine.buildStatus(s.now, waiter).Late
	s.shared.Pacer.Charge(s.now, 1.5e9/8)
	s.runUntil(s.now - simulationStart + 1100*time.Millisecond)
	if isLate := s.engine.buildStatus(s.now, waiter).Late; !wasLate || isLate {
		t.Errorf("Late is %t during the fetch and %t after it, expected true and false", wasLate, isLate)
	}
}

func TestOnlyAReplayIsLimitedToWhatTheFeedCarries(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	s.runUntil(time.Minute)
	s.channel.maxFetchBitrate = 400e3
	replay := s.addViewer(time.Minute, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = 40 * time.Second })
	live := s.addViewer(time.Minute, newFixedLink(20e6, 0))
	s.runUntil(70 * time.Second)
	for index, expected := range []float64{400e3, 1e6} {
		if measured := s.measurePlayback(time.Duration(80+10*index)*time.Second, []*testViewer{replay, live}[index]); measured.meanBitrate != expected {
			t.Errorf("viewer %d has the mean bitrate %v, expected %v", index, measured.meanBitrate, expected)
		}
	}
}

func TestSegmentsOf4SecondsArriveWithin5Seconds(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 60e6, 100, 100e3, 600e3)
	s.channel.segmentDuration = 4 * time.Second
	s.runUntil(30 * time.Second)
	viewers := s.addViewers(60, 16*time.Second, newFixedLink(50e6, 0))
	s.runUntil(80 * time.Second)
	for _, viewer := range viewers {
		events := viewer.listEvents(playout.EventSegment)
		for index := 1; index < len(events); index++ {
			requireAtMost(t, "interval between segments", events[index].Time-events[index-1].Time, 5*time.Second)
		}
		requireAtLeast(t, "segment count", len(events), 9)
		requireAtMost(t, "late notices", len(viewer.listEvents(playout.EventStreamLate)), 0)
	}
}
