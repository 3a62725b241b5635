package viewer

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// maxSkippedTagLength, in bytes, exceeds the SkippedTags of all the segments that a client's queue holds.
const maxSkippedTagLength = 16 * wire.MaxTagHistoryLength

// TrimSkippedTags bounds the tags that wait for the next delivered segment. It drops the oldest.
func TrimSkippedTags(tags []string) []string {
	length := 0
	for index, tag := range slices.Backward(tags) {
		if length += len(tag) + 1; length > maxSkippedTagLength {
			return tags[index+1:]
		}
	}
	return tags
}

// skippedTags collects the encoder's tags of segments that are not delivered, and adds them to the next one that is.
// If the edge does not hold them all, they are read in batches during playback, and spread over the following segments.
// To keep the order in bounded memory, those segments' own tags then count as missing too, until the batches reach them.
type skippedTags struct {
	// missing holds the entries whose tags no announcement or batch has brought yet.
	missing []sequenceRange
	// waiting is for the next segment. If it is not empty, it begins at the entry waitingSequence.
	waiting         []string
	waitingSequence uint64
	// partSequence is the last segment of which a part was delivered, and current what that part had.
	partSequence uint64
	current      segmentTags
	download     tagDownload
	// hasBatches is the latest wire.Announcement.HasTagBatches. readsBatches implies that missing is not empty.
	hasBatches, readsBatches bool
}

// segmentTags holds the SkippedTags, DefersTags and FirstTagSequence of an Event.
type segmentTags struct {
	skipped       []string
	isDeferred    bool
	firstSequence uint64
}

type sequenceRange struct{ first, last uint64 }

func (t *skippedTags) addTags(list wire.TagList, skipped sequenceRange) {
	if len(t.waiting) == 0 {
		t.waitingSequence = skipped.first
	}
	t.waiting = TrimSkippedTags(append(t.waiting, list.SelectTags(skipped.first, skipped.last)...))
}

// addGap takes the tags of an entry that has no media.
func (t *skippedTags) addGap(gap *wire.Announcement) {
	if !t.deferTags(gap.Sequence) {
		t.addTags(gap.Tags, sequenceRange{gap.Sequence, gap.Sequence})
	}
}

// deferTags reports whether the tags of the entry with sequence must follow missing ones, and records them as missing if so.
func (t *skippedTags) deferTags(sequence uint64) bool {
	if t.readsBatches {
		newest := &t.missing[len(t.missing)-1]
		newest.last = max(newest.last, sequence)
	}
	return t.readsBatches
}

func (t *skippedTags) addMissing(skipped sequenceRange) {
	if count := len(t.missing); count > 0 && t.missing[count-1].last+1 == skipped.first {
		t.missing[count-1].last = skipped.last
	} else {
		t.missing = append(t.missing[max(0, count+1-historyLength):], skipped)
	}
}

// needsBatches reports whether the edge that sent announcement must supply the missing tags in batches.
func (t *skippedTags) needsBatches(announcement *wire.Announcement) bool {
	if len(t.missing) == 0 {
		return false
	}
	firstHeld, _, hasRange := announcement.Tags.ParseRange()
	return announcement.HasTagBatches && (t.readsBatches || hasRange && t.missing[0].first < firstHeld)
}

func (t *skippedTags) handleAnnouncement(announcement *wire.Announcement) {
	if t.hasBatches = announcement.HasTagBatches; !announcement.HasTags {
		return
	}
	t.readsBatches = t.needsBatches(announcement)
	for !t.readsBatches && !announcement.HasTagPages && len(t.missing) > 0 && t.missing[0].last < announcement.Sequence {
		t.addTags(announcement.Tags, t.missing[0])
		t.missing = t.missing[1:]
	}
}

// handleEvent records a skip, and sets the SkippedTags of media and of an end.
func (t *skippedTags) handleEvent(event *Event) {
	switch {
	case event.Kind == EventSkip && event.SkipReason != SkipGap && event.SkipReason != SkipExpired:
		t.abortDownload()
		t.addMissing(sequenceRange{max(event.Sequence, t.partSequence+1), event.LastSequence})
	case event.Kind == EventPart && event.Offset == 0:
		t.current, t.partSequence = t.takeTags(event.Sequence), event.Sequence
		t.current.copyToEvent(event)
	case event.Kind == EventEnd && !event.HasRestarted:
		event.SkippedTags, t.waiting = t.waiting, nil
	case event.Kind == EventSegment:
		if event.Sequence != t.partSequence {
			t.current = t.takeTags(event.Sequence)
		}
		t.current.copyToEvent(event)
		// An edge of an earlier version sends no tags.
		t.missing = slices.DeleteFunc(t.missing, func(skipped sequenceRange) bool {
			return !t.readsBatches && skipped.last+historyLength < event.Sequence
		})
	}
}

// takeTags empties waiting, for the segment with sequence.
func (t *skippedTags) takeTags(sequence uint64) segmentTags {
	tags := segmentTags{skipped: t.waiting, isDeferred: t.deferTags(sequence), firstSequence: sequence}
	if len(t.waiting) > 0 {
		tags.firstSequence = t.waitingSequence
	} else if t.readsBatches {
		tags.firstSequence = t.missing[0].first
	}
	t.waiting = nil
	return tags
}

func (t *segmentTags) copyToEvent(event *Event) {
	event.SkippedTags, event.DefersTags, event.FirstTagSequence = t.skipped, t.isDeferred, t.firstSequence
}

// continueBatches takes over the undelivered tags of the playback that a change of tracks has ended.
func (t *skippedTags) continueBatches(previous *skippedTags) {
	if previous.readsBatches || previous.current.isDeferred {
		*t = *previous
		t.partSequence, t.hasBatches = 0, false
	}
}

// RefetchTags delivers all tags from the entry first again, with later segments. It reports false, and has no effect, if the edge cannot supply them.
func (v *Viewer) RefetchTags(first uint64) bool {
	t := &v.playhead.tags
	if t.hasBatches {
		*t = skippedTags{
			missing:      []sequenceRange{{first, max(v.playhead.nextSequence-1, t.partSequence)}},
			partSequence: t.partSequence, current: segmentTags{isDeferred: true, firstSequence: first}, hasBatches: true, readsBatches: true,
		}
	}
	return t.hasBatches
}
