package viewer

import (
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var outageSeedCount = flag.Int("outage-seeds", 200, "the number of seeds of TestViewerResumesAfterFaultsInAnyOrder")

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

// fault is an interval in which one server, or the viewer's link, is down.
type fault struct {
	start, end time.Duration
	setDown    func(isDown bool)
}

// drawFaults takes down the link and most servers at overlapping times, so that they fail and return in every order.
// Half of the edges return without their sessions.
func (s *simulation) drawFaults() (faults []fault) {
	linkClasses := map[bool]*netem.LinkClass{false: createLinkClass(20e6, 40*millisecond, 0), true: createLinkClass(20e6, 40*millisecond, 1)}
	setters := []func(bool){func(isDown bool) { s.setLink(linkClasses[isDown]) }}
	for _, node := range s.steering {
		setters = append(setters, func(isDown bool) { node.isDead = isDown })
	}
	for _, edge := range s.edges {
		losesSessions := s.random.IntN(2) == 0
		setters = append(setters, func(isDown bool) {
			if edge.isDead = isDown; losesSessions && !isDown {
				edge.startEngine()
			}
		})
	}
	spread := s.drawDuration(4 * second)
	for index, setDown := range setters {
		if s.random.IntN(10) > 0 && (index > 0 || s.random.IntN(2) == 0) {
			start := s.now + s.drawDuration(spread+1)
			faults = append(faults, fault{start, start + s.drawDuration(6*second) + time.Duration(s.random.IntN(2))*8*second, setDown})
		}
	}
	return faults
}

// runWithDeadline is runFor, and requires a deadline from which a host can subtract its clock.
func (s *simulation) runWithDeadline(duration time.Duration) {
	s.observeDeadline = func(deadline time.Duration) {
		if deadline > s.now+resumeTimeout || deadline < 0 {
			s.t.Fatalf("at %s, in phase %d, the deadline is %s", s.now, s.viewer.phase, deadline)
		}
	}
	s.runFor(duration)
}

func TestViewerResumesAfterFaultsInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*outageSeedCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed)
			s.config.PlaysParts = seed%2 == 0
			s.start()
			s.viewer.ChangePath(s.now, seed%5 == 0)
			s.runFor(s.drawDuration(8 * second))
			for range 3 {
				endTime := s.now
				for _, fault := range s.drawFaults() {
					s.scheduleEvent(fault.start, func() { fault.setDown(true) })
					s.scheduleEvent(fault.end, func() { fault.setDown(false) })
					endTime = max(endTime, fault.end)
				}
				s.runWithDeadline(endTime - s.now + resumeTimeout)
				if segments := s.listEvents(EventSegment); len(segments) == 0 || segments[len(segments)-1].Time < endTime {
					t.Fatalf("no segment within %s of the last fault's end at %s:%s", resumeTimeout, endTime, formatEvents(s.events[max(0, len(s.events)-12):]))
				}
			}
			s.finish()
		})
	}
}

func TestViewerKeepsTheEdgesOfItsTicketAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, edgeReturns := range []bool{false, true} {
		s := newSimulation(t, 1)
		s.start()
		s.runFor(8 * second)
		for _, node := range s.steering {
			node.isDead = true
		}
		for _, edge := range s.edges {
			edge.isDead = true
		}
		s.runFor(8 * second)
		s.edges[1].isDead = false
		if edgeReturns {
			s.edges[0].startEngine()
			s.edges[0].isDead = false
			s.runWithDeadline(2 * resumeTimeout)
			s.edges[0].isDead = true
		}
		startTime := s.now
		s.runWithDeadline(2 * resumeTimeout)
		if last := s.getLastEvent(EventSegment); last.Time < startTime+resumeTimeout || last.Edge != s.edges[1].peer {
			t.Errorf("edgeReturns %t: the last segment came from edge %d at %s, expected edge 2 until %s", edgeReturns, last.Edge, last.Time, s.now)
		}
		s.finish()
	}
}
