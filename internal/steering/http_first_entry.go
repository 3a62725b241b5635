package steering

import (
	"context"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// positionOffset exceeds the rounding of a playlist's durations, which could otherwise select the segment before a boundary.
	positionOffset = 5 * time.Millisecond
	// maxInlineLength holds 2 s of audio at 192 kbit/s. More would delay the first video segment for longer than a round trip.
	maxInlineLength = 50_000
)

// setStartPosition lets a script player get its first audio inside its playlist, because hls.js would request that only after it has
// the video (journal/hls-join.md). The position is fixed at the join, since a listed entry must be the same in every reload.
func (s *startServer) setStartPosition(request *http.Request, playlist *hlsformat.Multivariant) {
	if window := presentation.SelectLive(playlist.Recent).Entries; len(window) >= media.MaxLiveLagSegments-1 && viewerhttp.IsFromScript(request) {
		playlist.StartPosition = s.chooseLivePosition(request, window[len(window)-1]) + positionOffset
	}
}

func (s *startServer) chooseLivePosition(request *http.Request, newest *media.Entry) time.Duration {
	return hlsformat.ChooseLivePosition(newest, time.Since(s.server.relay.GetDueTime(newest)), viewerhttp.GetMinRTT(request))
}

func findEntryAt(entries []*media.Entry, position time.Duration) *media.Entry {
	for _, entry := range entries {
		if entry.Start <= position && position < entry.GetEnd() {
			return entry
		}
	}
	return nil
}

// setInlineSegment puts the audio of entry into playlist, unless entry is nil.
func (s *startServer) setInlineSegment(ctx context.Context, playlist *hlsformat.MediaPlaylist, entry *media.Entry) (err error) {
	if entry == nil {
		return nil
	}
	entry = entry.RestoreFiller()
	if location, isFound := (&hlsformat.File{Track: playlist.Track}).Locate(entry); isFound && !location.IsGap() && entry.GetSegment(location.SegmentIndex).Length <= maxInlineLength {
		playlist.Inline.Entry = entry
		playlist.Inline.Data, err = s.getSegment(ctx, entry, location.SegmentIndex)
	}
	return err
}
