package ingest

import (
	"slices"
	"time"
)

// An encoder cuts separate audio by the clock and video at keyframes, so their boundaries drift
// apart: by one segment in 33 minutes at 29.97 frames/s. The aligner therefore cuts the audio
// again, at the end of each slot. See journal/ingest-alignment.md.
const (
	// videoTimeout is how long unlisted audio waits for video before it becomes a rendition.
	// It covers x264's default of 250 frames between keyframes, at 24 frames/s.
	videoTimeout = 11 * time.Second
	// audioQueueTimeout is how long audio waits for the slot that it belongs to.
	audioQueueTimeout = maxTargetDuration + videoTimeout
	// maxAudioDelaySegments is how many segment durations audio can trail the entry that carries it.
	maxAudioDelaySegments = 3
	// minAudioSpan gives even a very short slot one MPEG-TS audio packet, in which ffmpeg puts up to 350 ms.
	minAudioSpan = 400 * time.Millisecond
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
	if len(a.audioQueue) == maxPendingCount {
		a.audioQueue, a.hasLostAudio = a.audioQueue[1:], true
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
		a.hasLostAudio = a.hasLostAudio || isDiscarded(queued) && queued.duration > minAudioSpan
		return isDiscarded(queued)
	})
}

// discardAudioAfterOutage empties the queue if audio and video have both stopped, because its age then says nothing about video.
func (a *aligner) discardAudioAfterOutage(now time.Time) {
	if len(a.audioQueue) == 0 || a.hasRecentVideo(now) {
		return
	}
	if lastTime := a.audioQueue[len(a.audioQueue)-1].arrivalTime; a.hasRecentVideo(lastTime) && now.Sub(lastTime) > a.targetDuration*3/2 {
		a.discardAudio(func(queuedAudio) bool { return true })
	}
}

// distributeAudio moves queued audio into the pending slots of the current epoch.
func (a *aligner) distributeAudio(now time.Time) {
	a.discardAudio(func(queued queuedAudio) bool { return now.Sub(queued.arrivalTime) > audioQueueTimeout })
	for _, target := range a.slots {
		if target.epoch == a.epoch && !a.isEpochEnded && target.submission == nil {
			a.fillAudio(target)
		}
	}
}

// fillAudio gives target the queued audio up to its end. That includes audio which an earlier
// slot was submitted without, so that none is lost and no video waits for the next audio upload.
func (a *aligner) fillAudio(target *slot) {
	for index := range a.audioQueue {
		queued := &a.audioQueue[index]
		_, hasTrack := target.parts[queued.track]
		if (hasTrack || len(target.parts) < maxTrackCount) && queued.getEnd() > target.start-maxAudioDelaySegments*a.targetDuration {
			target.takeAudio(&queued.trackPart)
		}
	}
	a.audioQueue = slices.DeleteFunc(a.audioQueue, func(queued queuedAudio) bool { return queued.clip == nil })
}

// takeAudio moves the samples that begin before the slot's end out of source, whose clip is nil if none remain.
func (s *slot) takeAudio(source *trackPart) {
	head, tail := source.clip.CutBefore(s.start + max(s.duration, minAudioSpan))
	earlier, added := s.parts[source.track], source.withClip(head).duration
	switch {
	case head == nil || earlier.clip == nil:
	case head.GetStart() < earlier.start:
		head = head.Append(earlier.clip)
	default:
		head = earlier.clip.Append(head)
	}
	if head != nil {
		joined := source.withClip(head)
		joined.tags, joined.coveredDuration, joined.isLast = slices.Concat(earlier.tags, source.tags), earlier.coveredDuration+added, earlier.isLast || source.isLast
		s.parts[source.track], *source = joined, source.withClip(tail)
	}
}

// hasAudio reports whether the slot need not wait for more of the separate audio
// track. It waits only if about a whole upload is missing, which then is imminent, or at the end of the stream.
func (s *slot) hasAudio(track string) bool {
	audio, ok := s.parts[track]
	// A short upload can overtake the one before it.
	if !ok || audio.getEnd()-s.start-audio.coveredDuration > max(s.duration/2, minAudioSpan) {
		return false
	}
	if s.isLast {
		return audio.isLast || s.start+s.duration-audio.getEnd() < minAudioSpan
	}
	uploadDuration := min(s.duration, max(audio.uploadDuration, minAudioSpan))
	return s.start+s.duration-audio.getEnd() < uploadDuration-uploadDuration/audioToleranceDivisor
}

// getOldestAudioTrack returns the track of the first queued audio, or "".
func (a *aligner) getOldestAudioTrack() string {
	if len(a.audioQueue) == 0 {
		return ""
	}
	return a.audioQueue[0].track
}
