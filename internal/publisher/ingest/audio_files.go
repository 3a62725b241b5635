package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// fileCursor is how far the submitted files of a track reach.
type fileCursor struct {
	epoch int
	// uploadDuration is that of the last file, or 0 after a gap.
	end, uploadDuration time.Duration
	initSection         []byte
	initKeys            string
	// uploadInterval is that of the last file, which can be one part of its upload, or 0 after a gap.
	uploadInterval time.Duration
	// gapDuration is that of the encoder's files, so that each late one finds a gap of its own.
	gapDuration time.Duration
	// hasLateFile means that the track has not paused since the last slot, but is behind.
	hasLateFile bool
	// isTrailing means that its last file has needed a remainder, so the first after the splice will be one entry late too.
	isTrailing bool
	// nextSequence is the playlist's number for the next file, if each gap stands for one.
	nextSequence uint64
	// hasGap means that a gap has followed the last file.
	hasGap bool
	// fileInterval is the last uploadInterval of any epoch, or 0 before the track's first file.
	fileInterval time.Duration
}

// getFileCursor returns the cursor of track before target.
func (a *assembler) getFileCursor(target *slot, track string) fileCursor {
	cursor, ok := a.fileCursors[track]
	if ok && cursor.epoch == target.epoch {
		return cursor
	}
	return fileCursor{epoch: target.epoch, end: target.start, fileInterval: cursor.fileInterval, nextSequence: cursor.nextSequence, hasLateFile: cursor.isTrailing && target.isMarked}
}

func (a *assembler) hasLongEncryptedFiles(source *slot, cursor fileCursor) bool {
	return a.hasEncryptedMedia && cursor.fileInterval > getMaxDuration(source.targetDuration)
}

// getOverdueEnd returns the time up to which a track without a file in source gets gaps, if any.
func (a *assembler) getOverdueEnd(source *slot, track string, cursor fileCursor) (end time.Duration, isOverdue bool) {
	listedDuration, isEnded := a.catalog.findNextListing(track)
	switch missing := source.getEnd() - cursor.end; {
	case (source.mayPrecedeSplice || source.isLast) && listedDuration > 0 && (missing-listedDuration).Abs() < audioEndTolerance, source.isRemainder:
		// The next entry, if any, probably has other timestamps.
		return source.getEnd(), missing > audioEndTolerance
	case source.isLast && !isEnded:
		return source.getEnd(), missing > minAudioSpan
	case a.hasEncryptedMedia && cursor.fileInterval == 0 && !source.isDowntime():
		// An encrypted file cannot be split, so it fits no gaps if it outlasts an entry.
		return source.getEnd(), source.start-cursor.end > videoTimeout
	case a.hasLongEncryptedFiles(source, cursor):
		return cursor.end + cursor.fileInterval, source.start-cursor.end >= cursor.fileInterval+source.targetDuration
	default:
		// A file that is less than one entry overdue is expected in the next.
		return source.getEnd(), !cursor.hasLateFile && source.start-cursor.end >= max(cursor.uploadDuration, cursor.uploadInterval)-minAudioSpan
	}
}

