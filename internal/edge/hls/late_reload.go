package hls

import (
	"net/http"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// lateTargetCount target durations after the newest save, a live player is about to run out of media.
	lateTargetCount = 1.5
	// maxLateReloadHold is below the 20 s that hls.js allows for a playlist.
	maxLateReloadHold = 18 * time.Second
	// A backlog is complete once no entry has followed for a target duration divided by backlogIntervalDivisor.
	backlogIntervalDivisor = 4
	// keepAliveInterval is below the 1.5 s of silence after which the manual lets Shaka Player abort a request.
	keepAliveInterval = 500 * time.Millisecond
)

var (
	playlistHeaderPart = viewerhttp.NewTextPart([]byte(hlsplaylist.Header))
	// keepAlivePart is a comment. Shaka Player counts fewer than 16,000 bytes, after decompression, as silence.
	keepAlivePart = viewerhttp.NewTextPart([]byte(strings.Repeat("#", 16_000) + "\n"))
)

// isLateReload reports whether r would repeat a rendition's playlist while the stream is late, for a player that has requested all of it.
// If the audio has carried the playhead of hls.js past the video's end, each such playlist makes it play the last segment again.
func (h *Handler) isLateReload(r *mediaRequest) bool {
	newest := r.findLastListedEntry(r.recent)
	isLate := time.Since(h.options.Timeline.GetSavedTime(newest)).Seconds() > lateTargetCount*newest.TargetDuration.Seconds()
	return isLate && !newest.IsEnd && r.file.TrackID == "" && r.Method == http.MethodGet && !viewerhttp.HasRange(r.Request) &&
		r.session.hasListed(r.file.Track, newest.Sequence) && r.session.isPollingAfter(newest)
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
func (h *Handler) serveLateReload(writer *responseWriter, route hlsformat.Route, maxIndex int) error {
	encoder := viewerhttp.NewTextEncoder(writer.Header(), writer.request.Request)
	if err := h.holdLateReload(writer, &encoder); err != nil {
		return err
	}
	ctx, cancel := writer.request.newWaitContext()
	defer cancel()
	prefix, text, err := h.renderPlaylist(ctx, writer.request, route, maxIndex)
	if err == nil {
		_, err = writer.Write(encoder.EncodeEnd(prefix, text))
	}
	return err
}

// holdLateReload sends the first line of a playlist, and then comments until the channel has newer entries,
// the edge is leaving, or maxLateReloadHold has passed.
func (h *Handler) holdLateReload(writer *responseWriter, encoder *viewerhttp.TextEncoder) error {
	r, deadline := writer.request, time.Now().Add(maxLateReloadHold)
	listed := r.findLastListedEntry(r.recent)
	hlsformat.SetPlaylistHeaders(writer.Header())
	h.setAgeHeader(r)
	for part := playlistHeaderPart; ; part = keepAlivePart {
		if _, err := writer.Write(encoder.EncodePart(part)); err != nil {
			return err
		}
		recent, err := h.store.listRecent(listed.Channel)
		if err != nil || h.options.Edge.ShouldViewersMove() || !time.Now().Before(deadline) {
			return err
		}
		delay := keepAliveInterval
		if newest := r.findLastListedEntry(recent); newest.Sequence != listed.Sequence {
			// A player that gets the beginning of a backlog plays all of it, instead of jumping to its end.
			delay = min(delay, newest.TargetDuration/backlogIntervalDivisor-time.Since(h.options.Timeline.GetSavedTime(newest)))
			if delay <= 0 || newest.IsEnd {
				return nil
			}
		}
		if err := wait.Sleep(r.Context(), delay); err != nil {
			return err
		}
	}
}
