package hls

import (
	"net/http"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestExtendedTicketKeepsItsSession(t *testing.T) {
	source := feedtest.NewSource()
	source.AppendRandom(testChannel, 400e3)
	edge := startTestEdge(t, source, 100e6)
	text := edge.issueTicket()
	edge.expectStatus(text, "0/live.m3u8", http.StatusOK)
	ticket := testutil.RequireValue(edge.openTicket(text))
	ticket.ExpiresAt = ticket.ExpiresAt.Add(time.Hour)
	edge.expectStatus(hlsformat.SealTicket(edge.cipher, &ticket, ticket.ExpiresAt), "0/live.m3u8", http.StatusOK)
	if edge.options.Ledger.EvictExpired(ticket.GetSessionEndTime().Add(-time.Minute)) {
		t.Error("the session ended with its first ticket")
	}
	if count := edge.arrivalCount.Load(); count != 1 {
		t.Errorf("got %d admissions, expected 1", count)
	}
}
