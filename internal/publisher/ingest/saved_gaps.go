package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// savedEntry is a spooled entry with gaps, which late files can also fill after a restart of the publisher.
type savedEntry struct {
	Index  uint64               `json:"index"`
	Header publisher.Submission `json:"header"`
	Start  time.Duration        `json:"start"`
	Time   time.Time            `json:"time"`
	Gaps   []*savedGap          `json:"gaps"`
}

// savedGap is one missing segment of a savedEntry.
type savedGap struct {
	Track        string `json:"track"`
	SegmentIndex int    `json:"segment_index"`
	// FirstSequence is the playlist's number for the first of Files. A rendition has one file.
	FirstSequence uint64       `json:"first_sequence"`
	Files         []media.File `json:"files"`
	// audio collects the late files of an audio track.
	audio *fileGaps
}

// listSavedEntries returns the entries that late files can still fill, including those of the previous process.
func (a *assembler) listSavedEntries(now time.Time) []savedEntry {
	gaps := make(map[*slot][]*savedGap)
	for _, submitted := range a.aligner.slots {
		if submitted.submission == nil {
			break
		}
		for index, listed := range submitted.submission.variants {
			_, hasPart := submitted.parts[listed.Track]
			if sequence, ok := a.inferSequence(submitted, listed.Track); ok && !hasPart {
				gaps[submitted] = append(gaps[submitted], &savedGap{listed.Track, index, sequence, []media.File{{Duration: submitted.duration}}, nil})
			}
		}
	}
	for _, audio := range a.fileGaps {
		if audio.lateFiles != nil && audio.owner != nil {
			segmentIndex := len(audio.slot.submission.variants) + audio.trackIndex
			gaps[audio.slot] = append(gaps[audio.slot], &savedGap{audio.path, segmentIndex, audio.firstSequence, audio.track.Files, nil})
		}
	}
	entries := slices.Clone(a.savedEntries)
	for submitted := range gaps {
		if submitted.submission.isSpooled {
			entries = append(entries, savedEntry{submitted.submission.index, submitted.submission.header, submitted.start, submitted.creationTime, gaps[submitted]})
		}
	}
	return slices.DeleteFunc(entries, func(entry savedEntry) bool { return a.embedsAudio || now.Sub(entry.Time) > pendingTimeout })
}

// canResume reports whether g lacks a file, and fillSavedGap of the next process will restore the others.
// The origin fills a track once, so submitting those now would lose the missing one.
func (g *fileGaps) canResume(isRestorable func(*upload) bool) (lacksFile bool) {
	for index, files := range g.lateFiles {
		gap := g.track.Files[index]
		if len(files) == 0 {
			lacksFile = true
		} else if file := files[0]; len(files) > 1 || file.source == nil || !isRestorable(file.source) || file.sequence != g.firstSequence+uint64(index) ||
			!matchesGap(gap, g.slot.start, file, !file.isOpaque) || file.isSplit {
			return false
		}
	}
	return lacksFile
}

// matchesGap reports whether part has the duration of gap, and if comparesStart also its start in an entry that begins at entryStart.
func matchesGap(gap media.File, entryStart time.Duration, part trackPart, comparesStart bool) bool {
	return isNear(gap.Duration, part.duration, gap.Duration) && (!comparesStart || isNear(entryStart+gap.StartOffset, part.start, gap.Duration))
}

// fillSavedGap reports whether segment, which continues a playlist of the previous process, belongs to one of that process's entries.
func (a *assembler) fillSavedGap(now time.Time, segment *parsedSegment) (hasGap bool) {
	part := segment.part
	for _, entry := range a.savedEntries {
		for _, gap := range entry.Gaps {
			index := part.sequence - gap.FirstSequence
			if gap.Track != part.track || index >= uint64(len(gap.Files)) || cmp.Or(part.restoredTime, now).Sub(entry.Time) > pendingTimeout {
				continue
			}
			// After an outage, ffmpeg's next number has other media.
			if matchesGap(gap.Files[index], entry.Start, part, !part.isOpaque && !segment.listing.hasSplice) {
				a.fillSavedFile(now, entry, gap, int(index), part)
				hasGap = true
			}
		}
	}
	return hasGap
}

func (a *assembler) fillSavedFile(now time.Time, entry savedEntry, gap *savedGap, fileIndex int, part trackPart) {
	renditionCount := len(entry.Header.Renditions)
	// No file of this process has the slot's period.
	target := &slot{period: -1, start: entry.Start, creationTime: entry.Time, parts: map[string]trackPart{part.track: part}, submission: &submittedSlot{
		index: entry.Index, isSpooled: true, header: entry.Header, variants: make([]variant, renditionCount), isFilled: make([]bool, renditionCount),
	}}
	if gap.SegmentIndex < renditionCount {
		target.submission.variants[gap.SegmentIndex].Track, gap.Files = part.track, nil
		a.submitLate(target)
		return
	}
	if gap.audio == nil {
		trackIndex := gap.SegmentIndex - renditionCount
		gap.audio = &fileGaps{slot: target, path: gap.Track, trackIndex: trackIndex, track: entry.Header.Tracks[trackIndex], lateFiles: make([][]trackPart, len(gap.Files))}
		gap.audio.track.Files, gap.audio.firstSequence, a.fileGaps = gap.Files, gap.FirstSequence, append(a.fileGaps, gap.audio)
	}
	a.fillFileGap(now, gap.audio, fileIndex, part)
}
