package viewer

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestViewerReturnsToItsEdgeAfterALongOutageOfItsOwnLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s, isEdgeDead := newSimulation(t, seed), seed%4 == 0
		s.start()
		s.runFor(8*second + s.drawDuration(segmentDuration))
		s.setLink(createLinkClass(20e6, 40*millisecond, 1))
		s.edges[0].isDead = isEdgeDead
		duration := 2*second + s.drawDuration(10*second)
		s.runFor(duration)
		s.setLink(createLinkClass(20e6, 40*millisecond, 0))
		endTime := s.now
		s.runFor(4 * second)
		if last := s.getLastEvent(EventSegment); last.Time < endTime || (last.Edge != s.edges[0].peer) != isEdgeDead {
			t.Errorf("seed %d, outage of %s, isEdgeDead %t: the last segment came from edge %d, %s after the outage", seed, duration, isEdgeDead, last.Edge, last.Time-endTime)
		}
		s.finish()
	}
}

func TestLossyViewerStaysOnAHealthyEdge(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// Of the seeds below 300, these have an outage that ends the session or nearly causes a failover.
	for _, seed := range []uint64{2, 100, 129, 137, 149, 179, 186, 208, 217, 233, 248, 260, 271, 283} {
		s, class := newSimulation(t, seed), createLossyLinkClass(0.08)
		class.MeanBurstDuration = second
		s.setLink(class)
		s.start()
		s.runFor(10 * time.Minute)
		if attachments := s.listEvents(EventAttached); slices.ContainsFunc(attachments, func(event Event) bool { return event.Edge != attachments[0].Edge }) {
			t.Errorf("seed %d: the viewer changed its edge:%s", seed, formatEvents(attachments))
		}
	}
}
