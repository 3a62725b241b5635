package hls

import (
	"context"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// redirectTimeout bounds the delay of a response while the edge looks for another that can take the viewer.
	redirectTimeout = time.Second
	// moveCountParameter makes the URL of each move differ, because a cached redirect would otherwise form a loop when a player returns.
	moveCountParameter = "moves"
)

// redirectTable keeps each viewer's new edge, because most players ask their first edge again for every reload.
type redirectTable struct {
	mutex     sync.Mutex
	redirects map[wire.SessionID]redirect
}

type redirect struct {
	edge       wire.Candidate
	expiryTime time.Time
}

func (t *redirectTable) findEdge(id wire.SessionID) (wire.Candidate, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.redirects[id].edge, time.Now().Before(t.redirects[id].expiryTime)
}

// storeRedirect adds nothing to a table with maxCount current elements.
func (t *redirectTable) storeRedirect(id wire.SessionID, value redirect, maxCount int) {
	if _, isKnown := t.findEdge(id); isKnown || len(t.listSessions()) < maxCount {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.redirects[id] = value
	}
}

// listSessions drops the expired elements, and returns the others.
func (t *redirectTable) listSessions() map[wire.SessionID]redirect {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(t.redirects, func(_ wire.SessionID, value redirect) bool { return !now.Before(value.expiryTime) })
	return maps.Clone(t.redirects)
}

// redirectRequest sends a player without failover from this leaving edge to another. It returns false if no edge can take the viewer.
// Only a playlist begins a move, so that no segment waits for a search that fails.
func (h *Handler) redirectRequest(writer http.ResponseWriter, request *http.Request, isPlaylist bool) bool {
	ctx, cancel := context.WithTimeout(request.Context(), redirectTimeout)
	defer cancel()
	r, err := h.parseManifestRequest(request.WithContext(ctx))
	if err != nil {
		return false
	}
	viewerhttp.SetOwner(request, r.ticket.Subject)
	r.route.Primary = r.self
	edge, isFound := h.redirects.findEdge(r.ticket.Session)
	if !isFound && !isPlaylist {
		return false
	}
	if !isFound || h.peers.waitForStatus(ctx, edge.ID, time.Time{}).Reason != wire.ReasonJoin {
		edge, isFound = h.choosePrimary(r, Move{Reason: wire.ReasonLeave}, &polledStatus{})
		// A refusal would stop the player.
		if !isFound || edge.HTTPSHost == "" || h.peers.waitForStatus(ctx, edge.ID, time.Time{}).IsFull || ctx.Err() != nil {
			return false
		}
		h.metrics.moves.WithLabelValues(wire.ReasonLeave.String()).Inc()
	}
	h.redirects.storeRedirect(r.ticket.Session, redirect{edge, time.Now().Add(idleSegmentCount * r.getTargetDuration())}, h.options.Ledger.GetLoad().MaxViewers)
	h.sessions.releaseSession(newSessionKey(&r.ticket))
	query := request.URL.Query()
	moveCount, _ := strconv.Atoi(query.Get(moveCountParameter)) // 0 if it is absent
	query.Set(moveCountParameter, strconv.Itoa(moveCount+1))
	writer.Header().Set("Cache-Control", "private, max-age=86400")
	http.Redirect(writer, request, "https://"+edge.HTTPSHost+request.URL.EscapedPath()+"?"+query.Encode(), http.StatusMovedPermanently)
	return true
}

// CountPinnedViewers returns the number of players without failover that still send their requests to this edge.
func (h *Handler) CountPinnedViewers() int {
	pinned := h.redirects.listSessions()
	for _, s := range h.sessions.listSessions() {
		s.mutex.Lock()
		if s.isPinned && !s.isIdle && s.admission.GetEviction() == 0 {
			pinned[s.ticket.Session] = redirect{}
		}
		s.mutex.Unlock()
	}
	return len(pinned)
}
