package steering

import (
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// shouldListFirst reports whether the player of request is Media3, and may begin on the start pathway. Before version 1.10 it
// tries a failed variant again after 60 s, and stops if that address is dead. So the address must last as long as the viewer's
// edge does, unless the application knows its version and has asked for start=steering (journal/hls-join-floor.md).
func (s *startServer) shouldListFirst(request *http.Request, playlist *hlsformat.Multivariant) bool {
	// Without a first manifest here, mustLeaveByError could not tell the players that have Content Steering.
	if !hlsformat.IsMedia3(request.Header) || len(playlist.Edges) < hlsformat.PathwayCount {
		return false
	}
	env := s.server.env
	return request.URL.Query().Get("start") == "steering" ||
		env.GetNode().HasServiceAddress() && (*s.server.configuredPeers.Load())[playlist.Edges[0].ID].Region == env.Region
}

// mustLeaveByError reports whether request is for a playlist of a Media3 that no manifest will move. After a redirect it would reload
// from steering for ever. The first reload comes in the phase of the join, as a manifest's handover does.
func (s *startServer) mustLeaveByError(now time.Time, request *http.Request, ticket *auth.Ticket) bool {
	if request.PathValue("file") != string(hlsformat.LivePlaylist) || !hlsformat.IsMedia3(request.Header) {
		return false
	}
	age, recent := now.Sub(ticket.IssuedAt), s.server.relay.ListRecent(ticket.Channel)
	return age >= hlsformat.StartLifetime || len(recent) > 0 && age >= recent[len(recent)-1].TargetDuration && !s.steered.hasSession(ticket.Session)
}
