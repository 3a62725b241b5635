package publisher

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func isEndLabel(label string) bool { return label == "end" }

// checkSegmentCounts returns an error if a segment below count is missing, or more than one is repeated.
func (o *simulatedOrigin) checkSegmentCounts(count int) error {
	time.Sleep(time.Minute)
	labels, isSaved := slices.DeleteFunc(o.listLabels(), isEndLabel), map[string]bool{}
	for _, label := range labels {
		isSaved[label[1:]] = true
	}
	if len(isSaved) != count || len(labels) > count+1 {
		return fmt.Errorf("expected %d segments and at most 1 repeat, got %v", count, labels)
	}
	return nil
}

// requireExactTakeover runs a takeover with shared timestamps, which must give each segment below count once and in order.
func requireExactTakeover(t *testing.T, count int, takeover func(a, b *simulatedPublisher)) {
	t.Helper()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		origin.sharesTimestamps = true
		takeover(a, b)
		time.Sleep(time.Minute)
		labels := slices.DeleteFunc(origin.listLabels(), isEndLabel)
		hasIndex := func(actual, expected string) bool { return actual[1:] == strings.TrimSpace(expected) }
		if !slices.EqualFunc(labels, listSegmentLabels("", 0, count), hasIndex) || len(origin.listMissed()) > 0 {
			origin.Errorf("with shared timestamps, expected each of %d segments once, got %s", count, formatLabels(labels, origin.listMissed()))
		}
	})
}

// requireSharedTimestamps runs a takeover in which arrival times misjudge an encoder's delay, and shared timestamps do not.
// journal/bug-takeover-misjudges-encoder-delay.md shows why no receiver can do without them. The origin must still keep every segment.
func requireSharedTimestamps(t *testing.T, count int, takeover func(a, b *simulatedPublisher)) {
	t.Helper()
	requireExactTakeover(t, count, takeover)
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		takeover(a, b)
		testutil.ExpectFailure(origin, "takeover-misjudges-encoder-delay", "at most 1 repeat", func() error { return origin.checkSegmentCounts(count) })
		isSaved := map[string]bool{}
		for _, entry := range slices.Concat(origin.saved, origin.missed, origin.copies) {
			if !entry.IsEnd {
				isSaved[origin.getLabel(entry)[1:]] = true
			}
		}
		if len(isSaved) != count {
			origin.Errorf("expected %d different segments in the channel and its missed media, got %v", count, isSaved)
		}
	})
}

func TestTakeoverFromAnEncoderThatStartedBehind(t *testing.T) {
	t.Parallel()
	requireSharedTimestamps(t, 20, func(a, b *simulatedPublisher) {
		go a.submitLabels(listSegmentLabels("a", 0, 10)...)
		time.Sleep(800 * time.Millisecond)
		b.submitLabels(listSegmentLabels("b", 3, 20)...)
	})
}

func TestTakeoverByAStandbyThatStartedAfterStallsOfTheSource(t *testing.T) {
	t.Parallel()
	const standbyIndex = 8
	takeover := func(a, b *simulatedPublisher) {
		go a.submitWithDelays(listSegmentLabels("a", 0, 15), -1, getStallDelay)
		time.Sleep(standbyIndex*segmentDuration + getStallDelay(standbyIndex) + 800*time.Millisecond)
		b.submitLabels(listSegmentLabels("b", standbyIndex, 20)...)
	}
	requireExactTakeover(t, 20, takeover)
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		takeover(a, b)
		testutil.RequireSuccess(origin, origin.checkSegmentCounts(20))
	})
}

func TestStandbyThatReceivesAWholeStreamInABurst(t *testing.T) {
	t.Parallel()
	requireSharedTimestamps(t, 10, func(a, b *simulatedPublisher) {
		a.submitLabels(listSegmentLabels("a", 0, 10)...)
		b.submitBurst(listSegmentLabels("b", 0, 10)...)
	})
}

// No record of the segments survives, so their errors are all that a publisher can give. See journal/bug-unwritable-spool-leaves-no-gaps.md.
func TestSpoolDiskThatRefusesEveryWriteReportsEachSegment(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		directory := a.options.SpoolDirectory
		a.submitLabels("a0")
		a.setLinkCut(true)
		testutil.RequireSuccess(origin, os.Rename(directory, directory+".offline"))
		a.submitWithError(ErrNotSynced, "a1", "a2")
		a.stop()
		testutil.RequireSuccess(origin, os.Rename(directory+".offline", directory))
		a.restartAfter(0).submitLabels("a3")
		origin.requireLabels("a0 a3")
		origin.requireDiscontinuities(0, 1)
	})
}

// The short segment has no EXT-X-ENDLIST, so it does not wait for an unknown standby.
func TestWholeSegmentAfterItsAppendedBeginningIsMissedMedia(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		origin.sharesTimestamps = true
		a.submitLabels("a0")
		short := newLiveSubmission("a1")
		short.Duration = 1280 * time.Millisecond
		testutil.RequireValue(a.Submit(origin.Context(), short))
		time.Sleep(time.Second)
		b.submitLabels("b1", "b2", "b3")
		testutil.ExpectFailure(origin, "takeover-skips-rest-of-short-segment", "^got a0 a1 b2 b3 missed b1,", func() error {
			time.Sleep(time.Minute)
			if actual := formatLabels(origin.listLabels(), origin.listMissed()); actual != "a0 b1 b2 b3" {
				return fmt.Errorf("got %s, expected b1 in place of a1", actual)
			}
			return nil
		})
	})
}
