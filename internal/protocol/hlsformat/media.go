package hlsformat

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// A live playlist has twice the 3 target durations that a stock player stays behind the live point, so that it
// still finds its next segment after a failover. minLiveWindowTargets adds entries where they are shorter than the target.
const (
	minLiveWindowLength  = 6
	minLiveWindowTargets = 5
)

const programTimeLayout = "2006-01-02T15:04:05.000Z"

// ClipLiveWindow returns the entries of a live playlist. Its first entry never moves backwards as recent advances.
// It begins after the end of an earlier stream.
func ClipLiveWindow(recent []*media.Entry) []*media.Entry {
	startIndex, targetCount := len(recent), 0.0
	for startIndex > 0 && (len(recent)-startIndex < minLiveWindowLength || targetCount < minLiveWindowTargets) {
		if startIndex < len(recent) && recent[startIndex-1].IsEnd {
			break
		}
		startIndex--
		targetCount += recent[startIndex].Duration.Seconds() / media.RoundTargetDuration(recent[startIndex].TargetDuration).Seconds()
	}
	return recent[startIndex:]
}

// ClampRenditionIndex keeps a player's variant valid when a restarted encoder has fewer renditions.
func ClampRenditionIndex(entry *media.Entry, index int) int {
	return min(index, len(entry.Renditions)-1)
}

// FindInitEntry returns the newest of entries whose segment begins with the initialization section of discontinuity, or nil.
func FindInitEntry(entries []*media.Entry, renditionIndex int, discontinuity uint64) *media.Entry {
	for _, entry := range slices.Backward(entries) {
		rendition := &entry.Renditions[ClampRenditionIndex(entry, renditionIndex)]
		if uint64(entry.Discontinuity) == discontinuity && !rendition.IsGap() && rendition.InitLength > 0 {
			return entry
		}
	}
	return nil
}

// PlaylistHeader is the first line of every playlist.
const PlaylistHeader = "#EXTM3U\n"

// BlockingReloadTag is only for a player that asks for it. A blocked reload occupies a connection, so a stock player
// would alternate its segments between two, each with its own handshake and slow start (journal/hls-join.md).
const BlockingReloadTag = "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"

// FormatStartTag returns the line that starts playback replayOffset behind the live point.
func FormatStartTag(replayOffset time.Duration) string {
	return fmt.Sprintf("#EXT-X-START:TIME-OFFSET=%.3f\n", -replayOffset.Seconds())
}

// MediaPlaylist describes the playlist of one variant. Its text depends on nothing else.
type MediaPlaylist struct {
	// Entries is contiguous and not empty.
	Entries        []*media.Entry
	RenditionIndex int
	Kind           PlaylistKind
	// Limits holds the highest rendition index that the viewer may have for each entry. An entry with a lower
	// limit than RenditionIndex lists that rendition's segment. The last limit repeats, and none means no limit.
	Limits []uint8
	// OmitsDates leaves out the program times, and the encoder's tags, whose date ranges need them.
	OmitsDates bool
}

// Render returns the playlist.
func (p *MediaPlaylist) Render() []byte {
	first, targetDuration := p.Entries[0], time.Duration(0)
	for _, entry := range p.Entries {
		// Entries from before a change of the encoder's settings can be longer than the newest target.
		targetDuration = max(targetDuration, media.RoundTargetDuration(entry.TargetDuration), entry.Duration.Round(time.Second))
	}
	text := fmt.Appendf(nil, PlaylistHeader+"#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-TARGETDURATION:%d\n", targetDuration/time.Second)
	text = fmt.Appendf(text, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", first.Sequence, first.Discontinuity)

	// mappedIndex is the rendition of the initialization section in effect, or -1.
	discontinuity, mappedIndex := first.Discontinuity, -1
	for entryIndex, entry := range p.Entries {
		if entry.IsEnd && entryIndex == len(p.Entries)-1 {
			return append(text, "#EXT-X-ENDLIST\n"...)
		}
		for ; discontinuity < entry.Discontinuity; discontinuity++ {
			text, mappedIndex = append(text, "#EXT-X-DISCONTINUITY\n"...), -1
		}
		sourceIndex, directory := p.chooseSource(entryIndex), ""
		if sourceIndex != p.RenditionIndex {
			directory = "../" + strconv.Itoa(sourceIndex) + "/"
		}
		switch {
		case p.isGap(entry, sourceIndex):
			text = append(text, "#EXT-X-GAP\n"...)
		case entry.Renditions[ClampRenditionIndex(entry, sourceIndex)].InitLength > 0 && mappedIndex != sourceIndex:
			text, mappedIndex = fmt.Appendf(text, "#EXT-X-MAP:URI=\"%s%s\"\n", directory, FormatInitName(discontinuity)), sourceIndex
		}
		if !p.OmitsDates {
			text = fmt.Appendf(text, "#EXT-X-PROGRAM-DATE-TIME:%s\n%s", entry.GetProgramTime().UTC().Format(programTimeLayout), entry.Tags)
		}
		text = fmt.Appendf(text, "#EXTINF:%.3f,\n%s%s\n", entry.Duration.Seconds(), directory, FormatSegmentName(entry))
	}
	return text
}

// chooseSource returns the rendition whose segment the entry at entryIndex lists.
func (p *MediaPlaylist) chooseSource(entryIndex int) int {
	if len(p.Limits) == 0 {
		return p.RenditionIndex
	}
	entry, limit := p.Entries[entryIndex], int(p.Limits[min(entryIndex, len(p.Limits)-1)])
	if limit >= ClampRenditionIndex(entry, p.RenditionIndex) {
		return p.RenditionIndex
	}
	for index := limit; index >= 0; index-- {
		if !p.isGap(entry, index) {
			return index
		}
	}
	return limit
}

func (p *MediaPlaylist) isGap(entry *media.Entry, renditionIndex int) bool {
	rendition := &entry.Renditions[ClampRenditionIndex(entry, renditionIndex)]
	return rendition.IsGap() || rendition.Late && p.Kind == LivePlaylist
}
