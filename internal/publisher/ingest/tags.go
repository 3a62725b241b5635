package ingest

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
)

// maxDateRangeCount bounds the date ranges that are remembered as sent. It exceeds those of a playlist's listed segments.
const maxDateRangeCount = 1024

// dateRangeInterval is the number of entries after which a date range that still applies is sent again. Every live playlist has as many.
const dateRangeInterval = 6

// sentDateRange identifies a date range, and the entry that last had it.
type sentDateRange struct {
	digest     media.Digest
	entryCount int
}

// getTags returns what a track's playlist says about the slot, even if its file has not arrived.
func (s *slot) getTags(track string) segmentTags {
	if part, ok := s.parts[track]; ok {
		return part.segmentTags
	}
	return s.skipped[track]
}

// appendTag returns tags with one more line, unless that exceeds what an entry holds.
func appendTag(tags, line string, recordOmission func(format string, arguments ...any)) string {
	if len(tags)+len(line) >= media.MaxTagsLength {
		name, _, _ := strings.Cut(line, ":")
		recordOmission("the tag %.64s, where the tags of one segment exceed %d bytes", name[1:], media.MaxTagsLength)
		return tags
	}
	return tags + line + "\n"
}

// collectTags returns the tags of the slot's variants, each once. Sliding playlists repeat a date range.
func (a *assembler) collectTags(source *slot, variants []variant) (tags string) {
	var lines []string
	a.entryCount++
	programTime := a.computeProgramTime(source, variants)
	for _, track := range slices.Concat(slices.Sorted(maps.Keys(source.parts)), slices.Sorted(maps.Keys(source.skipped))) {
		// An audio file does not begin with the entry, so only its tags that state their own time apply.
		isVariant := slices.ContainsFunc(variants, func(v variant) bool { return v.Track == track })
		earlierLines := lines
		for _, line := range source.getTags(track).tags {
			if isDateRange := strings.HasPrefix(line, dateRangeTag); isDateRange && a.markDateRangeSent(line, programTime) || !isDateRange && isVariant && !slices.Contains(earlierLines, line) {
				lines = append(lines, line)
			}
		}
	}
	for _, track := range slices.Sorted(maps.Keys(a.textQueues)) {
		for _, line := range a.textQueues[track].tags {
			if strings.HasPrefix(line, dateRangeTag) && a.markDateRangeSent(line, programTime) {
				lines = append(lines, line)
			}
		}
	}
	for _, line := range lines {
		tags = appendTag(tags, line, a.recordOmission)
	}
	return tags
}

// reportTrackTags names the tags of audio and subtitle playlists that no rendition has in the same or an adjacent entry.
func (a *assembler) reportTrackTags(source *slot, tags string) {
	isCarried := func(line string) bool {
		return strings.HasPrefix(line, dateRangeTag) || strings.Contains(a.recentTags+tags, line+"\n")
	}
	for _, line := range slices.DeleteFunc(a.trackTags, isCarried) {
		name, _, _ := strings.Cut(line, ":")
		a.recordOmission("the tag %.64s of an audio or subtitle playlist, where no rendition has the same", name[1:])
	}
	var lines []string
	for _, file := range slices.Concat(slices.Collect(maps.Values(source.files))...) {
		lines = append(lines, file.tags...)
	}
	for _, queue := range a.textQueues {
		lines, queue.tags = append(lines, queue.tags...), nil
	}
	a.trackTags = slices.DeleteFunc(lines, isCarried)
	a.recentTags = tags
}

// markDateRangeSent reports whether line is new, or covers programTime and is about to leave live playlists.
func (a *assembler) markDateRangeSent(line string, programTime time.Time) bool {
	added := sentDateRange{media.ComputeDigest([]byte(line)), a.entryCount}
	switch index := slices.IndexFunc(a.sentDateRanges, func(sent sentDateRange) bool { return sent.digest == added.digest }); {
	case index < 0:
		a.sentDateRanges = append(a.sentDateRanges[max(0, len(a.sentDateRanges)+1-maxDateRangeCount):], added)
	case a.entryCount-a.sentDateRanges[index].entryCount >= dateRangeInterval && parseDateRangeEnd(line).After(programTime):
		a.sentDateRanges[index] = added
	default:
		return false
	}
	return true
}

// parseDateRangeEnd returns the start of a date range that states no end.
func parseDateRangeEnd(line string) time.Time {
	attributes := attribute.ParseList(strings.TrimPrefix(line, dateRangeTag+":"))
	seconds := cmp.Or(attributes.GetNumber("DURATION"), attributes.GetNumber("PLANNED-DURATION"))
	return cmp.Or(parseDate(attributes.GetValue("END-DATE")), parseDate(attributes.GetValue("START-DATE")).Add(time.Duration(seconds*float64(time.Second))))
}

// computeProgramTime returns the encoder's time of a slot. Without one it continues the previous slot's, or starts from the arrival.
func (a *assembler) computeProgramTime(source *slot, variants []variant) time.Time {
	for _, listed := range variants {
		if programTime := source.getTags(listed.Track).programTime; !programTime.IsZero() {
			return programTime
		}
	}
	if source.epoch == a.lastEpoch && !a.nextProgramTime.IsZero() {
		return a.nextProgramTime
	}
	return a.estimateProgramTime(source)
}

// estimateProgramTime returns the start of source by the publisher's clock. The parts of a split upload arrive at the end of the last one.
// So do the segments of a backlog, unless they would then begin before the previous entry's end.
func (a *assembler) estimateProgramTime(source *slot) time.Time {
	last := source
	for track, part := range source.parts {
		for _, other := range a.aligner.slots {
			if part.isSplit && source.files[track] == nil && other.creationTime.Equal(source.creationTime) && other.parts[track].digest == part.digest && other.start > last.start {
				last = other
			}
		}
	}
	estimate := source.creationTime.Add(source.start - last.getEnd() - source.restoredAge)
	for _, other := range a.aligner.slots {
		earlier := source.creationTime.Add(source.start - other.getEnd())
		if other.epoch == source.epoch && other.creationTime.Equal(source.creationTime) && earlier.Before(estimate) && !earlier.Before(a.nextProgramTime) {
			estimate = earlier
		}
	}
	return estimate.UTC()
}

// resumeProgramTime returns the time of first, this process's first slot, if the previous process's last entry implies it, and else zero.
func (a *assembler) resumeProgramTime(first *slot, tracks ladder) time.Time {
	position := a.catalog.findSavedPosition(tracks)
	if position == nil || a.nextProgramTime.IsZero() {
		return time.Time{}
	}
	// ffmpeg's next number can follow an outage, which only its timestamps show.
	if jump := first.start - position.End; !first.isOpaque && !first.isMarked && jump > first.duration/2 {
		return slices.MinFunc([]time.Time{a.nextProgramTime.Add(jump), a.estimateProgramTime(first)}, time.Time.Compare)
	}
	for _, listed := range tracks.Variants {
		sequence, isKnown := a.inferSequence(first, listed.Track)
		if saved := a.catalog.savedProgress[listed.Track].Timeline; isKnown && saved != nil && (sequence == saved.NextSequence || first.isDowntime()) {
			return a.nextProgramTime
		}
	}
	return time.Time{}
}
