package steering

import (
	"context"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// headFraction of the lowest rendition fits a new connection's first flight with its audio, and plays while the rest arrives.
	headFraction = 0.3
	// Below minHeadRTT, a head saves too little for the buffer that a start at the next segment boundary gives up.
	minHeadRTT = 30 * time.Millisecond
	// positionOffset exceeds the rounding of a playlist's durations, which could otherwise select the segment before a boundary.
	positionOffset = 5 * time.Millisecond
	// maxInlineLength holds 2 s of audio at 192 kbit/s. More would delay the first video segment for longer than a round trip.
	maxInlineLength = 50_000
)

// setStartPosition selects the form in which the first segment arrives soonest (journal/hls-join.md). hls.js would request the
// audio only after it has the video, so a script player gets that inside its playlist. It gets no head, because it would change
// its rendition after that, and stall. The position is fixed at the join, since a listed entry must be the same in every reload.
func (s *startServer) setStartPosition(request *http.Request, playlist *hlsformat.Multivariant) {
	window := hlsformat.ClipLiveWindow(playlist.Recent)
	index := len(window) - (media.MaxLiveLagSegments - 1)
	if index < 0 {
		return
	}
	newest := window[len(window)-1]
	if position := s.chooseLivePosition(newest); viewerhttp.IsFromScript(request) {
		playlist.StartPosition = position + positionOffset
	} else if position+positionOffset >= window[index].Start || viewerhttp.GetRTT(request) >= minHeadRTT {
		if head, _ := s.findHead(request.Context(), newest, window[index]); head.Entry != nil {
			playlist.StartPosition, playlist.HasHead = head.Entry.Start+positionOffset, true
		}
	}
}

// hasFirstEntry reports whether setFirstEntry applies to the playlist of stream.
func hasFirstEntry(stream hlsformat.Stream, hasHead bool) bool {
	if hasHead {
		return stream == hlsformat.Stream{}
	}
	return strings.HasPrefix(stream.TrackID, media.TrackAudio.String())
}

func (s *startServer) chooseLivePosition(newest *media.Entry) time.Duration {
	return hlsformat.ChooseLivePosition(newest, time.Since(s.server.relay.GetDueTime(newest)))
}

func findEntryAt(entries []*media.Entry, position time.Duration) *media.Entry {
	for _, entry := range entries {
		if entry.Start <= position && position < entry.GetEnd() {
			return entry
		}
	}
	return nil
}

// setFirstEntry gives playlist the head or the inline segment of entry, unless that is nil.
func (s *startServer) setFirstEntry(ctx context.Context, playlist *hlsformat.MediaPlaylist, entry *media.Entry) (err error) {
	if entry == nil {
		return nil
	}
	if playlist.Stream.TrackID == "" {
		playlist.Head, err = s.findHead(ctx, playlist.Entries[len(playlist.Entries)-1], entry)
	} else if location, isFound := (&hlsformat.File{Stream: playlist.Stream}).Locate(entry); isFound && !location.IsGap() && entry.GetSegment(location.SegmentIndex).Length <= maxInlineLength {
		playlist.Inline.Entry = entry
		playlist.Inline.Data, err = s.getSegment(ctx, entry, location.SegmentIndex)
	}
	return err
}

// findHead returns the zero value if the encoder has made no chunk boundary in the lowest rendition of entry.
func (s *startServer) findHead(ctx context.Context, newest, entry *media.Entry) (hlsformat.Head, error) {
	lowest := &entry.Renditions[0]
	hasChunks := entry.Container == media.ContainerSynthetic || entry.Container == media.ContainerFMP4 && !hlstag.EncryptsWholeFile(lowest.Keys)
	if !hasChunks || lowest.IsGap() || lowest.Late {
		return hlsformat.Head{}, nil
	}
	return s.heads.GetValue(newest, hlsformat.PlaylistVersion{FirstEntry: entry}, func() (hlsformat.Head, error) {
		segment, err := s.getSegment(ctx, entry, 0)
		if err != nil {
			return hlsformat.Head{}, err
		}
		return computeHead(entry, segment), nil
	})
}

// computeHead divides a synthetic segment anywhere, because its bytes are proportional to media time.
func computeHead(entry *media.Entry, segment []byte) hlsformat.Head {
	initSection, body := segment[:entry.Renditions[0].InitLength], segment[entry.Renditions[0].InitLength:]
	head := hlsformat.Head{Entry: entry, Length: int(math.Ceil(headFraction * float64(len(body)))), Duration: time.Duration(headFraction * float64(entry.Duration))}
	if entry.Container == media.ContainerFMP4 {
		head.Length, head.Duration = remux.FindChunkBoundary(initSection, body, head.Duration)
	}
	if head.Length == 0 || head.Length >= len(body) || head.Duration >= entry.Duration {
		return hlsformat.Head{}
	}
	return head
}
