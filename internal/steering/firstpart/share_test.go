package firstpart

import (
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

func TestJoinsOfOneAddressLeaveMediaForAnother(t *testing.T) {
	sender, segments := NewSender(pacing.NewPacer(10e6), epoch), listSegments(100_000)
	var output countingOutput
	for index := range 100 {
		sender.Begin(newestDueTime, Request{Tag: [16]byte{byte(index)}, From: request.From}, 1, segments, true).AnswerCopy(newestDueTime, wire.MinJoinSize, &output)
	}
	if output.symbolCount == 0 {
		t.Fatal("the first address got no symbol")
	}
	if !sender.Begin(newestDueTime, Request{From: netip.MustParseAddrPort("192.0.2.1:5000")}, 2, segments, true).HasMedia() {
		t.Errorf("a join gets no first part after another address got %d symbols", output.symbolCount)
	}
}

func TestProofsOfOneAddressLeaveRoomForAnother(t *testing.T) {
	sender, segments := NewSender(pacing.NewPacer(10e6), epoch), listSegments(100_000)
	sender.Begin(newestDueTime, request, 1, segments, true)
	ticket := auth.Ticket{Address: request.From.Addr(), IssuedAt: epoch.Add(newestDueTime)}
	for ; ticket.Session < maxProofCount; ticket.Session++ {
		sender.ConsumeProof(newestDueTime, &ticket, ticket.Address)
	}
	if ticket.Address = netip.MustParseAddr("192.0.2.1"); !sender.ConsumeProof(newestDueTime, &ticket, ticket.Address) {
		t.Errorf("a proof is ignored after %d of another address", maxProofCount)
	}
}
