package publisher

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkSegmentCounts returns an error if a segment below count is missing, or more than one is repeated.
func (o *simulatedOrigin) checkSegmentCounts(count int) error {
	time.Sleep(time.Minute)
	labels, isSaved := o.listLabels(), map[string]bool{}
	for _, label := range labels {
		isSaved[label[1:]] = true
	}
	if len(isSaved) != count || len(labels) > count+1 {
		return fmt.Errorf("expected %d segments and at most 1 repeat, got %v", count, labels)
	}
	return nil
}

func TestTakeoverFromAnEncoderThatStartedBehind(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		go a.submitLabels(listSegmentLabels("a", 0, 10)...)
		time.Sleep(800 * time.Millisecond)
		b.submitLabels(listSegmentLabels("b", 3, 20)...)
		testutil.ExpectFailure(origin, "takeover-misjudges-encoder-delay", `expected (\d+ .*segments|segment \d+ in place of b)`, func() error { return origin.checkSegmentCounts(20) })
	})
}

func TestTakeoverByAStandbyThatStartedAfterStallsOfTheSource(t *testing.T) {
	const standbyIndex = 8
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		go a.submitWithDelays(listSegmentLabels("a", 0, 15), -1, getStallDelay)
		time.Sleep(standbyIndex*segmentDuration + getStallDelay(standbyIndex) + 800*time.Millisecond)
		b.submitLabels(listSegmentLabels("b", standbyIndex, 20)...)
		testutil.ExpectFailure(origin, "takeover-misjudges-encoder-delay", `expected (\d+ .*segments|segment \d+ in place of b)`, func() error { return origin.checkSegmentCounts(20) })
	})
}

func TestRestartAfterASpoolDiskRefusedEveryWrite(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		directory := a.options.SpoolDirectory
		a.submitLabels("a0")
		a.setLinkCut(true)
		testutil.RequireSuccess(origin, os.Rename(directory, directory+".offline"))
		a.submitWithError(ErrNotSynced, "a1", "a2")
		a.stop()
		testutil.RequireSuccess(origin, os.Rename(directory+".offline", directory))
		a.restartAfter(0).submitLabels("a3")
		testutil.ExpectFailure(origin, "unwritable-spool-leaves-no-gaps", `got "a0 a3"`, func() error {
			if actual := strings.Join(origin.listLabels(), " "); actual != "a0 gap gap a3" {
				return fmt.Errorf("expected 2 gaps between a0 and a3, got %q", actual)
			}
			return nil
		})
	})
}

func TestStandbyThatReceivesAWholeStreamInABurst(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels(listSegmentLabels("a", 0, 10)...)
		b.submitBurst(listSegmentLabels("b", 0, 10)...)
		testutil.ExpectFailure(origin, "takeover-misjudges-encoder-delay", `expected (\d+ .*segments|segment \d+ in place of b)`, func() error { return origin.checkSegmentCounts(10) })
	})
}

func TestSegmentsOfAPublisherThatIsDisconnectedDuringASkip(t *testing.T) {
	schedules := [2]publisherSchedule{{pattern: "ooooo--ooo"}, {"oooooooooo", 300 * time.Millisecond, time.Second, 40 * time.Second}}
	replay := simulatePublishers(t, schedules)
	testutil.ExpectFailure(t, "disconnected-publisher-cannot-fill-gaps", `segment 5 is lost`, func() error { return checkReplay(replay, schedules) })
}

// Some stock players freeze at a gap, but pass a discontinuity.
func TestReplacementOfADeadPublisherLeavesNoGaps(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0", "a1")
		a.stop()
		time.Sleep(5 * segmentDuration)
		b.submitLabels(listSegmentLabels("b", 7, 10)...)
		testutil.ExpectFailure(origin, "dead-publisher-leaves-reserved-gaps", `got "a0 a1 gap`, func() error {
			if actual, expected := strings.Join(origin.listLabels(), " "), "a0 a1 b7 b8 b9"; actual != expected {
				return fmt.Errorf("expected %q, got %q", expected, actual)
			}
			return nil
		})
	})
}

func TestBacklogWithMoreSegmentsThanReservedGaps(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0", "a1")
		a.setLinkCut(true)
		for _, label := range []string{"a2", "a3"} {
			short := newLiveSubmission(label)
			short.Duration /= 2
			testutil.RequireValue(a.Submit(origin.Context(), short))
			time.Sleep(short.Duration)
		}
		a.submitLabels("a4", "a5")
		b.submitLabels("b6", "b7")
		a.setLinkCut(false)
		time.Sleep(20 * time.Second)
		err := checkReplay(origin.listReplay(), [2]publisherSchedule{{pattern: "oooooooo"}})
		testutil.ExpectFailure(origin, "disconnected-publisher-cannot-fill-gaps", `segment 5 is lost`, func() error { return err })
	})
}
