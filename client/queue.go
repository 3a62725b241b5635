package client

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/viewer"
)

const (
	// maxSegmentCount is the lag limit of three segments, and one that the join sends early. A replay pauses at that many unread segments.
	maxSegmentCount = 4
	// keptSegmentCount is the buffer that a slow reader of a live stream continues with.
	keptSegmentCount = 2
	// maxEventCount bounds the other events of a stream that nobody reads.
	maxEventCount = 256
)

// eventQueue holds the events that the application has not read, in bounded memory.
type eventQueue struct {
	events       []Event
	segmentCount int
	// hasOverflowed lasts from skipOldEvents until the next read.
	hasOverflowed bool
	// jumpSequence is the target of the Jump that skipOldEvents has added, or 0 once that is read.
	jumpSequence uint64
	// droppedTagSequence is the entry from which skipOldEvents has dropped tags since the last read, or 0.
	droppedTagSequence uint64
}

// readEvent returns the oldest event, updated for the time that it has spent in the queue.
func (q *eventQueue) readEvent(now time.Time) (Event, bool) {
	event, hasEvent := q.popEvent()
	q.hasOverflowed = false
	switch event := event.(type) {
	case End:
		event.HasRestarted = event.HasRestarted || q.findFirstSequence() != 0
		return event, true
	case Jump:
		if event.Sequence == q.jumpSequence {
			offset := q.measurePlayedDuration(now, event.Sequence)
			q.jumpSequence = 0
			return Jump{Sequence: event.Sequence, Offset: offset, Distance: event.Distance + offset, SeekDistance: offset}, true
		}
	}
	return event, hasEvent
}

// measurePlayedDuration returns how much of the queued segment with sequence the playhead has passed at now.
func (q *eventQueue) measurePlayedDuration(now time.Time, sequence uint64) time.Duration {
	for _, event := range q.events {
		if segment, isSegment := event.(Segment); isSegment && segment.Sequence == sequence {
			return min(segment.StartOffset+max(0, now.Sub(segment.PlayAt)), segment.Duration)
		}
	}
	return 0
}

func (q *eventQueue) popEvent() (Event, bool) {
	if len(q.events) == 0 {
		return nil, false
	}
	event := q.events[0]
	q.events = slices.Delete(q.events, 0, 1)
	if _, isSegment := event.(Segment); isSegment {
		q.segmentCount--
	}
	return event, true
}

// isFull reports whether a replay must pause.
func (q *eventQueue) isFull() bool {
	return q.segmentCount >= maxSegmentCount || len(q.events) >= maxEventCount/2
}

// pushEvent drops no segment of a replay, which isFull bounds.
func (q *eventQueue) pushEvent(event Event, isReplay bool) {
	q.events = append(q.events, event)
	if _, isSegment := event.(Segment); isSegment {
		q.segmentCount++
	}
	if len(q.events) > maxEventCount {
		q.dropRepeatedNotices()
	}
	if !isReplay && (q.segmentCount > maxSegmentCount || q.hasOverflowed && q.segmentCount > keptSegmentCount || len(q.events) > maxEventCount) {
		q.skipOldEvents()
	}
}

// getRange returns the sequence numbers that event is about. They are 0 for a notice.
func getRange(event Event) Skip {
	switch event := event.(type) {
	case Segment:
		return Skip{First: event.Sequence, Last: event.Sequence, Duration: event.Duration}
	case Part:
		return Skip{First: event.Sequence, Last: event.Sequence}
	case End:
		return Skip{First: event.Sequence, Last: event.Sequence}
	case Skip:
		return event
	default:
		return Skip{}
	}
}

// findFirstSequence returns the oldest sequence number that is not wholly read, or 0.
func (q *eventQueue) findFirstSequence() uint64 {
	for _, event := range q.events {
		if first := getRange(event).First; first != 0 {
			return first
		}
	}
	return 0
}

// skipOldEvents replaces all but the newest segments by a Skip and a Jump. The last End among them stays, and divides the Skip.
func (q *eventQueue) skipOldEvents() {
	var notices, untilEnd []Event
	var total, sinceEnd Skip
	var tags []string
	var firstTagSequence uint64
	for q.segmentCount > keptSegmentCount || len(q.events) > maxEventCount/2 || total.Last != 0 && q.findFirstSequence() == total.Last {
		event, _ := q.popEvent()
		if segment, isSegment := event.(Segment); isSegment {
			header, _, _ := bundle.Split(segment.Data) // A malformed bundle has no tags.
			tags, firstTagSequence = append(tags, segment.listTags(&header)...), cmp.Or(firstTagSequence, segment.firstTagSequence)
		}
		switch event.(type) {
		case End:
			untilEnd, sinceEnd = append(total.listEvents(), event), Skip{}
			total.extendRange(getRange(event))
		case Segment, Part, Skip:
			total.extendRange(getRange(event))
			sinceEnd.extendRange(getRange(event))
		case Jump:
		default:
			notices = append(notices, event)
		}
	}
	q.prependTags(tags, firstTagSequence)
	q.events = slices.Concat(notices, untilEnd, sinceEnd.listEvents(), q.events)
	q.hasOverflowed, q.jumpSequence = true, total.Last+1
	q.dropRepeatedNotices()
}

// prependTags adds tags, which begin at the entry firstSequence, to the oldest segment and to its first part.
func (q *eventQueue) prependTags(tags []string, firstSequence uint64) {
	kept := viewer.TrimSkippedTags(tags)
	if len(kept) < len(tags) {
		q.droppedTagSequence = firstSequence
	}
	q.updateTags(1, func(program *Program) {
		program.Tags, program.firstTagSequence = slices.Concat(kept, program.Tags), cmp.Or(firstSequence, program.firstTagSequence)
	})
}

// recoverDroppedTags precedes each read. If refetchTags will repeat dropped tags, and so all later ones, it removes those from the queue.
func (q *eventQueue) recoverDroppedTags(refetchTags func(first uint64) bool) {
	first := q.droppedTagSequence
	if q.droppedTagSequence = 0; first != 0 && refetchTags(first) {
		q.updateTags(len(q.events), func(program *Program) { *program = Program{defersTags: true, firstTagSequence: first} })
	}
}

// updateTags calls update for the oldest segmentCount segments, and for their first parts.
func (q *eventQueue) updateTags(segmentCount int, update func(*Program)) {
	for index, event := range q.events {
		switch event := event.(type) {
		case Part:
			if event.Offset == 0 {
				update(&event.Program)
				q.events[index] = event
			}
		case Segment:
			update(&event.Program)
			q.events[index] = event
			if segmentCount--; segmentCount == 0 {
				return
			}
		}
	}
}

// dropRepeatedNotices keeps the last notice of each type.
func (q *eventQueue) dropRepeatedNotices() {
	isSeen := map[reflect.Type]bool{}
	for index, event := range slices.Backward(q.events) {
		switch event.(type) {
		case Segment, Part, Skip, Jump, End:
		default:
			if isSeen[reflect.TypeOf(event)] {
				q.events = slices.Delete(q.events, index, index+1)
			}
			isSeen[reflect.TypeOf(event)] = true
		}
	}
}

func (s *Skip) extendRange(next Skip) {
	*s = Skip{First: cmp.Or(s.First, next.First), Last: next.Last, Duration: s.Duration + next.Duration, Reason: SkipSlowReader}
}

// listEvents returns s and its Jump, unless s is empty.
func (s *Skip) listEvents() []Event {
	if s.First == 0 {
		return nil
	}
	return []Event{*s, Jump{Sequence: s.Last + 1, Distance: s.Duration}}
}
