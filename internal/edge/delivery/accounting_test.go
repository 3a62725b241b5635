package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

func TestIdleViewersHoldOnlyTheirFloors(t *testing.T) {
	t.Parallel()
	for name, replayOffset := range map[string]time.Duration{"stopped channel": 0, "paused replay": 16 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 10e6, 100, smallLadder...)
			var viewers []*testViewer
			for range 6 {
				viewers = append(viewers, s.addViewer(0, newFixedLink(20e6, 0), func(config *playout.Config) { config.ReplayOffset = replayOffset }))
			}
			setPaused := func(isPaused bool) {
				if s.channel.isPaused = isPaused && replayOffset == 0; replayOffset > 0 {
					for _, viewer := range viewers {
						viewer.SetPaused(s.now, isPaused)
						viewer.armTimer()
					}
				}
			}
			s.runUntil(12 * time.Second)
			setPaused(true)
			s.runUntil(25 * time.Second)
			load := s.shared.Ledger.GetLoad()
			requireAtLeast(t, "viewers", load.ViewerCount, len(viewers))
			requireAtMost(t, "grants and demand", max(load.Granted, load.Demand), load.Floor)
			setPaused(false)
			s.runUntil(36 * time.Second)
			requireAtLeast(t, "bitrate afterwards", s.measurePlayback(42*time.Second, viewers...).meanBitrate, 1e6)
			requireAtLeast(t, "grants afterwards", s.shared.Ledger.GetLoad().Granted, 6e6)
		})
	}
}

func removeLowestRendition(entry *media.Entry) { entry.Renditions[0].Length = 0 }

func TestEdgeWithoutTheLowestRenditionRefusesWhatDoesNotFit(t *testing.T) {
	t.Parallel()
	const fittingCount = 20 // 0.91 * 10e6 / (1.08 * 400e3)
	s := newSimulation(t, 10e6, 1000, smallLadder...)
	viewers := s.addViewers(60, 6*time.Second, newFixedLink(20e6, 0))
	s.runUntil(13 * time.Second)
	s.channel.editEntry = removeLowestRendition
	s.runUntil(15 * time.Second)
	s.channel.editEntry = nil
	s.runUntil(21 * time.Second)
	requireAtMost(t, "departures after one gap", int(s.shared.Ledger.GetLoad().DepartureCount), 0)

	s.channel.editEntry = removeLowestRendition
	s.runUntil(31 * time.Second)
	result := s.measurePlayback(51*time.Second, viewers...)
	requireAtLeast(t, "segments", result.segmentCount, 10*fittingCount)
	for _, viewer := range viewers {
		if len(viewer.listEvents(playout.EventRetryAfter)) == 0 {
			requireAtMost(t, "skips of a viewer that was never refused", len(viewer.listEvents(playout.EventSkip)), 2)
		}
	}
}

func TestMaxBitrateHoldsWhenTheLowestRenditionIsAGap(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, smallLadder...)
	viewer := s.addViewer(0, newFixedLink(20e6, 0), func(config *playout.Config) { config.MaxBitrate = smallLadder[0] })
	s.runUntil(5 * time.Second)
	s.channel.editEntry = removeLowestRendition
	s.runUntil(7 * time.Second)
	s.channel.editEntry = nil
	requireAtMost(t, "mean bitrate", s.measurePlayback(15*time.Second, viewer).meanBitrate, float64(smallLadder[0]))
	requireAtLeast(t, "skips", len(viewer.listEvents(playout.EventSkip)), 1)
	requireContiguous(t, viewer)
}

func TestRebalancingTicketAdmitsByTheViewersOwnDemandOrForAFailover(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		candidates    []wire.EdgeID
		age           time.Duration
		expectedCount int
	}{
		"destination":                  {[]wire.EdgeID{1, 2}, 0, 3},
		"other edge during the move":   {[]wire.EdgeID{2, 1}, 0, 0},
		"other edge after its failure": {[]wire.EdgeID{2, 1}, 10 * time.Second, 10},
	} {
		s := newSimulation(t, 4.5e6, 100, smallLadder...)
		s.editTicket = func(ticket *auth.Ticket) {
			ticket.Reason, ticket.Demand, ticket.Candidates, ticket.IssuedAt = wire.ReasonRebalance, 50e3, test.candidates, ticket.IssuedAt.Add(-test.age)
		}
		s.addViewers(10, 0, newFixedLink(20e6, 0))
		s.runUntil(500 * time.Millisecond)
		if count := s.shared.Ledger.GetLoad().ViewerCount; count != test.expectedCount {
			t.Errorf("%s: admitted %d viewers, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestMoveHoldDoesNotDependOnSteeringsClock(t *testing.T) {
	t.Parallel()
	for reason, expectedHold := range map[wire.JoinReason]time.Duration{wire.ReasonFailover: 4 * time.Second, wire.ReasonRebalance: admission.RebalanceMoveHold} {
		for _, clockOffset := range []time.Duration{-10 * time.Minute, 0, 10 * time.Minute} {
			s := newSimulation(t, 10e6, 1, smallLadder...)
			s.editTicket = func(ticket *auth.Ticket) {
				ticket.Reason, ticket.Candidates, ticket.IssuedAt = reason, []wire.EdgeID{1, 2}, ticket.IssuedAt.Add(clockOffset)
			}
			s.addViewers(1, 0, newFixedLink(20e6, 0))
			s.runUntil(500 * time.Millisecond)
			var holds []time.Duration
			s.shared.Ledger.VisitSessions(func(session *admission.Session) {
				holds = append(holds, session.EarliestMoveTime.Sub(s.shared.getWallTime(s.now)))
			})
			if len(holds) != 1 || holds[0] > expectedHold || holds[0] < expectedHold-500*time.Millisecond {
				t.Errorf("reason %v, clock offset %s: the remaining holds are %v, expected one of %s from the attach", reason, clockOffset, holds, expectedHold)
			}
		}
	}
}

func TestNativeViewerDoesNotTakeTheSlotOfAnInheritedSession(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 10e6, 1, smallLadder...)
	var inherited *admission.Session
	s.shared.PrepareAdmission = func() {
		if inherited == nil {
			inherited = s.shared.Ledger.Open(admission.Request{Viewer: admission.Viewer{Transport: admission.TransportHLS}, Floor: 100e3})
		}
	}
	viewer := s.addViewers(1, time.Second, newFixedLink(20e6, 0))[0]
	s.runUntil(5 * time.Second)
	requireAtLeast(t, "HLS viewers", s.shared.Ledger.GetLoad().TransportViewerCounts[admission.TransportHLS], 1)
	requireAtMost(t, "segments of the native viewer", len(viewer.listEvents(playout.EventSegment)), 0)
}
