package hls

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation/mpd"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// maxCueDelayCount entries after its own can store a late cue. That covers a subtitle file of 12 s beside video segments of 2 s.
const maxCueDelayCount = 6

// sendWebVTTFragment answers the request for the WebVTT segment in entry, which has been converted to fragment.
func (h *Handler) sendWebVTTFragment(ctx context.Context, writer *responseWriter, fragment []byte, entry *media.Entry, priority feed.Priority) {
	body, isFinal := h.appendLateCues(ctx, writer.request, fragment, entry, priority)
	if !isFinal {
		writer.Header().Set("Cache-Control", "no-store")
	}
	h.sendBody(writer, body)
}

// appendLateCues appends to fragment, the WebVTT segment of r in entry, the fragments of the later entries that store cues of its time.
// dash.js loads text only one segment ahead, and so would get those after their time. Both script players drop a cue that they get twice.
// It reports whether the result is final, which it is not near the live point or after a failed fetch.
func (h *Handler) appendLateCues(ctx context.Context, r *mediaRequest, fragment []byte, entry *media.Entry, priority feed.Priority) (extended []byte, isFinal bool) {
	if r.session == nil || r.player != hlsformat.PlayerScript {
		return fragment, true
	}
	start, newest := r.dash.name.GetTimestamp(), r.getNewestEntry()
	for sequence := entry.Sequence + 1; sequence <= min(entry.Sequence+maxCueDelayCount, newest.Sequence); sequence++ {
		later, err := h.getEntry(ctx, r, sequence)
		if err != nil || later.TimeOrigin != entry.TimeOrigin {
			return fragment, err == nil
		}
		for _, segment := range r.file.ListStoredSegments(later) {
			name, isListed := mpd.NameSegment(&segment)
			if !isListed || segment.Container != media.ContainerWebVTT {
				continue
			}
			data, err := h.getSegment(ctx, r, later, segment.StorageIndex, priority)
			if err != nil {
				return fragment, false
			}
			if body := data[segment.Offset:][:segment.Length]; hasLateCue(body, name.GetTimestamp(), start, start+r.dash.duration) {
				fragment = append(fragment, remux.EncodeWebVTTFragment(body, name.GetTimestamp(), name.GetTimestamp()+segment.Duration)...)
			}
		}
	}
	return fragment, entry.Sequence+maxCueDelayCount <= newest.Sequence
}

// hasLateCue reports whether the WebVTT file body, which is stored at fileStart, has a cue that ends before that and overlaps the time from start to end.
func hasLateCue(body []byte, fileStart, start, end time.Duration) bool {
	return slices.ContainsFunc(remux.ParseWebVTT(body, fileStart).Cues, func(cue remux.Cue) bool {
		return cue.End <= fileStart && cue.Start < end && cue.End > start
	})
}
