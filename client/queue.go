package client

import (
	"reflect"
	"slices"
)

const (
	// maxLiveSegmentCount is the lag limit of three segments, and one that the join sends early.
	maxLiveSegmentCount = 4
	// A replay pauses at pauseSegmentCount unread segments, so maxReplaySegmentCount
	// is reached only if the edge ignores the pause.
	pauseSegmentCount     = 4
	maxReplaySegmentCount = 10
	// keptSegmentCount is the buffer that a slow reader continues with.
	keptSegmentCount = 2
	// maxEventCount bounds the notices of a stream that nobody reads.
	maxEventCount = 256
)

// eventQueue holds the events that the application has not read, in bounded memory.
type eventQueue struct {
	events       []Event
	segmentCount int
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

func (q *eventQueue) pushEvent(event Event, maxSegmentCount int) {
	q.events = append(q.events, event)
	if _, isSegment := event.(Segment); isSegment {
		q.segmentCount++
	}
	if q.segmentCount > maxSegmentCount {
		q.summarizePrefix(q.findFirstPart(q.findNewestSegments(keptSegmentCount)))
	} else if len(q.events) > maxEventCount {
		q.summarizePrefix(q.findFirstPart(len(q.events) / 2))
		q.dropRepeatedNotices()
	}
}

// findNewestSegments returns the index from which count segments remain.
func (q *eventQueue) findNewestSegments(count int) int {
	index := len(q.events)
	for count > 0 {
		index--
		if _, isSegment := q.events[index].(Segment); isSegment {
			count--
		}
	}
	return index
}

// findFirstPart moves index back to the first Part of the segment that is unfinished there, if there is one.
func (q *eventQueue) findFirstPart(index int) int {
	first := index
	for index--; index >= 0; index-- {
		switch q.events[index].(type) {
		case Part:
			first = index
		case Segment, Skip:
			return first
		}
	}
	return first
}

// summarizePrefix replaces the first length events with the last notice of each
// type, and one Skip and Jump over all the sequence numbers that they cover.
func (q *eventQueue) summarizePrefix(length int) {
	skip := Skip{Reason: SkipSlowReader}
	var summary []Event
	for _, event := range q.events[:length] {
		switch event := event.(type) {
		case Segment:
			q.segmentCount--
			skip.extendRange(Skip{First: event.Sequence, Last: event.Sequence, Duration: event.Duration})
		case Skip:
			skip.extendRange(event)
		case Part:
		default:
			summary = append(slices.DeleteFunc(summary, func(other Event) bool { return reflect.TypeOf(other) == reflect.TypeOf(event) }), event)
		}
	}
	if skip.First != 0 {
		summary = slices.DeleteFunc(summary, func(event Event) bool { _, isJump := event.(Jump); return isJump })
		summary = append(summary, skip, Jump{Sequence: skip.Last + 1, Distance: skip.Duration})
	}
	q.events = slices.Replace(q.events, 0, length, summary...)
}

// dropRepeatedNotices keeps the last notice of each type after a Part whose segment has not finished, so that the queue stays bounded.
func (q *eventQueue) dropRepeatedNotices() {
	if len(q.events) <= maxEventCount {
		return
	}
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
	if s.First == 0 {
		s.First = next.First
	}
	s.Last, s.Duration = next.Last, s.Duration+next.Duration
}
