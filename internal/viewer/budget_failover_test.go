package viewer

import (
	"testing"
	"time"
)

// measureFailoverAfterOutages returns the longest time from an edge's death to the next segment, over all phases of a segment.
// The edge dies 2 s after the last of five outages of the viewer's link.
func measureFailoverAfterOutages(t *testing.T, losesSteering bool) (longestDelay time.Duration) {
	isExhausted := false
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
		isExhausted = isExhausted || s.viewer.retries.getMissCount(s.now) > freeMissCount
		s.steering[0].isDead, s.steering[1].isDead = losesSteering, losesSteering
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
		longestDelay = max(longestDelay, delay)
	}
	if !isExhausted {
		t.Fatalf("in no phase did the outages leave over %d misses", freeMissCount)
	}
	t.Logf("with losesSteering %t, the longest failover took %s", losesSteering, longestDelay)
	return longestDelay
}

func TestFailoverAfterRepeatedOutagesMeetsResumeTimeout(t *testing.T) {
	t.Parallel()
	for _, losesSteering := range []bool{false, true} {
		if delay := measureFailoverAfterOutages(t, losesSteering); delay > resumeTimeout {
			t.Errorf("with losesSteering %t, the failover took %s, expected at most %s", losesSteering, delay, resumeTimeout)
		}
	}
}
