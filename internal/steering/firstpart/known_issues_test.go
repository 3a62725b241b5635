package firstpart

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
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
	testutil.ExpectFailure(t, "one-token-uses-media-budget", func() error {
		if !sender.Begin(newestDueTime, Request{From: netip.MustParseAddrPort("192.0.2.1:5000")}, 2, segments, true).HasMedia() {
			return fmt.Errorf("a join gets no first part after another address got %d symbols", output.symbolCount)
		}
		return nil
	})
}
