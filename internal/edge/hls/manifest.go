package hls

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// A manifest request is held for up to manifestHoldDuration while its answer would not change, and the next follows
	// after manifestTTL. So a player learns of a move within a second, at half the requests of a plain TTL of 2 s.
	// The hold stays below the shortest timeout that the manual recommends.
	manifestHoldDuration = 3 * time.Second
	manifestTTL          = time.Second
	// startTTL follows the first manifest. With the hold of the second, a player stays on the start pathway
	// for 5 s. hls.js may fetch a segment again when its pathway changes, so its buffer should be full by then.
	startTTL = 2 * time.Second
	// maxBackupAttempts bounds the edges that one request tries as a new backup.
	maxBackupAttempts = 3
	// backupLoadFraction of its limits is how full an edge may be to take over a viewer without asking steering.
	backupLoadFraction = 0.9
)

// manifestRequest is one viewer's request for its steering manifest.
type manifestRequest struct {
	*http.Request
	ticket auth.Ticket
	route  hlsformat.Route
	// self is this edge, and backup the edge that serves the next manifest.
	self, backup wire.Candidate
	// hasFailed is set if the viewer moves from an edge that may never answer its open requests.
	hasFailed bool
}

// serveSteeringManifest keeps a player on its primary edge for as long as that serves it, and keeps a
// second edge behind it. It admits nobody: a player stops polling after one refusal.
func (h *Handler) serveSteeringManifest(writer http.ResponseWriter, request *http.Request) (err error) {
	r := &manifestRequest{Request: request, self: wire.Candidate{ID: h.options.ID, HTTPSHost: request.Host}}
	if r.ticket, err = h.openTicket(request.PathValue("ticket")); err != nil {
		return err
	}
	query := request.URL.Query()
	if r.route, err = hlsformat.ParseRoute(request.PathValue("ticket"), query); err != nil {
		return errBadQuery
	}
	if r.route.Secret = r.ticket.Secret; !r.route.ReadPrimary(query) {
		return errForbidden
	}
	viewerhttp.SetOwner(request, r.ticket.Subject)
	// The connection may have carried media, and a manifest must not keep that session admitted.
	h.options.Meter.SetPathObserver(request, nil)
	pathway, isFirst := strings.Trim(query.Get("_HLS_pathway"), `"`), r.route.Primary.ID == 0
	r.backup = r.self
	// A player that meets an error, or ignores a clone, chooses a pathway by itself.
	if id, err := hlsformat.ParsePathwayID(pathway); err == nil && id == r.self.ID {
		r.route.Primary = r.self
	} else if err == nil && slices.Contains(r.ticket.Candidates, id) {
		r.route.Primary = wire.Candidate{ID: id}
	} else if isFirst {
		r.route.Primary.ID = r.ticket.Candidates[0]
	}

	previousID := r.route.Primary.ID
	isStarting, ttl := isFirst && pathway == hlsformat.StartPathwayID, manifestTTL
	if isStarting {
		ttl = startTTL
		h.peers.watchPeer(h.lifetime, r.route.Primary.ID)
	} else {
		h.updateRoute(r, !isFirst)
	}
	if r.backup.ID == r.self.ID {
		h.lastManifestTime.Store(int64(h.options.Edge.GetTime()))
	}
	renditionCount, tracks := media.MaxRenditionCount, []media.Track(nil)
	if recent := h.options.Timeline.ListRecent(r.ticket.Channel); len(recent) > 0 {
		renditionCount, tracks = len(recent[len(recent)-1].Renditions), recent[len(recent)-1].Tracks
	}
	manifest := r.route.BuildManifest(r.backup, r.ticket.Candidates, renditionCount, tracks, ttl)
	manifest.Priority = append(manifest.Priority, h.listFallbacks(r, previousID)...)
	if r.hasFailed && viewerhttp.IsFromScript(request) {
		addInterruptPathway(manifest, r, renditionCount, tracks)
	}
	if isStarting {
		manifest.Priority = slices.Insert(manifest.Priority, 0, hlsformat.StartPathwayID)
	}
	httpcall.WriteJSON(writer, manifest)
	return nil
}

// listFallbacks returns the listed pathways that the route does not use, for a player that ignores clones. Those
// that work come first, beginning with previousID. A reserve is not polled, because every viewer has another one.
func (h *Handler) listFallbacks(r *manifestRequest, previousID wire.EdgeID) []string {
	var working, failed []string
	needsStatus := !slices.Contains(r.ticket.Candidates, r.route.Primary.ID)
	for index, id := range r.ticket.Candidates {
		if id == r.route.Primary.ID || id == r.backup.ID {
			continue
		}
		move, pathwayID := Move{}, hlsformat.FormatPathwayID(id)
		if id == previousID || needsStatus && index < hlsformat.PathwayCount {
			status, _ := h.waitForStatus(r.Context(), id)
			move, _ = status.findMove(r.ticket.Session)
		}
		switch {
		case move.Reason == wire.ReasonFailover || move.Reason == wire.ReasonLeave:
			failed = append(failed, pathwayID)
		case id == previousID:
			working = slices.Insert(working, 0, pathwayID)
		default:
			working = append(working, pathwayID)
		}
	}
	return append(working, failed...)
}

