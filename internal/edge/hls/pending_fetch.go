package hls

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// departureCheckInterval exceeds a fetch from a working shield, so a draining edge still answers its last requests.
const departureCheckInterval = time.Second

// errFetchPending is not a 429. hls.js may have changed its pathway since the request, and would then avoid the new one for 5 minutes.
// After a 503 it repeats the request on its current pathway.
var errFetchPending = &statusError{http.StatusServiceUnavailable, "leaving", "the edge is draining or behind its peers, and lacks the segment"}

// errRedirected ends a request that has been answered with a redirect.
var errRedirected = errors.New("the request is redirected")

// getSegment is Timeline.GetSegment, except that a script player or a pinned one stops waiting once the edge is leaving. The fetch itself continues.
func (h *Handler) getSegment(ctx context.Context, r *mediaRequest, entry *media.Entry, segmentIndex int, priority feed.Priority) ([]byte, error) {
	if segment := h.options.Timeline.PeekSegment(entry, segmentIndex); segment != nil {
		return segment, nil
	}
	if r.session != nil && r.player.IsPinned() && priority == feed.Replay {
		return fetchOrRedirect(ctx, h, r, func(ctx context.Context) ([]byte, error) { return h.fetchReplayUntilDeadline(ctx, entry, segmentIndex) })
	}
	if r.session == nil || r.followsFileRedirect() || !viewerhttp.IsFromScript(r.Request) {
		return fetchOrRedirect(ctx, h, r, func(ctx context.Context) ([]byte, error) {
			return h.options.Timeline.GetSegment(ctx, entry, segmentIndex, priority)
		})
	}
	for {
		intervalContext, cancel := context.WithTimeout(ctx, departureCheckInterval)
		segment, err := h.options.Timeline.GetSegment(intervalContext, entry, segmentIndex, priority)
		isPending := errors.Is(err, context.DeadlineExceeded) && intervalContext.Err() != nil
		cancel()
		if isPending && h.options.Edge.ShouldViewersMove() {
			r.writer.Header().Set(HeaderMove, "1")
			return nil, errFetchPending
		}
		if !isPending || ctx.Err() != nil {
			return segment, err
		}
	}
}

// followsFileRedirect reports whether r, a request for a segment or an initialization section, is from a player that only a redirect can move.
func (r *mediaRequest) followsFileRedirect() bool {
	return r.session != nil && r.player.IsPinned() && !r.mustStay()
}

// fetchOrRedirect calls fetchValue, which r needs for its file. It returns errRedirected if the edge is leaving while that waits or fails, and another edge takes the player.
func fetchOrRedirect[Value any](ctx context.Context, h *Handler, r *mediaRequest, fetchValue func(context.Context) (Value, error)) (Value, error) {
	if !r.followsFileRedirect() {
		return fetchValue(ctx)
	}
	r.lacksSegment = true
	for {
		fetchContext, cancel := context.WithCancel(ctx)
		go func() {
			for wait.Sleep(fetchContext, departureCheckInterval) == nil && !h.options.Edge.ShouldViewersMove() {
			}
			cancel()
		}()
		value, err := fetchValue(fetchContext)
		isInterrupted := fetchContext.Err() != nil && ctx.Err() == nil
		cancel()
		switch {
		case err == nil || feed.IsDefinite(err):
			return value, err
		case r.Context().Err() == nil && h.options.Edge.ShouldViewersMove() && h.redirectRequest(r):
			return value, errRedirected
		case !isInterrupted:
			return value, err
		}
	}
}

// fetchReplayUntilDeadline repeats a fetch that has been shed, because a pinned player skips the segment or stops after an error.
func (h *Handler) fetchReplayUntilDeadline(ctx context.Context, entry *media.Entry, segmentIndex int) ([]byte, error) {
	for {
		segment, err := h.options.Timeline.GetSegment(ctx, entry, segmentIndex, feed.Replay)
		if !errors.Is(err, feed.ErrOverloaded) || wait.Sleep(ctx, feed.HeartbeatInterval) != nil {
			return segment, err
		}
	}
}
