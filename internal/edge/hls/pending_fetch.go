package hls

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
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

// followsFileRedirect reports whether r, which waits for an entry, a segment or an initialization section, is from a player that only a redirect can move.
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

// fetchAddedSegments fetches the segments that r, if it is a reload of Chromium's own player, will add to its playlist. The player follows a redirect
// of the reload, but not of a segment (see mustStay). It returns errRedirected or nil, because an error status ends playback.
func (h *Handler) fetchAddedSegments(r *mediaRequest) error {
	if r.player != hlsformat.PlayerChromium || r.file.Playlist == hlsformat.ReplayPlaylist {
		return nil
	}
	track, listedSequence := r.file.Track, r.session.getListedSequences()[min(len(r.file.TrackID), 1)]
	if listedSequence == 0 {
		return nil
	}
	if track.TrackID == "" { // The playlist may list a lower rendition as a substitute.
		track.RenditionIndex = min(track.RenditionIndex, r.session.getSegmentIndex())
	}
	ctx, cancel := r.newWaitContext()
	defer cancel()
	for _, entry := range feed.ClipEntries(r.recent, listedSequence+1, maxAddedFileCount) {
		segments := track.ListStoredSegments(entry)
		if len(segments) == 0 || !segments[0].HasData() || h.options.Timeline.PeekSegment(entry, segments[0].StorageIndex) != nil {
			continue
		}
		_, err := fetchOrRedirect(ctx, h, r, func(ctx context.Context) ([]byte, error) {
			return h.fetchLiveUntilDeadline(ctx, entry, segments[0].StorageIndex)
		})
		if errors.Is(err, errRedirected) {
			return err
		}
	}
	return nil
}

// fetchLiveUntilDeadline repeats a failed fetch, because it can fail before the edge has detected the loss of its feed.
func (h *Handler) fetchLiveUntilDeadline(ctx context.Context, entry *media.Entry, segmentIndex int) ([]byte, error) {
	for {
		segment, err := h.options.Timeline.GetSegment(ctx, entry, segmentIndex, feed.Live)
		if err == nil || feed.IsDefinite(err) || wait.Sleep(ctx, feed.HeartbeatInterval) != nil {
			return segment, err
		}
	}
}
