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
)

// buildLivePlaylist returns the live playlist of the track of r. If a lookup fails, it has fewer entries.
func (h *Handler) buildLivePlaylist(ctx context.Context, r *mediaRequest) hlsformat.MediaPlaylist {
	entries := h.options.Timeline.GetWindow().ClipExpired(r.recent, h.options.ReplayWindow)
	playlist := hlsformat.NewLivePlaylist(entries, r.file.Track, r.file.Profile)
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
