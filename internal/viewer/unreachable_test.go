package viewer

import (
	"testing"
	"time"
)

func TestFailoverOnAStreamReportsUnreachableOnlyWithoutAnEdge(t *testing.T) {
	t.Parallel()
	for deadCount, isExpected := range map[int]bool{1: false, 3: true} {
		s := newSimulation(t, 1)
		s.start()
		s.viewer.ChangePath(s.now, true)
		s.runFor(8 * second)
		for _, edge := range s.edges[:deadCount] {
			edge.isDead = true
		}
		s.runFor(7 * second)
		if events := s.listEvents(EventUnreachable); (len(events) > 0) != isExpected || (len(s.listEvents(EventAttached)) == 1) != isExpected {
			t.Errorf("%d of 3 edges are dead: got %d events of kind EventUnreachable, and the attachments%s", deadCount, len(events), formatEvents(s.listEvents(EventAttached)))
		}
		s.finish()
	}
}

func TestFailoverPastASecondDeadEdgeReportsNoUnreachable(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{300 * millisecond, 600 * millisecond} {
		for _, isRegionDead := range []bool{false, true} {
			s := newSimulation(t, 1)
			s.setLink(createLinkClass(20e6, roundTrip, 0))
			s.start()
			s.runFor(8 * second)
			s.edges[0].isDead, s.edges[1].isDead, s.steering[0].isDead, s.steering[1].isDead = true, true, isRegionDead, isRegionDead
			s.runFor(12 * second)
			s.expectCounts(map[EventKind]int{EventAttached: 2})
			if events := s.listEvents(EventUnreachable); len(events) > 0 {
				t.Errorf("roundTrip %s, isRegionDead %t: got%s\nexpected no EventUnreachable, because edge 3 works", roundTrip, isRegionDead, formatEvents(events))
			}
		}
	}
}
