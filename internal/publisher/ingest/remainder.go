package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Audio and cues that miss their entry travel in the next one. Where the timestamps change or end, no
// such entry follows, so they get a remainder entry without video. See journal/bug-late-audio-before-splice.md.
const remainderDuration = media.RemainderDuration

// submitRemainders submits what the last entry has left of its audio and cues, unless next can carry that. next is nil after an encoder's last entry.
func (a *assembler) submitRemainders(now time.Time, next *slot) {
	last := a.lastSlot
	if last == nil || a.lastHeader == nil || a.embedsAudio || next != nil && next.epoch == last.epoch && next.lastSplice == last.lastSplice {
		return
	}
	// A late file can only fill a track without other files, so each hole needs an entry of its own.
	for range maxListedSegments {
		remainder := last.newRemainder(now)
		if next == nil {
			remainder.finalSlot = last
		}
		hasFile := slices.ContainsFunc(a.aligner.audioQueue, func(queued queuedAudio) bool { return a.isLeftover(remainder, next, queued.trackPart) })
		awaitsFile := slices.ContainsFunc(a.activeLadder.listAudioTracks(), func(track string) bool { return a.awaitsAudio(remainder, next, track) })
		if !hasFile && !awaitsFile && !a.awaitsText(next) && !a.hasLeftoverCue(remainder, next) {
			return
		}
		a.aligner.audioQueue = slices.DeleteFunc(a.aligner.audioQueue, func(queued queuedAudio) bool {
			return a.isLeftover(remainder, next, queued.trackPart) && remainder.takeFile(queued)
		})
		a.submitSlot(remainder, a.activeLadder, now.Sub(last.creationTime))
		a.attachCheckpoint()
	}
}

// submitFinalRemainders is for an encoder that has been replaced, or whose stream ends.
func (a *assembler) submitFinalRemainders(now time.Time) {
	if a.lastSlot != nil {
		a.lastSlot.isAbandoned = !a.lastSlot.hasEndList
	}
	a.submitRemainders(now, nil)
}

func (s *slot) newRemainder(now time.Time) *slot {
	return &slot{
		start: s.getEnd(), duration: remainderDuration, targetDuration: s.targetDuration, epoch: s.epoch, period: s.period, creationTime: now, dueTime: now,
		isOpaque: s.isOpaque, isLast: true, isRemainder: true, lastSplice: s.lastSplice, parts: make(map[string]trackPart), files: make(map[string][]trackPart),
	}
}

// isLeftover reports whether file accompanies the video before remainder.
func (a *assembler) isLeftover(remainder, next *slot, file trackPart) bool {
	isAfterSplice := next != nil && next.period == file.period && next.lastSplice != remainder.lastSplice && !next.lastSplice.isAfterFile(file)
	return a.activeLadder.hasAudioTrack(file.track) && remainder.canCarry(file) && !isAfterSplice && file.start < remainder.start-audioEndTolerance
}

// awaitsAudio reports whether the encoder has yet to upload audio of track for the time before remainder.
func (a *assembler) awaitsAudio(remainder, next *slot, track string) bool {
	cursor := a.getFileCursor(remainder, track)
	switch {
	case next != nil && len(next.files[track]) > 0:
		return next.isMarked && next.files[track][0].followsMissingFile() && remainder.start-cursor.end > audioEndTolerance
	case remainder.start-cursor.end <= minAudioSpan:
		return false
	case next == nil && a.lastSlot.isAbandoned:
		// Audio is cut at other times than video, so less than a whole file is no missing upload.
		uploadDuration := cmp.Or(cursor.fileInterval, a.lastSlot.duration)
		return remainder.start-cursor.end >= uploadDuration-uploadDuration/audioToleranceDivisor
	case next == nil:
		_, isEnded := a.catalog.findNextListing(track)
		return a.lastSlot.isLast && !isEnded
	default:
		return next.isMarked
	}
}

// hasLeftoverCue reports whether next would discard or hold back a cue for the video before remainder. If next is nil, that is any unsent one.
func (a *assembler) hasLeftoverCue(remainder, next *slot) bool {
	for track, queue := range a.textQueues {
		if next == nil && a.activeLadder.hasTrack(track) && slices.ContainsFunc(queue.cues, func(cue queuedCue) bool {
			return !cue.isSent && cue.getSpan(remainder.isOpaque).start < queue.getCutTime(remainder.finalSlot) && queue.hasTimestampsOf(cue, remainder.finalSlot)
		}) {
			return true
		}
		if next != nil && !next.isOpaque && a.activeLadder.hasTrack(track) && slices.ContainsFunc(queue.cues, func(cue queuedCue) bool {
			// A track that has not reached the splice may have no mark for it.
			isTooEarly := next.isMarked && cue.End > next.start && next.creationTime.Sub(cue.arrivalTime) > next.duration/2
			isRecent := cue.spliceCount == queue.videoSpliceCount && cue.End > remainder.start-maxLateness && (isTooEarly || cue.Start > next.getEnd()+next.duration)
			return !cue.isSent && cue.Start < remainder.start && (isRecent || queue.isFromEarlierPeriod(cue, next))
		}) {
			return true
		}
	}
	return false
}
