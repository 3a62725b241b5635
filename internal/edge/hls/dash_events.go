package hls

import (
	"slices"
	"sync"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/presentation/mpd"
)

// maxEventStreamCount bounds the streams that an eventStreamTable keeps for each channel.
const maxEventStreamCount = 8

// eventStreamTable holds the newest in-band event streams of the DASH segments that the edge has served. No timeline entry names them.
type eventStreamTable struct {
	mutex sync.Mutex
	// streams has elements that are replaced, never modified.
	streams map[string][]mpd.InbandEventStream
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

// recordEventStreams does nothing unless segment, which answers r, is a DASH segment of a rendition.
func (h *Handler) recordEventStreams(r *mediaRequest, segment []byte) {
	if r.dash.duration > 0 && r.file.TrackID == "" {
		h.store.eventStreams.recordSegment(r.getNewestEntry().Channel, segment)
	}
}
