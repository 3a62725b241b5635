package ingest

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// maxTextLength bounds the cues that one track holds.
const maxTextLength = 1 << 20

// textQueue cuts one subtitle track at the slots' boundaries. Cues carry their own
// times, so one that arrives after its slot has left travels in the next and is still shown in time.
type textQueue struct {
	// format is the newest upload without its cues.
	format remux.Text
	cues   []queuedCue
	// tags holds the playlist's tags before the uploads since the last slot.
	tags        []string
	arrivalTime time.Time
	// source is the newest upload, and listedSpan its time by its playlistClock.
	source     *upload
	listedSpan span
	// uploadCredit is the uploads minus the slots since the track last paused. The track is paused if it is negative.
	uploadCredit int
	// slotTime is the creation of the last slot that has taken a segment.
	slotTime time.Time
	// spliceCount and videoSpliceCount count the marked discontinuities of the uploads and of the slots.
	// mismatchCount is the number of slots for which they have differed.
	spliceCount, videoSpliceCount, mismatchCount int
	// nextSequence follows the newest upload, and missedSequences holds the recent ones that have been overtaken.
	nextSequence    uint64
	missedSequences []uint64
	lastCueStart    time.Duration
	gaps            []textGap
	// undeclaredCues holds those that have been sent before a multivariant playlist has named the track.
	undeclaredCues []queuedCue
}

type queuedCue struct {
	remux.Cue
	// listedSpan covers the uploads that have had the cue.
	listedSpan span
	// source is its upload, which has header.
	source      *upload
	receipt     *receipt
	header      []byte
	arrivalTime time.Time
	spliceCount int
	isSent      bool
}

// newTextQueue accounts for the video that has left before first, which is the track's first upload in this process.
func (a *assembler) newTextQueue(now time.Time, first *parsedSegment) *textQueue {
	queue, listings := &textQueue{}, append(slices.Clip(first.skipped), first.listing)
	if saved := a.catalog.findSavedPosition(a.getLadder()); saved != nil {
		for _, listed := range listings {
			age := saved.Time.Sub(first.clock.originTime.Add(listed.start))
			if listed.isDiscontinuity && (age > listed.duration*5/4 || saved.IsMarked && age > listed.duration/8) {
				queue.videoSpliceCount++
			}
			if listed.sequence == first.listing.sequence && age > listed.duration/4 {
				queue.uploadCredit, queue.slotTime = -1, now
			}
		}
	}
	// A restored or skipped upload is older than the first slots.
	for _, submitted := range a.aligner.slots {
		if submitted.submission != nil && submitted.isMarked && submitted.creationTime.After(first.clock.originTime.Add(listings[0].start+listings[0].duration/4)) {
			queue.videoSpliceCount++
		}
	}
	return queue
}

// getSpan returns the cue's times for a comparison with those of video. The timestamps of
// opaque video are unknown, so a cue then counts as shown throughout its uploads.
func (c queuedCue) getSpan(isOpaque bool) span {
	if !isOpaque {
		return span{c.Start, c.End}
	}
	// The margin covers the error of an estimated playlistClock.
	margin := min(2*maxUploadSkew, (c.listedSpan.end-c.listedSpan.start)/4)
	start := c.listedSpan.start + margin
	if c.End == c.Start {
		return span{start, start}
	}
	return span{start, max(c.listedSpan.end, c.listedSpan.start+c.End-c.Start) - margin}
}

// addText takes the cues of the upload with receipt. It reports false if the queue is full.
func (q *textQueue) addText(now time.Time, text *remux.Text, receipt *receipt) bool {
	// An upload just after a slot that had none was meant for that slot, so the next one waits again.
	if delay := now.Sub(q.slotTime); delay > DefaultRenditionDeadline {
		q.uploadCredit = max(q.uploadCredit, 0)
	} else if delay < (q.listedSpan.end-q.listedSpan.start)/2 && q.slotTime.Sub(q.arrivalTime) > maxUploadSkew {
		// The slot has had only a late upload of an earlier one.
		q.uploadCredit = -1
	}
	q.format, q.arrivalTime, q.uploadCredit = *text, now, q.uploadCredit+1
	q.format.Cues = nil
	length := len(text.Header)
	for index, queued := range q.cues {
		if length += len(queued.Payload); index > 0 && !bytes.Equal(queued.header, q.cues[index-1].header) {
			length += len(queued.header)
		}
	}
	var known remux.CueIndex
	for _, queued := range q.cues {
		known.AddCue(queued.Cue)
	}
	for _, cue := range text.Cues {
		// Each segment that a cue overlaps repeats it.
		if index := known.FindRepeat(cue); index >= 0 {
			q.cues[index].listedSpan.end, q.cues[index].arrivalTime = q.listedSpan.end, now
			receipt.addSaved(1)
			continue
		}
		if length += len(cue.Payload); length > maxTextLength {
			receipt.markSettled()
			return false
		}
		known.AddCue(cue)
		q.cues = append(q.cues, queuedCue{Cue: cue, listedSpan: q.listedSpan, source: q.source, receipt: receipt, header: text.Header, arrivalTime: now, spliceCount: q.spliceCount})
	}
	return true
}

// isUploadImminent reports whether a slot should wait, because the previous one had an upload and this one has none yet.
func (q *textQueue) isUploadImminent(target *slot) bool {
	if q.format.Container == media.ContainerFMP4 && q.uploadCredit >= 0 {
		return !slices.ContainsFunc(q.cues, func(cue queuedCue) bool { return cue.Start > target.start-target.duration/2 })
	}
	return q.uploadCredit == 0
}

