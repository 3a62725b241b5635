package hls

import (
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// A live playlist has twice the 3 target durations that a stock player stays behind the live point, so that it
// still finds its next segment after a failover. minLiveWindowTargets adds entries where they are shorter than the target.
const (
	minLiveWindowLength  = 6
	minLiveWindowTargets = 5
)

// clipLiveWindow returns the entries of a live playlist. Its first entry never moves backwards as recent advances.
func clipLiveWindow(recent []*media.Entry) []*media.Entry {
	startIndex, targetCount := len(recent), 0.0
	for startIndex > 0 && (len(recent)-startIndex < minLiveWindowLength || targetCount < minLiveWindowTargets) {
		startIndex--
		targetCount += recent[startIndex].Duration.Seconds() / media.RoundTargetDuration(recent[startIndex].TargetDuration).Seconds()
	}
	return recent[startIndex:]
}

// clampRenditionIndex keeps a player's variant valid when a restarted encoder has fewer renditions.
func clampRenditionIndex(entry *media.Entry, index int) int {
	return min(index, len(entry.Renditions)-1)
}

// renderMediaPlaylist lists entries, which are contiguous and not empty. The
// result depends on nothing else, so it is the same on every edge.
func renderMediaPlaylist(entries []*media.Entry, renditionIndex int, kind hlsformat.PlaylistKind) []byte {
	first, targetDuration := entries[0], time.Duration(0)
	for _, entry := range entries {
		// Entries from before a change of the encoder's settings can be longer than the newest target.
		targetDuration = max(targetDuration, media.RoundTargetDuration(entry.TargetDuration), entry.Duration.Round(time.Second))
	}
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-TARGETDURATION:%d\n", targetDuration/time.Second)
	if kind == hlsformat.LivePlaylist {
		text = append(text, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"...)
	}
	text = fmt.Appendf(text, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", first.Sequence, first.Discontinuity)

	discontinuity, hasMap := first.Discontinuity, false
	for _, entry := range entries {
		for ; discontinuity < entry.Discontinuity; discontinuity++ {
			text, hasMap = append(text, "#EXT-X-DISCONTINUITY\n"...), false
		}
		rendition := &entry.Renditions[clampRenditionIndex(entry, renditionIndex)]
		switch {
		case rendition.IsGap() || rendition.Late && kind == hlsformat.LivePlaylist:
			text = append(text, "#EXT-X-GAP\n"...)
		case rendition.InitLength > 0 && !hasMap:
			text, hasMap = fmt.Appendf(text, "#EXT-X-MAP:URI=\"%s\"\n", hlsformat.FormatInitName(discontinuity)), true
		}
		text = fmt.Appendf(text, "#EXTINF:%.3f,\n%s\n", entry.Duration.Seconds(), hlsformat.FormatSegmentName(entry))
	}
	return text
}
