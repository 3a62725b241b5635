package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// An encoder cuts separate audio by the clock and video at keyframes, so their boundaries drift
// apart: by one segment in 33 minutes at 29.97 frames/s. Encrypted audio cannot be cut again,
// so a slot takes any number of whole files. See journal/track-files.md.
const (
	// videoTimeout is how long unlisted audio waits for video before it becomes a rendition.
	// It covers x264's default of 250 frames between keyframes, at 24 frames/s.
	videoTimeout = 11 * time.Second
	// audioQueueTimeout is how long audio waits for the slot that it belongs to.
	audioQueueTimeout = maxTargetDuration + videoTimeout
	// maxAudioDelaySegments is how many segment durations audio can trail the entry that carries it.
	maxAudioDelaySegments = 3
	// minAudioSpan is the missing audio that is no loss: one MPEG-TS audio packet, in which ffmpeg puts up to 350 ms.
	minAudioSpan = 400 * time.Millisecond
	// audioEndTolerance is how much the ends of audio and video differ if the encoder has cut both at once.
	audioEndTolerance = 100 * time.Millisecond
	// audioToleranceDivisor gives the part of an audio upload within which the next one counts as imminent.
	audioToleranceDivisor = 8
)

// queuedAudio is separate audio that no slot has taken yet.
type queuedAudio struct {
	trackPart
	arrivalTime time.Time
}

// queueAudio adds next, which has a clip, for distributeAudio. Audio creates no slot: during
// an outage ffmpeg cuts it into fragments that have no relation to the video's segments.
func (a *aligner) queueAudio(now time.Time, next trackPart) {
	if len(a.audioQueue) >= maxPendingCount {
		a.recordLostAudio(a.audioQueue[0].trackPart)
		a.audioQueue = a.audioQueue[1:]
	}
	a.audioQueue = append(a.audioQueue, queuedAudio{next, now})
	// Uploads on separate connections can overtake each other.
	for index := len(a.audioQueue) - 2; index >= 0; index-- {
		if earlier := &a.audioQueue[index]; earlier.track == next.track && earlier.start > next.start {
			later := &a.audioQueue[index+1+slices.IndexFunc(a.audioQueue[index+1:], func(queued queuedAudio) bool { return queued.track == next.track })]
			earlier.trackPart, later.trackPart = later.trackPart, earlier.trackPart
		}
	}
}

// isVideoOverdue reports whether audio has waited for longer than videoTimeout, or has filled half the queue.
func (a *aligner) isVideoOverdue(now time.Time) bool {
	return len(a.audioQueue) >= maxPendingCount/2 || len(a.audioQueue) > 0 && now.Sub(a.audioQueue[0].arrivalTime) > videoTimeout
}

// discardAudio removes queued audio. The few frames by which an encoder's audio outlasts its video are no loss.
func (a *aligner) discardAudio(isDiscarded func(queuedAudio) bool) {
	a.audioQueue = slices.DeleteFunc(a.audioQueue, func(queued queuedAudio) bool {
		switch {
		case !isDiscarded(queued):
			return false
		case queued.duration > minAudioSpan:
			a.recordLostAudio(queued.trackPart)
		default:
			queued.receipt.markSettled()
		}
		return true
	})
}

// recordLostAudio makes takeOutputs name the loss of file.
func (a *aligner) recordLostAudio(file trackPart) {
	a.hasLostAudio = true
	file.receipt.markSettled()
}

// restartAudioTimeouts runs for each segment. If audio and video have both stopped before it, the age of the queued audio says nothing about its video.
func (a *aligner) restartAudioTimeouts(now time.Time) {
	if a.isAudioSuspended = false; len(a.audioQueue) == 0 || a.hasRecentVideo(now) {
		return
	}
	if last := a.audioQueue[len(a.audioQueue)-1]; a.hasRecentVideo(last.arrivalTime) && now.Sub(last.arrivalTime) > a.targetDuration*3/2 {
		for index := range a.audioQueue {
			a.audioQueue[index].arrivalTime = now
		}
	}
}

// distributeAudio moves queued audio into the pending slots. An overlong clear file is split as its video is.
func (a *aligner) distributeAudio(now time.Time, partDuration time.Duration) {
	a.discardExpiredAudio(now)
	if a.findPendingSlot() != nil {
		var parts []queuedAudio
		for _, queued := range a.audioQueue {
			for _, part := range queued.splitParts(partDuration) {
				// ffmpeg stretches the frame before an outage over all of it. Gaps then cover the rest.
				if part.duration > getMaxDuration(a.targetDuration) && !part.isEncrypted() || a.spansOutage(part) && part.duration > getMaxDuration(a.slots[len(a.slots)-1].duration) {
					part.duration = a.targetDuration
				}
				parts = append(parts, queuedAudio{part, queued.arrivalTime})
			}
		}
		a.audioQueue = parts
	}
	for _, target := range a.slots {
		if target.submission == nil {
			a.audioQueue = slices.DeleteFunc(a.audioQueue, target.takeFile)
		}
	}
	// A remainder can precede any pending slot.
	if a.findPendingSlot() == nil {
		a.discardAudio(func(queued queuedAudio) bool {
			return queued.period < a.period || a.lastSplice.isAfterFile(queued.trackPart)
		})
	}
}

