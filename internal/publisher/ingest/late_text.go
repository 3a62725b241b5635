package ingest

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// A late cue travels in the next entry, unless that has other timestamps. Before a splice, a subtitle file
// that has not arrived therefore gets a gap, which it can fill. See journal/bug-cue-overtaken-by-splice.md.

// maxUndeclaredEntryCount entries can precede an encoder's multivariant playlist. After more, it is taken to send none.
const maxUndeclaredEntryCount = 4

// textGap is a submitted slot without a segment for the subtitle file with sequence.
type textGap struct {
	slot     *slot
	sequence uint64
	// trackIndexes has one element for each group that names the playlist.
	trackIndexes []int
}

// recordSequence updates the files that the track has yet to send.
func (q *textQueue) recordSequence(segment *parsedSegment) {
	q.missedSequences = slices.DeleteFunc(q.missedSequences, func(sequence uint64) bool {
		return sequence == segment.listing.sequence || sequence+maxAudioDelaySegments < segment.listing.sequence
	})
	for _, skipped := range segment.skipped {
		q.missedSequences = append(q.missedSequences, skipped.sequence)
	}
	q.nextSequence = segment.clock.expectedSequence
	if cues := segment.text.Cues; len(cues) > 0 {
		q.lastCueStart = cues[len(cues)-1].Start
	}
}

// findMissingText returns the number of a subtitle file up to the video of last that has neither arrived nor got a gap.
// Packagers give both playlists the same numbers. A cue that begins during last shows that they differ.
func (a *assembler) findMissingText(track string, last *slot) (sequence uint64, ok bool) {
	queue := a.textQueues[track]
	if queue == nil || last == nil || !a.activeLadder.hasTrack(track) || !last.isOpaque && queue.lastCueStart >= last.start && queue.lastCueStart < last.getEnd() {
		return 0, false
	}
	lastSequence, isKnown := a.inferSequence(last, a.activeLadder.Variants[0].Track)
	if !isKnown || queue.nextSequence+maxAudioDelaySegments <= lastSequence {
		return 0, false
	}
	_, isEnded := a.catalog.findNextListing(track)
	for sequence = lastSequence - min(lastSequence, maxAudioDelaySegments-1); sequence <= lastSequence; sequence++ {
		hasGap := slices.ContainsFunc(queue.gaps, func(gap textGap) bool { return gap.sequence == sequence })
		if !hasGap && (sequence >= queue.nextSequence && !isEnded || slices.Contains(queue.missedSequences, sequence)) {
			return sequence, true
		}
	}
	return 0, false
}

// awaitsText reports whether the splice at next follows a subtitle file that needs a gap.
func (a *assembler) awaitsText(next *slot) bool {
	for track := range a.textQueues {
		if _, isMissing := a.findMissingText(track, a.lastSlot); isMissing && next != nil && next.isMarked {
			return true
		}
	}
	return false
}

// takeText returns the segment of a subtitle track for source. One without cues becomes the gap of a missing file.
func (a *assembler) takeText(source *slot, tracks ladder, track string) (segment []byte, initLength int) {
	queue, last := a.textQueues[track], source
	if source.isRemainder {
		last = a.lastSlot
	}
	sequence, isMissing := a.findMissingText(track, last)
	if isMissing && source.isRemainder {
		queue.removeSentCues()
	}
	listedDuration, _ := a.catalog.findNextListing(track)
	needsGap := source.isRemainder || queue.uploadCredit <= 0 && listedDuration > 0
	cues := a.repeatUndeclaredCues(queue, track, queue.takeCues(source))
	if len(cues) > 0 || !isMissing || !needsGap {
		return queue.encodeCues(cues)
	}
	gap := textGap{slot: source, sequence: sequence}
	for index, listed := range tracks.Alternates {
		if listed.Path == track {
			gap.trackIndexes = append(gap.trackIndexes, index)
		}
	}
	queue.gaps = append(queue.gaps[max(0, len(queue.gaps)+1-2*maxAudioDelaySegments):], gap)
	return nil, 0
}

// repeatUndeclaredCues returns the cues of an entry. The first entry with the encoder's name for track also
// gets those that have left under an inferred one, because viewers select a track by its name.
func (a *assembler) repeatUndeclaredCues(queue *textQueue, track string, cues []queuedCue) []queuedCue {
	isDeclared := a.declaredLadder.hasTrack(track)
	earlier := queue.undeclaredCues
	if queue.undeclaredCues = nil; !isDeclared && a.entryCount > maxUndeclaredEntryCount || isDeclared && len(earlier) == 0 {
		return cues
	}
	// A cue that is taken again lasts into this entry.
	var taken remux.CueIndex
	for _, cue := range cues {
		taken.AddCue(cue.Cue)
	}
	all := append(slices.DeleteFunc(earlier, func(cue queuedCue) bool { return taken.FindRepeat(cue.Cue) >= 0 }), cues...)
	if isDeclared {
		return all
	}
	queue.undeclaredCues = all
	return cues
}

// fillTextGap reports whether segment has a gap before a splice that has left, and then submits its cues there.
func (a *assembler) fillTextGap(queue *textQueue, segment *parsedSegment) bool {
	index := slices.IndexFunc(queue.gaps, func(gap textGap) bool { return gap.sequence == segment.listing.sequence && gap.trackIndexes != nil })
	if index < 0 || a.lastSlot == nil || len(segment.text.Cues) == 0 || len(segment.body) > maxTextLength {
		return false
	}
	gap := &queue.gaps[index]
	isFromOtherTime := func(cue remux.Cue) bool {
		if gap.slot.isOpaque {
			return segment.listing.isDiscontinuity
		}
		return cue.Start >= gap.slot.getEnd() || cue.End <= gap.slot.start-maxAudioDelaySegments*gap.slot.targetDuration
	}
	if gap.slot.epoch == a.lastSlot.epoch && gap.slot.lastSplice == a.lastSlot.lastSplice || isFromOtherTime(segment.text.Cues[0]) {
		return false
	}
	var late textQueue
	late.addText(segment.arrivalTime, segment.text, segment.receipt)
	segment.receipt.addSaved(len(late.cues))
	submission := newGapSubmission(&gap.slot.submission.header)
	for _, trackIndex := range gap.trackIndexes {
		submission.Segments[len(submission.Renditions)+trackIndex], submission.Tracks[trackIndex].InitLength = late.encodeCues(late.cues)
	}
	a.outputs, gap.trackIndexes = append(a.outputs, output{submission, gap.slot.submission, true}), nil
	return true
}
