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

// checkSkippedTags compares the tags that a host delivers, with each segment's own, with those of the timeline up to the last segment.
func (s *simulation) checkSkippedTags() error {
	var expected, actual []string
	var start Event
	skippedCount := 0
	for _, event := range s.events {
		switch {
		case event.Kind == EventSkip:
			for sequence := max(event.Sequence, start.Sequence+1); sequence <= event.LastSequence; sequence++ {
				expected = append(expected, strings.Fields(s.getTags(sequence))...)
			}
		case event.Kind == EventEnd:
			actual = append(actual, event.SkippedTags...)
			skippedCount += len(event.SkippedTags)
		case event.Kind == EventSegment && event.Sequence == start.Sequence:
			if !slices.Equal(event.SkippedTags, start.SkippedTags) || event.DefersTags != start.DefersTags {
				return fmt.Errorf("segment %d has the skipped tags %q and DefersTags %t, expected its first part's %q and %t",
					event.Sequence, event.SkippedTags, event.DefersTags, start.SkippedTags, start.DefersTags)
			}
		case event.Kind == EventSegment, event.Kind == EventPart && event.Offset == 0:
			ownTags := strings.Fields(s.getTags(event.Sequence))
			start, skippedCount = event, skippedCount+len(event.SkippedTags)
			if expected, actual = append(expected, ownTags...), append(actual, event.SkippedTags...); !event.DefersTags {
				actual = append(actual, ownTags...)
			}
		}
	}
	if skippedCount == 0 || !slices.Equal(actual, expected) {
		return fmt.Errorf("got %d tags %.12q, expected %d tags %.12q and at least one skipped", len(actual), actual, len(expected), expected)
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
	testutil.RequireSuccess(t, runLongSkip(t, wire.MaxTagHistoryLength/250, 1).checkSkippedTags())
}

func formatLongTag(sequence uint64) string { return fmt.Sprintf("#CUE:%d,%01000d\n", sequence, 0) }

func TestLiveTagsAreOnTimeAfterALongSkip(t *testing.T) {
	t.Parallel()
	s := runLongSkip(t, 1000, 1)
	testutil.ExpectFailure(t, "live-tags-are-late-after-long-skip", "defers its tags", func() error {
		for _, event := range s.listEvents(EventSegment) {
			if event.DefersTags {
				return fmt.Errorf("the live segment %d defers its tags", event.Sequence)
			}
		}
		return nil
	})
}

func TestTagBatchesSurviveLossGapsSkipsAndFailover(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for seed := range uint64(6) {
			s := create(seed)
			s.setLink(createLinkClass(4e6, []time.Duration{40 * millisecond, 200 * millisecond, 600 * millisecond}[seed%3], 0.05))
			s.getTags, s.isGap = formatLongTag, func(sequence uint64) bool { return sequence%10 == 3 }
			s.start()
			s.runFor(12 * second)
			s.suspendFor(150 * segmentDuration)
			s.runFor(s.drawDuration(3 * second))
			s.edges[s.getLastEvent(EventAttached).Edge-1].isDead = seed%2 == 0
			s.runFor(s.drawDuration(3 * second))
			s.suspendFor(20 * second)
			s.runFor(20 * second)
			s.isGap = func(uint64) bool { return false }
			s.runFor(40 * second)
			if err := s.checkSkippedTags(); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	})
}

func TestTagBatchesAreBoundedAndDoNotDelayPlayback(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		runSkip := func(getTags func(uint64) string) (*simulation, []Event) {
			s := create(1)
			s.getTags = getTags
			s.start()
			s.runFor(12 * second)
			earlierCount := len(s.listEvents(EventSegment))
			s.suspendFor(1200 * segmentDuration)
			s.runFor(150 * second)
			return s, s.listEvents(EventSegment)[earlierCount:]
		}
		_, control := runSkip(func(uint64) string { return "" })
		s, segments := runSkip(formatLongTag)
		testutil.RequireSuccess(t, s.checkSkippedTags())
		s.expectCounts(map[EventKind]int{EventSkip: 1})
		if delay := segments[0].PlayAt - control[0].PlayAt; delay > 10*millisecond {
			t.Errorf("playback resumes %s later than without tags, expected at most 10ms", delay)
		}
		deferredCount := 0
		for _, event := range segments[1:] {
			if length := len(strings.Join(event.SkippedTags, "\n")); length > 80<<10 || event.Stall > 0 {
				t.Errorf("segment %d has %d bytes of tags and a stall of %s, expected at most 80 KiB and no stall", event.Sequence, length, event.Stall)
			}
			if event.DefersTags {
				deferredCount++
			}
		}
		t.Logf("playback resumes %s later than without tags; %d later segments defer their tags", segments[0].PlayAt-control[0].PlayAt, deferredCount)
	})
}

