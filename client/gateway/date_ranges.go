package gateway

import (
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// maxDateRangeEntryCount exceeds the six entries after which ingest repeats a date range, plus a live playlist.
const maxDateRangeEntryCount = 16

func (p *playback) recordDateRanges(segment *localhls.Segment) {
	if strings.Contains(segment.Tags, "#EXT-X-DATERANGE") {
		p.dateRangeEntries = append(p.dateRangeEntries, &media.Entry{Sequence: segment.Sequence, Program: media.Program{Tags: segment.Tags}})
		p.dateRangeEntries = p.dateRangeEntries[max(0, len(p.dateRangeEntries)-maxDateRangeEntryCount):]
	}
}

// formatEarlierDateRanges returns the date ranges that began in segments that the media playlist no longer lists.
func (p *playback) formatEarlierDateRanges() string {
	first := p.window.GetFirstListedEntry()
	return string(hlsformat.AppendEarlierDateRanges(nil, p.dateRangeEntries, first.Sequence, first.ProgramTime))
}
