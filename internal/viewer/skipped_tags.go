package viewer

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// maxSkippedTagLength, in bytes, exceeds all that an edge supplies for one skip.
const maxSkippedTagLength = 2 * wire.MaxTagHistoryLength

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
type skippedTags struct {
	// missing holds the skips whose tags no announcement has brought yet.
	missing []sequenceRange
	// waiting is for the next segment, and current for the one that is being delivered in parts.
	waiting, current []string
	// partSequence is the last segment of which a part was delivered.
	partSequence uint64
	download     tagDownload
}

type sequenceRange struct{ first, last uint64 }

func (t *skippedTags) addTags(list wire.TagList, skipped sequenceRange) {
	t.waiting = TrimSkippedTags(append(t.waiting, list.SelectTags(skipped.first, skipped.last)...))
}

func (t *skippedTags) handleAnnouncement(announcement *wire.Announcement) {
	for announcement.HasTags && !announcement.HasTagPages && len(t.missing) > 0 && t.missing[0].last < announcement.Sequence {
		t.addTags(announcement.Tags, t.missing[0])
		t.missing = t.missing[1:]
	}
}

// handleEvent records a skip, and sets the SkippedTags of media.
func (t *skippedTags) handleEvent(event *Event) {
	switch {
	case event.Kind == EventSkip && (event.SkipReason == SkipLate || event.SkipReason == SkipSuspended):
		t.abortDownload()
		skipped := sequenceRange{max(event.Sequence, t.partSequence+1), event.LastSequence}
		if count := len(t.missing); count > 0 && t.missing[count-1].last+1 == skipped.first {
			t.missing[count-1].last = skipped.last
		} else {
			t.missing = append(t.missing[max(0, count+1-historyLength):], skipped)
		}
	case event.Kind == EventPart && event.Offset == 0:
		event.SkippedTags, t.current, t.waiting, t.partSequence = t.waiting, t.waiting, nil, event.Sequence
	case event.Kind == EventSegment:
		if event.SkippedTags = t.current; event.Sequence != t.partSequence {
			event.SkippedTags, t.waiting = t.waiting, nil
		}
		// An edge of an earlier version sends no tags.
		t.missing = slices.DeleteFunc(t.missing, func(skipped sequenceRange) bool { return skipped.last+historyLength < event.Sequence })
	}
}
