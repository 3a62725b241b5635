package steering

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// maxMoveRequestLength holds the longest ticket.
const maxMoveRequestLength = 4 << 10

// handleHLSMove places an HLS viewer again, for the edge that serves its steering manifest or, with wire.ReasonJoin, its multivariant playlist.
func (s *server) handleHLSMove(writer http.ResponseWriter, request *http.Request) {
	var move hlsformat.MoveRequest
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxMoveRequestLength)).Decode(&move); err != nil {
		http.Error(writer, "move request: "+err.Error(), http.StatusBadRequest)
		return
	}
	now := time.Now()
	ticket, err := hlsformat.OpenTicket(s.getKeys().ticketCipher, move.Ticket, now)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	if move.Reason == wire.ReasonJoin && s.getKeys().verifier.IsKeyRetired(ticket.TokenKeyID) {
		http.Error(writer, "the key of the viewer's token is retired", http.StatusGone)
		return
	}
	join := &wire.JoinRequest{
		Session: ticket.Session, Channel: ticket.Channel, Reason: move.Reason, CurrentEdge: move.CurrentEdge, CurrentBitrate: move.CurrentBitrate,
	}
	if move.Reason != wire.ReasonRebalance && move.CurrentEdge != 0 {
		join.Excluded = []wire.EdgeID{move.CurrentEdge}
	}
	for _, region := range s.env.GetConfig().Regions {
		if wire.ComputeRegionID(region.Name) == ticket.HomeRegion {
			join.RegionHint = region.Name
		}
	}
	handler := joinHandler{server: s, knownNetwork: ticket.Network, isHLSMove: true, isReplay: move.IsReplay}
	handler.placeViewer(now, rand.Uint64(), join, ticket.Subject, cmp.Or(move.Address, ticket.Address))
	if move.Reason == wire.ReasonJoin && len(handler.candidates) > 0 {
		handler.candidates = s.listPathwayEdges(handler.candidates)
	}
	httpcall.WriteJSON(writer, handler.candidates)
}
