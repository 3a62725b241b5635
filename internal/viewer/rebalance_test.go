package viewer

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func acceptAll(*admission.Session) bool { return true }

// runWithMoveRequests lets every edge ask all of its sessions to rebalance, once a second.
func (s *simulation) runWithMoveRequests(duration time.Duration) {
	for range duration / second {
		for _, edge := range s.edges {
			edge.shared.Ledger.RequestMoves(1, acceptAll, acceptAll)
		}
		s.runFor(second)
	}
}

func TestRebalancingMovesAreRareAndCauseNoStall(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		// A transfer of the highest rendition that this link carries takes most of a segment duration.
		s.setLink(createLinkClass(1.5e6+3e6*s.random.Float64(), 80*millisecond, 0))
		s.start()
		s.runFor(10 * second)
		s.runWithMoveRequests(100 * second)
		moves := s.listEvents(EventAttached)[1:]
		if len(moves) < 2 || s.getTotalStall() != 0 {
			t.Errorf("seed %d: %d moves and a stall of %v, expected at least 2 and none", seed, len(moves), s.getTotalStall())
		}
		for index := 1; index < len(moves); index++ {
			if interval := moves[index].Time - moves[index-1].Time; interval < rebalanceInterval {
				t.Errorf("seed %d: moves are %v apart, expected at least %v", seed, interval, rebalanceInterval)
			}
		}
		s.finish()
	}
}

func TestRebalancingMoveIsDroppedIfTheRenditionRisesMeanwhile(t *testing.T) {
	t.Parallel()
	for increase, expectedCount := range map[int64]int{0: 2, 1: 1} {
		s := newSimulation(t, 1)
		s.start()
		s.runFor(10 * second)
		s.edges[0].shared.Ledger.RequestMoves(1, acceptAll, acceptAll)
		for endTime := s.now + 4*second; s.viewer.phase != phaseJoining && s.now < endTime; {
			s.runFor(millisecond)
		}
		p, transfers := &s.viewer.playhead, s.viewer.session.transfers
		oldest := slices.MinFunc(transfers[:], func(a, b transfer) int { return cmp.Compare(a.sequence, b.sequence) })
		s.viewer.handleAnnouncement(s.now, &wire.Announcement{
			Transfer: oldest.id + wire.TransferSlotCount, Sequence: p.nextSequence + wire.TransferSlotCount, Bitrate: p.bitrate + increase,
		})
		s.runFor(second)
		s.expectCounts(map[EventKind]int{EventAttached: expectedCount})
	}
}
