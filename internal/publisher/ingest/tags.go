package ingest

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxDateRangeCount bounds the date ranges that are remembered as sent. It exceeds those of a playlist's listed segments.
const maxDateRangeCount = 1024

// appendTag returns tags with one more line, unless that exceeds what an entry holds.
func appendTag(tags, line string, recordOmission func(format string, arguments ...any)) string {
	if len(tags)+len(line) >= media.MaxTagsLength {
		name, _, _ := strings.Cut(line, ":")
		recordOmission("the tag %.64s, where the tags of one segment exceed %d bytes", name[1:], media.MaxTagsLength)
		return tags
	}
	return tags + line + "\n"
}

// collectTags returns the tags of the slot's variants, each once. Sliding playlists repeat a date range, which is sent only the first time.
func (a *assembler) collectTags(source *slot, variants []variant) (tags string) {
	var lines []string
	for _, track := range slices.Sorted(maps.Keys(source.parts)) {
		// An audio file does not begin with the entry, so only its tags that state their own time apply.
		isVariant := slices.ContainsFunc(variants, func(v variant) bool { return v.Track == track })
		earlierLines := lines
		for _, line := range source.parts[track].tags {
			if isDateRange := strings.HasPrefix(line, dateRangeTag); isDateRange && a.markDateRangeSent(line) || !isDateRange && isVariant && !slices.Contains(earlierLines, line) {
				lines = append(lines, line)
			}
		}
	}
	for _, line := range lines {
		tags = appendTag(tags, line, a.recordOmission)
	}
	return tags
}

// markDateRangeSent reports whether line is new.
func (a *assembler) markDateRangeSent(line string) bool {
	digest := media.ComputeDigest([]byte(line))
	if slices.Contains(a.sentDateRanges, digest) {
		return false
	}
	a.sentDateRanges = append(a.sentDateRanges[max(0, len(a.sentDateRanges)+1-maxDateRangeCount):], digest)
	return true
}

// computeProgramTime returns the encoder's time of a slot. Without one it continues the previous slot's, or starts from the arrival.
func (a *assembler) computeProgramTime(source *slot, variants []variant) time.Time {
	for _, listed := range variants {
		if programTime := source.parts[listed.Track].programTime; !programTime.IsZero() {
			return programTime
		}
	}
	if source.epoch == a.lastEpoch && !a.nextProgramTime.IsZero() {
		return a.nextProgramTime
	}
	return source.creationTime.Add(-source.duration).UTC()
}
