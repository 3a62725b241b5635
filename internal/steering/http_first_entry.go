package steering

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// headFraction of the lowest rendition fits a new connection's first flight with its audio, and plays while the rest arrives.
	headFraction = 0.35
	// Below minHeadRTT, a head saves too little for the buffer that a start at the next segment boundary gives up.
	minHeadRTT = 30 * time.Millisecond
	// positionOffset exceeds the rounding of a playlist's durations, which could otherwise select the segment before a boundary.
	positionOffset = 5 * time.Millisecond
	// maxInlineLength holds 2 s of audio at 192 kbit/s. More would delay the first video segment for longer than a round trip.
	maxInlineLength = 50_000
)

// setStartPosition selects the form in which the first segment arrives soonest (journal/hls-join.md). hls.js would request the
// audio only after it has the video, so a script player gets that inside its playlist.
// The position is fixed at the join, since a listed entry must be the same in every reload.
func (s *startServer) setStartPosition(request *http.Request, playlist *hlsformat.Multivariant) {
	window := hlsformat.ClipLiveWindow(playlist.Recent)
	index := len(window) - (media.MaxLiveLagSegments - 1)
	if index < 0 {
		return
	}
	newest, entry := window[len(window)-1], window[index]
	position, isScript := s.chooseLivePosition(newest)+positionOffset, viewerhttp.IsFromScript(request)
	if isScript {
		playlist.StartPosition = position
	}
	if position < entry.Start && viewerhttp.GetRTT(request) < minHeadRTT || isScript && !hlsformat.CanListLowest(entry) {
		return
	}
	if head, _ := s.findHead(request.Context(), newest, entry); head.Entry != nil {
		playlist.StartPosition, playlist.HasHead = entry.Start+positionOffset, true
		if isScript {
			playlist.StartRenditionCount = len(playlist.Renditions)
		}
	}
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

// hasFirstEntryForm reports whether the player of request can decode the form that setFirstEntry gives to entry in the playlist of stream.
func hasFirstEntryForm(request *http.Request, stream hlsformat.Stream, entry *media.Entry) bool {
	isScript := viewerhttp.IsFromScript(request)
	if stream.TrackID != "" {
		return isScript && stream.IsAudio()
	}
	return request.URL.Query().Has(hlsformat.HeadParameter) && (stream.RenditionIndex == 0 || isScript && hlsformat.CanListLowest(entry))
}

// setFirstEntry gives playlist its form of entry, unless that is nil.
func (s *startServer) setFirstEntry(ctx context.Context, playlist *hlsformat.MediaPlaylist, entry *media.Entry) (err error) {
	switch stream := playlist.Stream; {
	case entry == nil:
	case stream.IsAudio():
		if location, isFound := (&hlsformat.File{Stream: stream}).Locate(entry); isFound && !location.IsGap() && entry.GetSegment(location.SegmentIndex).Length <= maxInlineLength {
			playlist.Inline.Entry = entry
			playlist.Inline.Data, err = s.getSegment(ctx, entry, location.SegmentIndex)
		}
	case stream.RenditionIndex == 0:
		playlist.Head, err = s.findHead(ctx, playlist.Entries[len(playlist.Entries)-1], entry)
	default:
		// hls.js steps up after the head, and then needs that segment from its key frame. Only the lowest rendition's arrives in time.
		playlist.Substitutes = slices.Repeat([]uint8{uint8(stream.RenditionIndex)}, len(playlist.Entries))
		playlist.Substitutes[slices.Index(playlist.Entries, entry)] = 0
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
	// The timeout includes the wait for a concurrent request.
	ctx, cancel := context.WithTimeout(ctx, startFetchTimeout)
	defer cancel()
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
