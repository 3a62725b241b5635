package hls

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// serveKeyframe sends the first frame of the segment of entry at location. A scan needs many segments per second, so the session pays
// in bytes and not in media time: for the frame at the rate of its rendition's grant, and for the fetch at that of the highest rendition.
func (h *Handler) serveKeyframe(ctx context.Context, writer *responseWriter, entry *media.Entry, location hlsformat.Location, priority feed.Priority) error {
	r, source := writer.request, &entry.Renditions[location.SegmentIndex]
	if r.session != nil {
		writer.millisecondsPerByte = measureMillisecondsPerByte(&entry.Renditions[presentation.ClampRenditionIndex(entry, r.session.recordScan())])
		milliseconds := float64(source.Length) * measureMillisecondsPerByte(&entry.Renditions[len(entry.Renditions)-1])
		if err := r.session.chargeFetch(ctx, source.Digest, int(min(milliseconds, float64(entry.TargetDuration.Milliseconds())))); err != nil {
			return err
		}
	}
	segment, err := h.getSegment(ctx, r, entry, location.SegmentIndex, priority)
	if err != nil {
		return err
	}
	frame, err := remux.ExtractKeyframe(entry.Container, segment[:source.InitLength], segment[source.InitLength:])
	if err != nil {
		return errNotFound
	}
	location.SetHeaders(r.writer.Header())
	h.sendBody(writer, frame)
	return nil
}

func measureMillisecondsPerByte(rendition *media.Rendition) float64 {
	return 8 * 1000 / float64(max(rendition.Bitrate, 1))
}

// recordScan counts a request for a keyframe as playback, and returns the granted rendition.
func (s *session) recordScan() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordPlay()
	s.recordSegmentRequest(time.Now())
	return s.grantedIndex
}
