package publisher

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestStandbySavesItsSegmentsInPlaceOfGaps(t *testing.T) {
	for _, gapCount := range []int{1, 3} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			labels := listSegmentLabels("a", 0, 12)
			clear(labels[4 : 4+gapCount])
			go a.submitLabels(labels...)
			time.Sleep(300 * time.Millisecond)
			b.submitLabels(append(listSegmentLabels("b", 0, 12), "end")...)
			if labels := origin.listLabels(); slices.Contains(labels, "gap") {
				origin.Fatalf("expected no gap, got %v", labels)
			}
			origin.requireWholeStream(12)
		})
	}
}

func TestSkipLeavesRoomForAnotherPublisher(t *testing.T) {
	const second, delay = time.Second, 300 * time.Millisecond
	for name, testCase := range map[string]struct {
		primary, standby publisherSchedule
		expected         string
	}{
		"primary returns just after a late standby":             {publisherSchedule{"oooooo", 0, 3 * second, 13 * second}, publisherSchedule{"xxxxo", delay, 3 * second, 11 * second}, "a0 a1 a2 a3 a4 a5"},
		"primary returns long after a late standby":             {publisherSchedule{"oooooo", 0, 3 * second, 30 * second}, publisherSchedule{"xxxxooo", delay, 0, 0}, "a0 a1 a2 a3 b4 b5 b6"},
		"primary holds part of the reserved time":               {publisherSchedule{"oooxxo", 0, 3 * second, 30 * second}, publisherSchedule{"xxxxooo", delay, 0, 0}, "a0 a1 a2 gap b4 b5 b6"},
		"primary is connected and holds nothing":                {publisherSchedule{"oo", 0, 0, 0}, publisherSchedule{"xxxxoo", delay, 0, 0}, "a0 a1 b4 b5"},
		"one outage cuts the primary and the standby's encoder": {publisherSchedule{"oooooooo", 0, 3 * second, 13 * second}, publisherSchedule{"oo----o", delay, 0, 0}, "a0 a1 b1 a2 a3 a4 a5 a6 a7"},
		"both encoders skip":                                    {publisherSchedule{"oo-oo", delay, 0, 0}, publisherSchedule{"xo-o", 0, 0, 0}, "a0 a1 gap b3 a3 a4"},
	} {
		if actual := strings.Join(simulatePublishers(t, [2]publisherSchedule{testCase.primary, testCase.standby}), " "); actual != testCase.expected {
			t.Errorf("%s: expected %q, got %q", name, testCase.expected, actual)
		}
	}
}

func TestGapWithoutAStandbyIsSavedAtOnce(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		time.AfterFunc(time.Millisecond, func() { a.submitBurst("", "a2") })
		origin.requireSavesWithin(100*time.Millisecond, 2, 2)
	})
}

func TestBacklogWithAShortSegmentFillsReservedGaps(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0", "a1")
		a.setLinkCut(true)
		short := newLiveSubmission("a2")
		short.Duration = 1400 * time.Millisecond
		testutil.RequireValue(a.Submit(origin.Context(), short))
		time.Sleep(segmentDuration)
		a.submitLabels("a3", "a4")
		b.submitLabels("b5", "b6")
		a.setLinkCut(false)
		time.Sleep(20 * time.Second)
		testutil.RequireSuccess(origin, checkReplay(origin.listReplay(), [2]publisherSchedule{{pattern: "ooooooo"}}))
	})
}
