package ingest

import (
	"slices"
	"time"
)

// An encoder cuts separate audio by the clock and video at keyframes, so their boundaries drift
// apart: by one segment in 33 minutes at 29.97 frames/s. The aligner therefore cuts the audio
// again, at the end of each slot. See journal/ingest-alignment.md.
const (
	// audioQueueSegments is how many segment durations audio waits for its video.
	audioQueueSegments = 3
	// minAudioSpan gives even a very short slot one MPEG-TS audio packet, in which ffmpeg puts up to 350 ms.
	minAudioSpan = 400 * time.Millisecond
	// audioToleranceDivisor gives the part of a segment duration within which the next audio upload counts as imminent.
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
	// Audio that is not older than next is from before a restart of the encoder.
	a.audioQueue = slices.DeleteFunc(a.audioQueue, func(queued queuedAudio) bool {
		return queued.track == next.track && queued.start >= next.start
	})
	a.audioQueue = append(a.audioQueue[max(0, len(a.audioQueue)+1-maxTrackCount):], queuedAudio{next, now})
	a.recordNewest(next)
}

// getVideoTimeout returns how long unlisted audio waits for video before it becomes a rendition.
func (a *aligner) getVideoTimeout() time.Duration { return a.targetDuration * 3 / 2 }

// isVideoOverdue reports whether audio has waited for longer than getVideoTimeout, or has filled the queue.
func (a *aligner) isVideoOverdue(now time.Time) bool {
	return len(a.audioQueue) >= maxTrackCount || len(a.audioQueue) > 0 && now.Sub(a.audioQueue[0].arrivalTime) > a.getVideoTimeout()
}

// discardAudioAfterOutage empties the queue if audio and video have both stopped, because its age then says nothing about video.
func (a *aligner) discardAudioAfterOutage(now time.Time) {
	if len(a.audioQueue) == 0 || a.hasRecentVideo(now) {
		return
	}
	if lastTime := a.audioQueue[len(a.audioQueue)-1].arrivalTime; a.hasRecentVideo(lastTime) && now.Sub(lastTime) > a.getVideoTimeout() {
		a.audioQueue = nil
	}
}

// distributeAudio moves queued audio into the slots of the current epoch, and returns the submitted slots that gained some.
func (a *aligner) distributeAudio(now time.Time) (lateSlots []*slot) {
	a.audioQueue = slices.DeleteFunc(a.audioQueue, func(queued queuedAudio) bool {
		return now.Sub(queued.arrivalTime) > audioQueueSegments*a.targetDuration
	})
	for _, target := range a.slots {
		trackCount := len(target.parts)
		if target.epoch == a.epoch {
			a.fillAudio(target)
		}
		if target.submission != nil && len(target.parts) > trackCount {
			lateSlots = append(lateSlots, target)
		}
	}
	return lateSlots
}

// fillAudio gives target the queued audio up to its end. That includes audio which an earlier
// slot was submitted without, so that none is lost and no video waits for the next audio upload.
func (a *aligner) fillAudio(target *slot) {
	for index := range a.audioQueue {
		queued := &a.audioQueue[index]
		_, hasTrack := target.parts[queued.track]
		isClosed := hasTrack && target.submission != nil || !hasTrack && len(target.parts) >= maxTrackCount
		if !isClosed && queued.getEnd() > target.start-a.targetDuration {
			target.takeAudio(&queued.trackPart)
		}
	}
	a.audioQueue = slices.DeleteFunc(a.audioQueue, func(queued queuedAudio) bool { return queued.clip == nil })
}

// takeAudio moves the samples that begin before the slot's end out of source, whose clip is nil if none remain.
func (s *slot) takeAudio(source *trackPart) {
	head, tail := source.clip.CutBefore(s.start + max(s.duration, minAudioSpan))
	if earlier := s.parts[source.track].clip; head != nil && earlier != nil {
		head = earlier.Append(head)
	}
	if head != nil {
		s.parts[source.track], *source = source.withClip(head), source.withClip(tail)
	}
}

// hasAudio reports whether the slot need not wait for more of the separate audio
// track. It waits only if about a whole upload is missing, which then is imminent.
func (s *slot) hasAudio(track string, targetDuration time.Duration) bool {
	audio, ok := s.parts[track]
	uploadDuration := min(s.duration, targetDuration)
	return ok && s.start+s.duration-audio.getEnd() < uploadDuration-uploadDuration/audioToleranceDivisor
}
