package hls

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// placementLifetime is about how long steering counts a placement that no load report shows.
const placementLifetime = 2 * loadreport.Interval

// serveMultivariant answers a viewer that the broadcaster's backend has had placed. Steering places it again if the URL is
// used late, so that URLs from a quiet hour cannot herd at kickoff, or if it is a fallback, whose primary has not answered.
// Without an answer from steering, the first placement stands and the edges' admission protects them. A full edge then uses the CDN.
func (h *Handler) serveMultivariant(writer http.ResponseWriter, request *http.Request) error {
	ticket, err := h.openRequestTicket(request)
	// A placed URL begins another session, which the limit may allow.
	if err != nil && !errors.Is(err, wire.DenialSessionLimit) {
		return err
	}
	// The ticket outlasts its token, but only for a session that has begun.
	if time.Now().After(ticket.ExpiresAt) {
		return errExpired
	}
	playlist := hlsformat.ParsePlacedURL(request.PathValue("ticket"), &ticket, request.URL.Query())
	if playlist == nil {
		return errForbidden
	}
	viewerhttp.SetOwner(request, ticket.Subject)
	if playlist.Recent, err = h.store.listRecent(ticket.Channel); err != nil {
		return err
	}
	move := hlsformat.MoveRequest{Ticket: playlist.Ticket, Reason: wire.ReasonJoin, Address: viewerhttp.GetRemoteAddress(request).Addr(), IsReplay: playlist.ReplayOffset > 0}
	if ticket.Candidates[0] != h.options.ID || h.options.Edge.ShouldViewersMove() {
		move.CurrentEdge = ticket.Candidates[0]
	}
	cdns := h.listWorkingCDNs().RankCDNs(ticket.Session)
	if move.CurrentEdge != 0 || time.Since(ticket.IssuedAt) > placementLifetime {
		edges, isRevoked := h.options.Edge.RequestPlacement(request.Context(), h.options.ID, move)
		if isRevoked {
			return errForbidden
		}
		if len(edges) > 0 {
			ticket.Session, ticket.IssuedAt = wire.SessionID(rand.Uint64()), time.Now()
			playlist.IssueTicket(h.options.Edge.GetTicketCipher(), &ticket, edges)
		} else if len(cdns) > 0 && (h.GetStatus().IsFull || h.options.Edge.ShouldViewersMove()) && !h.IsAdmitted(playlist.Ticket) {
			playlist.Edges = nil
		}
	}
	newest := playlist.Recent[len(playlist.Recent)-1]
	playlist.Renditions, playlist.Program = newest.Renditions, newest.Program
	if playlist.ReplayOffset > 0 {
		if err := h.resolvePlacedReplay(request.Context(), playlist, newest); err != nil {
			return err
		}
	}
	if len(cdns) > 0 {
		directory := overflow.FormatDirectory(ticket.Channel, h.options.Timeline.GetStatus().TimelineID)
		playlist.SetCDNs(cdns.RankCDNs(ticket.Session), directory, ticket.GetSessionEndTime())
	}
	playlist.SetPlayer(hlsformat.ClassifyPlayer(request.Header))
	playlist.OfferFirstManifest(request.Host, h.options.Edge.GetViewerAddress)
	playlist.SetHeaders(writer.Header())
	_, _ = writer.Write(viewerhttp.NewText(playlist.Render()).Encode(writer.Header(), request, "")) // an error means that the viewer has disconnected
	return nil
}

// resolvePlacedReplay makes the position of playlist count from newest, the channel's newest entry, and selects its stream.
func (h *Handler) resolvePlacedReplay(ctx context.Context, playlist *hlsformat.Multivariant, newest *media.Entry) error {
	// Without a quorum, every edge lacks the feed and none is leaving for that reason.
	if h.store.mayLackEntries() && (h.options.Edge.ShouldViewersMove() || playlist.LiveEnd > newest.GetEnd()) {
		return feed.ErrUnavailable
	}
	history, err := h.store.listHistory(ctx, newest.Channel)
	if err != nil {
		return err
	}
	playlist.LiveEnd = cmp.Or(playlist.LiveEnd, newest.GetEnd())
	delay := max(0, newest.GetEnd()-playlist.LiveEnd)
	playlist.ReplayOffset, playlist.LiveEnd = playlist.ReplayOffset+delay, playlist.LiveEnd+delay
	playlist.SetReplayStream(history, newest)
	return nil
}

func (h *Handler) serveFirstManifest(writer http.ResponseWriter, request *http.Request) error {
	ticket, err := h.openRequestTicket(request)
	if err != nil {
		return err
	}
	viewerhttp.SetOwner(request, ticket.Subject)
	listed := ticket.Candidates
	hlsformat.ServeFirstManifest(writer, request, listed, h.options.Edge.GetViewerAddress(listed[len(listed)-1]), h.listWorkingCDNs().RankCDNs(ticket.Session), false, func() bool {
		ctx, cancel := context.WithTimeout(request.Context(), hlsformat.FirstManifestTimeout)
		defer cancel()
		return h.peers.waitForCurrentStatus(ctx, listed[0]).Reason == wire.ReasonJoin && ctx.Err() == nil
	})
	return nil
}
