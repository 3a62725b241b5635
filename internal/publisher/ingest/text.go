package ingest

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

const (
	// maxTextLength bounds the cues that one track holds.
	maxTextLength   = 1 << 20
	maxSentCueCount = 32
)

// textQueue cuts one subtitle track at the slots' boundaries. Cues carry their own
// times, so one that arrives after its slot has left travels in the next and is still shown in time.
type textQueue struct {
	// format is the newest upload without its cues.
	format remux.Text
	cues   []queuedCue
	// sentCues holds the newest cues that have left the queue.
	sentCues    []queuedCue
	arrivalTime time.Time
	// listedSpan is the time of the newest upload by its playlistClock.
	listedSpan span
	// uploadCredit is the uploads minus the slots since the track last paused. The track is paused if it is negative.
	uploadCredit int
}

type queuedCue struct {
	remux.Cue
	// listedSpan covers the uploads that have had the cue.
	listedSpan span
	isSent     bool
}

// getSpan returns the cue's times for a comparison with those of target. The timestamps of
// opaque video are unknown, so a cue then counts as shown throughout its uploads.
func (c queuedCue) getSpan(target *slot) span {
	if !target.isOpaque {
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

// addText reports false if the queue is full.
func (q *textQueue) addText(now time.Time, text *remux.Text) bool {
	q.format, q.arrivalTime, q.uploadCredit = *text, now, max(q.uploadCredit, 0)+1
	q.format.Cues = nil
	length := len(text.Header)
	for _, queued := range q.cues {
		length += len(queued.Payload)
	}
	for _, cue := range text.Cues {
		// Each segment that a cue overlaps repeats it.
		if index := slices.IndexFunc(q.cues, func(queued queuedCue) bool { return queued.Cue == cue }); index >= 0 {
			q.cues[index].listedSpan.end = q.listedSpan.end
			continue
		}
		if length += len(cue.Payload); length > maxTextLength {
			return false
		}
		q.cues = append(q.cues, queuedCue{Cue: cue, listedSpan: q.listedSpan})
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

// takeSegment returns the cues that begin before the end of target and have not been sent or last into it.
func (q *textQueue) takeSegment(target *slot) (segment []byte, initLength int) {
	q.uploadCredit = max(q.uploadCredit-1, -1)
	end := target.start + target.duration
	segment = bytes.Clone(q.format.Header)
	if q.format.Container == media.ContainerFMP4 {
		// A fragment belongs to the slot that it mostly overlaps.
		initLength, end = len(segment), end-target.duration/2
	}
	var remaining []queuedCue
	for _, cue := range q.cues {
		// A cue that is too far ahead has another time base, so its arrival decides.
		shown := cue.getSpan(target)
		isAhead := shown.start >= end && shown.start < end+maxOutage
		if !isAhead && !cue.isSent || shown.start < end && shown.end > target.start {
			segment, cue.isSent = append(segment, cue.Payload...), true
		}
		if isAhead || shown.start < end && shown.end > end {
			remaining = append(remaining, cue)
		} else if q.format.Container == media.ContainerWebVTT {
			q.sentCues = append(q.sentCues[max(0, len(q.sentCues)+1-maxSentCueCount):], cue)
		}
	}
	q.cues = remaining
	if len(segment) == initLength {
		return nil, 0
	}
	return segment, initLength
}

// restartAt prepares for new timestamps from first on. A backup with the same file
// names has had its cues sent with the other encoder's video, and needs them again.
func (q *textQueue) restartAt(first *slot) {
	candidates := slices.Concat(q.cues, q.sentCues)
	isSplice := slices.ContainsFunc(slices.Collect(maps.Values(first.parts)), func(part trackPart) bool { return part.isSplice })
	q.cues, q.sentCues = nil, nil
	for _, cue := range candidates {
		isNear := cue.End > first.start && cue.Start < first.start+maxAudioDelaySegments*first.duration
		if (isNear && !isSplice || !cue.isSent) && !q.hasCue(cue.Cue) {
			q.cues = append(q.cues, cue)
		}
	}
}

func (q *textQueue) hasCue(cue remux.Cue) bool {
	return slices.ContainsFunc(q.cues, func(queued queuedCue) bool { return queued.Cue == cue })
}
