package ingest

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

// Audio whose video never comes gets entries in which every rendition is a gap. See journal/bug-audio-without-video.md.

// carryExpiredAudio precedes discardExpiredAudio.
func (a *assembler) carryExpiredAudio(now time.Time) {
	if expiry, ok := a.aligner.getAudioExpiry(); ok && !now.Before(expiry) && a.aligner.findPendingSlot() == nil {
		// An encoder can stop without EXT-X-ENDLIST.
		if a.submitRemainders(now, nil); !a.aligner.hasPausedInAllTracks(now) {
			a.appendAudioSlots(now, now.Add(-audioQueueTimeout))
		}
	}
}

// appendAudioSlots gives slots to the queued audio after the last one that has arrived by maxArrivalTime.
// It leaves the audio of a replaced encoder, because the other one has sound for that time.
func (a *assembler) appendAudioSlots(now, maxArrivalTime time.Time) {
	if a.isReplaced || a.embedsAudio || a.lastHeader == nil || a.lastSlot == nil || len(a.aligner.slots) == 0 {
		return
	}
	a.aligner.audioQueue = slices.DeleteFunc(a.aligner.audioQueue, func(queued queuedAudio) bool {
		return !queued.arrivalTime.After(maxArrivalTime) && a.activeLadder.hasAudioTrack(queued.track) && a.aligner.placeAudio(now, queued)
	})
}

// placeAudio reports whether a pending slot has taken file. It appends those that this needs, with the
// video's duration, so that video which is only late still fits them.
func (a *aligner) placeAudio(now time.Time, file queuedAudio) bool {
	last := a.slots[len(a.slots)-1]
	if file.duration <= minAudioSpan && last.submission != nil || !last.canCarry(file.trackPart) || file.start-last.getEnd() > a.getMaxJump(now) {
		return false
	}
	duration := last.duration
	if last.isShort || duration > getMaxDuration(a.targetDuration) {
		duration = a.targetDuration
	}
	for a.findPendingSlot() == nil || file.start+min(file.duration, duration)/2 > a.getEnd() {
		// The origin and getMaxJump take the entry for as old as its audio.
		a.appendSlot(now, a.getEnd(), duration).restoredAge = now.Sub(file.arrivalTime)
	}
	return slices.ContainsFunc(a.slots, func(target *slot) bool { return target.submission == nil && target.takeFile(file) })
}

// submitLoneAudio precedes the end of the stream.
func (s *encoderSession) submitLoneAudio(now time.Time) {
	s.assembler.submitFinalRemainders(now)
	s.assembler.appendAudioSlots(now, now)
	s.submitOutputs(now, func(*publisher.Submission) {})
}
