package hls

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

const (
	// maxLiveWindowLength entries last three target durations if each has a twentieth of one.
	maxLiveWindowLength = 4 * feed.WindowLength
	// liveLookupTimeout bounds the delay of a live playlist that needs more entries than the origin pushes.
	liveLookupTimeout = 250 * time.Millisecond
	// maxSilentBacklogWait is within the time for which the CDN and the manual's Shaka Player wait for a header.
	maxSilentBacklogWait = time.Second
	// feedDelayMargin is the time in which a save usually reaches every edge.
	feedDelayMargin = 200 * time.Millisecond
)

// waitForBacklog delays a live playlist for up to timeout while a backlog is being saved, because a player that is listed its beginning plays all of it.
// It updates r.recent.
func (h *Handler) waitForBacklog(r *mediaRequest, timeout time.Duration) {
	for deadline := (time.Time{}); h.updateView(r) == nil; {
		playlist := r.view.getPlaylist(r.file.Profile)
		if playlist.DecisionDelay == 0 || r.file.Playlist != hlsformat.LivePlaylist {
			return
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		decisionTime := h.getSavedTime(r, playlist.GetLastEntry()).Add(playlist.DecisionDelay + feedDelayMargin)
		select {
		case <-r.view.changed:
		case <-time.After(min(time.Until(decisionTime), time.Until(deadline))):
			return
		}
	}
}

// buildLivePlaylist returns the live playlist of the track of r. If a lookup fails, it has fewer entries.
func (h *Handler) buildLivePlaylist(ctx context.Context, r *mediaRequest) (playlist hlsformat.MediaPlaylist) {
	entries := r.view.unexpired
	if !r.view.hasEntries(r.recent) {
		entries = h.options.Timeline.GetWindow().ClipExpired(r.recent, h.options.GetRetention(r.getNewestEntry().Channel))
	}
	r.selectLivePlaylist(&playlist, entries)
	if len(entries) < feed.WindowLength || !playlist.NeedsEarlierEntry {
		return playlist
	}
	ctx, cancel := context.WithTimeout(ctx, liveLookupTimeout)
	defer cancel()
	for playlist.NeedsEarlierEntry && len(playlist.Entries) < maxLiveWindowLength {
		earlier := h.store.findPreviousEntry(ctx, entries[0])
		if earlier == nil {
			break
		}
		entries = slices.Concat([]*media.Entry{earlier}, entries)
		playlist = hlsformat.NewLivePlaylist(entries, r.file.Track, r.file.Profile)
	}
	return playlist
}
