package viewer

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestViewerWhoseEdgesLackTheStreamStaysWithinLagLimit(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.runWithoutTimeline(20*second, false)
	testutil.ExpectFailure(t, "frozen-viewer-does-not-jump", `over the lag limit`, func() error {
		if excess := s.getLongestLagExcess(0, 0); excess > second {
			return fmt.Errorf("the viewer was over the lag limit for %s of a 20s outage", excess)
		}
		return nil
	})
}

func TestViewerSkipsOnceAfterLongOutage(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "second-skip-after-long-outage", `has 2 skips`, func() error {
		for seed := range uint64(30) {
			s := newSimulation(t, seed)
			s.start()
			s.runFor(5 * second)
			s.resumeAfterOutage(15*second + s.drawDuration(segmentDuration))
			if skipCount := len(s.listEvents(EventSkip)); skipCount != 1 {
				return fmt.Errorf("seed %d has %d skips after an outage of 15 s, expected 1", seed, skipCount)
			}
		}
		return nil
	})
}

func TestNewViewerOfPartsPlaysThroughALateSave(t *testing.T) {
	t.Parallel()
	const lateSequence = 53
	measureStall := func(playsParts bool) (total time.Duration) {
		for phase := time.Duration(0); phase < segmentDuration; phase += 100 * millisecond {
			s := newSimulation(t, 1)
			s.config.PlaysParts, s.now = playsParts, s.now+phase
			s.getSaveTime = func(sequence uint64) time.Duration {
				if sequence == lateSequence {
					return (lateSequence+1)*segmentDuration - 100*millisecond
				}
				return time.Duration(sequence) * segmentDuration
			}
			s.start()
			s.runFor(12 * second)
			total += s.getTotalStall()
		}
		return total
	}
	if stall := measureStall(false); stall > 0 {
		t.Fatalf("viewers of whole segments stalled for %s, expected 0", stall)
	}
	testutil.ExpectFailure(t, "new-viewer-of-parts-freezes", `stalled \d+ viewers of parts`, func() error {
		if stall := measureStall(true); stall > 0 {
			return fmt.Errorf("a save that is 1.9s late stalled 20 viewers of parts for %s in total", stall)
		}
		return nil
	})
}

func TestFailoverOnALongPathStaysWithinLagLimit(t *testing.T) {
	t.Parallel()
	measureExcess := func(seed uint64, killsEdge bool) time.Duration {
		s := newSimulation(t, seed)
		s.setLink(createLinkClass(700e3, 600*millisecond, 0.08))
		s.start()
		s.runFor(10*second + s.drawDuration(segmentDuration))
		s.edges[s.getLastEvent(EventAttached).Edge-1].isDead = killsEdge
		s.runFor(15 * second)
		attachTime := s.getLastEvent(EventAttached).Time
		return s.getLongestLagExcess(attachTime, attachTime)
	}
	testutil.ExpectFailure(t, "lag-after-failover-on-long-path", `over the lag limit`, func() error {
		const maxExcess = 500 * millisecond
		for seed := range uint64(200) {
			if excess := measureExcess(seed, true); excess > maxExcess && measureExcess(seed, false) <= maxExcess {
				return fmt.Errorf("seed %d: over the lag limit for %s after the attach, expected at most %s", seed, excess, maxExcess)
			}
		}
		return nil
	})
}
