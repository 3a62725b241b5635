package delivery

import (
	"testing"
	"time"
)

func TestFetchIsNotLateWhileTheOriginIsSilent(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(10 * time.Second)
	s.channel.extraFetchDelays[2] = time.Second
	for elapsed := 10 * time.Second; len(s.engine.fetchWaiters) == 0 && elapsed < 15*time.Second; elapsed += time.Millisecond {
		s.runUntil(elapsed)
	}
	for _, isStale := range []bool{false, true} {
		s.shared.IsTimelineStale.Store(isStale)
		if isLate := s.engine.buildStatus(s.now, s.engine.fetchWaiters[0]).Late; isLate == isStale {
			t.Errorf("Late is %t while IsTimelineStale is %t", isLate, isStale)
		}
	}
}