// updateRoute replaces the primary edge if the viewer should move, and the backup if this edge cannot remain it.
func (h *Handler) updateRoute(r *manifestRequest, mayHold bool) {
	holdDuration := time.Duration(0)
	if mayHold {
		holdDuration = manifestHoldDuration
	}
	if r.route.Primary.ID == r.self.ID && !h.options.Edge.ShouldViewersMove() && h.findBackup(r) {
		return
	}
	if move, shouldMove := h.waitForMove(r, holdDuration); shouldMove {
		h.movePrimary(r, move)
	}
	if r.backup.ID == r.self.ID && (r.route.Primary.ID == r.self.ID || h.options.Edge.ShouldViewersMove()) {
		h.findBackup(r)
	}
}

// waitForMove returns when the viewer should leave its primary edge, when this edge is leaving, or after holdDuration.
func (h *Handler) waitForMove(r *manifestRequest, holdDuration time.Duration) (Move, bool) {
	timer := time.NewTimer(holdDuration)
	defer timer.Stop()
	for {
		status, changed := h.waitForStatus(r.Context(), r.route.Primary.ID)
		if move, shouldMove := status.findMove(r.ticket.Session); shouldMove || h.options.Edge.ShouldViewersMove() {
			return move, shouldMove
		}
		select {
		case <-changed:
		case <-timer.C:
			return Move{}, false
		case <-r.Context().Done():
			return Move{}, false
		}
	}
}

// waitForStatus waits for the first poll of an edge. The Status is empty if ctx ends before.
func (h *Handler) waitForStatus(ctx context.Context, id wire.EdgeID) (*Status, <-chan struct{}) {
	for {
		status, changed := h.peers.watchPeer(h.lifetime, id)
		if status != nil {
			return status, changed
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return &Status{}, nil
		}
	}
}

// movePrimary takes the viewer over if its edge has failed it and this one has room, because the player's connection
// is open and steering may be down too. In every other case steering decides. The route stays if nothing has room.
func (h *Handler) movePrimary(r *manifestRequest, move Move) {
	load := h.options.Ledger.GetLoad()
	canTakeOver := move.Reason != wire.ReasonRebalance && r.route.Primary.ID != r.self.ID && !h.options.Edge.ShouldViewersMove()
	hasRoom := float64(load.ViewerCount) < backupLoadFraction*float64(load.MaxViewers) && load.Floor < backupLoadFraction*load.FloorCapacity
	var candidates []wire.Candidate
	if !canTakeOver || !hasRoom {
		candidates = h.options.Edge.RequestPlacement(r.Context(), hlsformat.MoveRequest{
			Ticket: r.route.Ticket, Reason: move.Reason, CurrentEdge: r.route.Primary.ID, CurrentBitrate: move.Bitrate,
		})
	}
	switch {
	case len(candidates) > 0:
		r.route.Primary = candidates[0]
		if len(candidates) > 1 {
			r.backup = candidates[1]
		}
	case canTakeOver:
		r.route.Primary = r.self
	default:
		return
	}
	r.hasFailed = move.Reason == wire.ReasonFailover
	h.metrics.moves.WithLabelValues(move.Reason.String()).Inc()
}

// findBackup sets r.backup to another edge that is ready. Steering is not asked, because a backup carries no media.
func (h *Handler) findBackup(r *manifestRequest) bool {
	attemptCount := 0
	for _, candidate := range h.options.Edge.ListPeers() {
		if candidate.ID == r.route.Primary.ID {
			continue
		}
		// An edge that is known to be down costs no attempt.
		status, _ := h.peers.watchPeer(h.lifetime, candidate.ID)
		if status == nil {
			if attemptCount++; attemptCount > maxBackupAttempts {
				break
			}
			status, _ = h.waitForStatus(r.Context(), candidate.ID)
		}
		if status.Reason == wire.ReasonJoin {
			r.backup = candidate
			return true
		}
	}
	return false
}

// HasManifestViewers reports whether a player may still ask this edge for its next steering
// manifest. Such a player could never be moved again if the edge exited.
func (h *Handler) HasManifestViewers() bool {
	lastTime := time.Duration(h.lastManifestTime.Load())
	return lastTime != 0 && h.options.Edge.GetTime()-lastTime < manifestHoldDuration+2*manifestTTL
}