// recordUpload takes what the playlist says about the next argument of addText.
func (q *textQueue) recordUpload(segment *parsedSegment) {
	if q.source, q.listedSpan = &segment.upload, segment.getListedSpan(); len(segment.body) > maxTextLength {
		q.source = nil
	}
	for _, listed := range append(slices.Clip(segment.skipped), segment.listing) {
		if q.tags = append(q.tags[max(0, len(q.tags)-maxPendingCount):], listed.tags...); listed.isDiscontinuity {
			q.spliceCount, q.mismatchCount = q.spliceCount+1, 0
		}
	}
}

func (q *textQueue) recordSlot(target *slot) {
	q.uploadCredit, q.slotTime = max(q.uploadCredit-1, -1), target.creationTime
	if target.isMarked {
		if q.videoSpliceCount++; target.isOpaque {
			q.removeSentCues()
		}
	}
	// One of the playlists can lack the mark.
	if q.mismatchCount++; q.spliceCount == q.videoSpliceCount || q.mismatchCount > maxAudioDelaySegments {
		q.videoSpliceCount, q.mismatchCount = q.spliceCount, 0
	}
}

// getCutTime returns the time before which a cue must begin to belong to target.
func (q *textQueue) getCutTime(target *slot) time.Duration {
	if q.format.Container == media.ContainerFMP4 {
		// A fragment belongs to the slot that it mostly overlaps.
		return target.getEnd() - target.duration/2
	}
	return target.getEnd()
}

// hasTimestampsOf reports whether cue has the timestamps of last, which is the newest slot.
func (q *textQueue) hasTimestampsOf(cue queuedCue, last *slot) bool {
	shown, maxDistance := cue.getSpan(last.isOpaque), max(maxLateness, 2*last.targetDuration)
	return cue.spliceCount <= q.videoSpliceCount && shown.end > last.start-maxDistance && shown.start < last.getEnd()+maxDistance
}

// takeCues returns the cues that begin before the end of target and have not been sent or last into it.
func (q *textQueue) takeCues(target *slot) []queuedCue {
	if !target.isRemainder {
		q.recordSlot(target)
	}
	end := q.getCutTime(target)
	var taken, remaining []queuedCue
	for _, cue := range q.cues {
		if target.finalSlot != nil && !cue.isSent && !q.hasTimestampsOf(cue, target.finalSlot) {
			remaining = append(remaining, cue)
			continue
		}
		// A cue that is too far ahead has another time base, so its arrival decides.
		shown := cue.getSpan(target.isOpaque)
		isAfterSplice := cue.spliceCount > q.videoSpliceCount && (shown.end < target.start || shown.start >= end)
		isAhead := isAfterSplice || shown.start >= end && shown.start < end+maxOutage
		if !isAhead && !cue.isSent || shown.start < end && shown.end > target.start {
			if !cue.isSent {
				cue.receipt.addSaved(1)
			}
			taken, cue.isSent = append(taken, cue), true
		}
		if isAhead || shown.start < end && shown.end > end {
			remaining = append(remaining, cue)
		}
	}
	q.cues = remaining
	return taken
}

// encodeCues uses the header of the cue with the earliest timestamp map, under which no other cue has a negative time.
func (q *textQueue) encodeCues(cues []queuedCue) (segment []byte, initLength int) {
	isFMP4 := q.format.Container == media.ContainerFMP4
	if len(cues) == 0 && isFMP4 {
		return nil, 0
	} else if len(cues) == 0 {
		return bytes.Clone(q.format.Header), 0
	}
	base := slices.MinFunc(cues, func(a, b queuedCue) int { return cmp.Compare(a.Offset, b.Offset) })
	if segment = bytes.Clone(base.header); isFMP4 {
		initLength = len(segment)
	}
	for _, cue := range cues {
		segment = append(segment, cue.FormatPayload(base.Offset)...)
	}
	return segment, initLength
}

// removeSentCues keeps a cue from lasting beyond a change of timestamps.
func (q *textQueue) removeSentCues() {
	q.undeclaredCues = nil
	q.cues = slices.DeleteFunc(q.cues, func(cue queuedCue) bool { return cue.isSent })
}

// removeEarlierPeriod prepares for first, at which timestamps change. It reports whether
// a cue from before that splice has arrived too late, and would be shown over other video.
func (q *textQueue) removeEarlierPeriod(first *slot) bool {
	return q.discardCues(func(cue queuedCue) bool { return q.isFromEarlierPeriod(cue, first) })
}

// discardCues reports whether it has removed a cue. The caller names that omission.
func (q *textQueue) discardCues(isDiscarded func(queuedCue) bool) bool {
	count := len(q.cues)
	q.cues = slices.DeleteFunc(q.cues, func(cue queuedCue) bool {
		if isDiscarded(cue) {
			cue.receipt.markSettled()
		}
		return isDiscarded(cue)
	})
	return len(q.cues) < count
}

func (q *textQueue) isFromEarlierPeriod(cue queuedCue, first *slot) bool {
	return first.isMarked && cue.spliceCount <= q.videoSpliceCount && cue.spliceCount < q.spliceCount && cue.End > first.start
}

// discardQueuedTracks drops all audio and cues, because the video has ended.
func (a *assembler) discardQueuedTracks() {
	a.aligner.discardAudio(func(queuedAudio) bool { return true })
	for track, queue := range a.textQueues {
		if queue.removeSentCues(); queue.discardCues(func(queuedCue) bool { return true }) {
			a.recordOmission("cues of the track %s after the end of the video", track)
		}
	}
	clear(a.textQueues)
}
