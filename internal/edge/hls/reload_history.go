package hls

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// withholdTargetCount outlasts the next reload of video.js and its seek, and is below its timeout of 1.5 target durations for a segment.
const withholdTargetCount = 1.4

// reloadHistory returns a script player to the live point in two steps. Shaka Player and video.js misplace all segments of a playlist that shares none with
// the previous one, so the first playlist lists the backlog, and the second begins after it. hls.js and video.js jump there only
// while they are stalled, so the backlog's video is withheld meanwhile from a player whose reload was held (journal/live-after-pause.md).
type reloadHistory struct {
	mutex sync.Mutex
	// These are the latest live playlists.
	video, audio, subtitles reloadState
	// The video that withheldBacklog skips is withheld until releaseTime.
	withheldBacklog presentation.Backlog
	releaseTime     time.Time
	// listedBacklog is that of a built-in player's latest live playlist, of any track.
	listedBacklog presentation.Backlog
	// longListingTimes holds when this edge last got a request for each track's replay or rewind playlist.
	longListingTimes map[presentation.Track]time.Time
}

type reloadState struct {
	newestSequence uint64
	// hasBacklog is set for the first of the two playlists.
	hasBacklog bool
}

func (h *reloadHistory) getState(track presentation.Track) *reloadState {
	switch {
	case track.TrackID == "":
		return &h.video
	case track.IsAudio():
		return &h.audio
	default:
		return &h.subtitles
	}
}

// keepOverlap records playlist. It restores its backlog if the player knows none of its segments, and reports whether it has.
func (h *reloadHistory) keepOverlap(playlist *hlsformat.MediaPlaylist, wasHeld bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous, newest := h.getState(playlist.Track), playlist.GetLastEntry()
	if previous == &h.subtitles {
		// Once Shaka Player knows a step in the dates, it applies it twice to each playlist of subtitles that begins before it (journal/filler.md).
		playlist.ClipDateStep(previous.newestSequence)
	}
	hasBacklog := previous.newestSequence > 0 && previous.newestSequence < playlist.Entries[0].Sequence && playlist.RestoreBacklog(previous.newestSequence)
	if *previous = (reloadState{newest.Sequence, hasBacklog}); hasBacklog && wasHeld && playlist.Track.TrackID == "" {
		h.withheldBacklog, h.releaseTime = playlist.Backlog, time.Now().Add(time.Duration(withholdTargetCount*float64(newest.TargetDuration)))
	}
	return hasBacklog
}

// keepListedEntries keeps each entry of a built-in player's live playlist as it was first listed, as media or as a gap.
// The rest of a slow backlog follows only after its beginning has been listed as media.
func (h *reloadHistory) keepListedEntries(playlist *hlsformat.MediaPlaylist) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if playlist.KeepDecisions(h.listedBacklog) {
		h.listedBacklog = playlist.Backlog
	}
}

// swapLongListingTime records a request for the replay or rewind playlist of track at now, and returns the time of the previous one, or zero.
func (h *reloadHistory) swapLongListingTime(track presentation.Track, now time.Time) time.Time {
	const maxTrackCount = media.MaxRenditionCount + media.MaxTrackCount
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.longListingTimes[track]
	if h.longListingTimes == nil || len(h.longListingTimes) > maxTrackCount {
		h.longListingTimes = map[presentation.Track]time.Time{}
	}
	h.longListingTimes[track] = now
	return previous
}

// hasListedBacklog reports whether the next playlist of track is the second one, which needs no new entry.
func (h *reloadHistory) hasListedBacklog(track presentation.Track) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getState(track).hasBacklog
}

// withholdBacklog delays the request for a rendition's segment if the player should jump over it. A player that jumps aborts the request.
func (r *mediaRequest) withholdBacklog() error {
	h := &r.session.reloads
	h.mutex.Lock()
	isWithheld, releaseTime := h.withheldBacklog.PrecedesResumption(r.file.Number), h.releaseTime
	h.mutex.Unlock()
	if !isWithheld {
		return nil
	}
	return wait.SleepUntil(r.Context(), releaseTime)
}
