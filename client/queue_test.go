package client

import (
	"testing"

	"pgregory.net/rapid"
)

func TestQueueIsBoundedAndAccountsForEverySequenceNumber(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue eventQueue
		pushed, expected := uint64(1), uint64(1)
		read := func() bool {
			event, hasEvent := queue.popEvent()
			covered, isCovering := event.(Skip)
			if segment, isSegment := event.(Segment); isSegment {
				covered, isCovering = Skip{First: segment.Sequence, Last: segment.Sequence}, true
			}
			if isCovering {
				if covered.First != expected {
					t.Fatalf("read %+v, expected sequence %d", event, expected)
				}
				expected = covered.Last + 1
			}
			return hasEvent
		}
		for _, action := range rapid.SliceOf(rapid.IntRange(0, 4)).Draw(t, "actions") {
			switch action {
			case 0:
				read()
			case 1:
				queue.pushEvent(Skip{First: pushed, Last: pushed + 1}, maxLiveSegmentCount)
				pushed += 2
			case 2:
				for range 100 {
					queue.pushEvent(StreamLate{}, maxLiveSegmentCount)
				}
			default:
				queue.pushEvent(Segment{Sequence: pushed}, maxLiveSegmentCount)
				pushed++
			}
			if queue.segmentCount > maxLiveSegmentCount || len(queue.events) > maxEventCount {
				t.Fatalf("queue has %d segments in %d events", queue.segmentCount, len(queue.events))
			}
		}
		for read() {
		}
		if expected != pushed || queue.segmentCount != 0 {
			t.Fatalf("read up to %d of %d, and %d segments remain", expected, pushed, queue.segmentCount)
		}
	})
}
