package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestQueueIsBoundedAndAccountsForEverySequenceNumber(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue eventQueue
		pushed, expected := uint64(1), uint64(1)
		var pushedEnd, readEnd, partSequence uint64
		read := func() bool {
			event, hasEvent := queue.popEvent()
			covered, isCovering := event.(Skip)
			if segment, isSegment := event.(Segment); isSegment {
				covered, isCovering = Skip{First: segment.Sequence, Last: segment.Sequence}, true
			}
			if end, isEnd := event.(End); isEnd {
				covered, isCovering, readEnd = Skip{First: end.Sequence, Last: end.Sequence}, true, end.Sequence
			}
			if part, isPart := event.(Part); isPart && part.Sequence != expected {
				t.Fatalf("read a part of segment %d, expected sequence %d", part.Sequence, expected)
			}
			if isCovering {
				if covered.First != expected {
					t.Fatalf("read %+v, expected sequence %d", event, expected)
				}
				expected = covered.Last + 1
			}
			return hasEvent
		}
		for _, action := range rapid.SliceOf(rapid.IntRange(0, 6)).Draw(t, "actions") {
			switch action {
			case 0:
				read()
			case 1:
				queue.pushEvent(Skip{First: pushed, Last: pushed + 1}, false)
				pushed += 2
			case 2:
				for range 100 {
					queue.pushEvent(StreamLate{}, false)
				}
			case 3:
				if partSequence == pushed {
					continue // An End has no parts.
				}
				queue.pushEvent(End{Sequence: pushed}, false)
				pushed, pushedEnd = pushed+1, pushed
			case 4:
				partSequence = pushed
				queue.pushEvent(Part{Sequence: pushed}, false)
			default:
				queue.pushEvent(Segment{Sequence: pushed}, false)
				pushed++
			}
			if queue.segmentCount > maxSegmentCount || len(queue.events) > maxEventCount {
				t.Fatalf("queue has %d segments in %d events", queue.segmentCount, len(queue.events))
			}
		}
		for read() {
		}
		if readEnd != pushedEnd {
			t.Fatalf("the last End that was read is %d, expected %d", readEnd, pushedEnd)
		}
		if expected != pushed || queue.segmentCount != 0 {
			t.Fatalf("read up to %d of %d, and %d segments remain", expected, pushed, queue.segmentCount)
		}
	})
}

func TestSlowReadersJumpEndsAtThePlayhead(t *testing.T) {
	const duration, offset = 2 * time.Second, 700 * time.Millisecond
	getPlayTime := func(sequence uint64) time.Time { return time.Unix(0, 0).Add(time.Duration(sequence) * duration) }
	for newestSequence := uint64(maxSegmentCount + 1); newestSequence < 12; newestSequence++ {
		var queue eventQueue
		for sequence := uint64(1); sequence <= newestSequence; sequence++ {
			queue.pushEvent(Segment{Sequence: sequence, Duration: duration, PlayAt: getPlayTime(sequence)}, false)
		}
		now := getPlayTime(newestSequence - 1).Add(offset)
		skip, _ := queue.readEvent(now)
		expected := Jump{Sequence: newestSequence - 1, Offset: offset, Distance: getRange(skip).Duration + offset, SeekDistance: offset}
		if jump, _ := queue.readEvent(now); jump != expected {
			t.Errorf("got %+v after %d unread segments, expected %+v", jump, newestSequence, expected)
		}
	}
}

func TestSlowReaderGetsTheTagsOfSkippedSegments(t *testing.T) {
	var queue eventQueue
	var expected, actual []string
	for sequence := uint64(1); sequence <= 10; sequence++ {
		expected = append(expected, fmt.Sprint("#CUE:", sequence))
		entry := media.Entry{Renditions: []media.Rendition{{Length: 5}}, Program: media.Program{Tags: expected[sequence-1] + "\n"}}
		data, _, err := bundle.Build(&entry, 0, "", func(int) ([]byte, error) { return []byte("video"), nil })
		testutil.RequireSuccess(t, err)
		queue.pushEvent(Segment{Sequence: sequence, Data: data}, false)
	}
	for event, hasEvent := queue.popEvent(); hasEvent; event, hasEvent = queue.popEvent() {
		segment, _ := new(unpacker).unpackEvent(event).(Segment)
		actual = append(actual, segment.Tags...)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("got the tags %q, expected %q", actual, expected)
	}
}

func TestTagsThatTheQueueHasDroppedAreRefetched(t *testing.T) {
	entry := media.Entry{Renditions: []media.Rendition{{Length: 5}}, Program: media.Program{Tags: fmt.Sprintf("#CUE:%08000d\n", 0)}}
	data, _, err := bundle.Build(&entry, 0, "", func(int) ([]byte, error) { return []byte("video"), nil })
	testutil.RequireSuccess(t, err)
	for _, canRefetch := range []bool{true, false} {
		var queue eventQueue
		for sequence := uint64(5); sequence <= 200; sequence++ {
			queue.pushEvent(Segment{Sequence: sequence, Data: data, Program: Program{firstTagSequence: sequence}}, false)
		}
		var requested []uint64
		for range 2 {
			queue.recoverDroppedTags(func(first uint64) bool {
				requested = append(requested, first)
				return canRefetch
			})
		}
		tagCount := 0
		for event, hasEvent := queue.popEvent(); hasEvent; event, hasEvent = queue.popEvent() {
			segment, _ := new(unpacker).unpackEvent(event).(Segment)
			tagCount += len(segment.Tags)
		}
		if !slices.Equal(requested, []uint64{5}) || (tagCount == 0) != canRefetch || tagCount > 140 {
			t.Errorf("canRefetch %t: got the requests %v and %d tags, expected [5], and at most 140 tags only without a refetch", canRefetch, requested, tagCount)
		}
	}
}
