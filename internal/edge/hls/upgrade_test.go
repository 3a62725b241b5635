package hls

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestPlaylistHasNoDatesForTicketOfVersion1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		// These are the fields that version 1 had.
		oldFields := &auth.Ticket{Session: 1, Channel: testChannel, IssuedAt: time.Now(), Candidates: []wire.EdgeID{primaryID}}
		oldTicket := hlsformat.SealTicket(edge.cipher, oldFields, time.Now().Add(time.Hour))
		for _, ticket := range []string{edge.issueTicket(), oldTicket, edge.issueTicket()} {
			if text := edge.getText(ticket, "0/live.m3u8"); strings.Contains(text, "#EXT-X-PROGRAM-DATE-TIME") == (ticket == oldTicket) {
				t.Errorf("ticket of version 1: %t, and the playlist is:\n%s", ticket == oldTicket, text)
			}
		}
	})
}
