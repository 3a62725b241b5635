package hls

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// maxLateReloadHold is below the 20 s that hls.js allows for a playlist.
	maxLateReloadHold = 18 * time.Second
	// keepAliveInterval is below the 1.5 s of silence after which the manual lets Shaka Player abort a request.
	keepAliveInterval = 500 * time.Millisecond
)

var (
	playlistHeaderPart = viewerhttp.NewTextPart([]byte(hlsplaylist.Header))
	// keepAliveParts holds a comment for each profile whose reloads are held. Shaka Player counts fewer than 16,000 bytes, after decompression, as silence.
	keepAliveParts = map[hlsformat.Profile]viewerhttp.TextPart{
		hlsformat.ProfileScript:  viewerhttp.NewTextPart([]byte(strings.Repeat("#", 16_000) + "\n")),
		hlsformat.ProfileBuiltIn: viewerhttp.NewTextPart([]byte("#\n")),
	}
)

// isLateReload reports whether r would repeat a playlist of video or audio while the stream is late, for a player that has requested all of it.
// The player would learn of a backlog only at its next reload. And if the audio has carried the playhead of hls.js
// past the video's end, each such playlist makes it play the last segment again.
func (h *Handler) isLateReload(r *mediaRequest, sequenceText string) bool {
	if !r.file.Profile.SkipsBacklog() || !h.isStreamLate(r) || r.Method != http.MethodGet || viewerhttp.HasRange(r.Request) {
		return false
	}
	if _, nextNumber := r.file.GetNumbers(r.getNewestEntry()); sequenceText == strconv.FormatUint(nextNumber, 10) {
		return true
	}
	newest := r.findLastListedEntry(r.recent)
	if r.file.TrackID != "" {
		requested := r.session.requestedAudio.Load()
		return r.session.heldReloadCount.Load() > 0 && requested != nil && requested.TrackID == r.file.TrackID && !requested.PrecedesMedia(newest)
	}
	return r.session.hasListed(r.file.Track, newest.Sequence) && r.session.isPollingAfter(newest)
}

// needsBlockingReload reports whether the player must reload at once, so that its request is held when a backlog follows.
// That excludes a Shaka Player that has played before the pause.
func (h *Handler) needsBlockingReload(r *mediaRequest) bool {
	return r.file.Profile.SkipsBacklog() && h.isStreamLate(r) &&
		(r.file.Profile == hlsformat.ProfileBuiltIn || r.session.ticket.IssuedAt.After(h.options.Timeline.GetSavedTime(r.getNewestEntry()).Add(r.getNewestEntry().Duration)))
}

// isStreamLate reports whether the next entry of the playlist of r is overdue.
func (h *Handler) isStreamLate(r *mediaRequest) bool {
	newest := r.findLastListedEntry(r.recent)
	return hlsformat.IsStreamLate(newest, time.Since(h.getSavedTime(r, newest)))
}

func (r *mediaRequest) findLastListedEntry(recent []*media.Entry) *media.Entry {
	recent = r.file.Profile.ClipTimeline(recent, r.file.Playlist)
	return recent[len(recent)-1]
}

// isPollingAfter reports whether the player has requested newest, and reloads after half a target duration, as hls.js does. Shaka Player reloads
// after the duration of newest. It would subtract a hold from its next intervals, and then stall at the live point.
func (s *session) isPollingAfter(newest *media.Entry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	interval := time.Since(s.listingTime)
	return s.requestedSequence == newest.Sequence && (interval-media.RoundTargetDuration(newest.TargetDuration)/2).Abs() < (interval-newest.Duration).Abs()
}

// serveLateReload completes the playlist of holdLateReload.
func (h *Handler) serveLateReload(writer *responseWriter, route *hlsformat.Route, maxIndex int) error {
	encoder := viewerhttp.NewTextEncoder(writer.Header(), writer.request.Request)
	maxHold, maxBacklogWait := maxLateReloadHold, waitSegmentCount*writer.request.getNewestEntry().TargetDuration
	if r := writer.request; r.file.Profile == hlsformat.ProfileBuiltIn && !r.URL.Query().Has("_HLS_msn") {
		// The timeouts of this player are unknown. It counts its reload interval from the request, and so returns at once.
		maxHold, maxBacklogWait = r.getNewestEntry().TargetDuration*3/4, maxSilentBacklogWait
	}
	if err := h.holdLateReload(writer, &encoder, maxHold); err != nil {
		return err
	}
	h.waitForBacklog(writer.request, maxBacklogWait)
	ctx, cancel := writer.request.newWaitContext()
	defer cancel()
	prefix, text, err := h.renderPlaylist(ctx, writer.request, route, maxIndex)
	if err == nil {
		_, err = writer.Write(encoder.EncodeEnd(prefix, text))
	}
	return err
}

// holdLateReload sends the first line of a playlist, and then comments until the channel has newer entries,
// the edge is leaving, or maxHold has passed.
func (h *Handler) holdLateReload(writer *responseWriter, encoder *viewerhttp.TextEncoder, maxHold time.Duration) error {
	r, deadline := writer.request, time.Now().Add(maxHold)
	listed := r.findLastListedEntry(r.recent)
	hlsformat.SetPlaylistHeaders(writer.Header())
	h.setAgeHeader(r)
	r.wasHeld = true
	r.session.heldReloadCount.Add(1)
	defer r.session.heldReloadCount.Add(-1)
	for part := playlistHeaderPart; ; part = keepAliveParts[r.file.Profile] {
		if _, err := writer.Write(encoder.EncodePart(part)); err != nil {
			return err
		}
		changed := h.options.Timeline.GetWindow().WatchChannel(listed.Channel)
		recent, err := h.store.listRecent(listed.Channel)
		if err != nil || r.findLastListedEntry(recent).Sequence != listed.Sequence || h.options.Edge.ShouldViewersMove() || !time.Now().Before(deadline) {
			return err
		}
		select {
		case <-changed:
		case <-time.After(keepAliveInterval):
			h.traffic.keepAliveCount.Add(1)
		case <-r.Context().Done():
			return r.Context().Err()
		}
	}
}
