package hls

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// redirectTimeout bounds the delay of a response while the edge looks for another that can take the viewer.
	redirectTimeout = time.Second
	// moveCountParameter makes the URL of each move differ, because a cached redirect would otherwise form a loop when a player returns.
	moveCountParameter = "moves"
	// startedParameter tells the new edge that a replay's player has chosen its first segment.
	startedParameter = "started"
	// replaySegmentParameter tells it that a segment belongs to a replay, whose ended playlist it may never be asked for.
	replaySegmentParameter = "in_replay"
	// segmentSearchInterval after a search has timed out, no segment that this edge can serve waits for another.
	segmentSearchInterval = 5 * time.Second
	// manifestMoveDuration after an edge begins to leave, every player with Content Steering has had a manifest that moves it.
	manifestMoveDuration = manifestHoldDuration + manifestTTL
)

// redirectTable keeps each viewer's new edge, because most players ask their first edge again for every reload.
type redirectTable struct {
	mutex     sync.Mutex
	redirects map[wire.SessionID]redirect
	// timeoutTime is when a search for an edge last took redirectTimeout, or nil.
	timeoutTime atomic.Pointer[time.Time]
	// leaveTime is when a request first found the edge leaving, or nil while it is not.
	leaveTime atomic.Pointer[time.Time]
}

type redirect struct {
	edge wire.Candidate
	// moveTime is when edge was chosen. firstMoveTime is when the viewer was first redirected.
	moveTime, firstMoveTime, expiryTime time.Time
	// wireRate is what the viewer's rendition needs, in bits per second, or 0 if that is unknown.
	wireRate float64
	// moveCount is the moveCountParameter of the request that has begun the redirect.
	moveCount int
}

// findRedirect returns the zero value and false if the session with id has no current redirect.
func (t *redirectTable) findRedirect(id wire.SessionID) (redirect, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if value := t.redirects[id]; time.Now().Before(value.expiryTime) {
		return value, true
	}
	return redirect{}, false
}

// hasRedirectFor deletes a redirect that has led the viewer back here, as it does once this edge has taken over the address of its target.
func (t *redirectTable) hasRedirectFor(id wire.SessionID, request *http.Request) bool {
	value, isFound := t.findRedirect(id)
	if !isFound || getMoveCount(request) <= value.moveCount {
		return isFound
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.redirects, id)
	return false
}

func getMoveCount(request *http.Request) int {
	moveCount, _ := strconv.Atoi(request.URL.Query().Get(moveCountParameter)) // 0 if it is absent
	return moveCount
}

// addRedirect stores nothing in a table with maxCount current elements.
func (t *redirectTable) addRedirect(id wire.SessionID, value redirect, maxCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpired()
	if _, isKnown := t.redirects[id]; isKnown || len(t.redirects) < maxCount {
		t.redirects[id] = value
	}
}

// deleteExpired requires t.mutex.
func (t *redirectTable) deleteExpired() {
	now := time.Now()
	maps.DeleteFunc(t.redirects, func(_ wire.SessionID, value redirect) bool { return !now.Before(value.expiryTime) })
}

func (t *redirectTable) extendRedirect(id wire.SessionID, expiryTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if value, isKnown := t.redirects[id]; isKnown {
		value.expiryTime = expiryTime
		t.redirects[id] = value
	}
}

// listSessions drops the expired elements, and returns the others.
func (t *redirectTable) listSessions() map[wire.SessionID]redirect {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpired()
	return maps.Clone(t.redirects)
}

// isLeftWithoutFeed reports whether r is from a built-in player that no manifest has moved from this leaving edge, whose stream is late.
// Without Content Steering it would wait for as long as the edge is cut off. Before an exit it needs the refusal of needsExitNotice instead.
func (h *Handler) isLeftWithoutFeed(r *mediaRequest, now time.Time) bool {
	leaveTime := h.redirects.leaveTime.Load()
	switch isLeaving := h.options.Edge.ShouldViewersMove(); {
	case !isLeaving && leaveTime != nil:
		h.redirects.leaveTime.Store(nil)
	case isLeaving && leaveTime == nil:
		h.redirects.leaveTime.Store(new(now))
	case isLeaving:
		return r.player == hlsformat.PlayerUnknown && now.Sub(*leaveTime) >= manifestMoveDuration && h.exitDrain.Load() == nil &&
			(h.isChannelLate(r.ticket.Channel) || h.redirects.hasRedirectFor(r.ticket.Session, r.Request))
	}
	return false
}

// isListedElsewhere reports whether r is a reload of a replay in Chromium's own player that this edge has been redirecting. That continues when its cause
// has ended, because each playlist of that player depends on the previous one, which only the other edge knows.
func (h *Handler) isListedElsewhere(r *mediaRequest) bool {
	return r.player == hlsformat.PlayerChromium && r.file.Playlist == hlsformat.ReplayPlaylist && !h.isHandingOver() && h.redirects.hasRedirectFor(r.ticket.Session, r.Request)
}

