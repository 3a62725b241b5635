package viewer

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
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
	s := newSimulation(t, 1)
	s.setLink(createLinkClass(20e6, 300*millisecond, 0))
	s.start()
	s.runFor(8 * second)
	s.edges[0].isDead, s.edges[1].isDead = true, true
	s.runFor(10 * second)
	s.expectCounts(map[EventKind]int{EventAttached: 2})
	testutil.ExpectFailure(t, "unreachable-in-failover-on-long-path", `no edge answers`, func() error {
		if events := s.listEvents(EventUnreachable); len(events) > 0 {
			return fmt.Errorf("got%s\nexpected no EventUnreachable, because edge 3 works", formatEvents(events))
		}
		return nil
	})
}