func TestTagBatchesContinueAfterExpiredEntries(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.getTags = formatLongTag
	s.start()
	s.runFor(12 * second)
	s.firstRetainedSequence = 200
	s.suspendFor(300 * segmentDuration)
	s.runFor(40 * second)
	firstSkipped := s.listEvents(EventSkip)[0].Sequence
	s.getTags = func(sequence uint64) string {
		if firstSkipped <= sequence && sequence < s.firstRetainedSequence {
			return ""
		}
		return formatLongTag(sequence)
	}
	testutil.RequireSuccess(t, s.checkSkippedTags())
}

// listDeliveredTags returns the tags that a host delivers with segments.
func (s *simulation) listDeliveredTags(segments []Event) (tags []string) {
	for _, event := range segments {
		if tags = append(tags, event.SkippedTags...); !event.DefersTags {
			tags = append(tags, strings.Fields(s.getTags(event.Sequence))...)
		}
	}
	return tags
}

// expectTagsFrom requires that segments have each tag from the entry first on, once and in order.
func (s *simulation) expectTagsFrom(first uint64, segments []Event) {
	s.t.Helper()
	var expected []string
	for sequence := first; sequence <= segments[len(segments)-1].Sequence; sequence++ {
		expected = append(expected, strings.Fields(s.getTags(sequence))...)
	}
	if actual := s.listDeliveredTags(segments); !slices.Equal(actual, expected) {
		s.t.Errorf("got %d tags %.9q, expected %d from entry %d", len(actual), actual, len(expected), first)
	}
}

func TestTagBatchesContinueAfterAChangeOfTracks(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.getTags = formatLongTag
		s.start()
		s.runFor(12 * second)
		s.suspendFor(300 * segmentDuration)
		s.runFor(5 * second)
		selection := s.viewer.GetSelection()
		selection.Tracks = "es"
		testutil.RequireSuccess(t, s.viewer.ChangeTracks(s.now, selection))
		s.runFor(50 * second)
		segments := s.listEvents(EventSegment)
		s.expectTagsFrom(segments[0].Sequence, segments)
	})
}

func TestRefetchTagsRepeatsThoseFromAnEventOn(t *testing.T) {
	t.Parallel()
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		for _, unreadCount := range []int{1, 3, 5, 9} {
			s := create(1)
			s.getTags = formatLongTag
			s.start()
			s.runFor(12 * second)
			s.suspendFor(150 * segmentDuration)
			s.runFor(5 * second)
			segments := s.listEvents(EventSegment)
			readCount := len(segments) - unreadCount
			if !s.viewer.RefetchTags(segments[readCount].FirstTagSequence) {
				t.Fatal("RefetchTags returned false, expected true")
			}
			s.runFor(30 * second)
			s.expectTagsFrom(segments[0].Sequence, slices.Delete(s.listEvents(EventSegment), readCount, len(segments)))
		}
	})
}

func TestEdgeWithoutTagBatchesSuppliesTheDeferredTagsThatItHolds(t *testing.T) {
	var tags skippedTags
	tags.handleEvent(&Event{Kind: EventSkip, SkipReason: SkipLate, Sequence: 1, LastSequence: 9})
	tags.handleAnnouncement(&wire.Announcement{Sequence: 10, HasTags: true, HasTagBatches: true, Tags: "9-10\n9 #A\n"})
	first, second := Event{Kind: EventSegment, Sequence: 10}, Event{Kind: EventSegment, Sequence: 11}
	tags.handleEvent(&first)
	tags.handleAnnouncement(&wire.Announcement{Sequence: 11, HasTags: true, Tags: "9 #A\n10 #B\n"})
	tags.handleEvent(&second)
	if !first.DefersTags || second.DefersTags || !slices.Equal(second.SkippedTags, []string{"#A", "#B"}) {
		t.Errorf("got DefersTags %t and %t, and the tags %q, expected true, false and those of entries 9 and 10", first.DefersTags, second.DefersTags, second.SkippedTags)
	}
}

func TestPendingTagsAreDeliveredBeforeTheEndOfTheStream(t *testing.T) {
	t.Parallel()
	checkTags := func(remainingCount uint64) error {
		s := newSimulation(t, 1)
		s.getTags = formatLongTag
		s.start()
		s.runFor(12 * second)
		s.endSequence = s.getLastEvent(EventSegment).Sequence + 300 + remainingCount
		s.getSaveTime = func(sequence uint64) time.Duration {
			if sequence > s.endSequence {
				return time.Hour + time.Duration(sequence)*segmentDuration
			}
			return time.Duration(sequence) * segmentDuration
		}
		s.suspendFor(300 * segmentDuration)
		s.runFor(90 * second)
		if endCount, attachCount := len(s.listEvents(EventEnd)), len(s.listEvents(EventAttached)); endCount != 1 || attachCount > 2 {
			return fmt.Errorf("%d segments before the end: got %d ends and %d attaches, expected 1 and 2", remainingCount, endCount, attachCount)
		}
		return s.checkSkippedTags()
	}
	for _, remainingCount := range []uint64{40, 6, 4, 3, 2} {
		testutil.RequireSuccess(t, checkTags(remainingCount))
	}
}
