package viewer

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// measureFailoverAfterOutages returns the longest time from an edge's death to the next segment, over all phases of a segment.
// The edge dies 2 s after the last of five outages of the viewer's link.
func measureFailoverAfterOutages(t *testing.T, resetsBudget bool) (longestDelay time.Duration) {
	for phase := time.Duration(0); phase < segmentDuration; phase += 97 * millisecond {
		s := newSimulation(t, uint64(phase))
		s.start()
		s.runFor(6*second + phase)
		for range 5 {
			s.setLink(createLinkClass(20e6, 40*millisecond, 1))
			s.runFor(1500 * millisecond)
			s.setLink(createLinkClass(20e6, 40*millisecond, 0))
			s.runFor(500 * millisecond)
		}
		s.runFor(1500 * millisecond)
		if resetsBudget {
			s.viewer.retries = retryBudget{}
		}
		faultTime, deadPeer := s.now, s.getLastEvent(EventAttached).Edge
		for _, edge := range s.edges {
			edge.isDead = edge.peer == deadPeer
		}
		delay := 20 * second
		s.runFor(delay)
		for _, event := range s.listEvents(EventSegment) {
			if event.Time > faultTime && event.Edge != deadPeer {
				delay = min(delay, event.Time-faultTime)
			}
		}
		t.Logf("resetsBudget %t, phase %s: resumed after %s", resetsBudget, phase, delay)
		longestDelay = max(longestDelay, delay)
	}
	return longestDelay
}

func TestFailoverAfterRepeatedOutagesMeetsResumeTimeout(t *testing.T) {
	t.Parallel()
	if delay := measureFailoverAfterOutages(t, true); delay > resumeTimeout {
		t.Errorf("with a reset retryBudget, the failover took %s, expected at most %s", delay, resumeTimeout)
	}
	testutil.ExpectFailure(t, "retry-budget-delays-failover", `the failover took`, func() error {
		if delay := measureFailoverAfterOutages(t, false); delay > resumeTimeout {
			return fmt.Errorf("the failover took %s, expected at most %s", delay, resumeTimeout)
		}
		return nil
	})
}
