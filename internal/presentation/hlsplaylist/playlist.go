// Package hlsplaylist renders a track's segments as an HLS media playlist. Edges, steering nodes,
// the gateway and the browser's viewer all use it, so it must stay small enough for WebAssembly.
package hlsplaylist

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// Header is the first line of every playlist.
const Header = "#EXTM3U\n"

// FillerTag precedes each segment with presentation.ContentFiller. Stock players ignore it.
const FillerTag = "#EXT-X-SPILLWAY-FILLER\n"

// BlockingReloadTag offers blocking playlist reload.
const BlockingReloadTag = "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"

// maxDiscontinuityCount bounds the tags before one segment. After a loss, a period's number can have any value.
const maxDiscontinuityCount = 64

// FormatSkipTag returns the line that marks the entries from first to last, inclusive, as passed. Stock players ignore it.
func FormatSkipTag(first, last uint64, reason string) string {
	return fmt.Sprintf("#EXT-X-SPILLWAY-SKIP:FIRST=%d,LAST=%d,REASON=%q\n", first, last, reason)
}

// Item is a segment with its names.
type Item struct {
	*presentation.Segment
	// InitURI is empty without an initialization section.
	URI, InitURI string
	// Tags holds whole lines that describe the segment, and Notices those about what has happened since the previous one.
	Tags, Notices string
}

// Playlist is all that the text of a media playlist depends on.
type Playlist struct {
	TargetDuration time.Duration
	// FirstNumber is the media sequence number of the first of Items. FirstPeriod is at most its Period.
	FirstNumber uint64
	FirstPeriod uint32
	// HeadTags holds whole lines that precede all Items, and EndTags those that precede EXT-X-ENDLIST.
	HeadTags, EndTags string
	Items             []Item
	HasEnded          bool
	// OmitsDates leaves out EXT-X-PROGRAM-DATE-TIME, and EXT-X-DATERANGE, which needs it.
	OmitsDates bool
	// IsClip states that the playlist has never changed.
	IsClip bool
	// HasOnlyKeyframes marks an I-frame playlist.
	HasOnlyKeyframes bool
	Reload
}

// Render returns the text of p.
func (p *Playlist) Render() []byte {
	version, skippedCount := 6, p.countSkippedItems()
	if skippedCount > 0 {
		version = 9
	}
	text := fmt.Appendf(nil, "%s#EXT-X-VERSION:%d\n#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		Header, version, p.TargetDuration/time.Second, p.FirstNumber, p.FirstPeriod)
	if p.HasOnlyKeyframes {
		text = append(text, "#EXT-X-I-FRAMES-ONLY\n"...)
	}
	if p.IsClip {
		text = append(text, "#EXT-X-PLAYLIST-TYPE:VOD\n"...)
	}
	text = p.appendTags(p.appendServerControl(text), p.HeadTags)
	var keys hlstag.KeyState
	period, initURI := p.FirstPeriod, ""
	if skippedCount > 0 {
		text, period = p.appendSkip(text, skippedCount), p.Items[skippedCount-1].Period
	}
	for _, item := range p.Items[skippedCount:] {
		text = append(append(text, item.Notices...), strings.Repeat("#EXT-X-DISCONTINUITY\n", int(min(max(item.Period, period)-period, maxDiscontinuityCount)))...)
		if period = item.Period; !item.HasData() {
			text = p.appendSegment(append(keys.AppendUnencryptedFile(text), "#EXT-X-GAP\n"...), item)
			continue
		}
		if item.InitURI != "" && item.InitURI != initURI {
			text, initURI = keys.AppendMap(text, item.InitURI, item.Format.InitKeys, item.Keys), item.InitURI
		}
		if text = keys.AppendKeys(text, item.Keys); item.Content == presentation.ContentFiller {
			text = append(text, FillerTag...)
		}
		text = p.appendSegment(text, item)
	}
	if p.HasEnded {
		text = append(p.appendTags(text, p.EndTags), "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func (p *Playlist) appendSegment(text []byte, item Item) []byte {
	programTime, duration := roundInterval(item.GetProgramTime(), item.Duration)
	if !p.OmitsDates {
		text = programTime.UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
	}
	text = strconv.AppendFloat(append(p.appendTags(text, item.Tags), "#EXTINF:"...), duration.Seconds(), 'f', 3, 64)
	return append(append(append(text, ",\n"...), item.URI...), '\n')
}

func (p *Playlist) appendTags(text []byte, tags string) []byte {
	if p.OmitsDates {
		tags = RemoveDateRanges(tags)
	}
	return append(text, tags...)
}

// RemoveDateRanges returns the lines of tags other than EXT-X-DATERANGE.
func RemoveDateRanges(tags string) string {
	return filterTags(tags, false)
}

// filterTags returns the lines of tags that are an EXT-X-DATERANGE if isDateRange is set, and otherwise the others.
func filterTags(tags string, isDateRange bool) string {
	var selected strings.Builder
	for line := range strings.Lines(tags) {
		if strings.HasPrefix(line, "#EXT-X-DATERANGE") == isDateRange {
			selected.WriteString(line)
		}
	}
	return selected.String()
}

// roundInterval rounds the start and the end of a segment to the milliseconds of a playlist, so that each date plus its duration is the next date.
// At a difference of 1 ms Shaka Player loses its position in the playlist, and then shifts that track at each reload with a discontinuity.
func roundInterval(programTime time.Time, duration time.Duration) (time.Time, time.Duration) {
	start := programTime.Round(time.Millisecond)
	return start, programTime.Add(duration).Round(time.Millisecond).Sub(start)
}
