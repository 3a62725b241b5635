package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// fileGaps is a track that a slot was submitted with gaps in. Later entries number their files after
// those gaps, so a late file can only take the place of one, and only if the track has no other file there.
type fileGaps struct {
	// owner is slot, or the newest slot at the time of a remainder. The gaps expire with it.
	slot, owner   *slot
	path          string
	trackIndex    int
	track         media.Track
	firstSequence uint64
	// lateFiles is parallel to the track's Files, and has in order the files that share each. It is nil if they cannot be filled.
	lateFiles [][]trackPart
	// deadline is when they are submitted, or zero before the first has arrived.
	deadline time.Time
	// isRetained means that a shutdown has left lateFiles to the next process.
	isRetained bool
}

// postponeOvertakers keeps the gap of a listed, missing file fillable. The files after it move to the
// next slot. If that probably has other timestamps, all files are withheld and follow as late ones instead.
func (a *assembler) postponeOvertakers(source *slot) (withheldTracks []string) {
	source.holeEnds = make(map[string]time.Duration)
	for track, files := range source.files {
		end := a.getFileCursor(source, track).end
		index := slices.IndexFunc(files, func(file trackPart) bool {
			followsHole := file.followsMissingFile() && file.start-end > audioEndTolerance
			end = max(end, file.getEnd())
			return followsHole
		})
		switch {
		case index < 0 || a.embedsAudio:
		case source.mayPrecedeSplice || source.isLast:
			withheldTracks = append(withheldTracks, track)
		default:
			for _, file := range files[index:] {
				file.isPostponed = true
				a.aligner.queueAudio(a.arrivalTime, file)
			}
			source.files[track], source.holeEnds[track] = files[:index], files[index].start
		}
	}
	// The gap of a track that has been overtaken in the next slot belongs here, so that it postpones nothing there.
	if next := a.aligner.findNextSlot(source); next != nil && !source.isRemainder && !a.embedsAudio && next.isContinuationOf(source) {
		for track, files := range next.files {
			if source.files[track] == nil && len(files) > 0 && files[0].followsMissingFile() && files[0].start < next.start+next.duration/2 &&
				files[0].start-a.getFileCursor(source, track).end > minAudioSpan {
				source.holeEnds[track] = files[0].start
			}
		}
	}
	return withheldTracks
}

// withholdFiles turns the track's files in submission into gaps, and keeps them as late files.
func (g *fileGaps) withholdFiles(submission *publisher.Submission) {
	files, track := g.slot.files[g.path], &submission.Tracks[g.trackIndex]
	track.Files, g.lateFiles = slices.Clone(track.Files), make([][]trackPart, len(track.Files))
	for index := range track.Files {
		if file := &track.Files[index]; file.Length > 0 {
			files[0].receipt.addSaved(-files[0].clip.CountSamples())
			g.lateFiles[index], files, file.Length, file.Keys = []trackPart{files[0]}, files[1:], 0, ""
		}
	}
	track.InitLength, track.InitKeys, submission.Segments[len(submission.Renditions)+g.trackIndex] = 0, "", nil
	g.track = *track
}

func (a *assembler) recordFileGaps(source *slot, tracks ladder, submission *publisher.Submission, withheldTracks []string) {
	a.fileGaps = slices.DeleteFunc(a.fileGaps, func(gaps *fileGaps) bool {
		return gaps.deadline.IsZero() && !gaps.isRetained && !slices.Contains(a.aligner.slots, gaps.owner) && !slices.Contains(a.aligner.expiredSlots, gaps.owner)
	})
	owner := source
	if source.isRemainder {
		owner = a.aligner.slots[len(a.aligner.slots)-1]
	}
	for index, track := range submission.Tracks {
		if !slices.ContainsFunc(track.Files, func(file media.File) bool { return file.Length == 0 }) {
			continue
		}
		added := &fileGaps{slot: source, owner: owner, path: tracks.Alternates[index].Path, trackIndex: index, track: track}
		added.firstSequence = a.fileCursors[added.path].nextSequence - uint64(len(track.Files))
		if submission.Segments[len(submission.Renditions)+index] == nil {
			added.lateFiles = make([][]trackPart, len(track.Files))
		} else if slices.Contains(withheldTracks, added.path) {
			added.withholdFiles(submission)
			added.deadline = source.creationTime.Add(maxLateness)
		}
		a.fileGaps, owner.hasFileGaps = append(a.fileGaps, added), true
	}
}

// fillAudioGaps returns what takeLateAudio leaves of whole, which can last for several gaps and beyond them.
func (a *assembler) fillAudioGaps(now time.Time, whole trackPart) []trackPart {
	parts := whole.splitParts(a.aligner.targetDuration)
	if remaining := slices.DeleteFunc(parts, func(part trackPart) bool { return a.takeLateAudio(now, part) }); len(remaining) < len(parts) {
		return remaining
	}
	return []trackPart{whole}
}