// encodeFiles describes the slot's files of the track at path in track, and returns their segment.
func (a *assembler) encodeFiles(source *slot, path string, track *media.Track) (segment []byte) {
	cursor, files := a.getFileCursor(source, path), source.files[path]
	for index, file := range files {
		data, initLength, err := a.encodeClip(path, file.clip)
		if a.recordPartError(file, err); err != nil {
			continue
		}
		if file.recordSaved(); segment == nil {
			segment, cursor.initSection, cursor.initKeys = slices.Clone(data[:initLength]), slices.Clone(data[:initLength]), file.initKeys
		}
		a.appendFileGaps(source, &cursor, track, file.start, file.getHoleTolerance(), media.MaxFileCount-len(track.Files)-len(files[index:]))
		// Gaps already list the beginning of a late file that cannot be split.
		if overlap := cursor.end - file.start; file.isEncrypted() && cursor.hasGap && overlap > minAudioSpan && overlap < file.duration {
			file.start, file.duration = cursor.end, file.duration-overlap
		}
		cursor.hasGap, cursor.nextSequence, cursor.fileInterval = false, file.sequence+1, min(cmp.Or(file.usualDuration, file.uploadInterval), maxTargetDuration)
		if source.isLast && index == len(files)-1 && index > 0 && file.extendsFile(files[index-1], track.Files) {
			previous := &track.Files[len(track.Files)-1]
			previous.Length, previous.Duration = previous.Length+len(data)-initLength, previous.Duration+file.duration
		} else {
			track.Files = append(track.Files, media.File{Length: len(data) - initLength, StartOffset: min(max(file.start-source.start, -maxOutage), maxOutage), Duration: file.duration, Keys: file.keys})
		}
		segment, cursor.end, cursor.uploadDuration = append(segment, data[initLength:]...), max(cursor.end, file.getEnd()), file.duration
		if cursor.uploadInterval = file.uploadInterval; file.usualDuration > minAudioSpan && file.usualDuration <= getMaxDuration(source.targetDuration) {
			cursor.gapDuration = file.usualDuration
		}
	}
	gapEnd, isOverdue := a.getOverdueEnd(source, path, cursor)
	if holeEnd, hasHole := source.holeEnds[path]; hasHole {
		gapEnd, isOverdue = holeEnd, true
	}
	if segment == nil && isOverdue {
		a.appendFileGaps(source, &cursor, track, gapEnd, audioEndTolerance, media.MaxFileCount)
		cursor.end = max(cursor.end, gapEnd)
	} else if track.InitLength, track.InitKeys = len(cursor.initSection), cursor.initKeys; segment == nil {
		segment, track.IsDeferred = cursor.initSection, true
	}
	cursor.hasLateFile, cursor.isTrailing = false, source.isRemainder && len(files) > 0
	a.fileCursors[path] = cursor
	return segment
}

// extendsFile reports whether p has a few frames that can be appended to previous, which ends listed. hls.js never ends after a file of one frame.
func (p trackPart) extendsFile(previous trackPart, listed []media.File) bool {
	return p.duration < audioEndTolerance && p.clip.Container == media.ContainerFMP4 && (p.start-previous.getEnd()).Abs() < p.duration && !p.conflictsWith(previous) &&
		!p.followsMissingFile() && len(listed) > 0 && !slices.ContainsFunc(listed, func(file media.File) bool { return file.Length == 0 })
}

// appendFileGaps covers the time from cursor to end with at most freeCount gaps, unless it is within tolerance.
func (a *assembler) appendFileGaps(source *slot, cursor *fileCursor, track *media.Track, end, tolerance time.Duration, freeCount int) {
	for ; freeCount > 0 && end-cursor.end > tolerance; freeCount, tolerance = freeCount-1, minAudioSpan {
		usual := cmp.Or(cursor.gapDuration, source.targetDuration)
		maxDuration := getMaxDuration(source.targetDuration)
		if a.hasLongEncryptedFiles(source, *cursor) {
			usual, maxDuration = cursor.fileInterval, getMaxDuration(cursor.fileInterval)
		}
		gapCount := min(max(1, int((end-cursor.end).Round(usual)/usual)), freeCount)
		gap := media.File{StartOffset: cursor.end - source.start, Duration: min((end-cursor.end)/time.Duration(gapCount), maxDuration)}
		// The last file before a splice or the end is short, and needs a gap of its own.
		if (source.isShort || source.isLast) && freeCount > 1 && end-cursor.end > usual+minAudioSpan {
			gap.Duration = usual
		}
		cursor.hasGap, cursor.nextSequence, cursor.fileInterval = true, cursor.nextSequence+1, cmp.Or(cursor.fileInterval, usual)
		track.Files, cursor.end, cursor.uploadDuration, cursor.uploadInterval = append(track.Files, gap), cursor.end+gap.Duration, 0, 0
	}
}
