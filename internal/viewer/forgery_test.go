package viewer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// refusalForger answers each join request from its destination's address, without any key.
type refusalForger struct{ *simulation }

func (f refusalForger) SendDatagram(to PeerID, datagram []byte) {
	var responder auth.JoinResponder
	if responder.Parse(slices.Clone(datagram)) == nil {
		f.sendDownstream(to, responder.AppendRefusal(nil, wire.JoinInvalidToken, 0))
	}
	f.simulation.SendDatagram(to, datagram)
}

func TestForgedRefusalDoesNotEndAJoin(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.viewer = testutil.RequireValue(NewViewer(s.config, refusalForger{s}))
	s.viewer.Start(s.now)
	s.runFor(10 * second)
	s.expectCounts(map[EventKind]int{EventFailed: 0, EventAttached: 1})
}

func TestJoinSucceedsIfOnlyOneSteeringNodeKnowsTheKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSimulation(t, seed)
		s.steering[0].refusal = wire.JoinInvalidToken
		s.start()
		s.runFor(2 * second)
		s.expectCounts(map[EventKind]int{EventFailed: 0, EventAttached: 1})
	}
}

func TestAnnouncementOfAJoinReplyOpensNoSession(t *testing.T) {
	t.Parallel()
	s, copyCount := newSimulation(t, 1), 0
	s.config.PlaysParts = true
	s.observeDownstream = func(datagram []byte, arrival time.Duration) {
		var reply wire.JoinReply
		if _, err := reply.Parse(slices.Clone(datagram)); err != nil || len(reply.FirstPart) == 0 {
			return
		}
		for index := range s.edges {
			copyCount++
			s.scheduleEvent(arrival+millisecond, func() { s.viewer.HandleDatagram(s.now, s.edges[index].peer, slices.Clone(reply.FirstPart)) })
		}
	}
	s.start()
	s.runFor(10 * second)
	if copyCount == 0 {
		t.Fatal("no join reply had an Announcement")
	}
	s.expectCounts(map[EventKind]int{EventAttached: 1})
}

// See journal/bug-observer-delays-viewer.md.
func TestForgedSymbolsDoNotDelayAJoin(t *testing.T) {
	t.Parallel()
	segments := joinWithCorruption(t, 2*second).listEvents(EventSegment)
	testutil.ExpectFailure(t, "observer-delays-viewer", "no segment", func() error {
		if len(segments) == 0 || segments[0].Time-startTime > second {
			return errors.New("the viewer has no segment after 1 s")
		}
		return nil
	})
}