// takeLateAudio reports whether viewers have been given a gap for the time of file, which no later entry may then list again.
func (a *assembler) takeLateAudio(now time.Time, file trackPart) (hasGap bool) {
	// Multiplexed audio has no playlist.
	if a.embedsAudio {
		return false
	}
	// An encrypted file cannot be split, so one that outlasts the gaps follows them.
	if file.isEncrypted() && file.uploadInterval > getMaxDuration(a.aligner.targetDuration) && file.period == a.aligner.period && file.getEnd() > a.fileCursors[file.track].end+minAudioSpan {
		return false
	}
	// Several groups can name the file's playlist.
	for _, gaps := range a.fileGaps {
		offset := file.start + file.duration/2 - gaps.slot.start
		index := slices.IndexFunc(gaps.track.Files, func(gap media.File) bool {
			// A fragment of a few frames is within the tolerance of a playlist, and must not occupy the gap of a whole file.
			isFragment := file.duration <= minAudioSpan && gap.Duration > file.duration+audioEndTolerance
			return gap.Length == 0 && !isFragment && offset >= gap.StartOffset && offset < gap.StartOffset+gap.Duration
		})
		if gaps.path != file.track || gaps.slot.period != file.period || index < 0 {
			continue
		}
		hasGap = true
		cursor := a.fileCursors[file.track]
		cursor.hasLateFile, cursor.uploadInterval = true, file.uploadInterval
		a.fileCursors[file.track] = cursor
		a.fillFileGap(now, gaps, index, file)
	}
	return hasGap
}

// fillFileGap lets short files share a gap, because its duration is a guess. A packager cuts its first file at a multiple of the segment duration.
func (a *assembler) fillFileGap(now time.Time, gaps *fileGaps, index int, file trackPart) {
	if gaps.lateFiles == nil || gaps.track.Container != file.clip.Container || slices.ContainsFunc(gaps.lateFiles[index], file.conflictsWith) {
		a.aligner.recordLostAudio(file)
		return
	}
	gaps.lateFiles[index], gaps.deadline = append(gaps.lateFiles[index], file), now
	slices.SortFunc(gaps.lateFiles[index], func(a, b trackPart) int { return cmp.Compare(a.start, b.start) })
	for position, files := range gaps.lateFiles {
		if gap := gaps.track.Files[position]; expectsFile(gaps.slot.start+gap.StartOffset, gap.Duration, files) {
			gaps.deadline = selectLatest(gaps.slot.creationTime.Add(maxLateness), now.Add(file.duration*3/2))
		}
	}
}

// expectsFile reports whether the middle of a file before or after files lies in their gap.
func expectsFile(gapStart, gapDuration time.Duration, files []trackPart) bool {
	if len(files) == 0 || files[0].isOpaque {
		return len(files) == 0
	}
	if skipped := files[0].skipped; len(skipped) > 0 && skipped[len(skipped)-1].getEnd()-skipped[len(skipped)-1].duration/2 >= gapStart {
		return true
	}
	last := files[len(files)-1]
	return !last.isLast && last.getEnd() < gapStart+gapDuration/2
}

// conflictsWith reports whether p overlaps other, or its bytes cannot be concatenated with those of other.
func (p trackPart) conflictsWith(other trackPart) bool {
	return p.isOpaque || other.isOpaque || p.keys != other.keys || p.clip.Describe() != other.clip.Describe() ||
		min(p.getEnd(), other.getEnd())-max(p.start, other.start) > min(p.duration, other.duration)/2
}

// submitLateAudio submits the late files that are due at now.
func (a *assembler) submitLateAudio(now time.Time) {
	for _, gaps := range a.fileGaps {
		if gaps.deadline.IsZero() || now.Before(gaps.deadline) {
			continue
		}
		if a.isRestorable != nil && gaps.canResume(a.isRestorable) {
			gaps.deadline, gaps.isRetained = time.Time{}, true
			continue
		}
		submission := newGapSubmission(&gaps.slot.submission.header)
		track, segment := &submission.Tracks[gaps.trackIndex], &submission.Segments[len(submission.Renditions)+gaps.trackIndex]
		// The times stay those of the gaps, which live playlists still list.
		track.Files = slices.Clone(gaps.track.Files)
		for index, files := range gaps.lateFiles {
			for _, file := range files {
				data, initLength, err := a.encodeClip(gaps.path, file.clip)
				if a.recordPartError(file, err); err != nil {
					continue
				}
				if file.recordSaved(); len(*segment) == 0 {
					*segment, track.InitLength, track.InitKeys = slices.Clone(data[:initLength]), initLength, file.initKeys
				}
				*segment, track.Files[index].Length, track.Files[index].Keys = append(*segment, data[initLength:]...), track.Files[index].Length+len(data)-initLength, file.keys
			}
		}
		a.outputs = append(a.outputs, output{submission, gaps.slot.submission, true})
		gaps.lateFiles, gaps.deadline = nil, time.Time{}
	}
}
