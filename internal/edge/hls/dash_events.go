package hls

import (
	"context"
	"slices"
	"sync"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation/mpd"
)

// maxEventStreamCount bounds the streams that an eventStreamTable keeps for each channel.
const maxEventStreamCount = 8

// eventStreamTable holds the newest in-band event streams of the DASH segments that the edge has served or listed as live. No timeline entry names them.
type eventStreamTable struct {
	mutex sync.Mutex
	// streams has elements that are replaced, never modified.
	streams map[string][]mpd.InbandEventStream
	// scannedEntries holds the newest entry of each channel that scanLiveEvents has read.
	scannedEntries map[string]*media.Entry
}

// recordSegment adds the streams of segment, which belongs to channel.
func (t *eventStreamTable) recordSegment(channel string, segment []byte) {
	for _, stream := range mpd.ListInbandEventStreams(segment) {
		t.mutex.Lock()
		if t.streams == nil || len(t.streams) > feed.MaxChannelCount {
			t.streams = map[string][]mpd.InbandEventStream{}
		}
		if known := t.streams[channel]; !slices.Contains(known, stream) {
			t.streams[channel] = append(slices.Clip(known[max(0, len(known)+1-maxEventStreamCount):]), stream)
		}
		t.mutex.Unlock()
	}
}

func (t *eventStreamTable) listStreams(channel string) []mpd.InbandEventStream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.streams[channel]
}

// listUnscanned returns the end of entries that follows the last one of markScanned.
func (t *eventStreamTable) listUnscanned(entries []*media.Entry) []*media.Entry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return entries[slices.Index(entries, t.scannedEntries[entries[0].Channel])+1:]
}

func (t *eventStreamTable) markScanned(entry *media.Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.scannedEntries == nil || len(t.scannedEntries) > feed.MaxChannelCount {
		t.scannedEntries = map[string]*media.Entry{}
	}
	t.scannedEntries[entry.Channel] = entry
}

// scanLiveEvents reads the lowest rendition of the newest entries, so that the first MPD that lists a cue declares its value. A failed fetch is not repeated.
func (h *Handler) scanLiveEvents(ctx context.Context, r *mediaRequest) {
	ctx, cancel := context.WithTimeout(ctx, liveLookupTimeout)
	defer cancel()
	table := &h.store.eventStreams
	for _, entry := range slices.Backward(table.listUnscanned(r.recent[max(len(r.recent)-media.MaxLiveLagSegments-1, 0):])) {
		index := slices.IndexFunc(entry.Renditions, func(rendition media.Rendition) bool { return !rendition.IsGap() && !rendition.IsFiller })
		if index < 0 || entry.Container != media.ContainerFMP4 {
			continue
		}
		if segment, err := h.options.Timeline.GetSegment(ctx, entry, index, feed.Live); err == nil {
			table.recordSegment(entry.Channel, segment)
		}
	}
	table.markScanned(r.getNewestEntry())
}

// recordEventStreams does nothing unless segment, which answers r, is a DASH segment of a rendition.
func (h *Handler) recordEventStreams(r *mediaRequest, segment []byte) {
	if r.dash.duration > 0 && r.file.TrackID == "" {
		h.store.eventStreams.recordSegment(r.getNewestEntry().Channel, segment)
	}
}
