package viewer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkSkippedTags compares the SkippedTags of all segments with the tags of the entries of which no part was delivered.
func (s *simulation) checkSkippedTags() error {
	var expected, actual, partTags []string
	var partSequence uint64
	for _, event := range s.events {
		switch {
		case event.Kind == EventPart && event.Offset == 0:
			partSequence, partTags, actual = event.Sequence, event.SkippedTags, append(actual, event.SkippedTags...)
		case event.Kind == EventSkip:
			for sequence := max(event.Sequence, partSequence+1); sequence <= event.LastSequence; sequence++ {
				expected = append(expected, strings.Fields(s.getTags(sequence))...)
			}
		case event.Kind == EventSegment && event.Sequence == partSequence:
			if !slices.Equal(event.SkippedTags, partTags) {
				return fmt.Errorf("segment %d has the skipped tags %q, expected its first part's %q", event.Sequence, event.SkippedTags, partTags)
			}
		case event.Kind == EventSegment:
			actual = append(actual, event.SkippedTags...)
		}
	}
	if len(expected) == 0 || !slices.Equal(actual, expected) {
		return fmt.Errorf("got the skipped tags %.40q, expected %.40q and at least one", actual, expected)
	}
	return nil
}

func TestTagsOfSkippedSegmentsComeWithALaterOne(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(10) {
			s := create(seed)
			s.setLink(createLinkClass(20e6, 40*millisecond, 0.05))
			s.getTags = func(sequence uint64) string { return fmt.Sprintf("#CUE:%d\n", sequence) }
			s.isGap = func(sequence uint64) bool { return sequence%10 == 3 || sequence%10 == 4 }
			s.start()
			s.runFor(12*second + s.drawDuration(20*second))
			s.suspendFor(time.Minute)
			s.runFor(12 * second)
			s.filterDownstream = func(datagram []byte) bool { return !testutil.RequireValue(wire.ParseHeader(datagram)).Type.IsSymbol() }
			s.runFor(12 * second)
			s.filterDownstream, s.isGap = func([]byte) bool { return true }, func(uint64) bool { return false }
			s.runFor(20 * second)
			if err := s.checkSkippedTags(); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	})
}

func TestLongTagOfAGapIsDelivered(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.getTags = func(uint64) string { return "#CUE:" + strings.Repeat("0", wire.MaxTagListLength) + "\n" }
	s.isGap = func(sequence uint64) bool { return sequence == 53 }
	s.start()
	s.runFor(20 * second)
	testutil.RequireSuccess(t, s.checkSkippedTags())
}

func TestLongTagsOfSkippedSegmentsArriveWholeOnLossyLinks(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(12) {
			s := create(seed)
			s.setLink(createLinkClass(2e6, []time.Duration{40 * millisecond, 200 * millisecond, 600 * millisecond}[seed%3], 0.08))
			s.getTags = func(sequence uint64) string { return fmt.Sprintf("#CUE:%d\n#DATA:%01200d\n", sequence, sequence) }
			s.isGap = func(sequence uint64) bool { return sequence%10 == 3 }
			s.start()
			s.runFor(12*second + s.drawDuration(segmentDuration))
			s.suspendFor(time.Minute)
			s.runFor(s.drawDuration(3 * second))
			s.edges[s.getLastEvent(EventAttached).Edge-1].isDead = seed%2 == 0
			s.isGap = func(uint64) bool { return false }
			s.runFor(30 * second)
			if err := s.checkSkippedTags(); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	})
}

func TestTagsOfSkippedSegmentsPrecedeThoseOfLaterOnes(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(10) {
			s := create(seed)
			s.setLink(createLinkClass(20e6, 40*millisecond, 0.3))
			s.getTags = func(sequence uint64) string { return fmt.Sprintf("#CUE:%04d\n", sequence) }
			s.start()
			for range 20 {
				s.runFor(6*second + s.drawDuration(4*second))
				s.filterDownstream = func([]byte) bool { return false }
				s.runFor(3*second + s.drawDuration(4*second))
				s.filterDownstream = func([]byte) bool { return true }
			}
			var tags []string
			for _, event := range s.listEvents(EventSegment) {
				tags = slices.Concat(tags, event.SkippedTags, strings.Fields(s.getTags(event.Sequence)))
			}
			if len(s.listEvents(EventSkip)) == 0 || !slices.IsSorted(tags) {
				t.Errorf("seed %d: got %d skips and the tags %v, expected a skip and ascending tags", seed, len(s.listEvents(EventSkip)), tags)
			}
		}
	})
}

// runLongSkip suspends a viewer for 300 segments, whose tags have digitCount digits each.
func runLongSkip(t *testing.T, digitCount int, firstFollowedSequence uint64) *simulation {
	s := newSimulation(t, 1)
	s.getTags = func(sequence uint64) string { return fmt.Sprintf("#CUE:%0*d\n", digitCount, sequence) }
	s.firstFollowedSequence = firstFollowedSequence
	s.start()
	s.runFor(12 * second)
	s.suspendFor(300 * segmentDuration)
	s.runFor(12 * second)
	return s
}

func TestAllTagsOfALongSkipAreDelivered(t *testing.T) {
	t.Parallel()
	for _, firstFollowedSequence := range []uint64{1, 335} {
		s := runLongSkip(t, 1, firstFollowedSequence)
		s.expectCounts(map[EventKind]int{EventSkip: 1})
		if err := s.checkSkippedTags(); err != nil {
			t.Errorf("firstFollowedSequence %d: %v", firstFollowedSequence, err)
		}
	}
}

func TestTagsOfASkipBeyondTheHistoryAreDelivered(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "long-skip-loses-oldest-tags", `got the skipped tags`, runLongSkip(t, wire.MaxTagHistoryLength/250, 1).checkSkippedTags)
}
