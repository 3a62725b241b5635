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

// clipDeferredGaps returns the part of entries that the playlist of r may list.
func (r *mediaRequest) clipDeferredGaps(entries []*media.Entry) []*media.Entry {
	if !r.defersGaps {
		return entries
	}
	return hlsformat.ClipTrailingGaps(entries, r.file.Playlist)
}

// listLiveEntries returns the entries of a live playlist. If a lookup fails, it returns those that it has.
func (h *Handler) listLiveEntries(ctx context.Context, r *mediaRequest) []*media.Entry {
	window := hlsformat.ClipLiveWindow(r.clipDeferredGaps(h.options.Timeline.GetWindow().ClipExpired(r.recent, h.options.ReplayWindow)))
	if len(r.recent) < feed.WindowLength || window[0] != r.recent[0] {
		return window
	}
	ctx, cancel := context.WithTimeout(ctx, liveLookupTimeout)
	defer cancel()
	for length := len(window); len(window) == length && length < maxLiveWindowLength; length++ {
		earlier, err := h.options.Timeline.GetEntry(ctx, window[0].Channel, window[0].Sequence-1)
		if err != nil {
			break
		}
		window = hlsformat.ClipLiveWindow(slices.Concat([]*media.Entry{earlier}, window))
	}
	return window
}