// canCarry reports whether file has the timestamps of the slot, and is not too old for it.
func (s *slot) canCarry(file trackPart) bool {
	isStale := !file.isOpaque && !file.isPostponed && file.getEnd() <= s.start-max(maxAudioDelaySegments*s.targetDuration, file.uploadInterval)
	return file.period == s.period && !s.lastSplice.isAfterFile(file) && !isStale
}

// takeFile reports whether the slot carries a file. It takes those that lie mostly before its end, which includes
// those that an earlier slot was submitted without, so that none is lost and no video waits for the next upload.
func (s *slot) takeFile(file queuedAudio) bool {
	files := s.files[file.track]
	// The playlist's durations, which alone time an opaque file, are rounded, so the time that it has waited counts too.
	isDue := s.isLast || file.start+min(file.duration, s.duration)/2 <= s.getEnd() || file.isOpaque && s.dueTime.Sub(file.arrivalTime) > s.duration
	if !s.canCarry(file.trackPart) || !isDue || len(files) == media.MaxFileCount || len(files) == 0 && len(s.parts) >= maxTrackCount {
		return false
	}
	// The files of one entry share an initialization section.
	if len(files) > 0 && (files[0].clip.Container != file.clip.Container || files[0].clip.Describe() != file.clip.Describe()) {
		return false
	}
	files = append(files, file.trackPart)
	slices.SortStableFunc(files, func(a, b trackPart) int { return cmp.Compare(a.start, b.start) })
	s.files[file.track], s.parts[file.track] = files, files[len(files)-1]
	return true
}

// measureMissingAudio returns how much of pending the files of track leave uncovered, and the duration of its last upload.
// hasHole means that a file is missing before another: a short upload can overtake its predecessor.
func (a *assembler) measureMissingAudio(pending *slot, track string) (missing, uploadDuration time.Duration, hasHole bool) {
	cursor := a.getFileCursor(pending, track)
	for _, file := range pending.files[track] {
		hasHole = hasHole || file.start-cursor.end > max(pending.duration/2, minAudioSpan)
		cursor.end, cursor.uploadDuration = max(cursor.end, file.getEnd()), file.duration
	}
	return pending.getEnd() - cursor.end, cmp.Or(cursor.uploadDuration, pending.duration), hasHole
}

// hasAudio reports whether pending need not wait until its deadline for more of a separate audio track. It
// waits if about a whole upload is missing, which then is imminent, before a probable splice, and at the end of the stream.
func (a *assembler) hasAudio(pending *slot, track string) bool {
	switch missing, uploadDuration, hasHole := a.measureMissingAudio(pending, track); {
	case hasHole:
		return false
	case pending.isLast:
		return pending.parts[track].isLast || missing < min(minAudioSpan, pending.duration/2)
	case pending.isShort:
		return missing < min(audioEndTolerance, pending.duration/2)
	default:
		return missing < uploadDuration-uploadDuration/audioToleranceDivisor
	}
}

// hasAudioRemainder reports whether a separate audio track ends before pending does, and no later slot can carry the rest yet.
// If a splice or the end of the input follows, the encoder is uploading that rest now.
func (a *assembler) hasAudioRemainder(pending *slot, tracks ladder) bool {
	if next := a.aligner.findNextSlot(pending); next != nil && next.isContinuationOf(pending) {
		return false
	}
	return slices.ContainsFunc(tracks.listAudioTracks(), func(track string) bool {
		missing, _, _ := a.measureMissingAudio(pending, track)
		return missing >= audioEndTolerance && !pending.parts[track].isLast
	})
}

// getAudioExpiry returns when discardExpiredAudio must be called to name queued audio that no slot has taken.
func (a *aligner) getAudioExpiry() (time.Time, bool) {
	if len(a.audioQueue) == 0 || a.isAudioSuspended {
		return time.Time{}, false
	}
	return a.audioQueue[0].arrivalTime.Add(audioQueueTimeout + time.Millisecond), true
}

// discardExpiredAudio keeps the audio of an encoder that has paused in all tracks, because its video can follow at any time.
func (a *aligner) discardExpiredAudio(now time.Time) {
	isExpired := func(queued queuedAudio) bool { return now.Sub(queued.arrivalTime) > audioQueueTimeout }
	if len(a.audioQueue) > 0 && isExpired(a.audioQueue[0]) {
		lastTime := a.audioQueue[len(a.audioQueue)-1].arrivalTime
		a.isAudioSuspended = a.hasRecentVideo(lastTime) && !a.hasRecentVideo(now)
	}
	if !a.isAudioSuspended {
		a.discardAudio(isExpired)
	}
}

// getOldestAudioTrack returns the track of the first queued audio, or "".
func (a *aligner) getOldestAudioTrack() string {
	if len(a.audioQueue) == 0 {
		return ""
	}
	return a.audioQueue[0].track
}