// redirectRequest sends a player without failover from this leaving edge to another. It returns false if no edge can take the viewer.
// A segment can begin a move too, because a player never reloads a playlist that has ended.
func (h *Handler) redirectRequest(source *mediaRequest) bool {
	writer, request, file, player := source.writer, source.Request, &source.file, source.player
	ctx, cancel := context.WithTimeout(request.Context(), redirectTimeout)
	defer cancel()
	r, err := h.parseManifestRequest(request.WithContext(ctx), source.ticket.text)
	if err != nil {
		return false
	}
	viewerhttp.SetOwner(request, r.ticket.Subject)
	s := h.sessions.getSession(newSessionKey(r.ticket))
	r.isReplay = source.isReplay() || s != nil && s.isReplay.Load()
	r.mayUseLastSlots = !r.isReplay && h.options.Edge.ShouldViewersMove()
	target, isFound := h.redirects.findRedirect(r.ticket.Session)
	if timeoutTime := h.redirects.timeoutTime.Load(); !isFound && file.Playlist == "" && !source.lacksSegment && s != nil && s.hasSlot() && timeoutTime != nil && time.Since(*timeoutTime) < segmentSearchInterval {
		return false
	}
	if s != nil && r.newest != nil && !isFound {
		target.wireRate = getWireRate(r.newest, presentation.ClampRenditionIndex(r.newest, s.getSegmentIndex()))
	}
	target.expiryTime = time.Now().Add(idleSegmentCount * r.getTargetDuration())
	if !isFound || h.peers.waitForCurrentStatus(ctx, target.edge.ID).Reason != wire.ReasonJoin {
		if !h.chooseRedirectEdge(r, &target) {
			return false
		}
	}
	h.redirects.extendRedirect(r.ticket.Session, target.expiryTime)
	// Chromium's own player keeps its slot for the segments that its earlier playlists have listed.
	if player != hlsformat.PlayerChromium {
		h.sessions.releaseSession(newSessionKey(r.ticket))
	} else if s != nil && (file.Playlist == hlsformat.LivePlaylist || file.Playlist == hlsformat.RewindPlaylist && s.wasListedLivePoint(r.newest)) {
		s.replayClock.recordRedirect()
	}
	query := request.URL.Query()
	query.Set(moveCountParameter, strconv.Itoa(getMoveCount(request)+1))
	if file.Playlist == hlsformat.ReplayPlaylist && (s != nil && s.hasStarted(file.Track) || target.moveTime.After(target.firstMoveTime)) {
		query.Set(startedParameter, "1")
	}
	if file.Playlist == "" && s != nil && s.isReplay.Load() {
		query.Set(replaySegmentParameter, "1")
	}
	if position := h.sessions.getMaxPlayhead(newSessionKey(r.ticket)); position != 0 {
		query.Set(maxPlayheadParameter, position.String())
	}
	writer.Header().Set("Cache-Control", "private, max-age=86400")
	http.Redirect(writer, request, "https://"+target.edge.HTTPSHost+request.URL.EscapedPath()+"?"+query.Encode(), http.StatusMovedPermanently)
	return true
}

// chooseRedirectEdge gives target another edge, and stores it. Without one that has room, it reports whether the previous edge of target still answers.
func (h *Handler) chooseRedirectEdge(r *manifestRequest, target *redirect) bool {
	r.route.Primary, r.isRedirect = r.self, true
	if edge, isFound := h.choosePrimary(r, Move{Reason: wire.ReasonLeave}, &polledStatus{}); isFound && edge.HTTPSHost != "" {
		status, next := h.peers.waitForCurrentStatus(r.Context(), edge.ID), *target
		next.edge, next.moveTime, next.moveCount = edge, time.Now(), getMoveCount(r.Request)
		next.firstMoveTime = cmp.Or(next.firstMoveTime, next.moveTime)
		// A refusal would stop the player.
		if r.Context().Err() == nil && h.pendingMoves.reserveRoom(edge.ID, &status.Status, pendingMove{r.ticket.Session, next.moveTime, next.wireRate, r.mayUseLastSlots}, 1) {
			h.redirects.addRedirect(r.ticket.Session, next, h.options.Ledger.GetLoad().MaxViewers)
			h.metrics.moves.WithLabelValues(wire.ReasonLeave.String()).Inc()
			*target = next
			return true
		}
	}
	if errors.Is(r.Context().Err(), context.DeadlineExceeded) {
		h.redirects.timeoutTime.Store(new(time.Now()))
	}
	return target.edge.ID != 0 && h.peers.waitForCurrentStatus(r.Context(), target.edge.ID).Reason == wire.ReasonLeave && !r.URL.Query().Has(moveCountParameter)
}

// markImmovable exempts s from the eviction at the deadline of a drain.
func (s *session) markImmovable() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPinned = true
	s.admission.IsImmovable.Store(true)
}

func (s *session) getSegmentIndex() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.segmentIndex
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
