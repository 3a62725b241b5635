package publisher

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestStandbySavesItsSegmentsInPlaceOfGaps(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	const second, delay = time.Second, 300 * time.Millisecond
	for name, testCase := range map[string]struct {
		primary, standby publisherSchedule
		expected         string
	}{
		"primary returns just after a late standby":             {publisherSchedule{"oooooo", 0, 3 * second, 13 * second}, publisherSchedule{"xxxxo", delay, 3 * second, 11 * second}, "a0 a1 a2 a3 a4 a5"},
		"primary returns long after a late standby":             {publisherSchedule{"oooooo", 0, 3 * second, 30 * second}, publisherSchedule{"xxxxooo", delay, 0, 0}, "a0 a1 b4 b5 b6 missed a2 a3 a4"},
		"primary holds part of the skipped time":                {publisherSchedule{"oooxxo", 0, 3 * second, 30 * second}, publisherSchedule{"xxxxooo", delay, 0, 0}, "a0 a1 b4 b5 b6 missed a2"},
		"primary is connected and holds nothing":                {publisherSchedule{"oo", 0, 0, 0}, publisherSchedule{"xxxxoo", delay, 0, 0}, "a0 a1 b4 b5"},
		"one outage cuts the primary and the standby's encoder": {publisherSchedule{"oooooooo", 0, 3 * second, 13 * second}, publisherSchedule{"oo----o", delay, 0, 0}, "a0 a1 b1 a2 a3 a4 a5 a6 a7"},
		"standby is disconnected during a skip":                 {publisherSchedule{"ooooo--ooo", 0, 0, 0}, publisherSchedule{"oooooooooo", delay, second, 30 * second}, "a0 a1 a2 a3 a4 gap gap a7 a8 a9 b9 missed b4 b5 b6"},
		"both encoders skip":                                    {publisherSchedule{"oo-oo", delay, 0, 0}, publisherSchedule{"xo-o", 0, 0, 0}, "a0 a1 gap b3 a3 a4"},
	} {
		if actual := formatLabels(simulatePublishers(t, [2]publisherSchedule{testCase.primary, testCase.standby})); actual != testCase.expected {
			t.Errorf("%s: expected %q, got %q", name, testCase.expected, actual)
		}
	}
}

func TestGapWithoutAStandbyIsSavedAtOnce(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		time.AfterFunc(time.Millisecond, func() { a.submitBurst("", "a2") })
		origin.requireSavesWithin(100*time.Millisecond, 2, 2)
	})
}

func TestBacklogWithShortSegmentsIsSavedWhole(t *testing.T) {
	t.Parallel()
	for _, durations := range [][]time.Duration{{1400 * time.Millisecond, segmentDuration}, {time.Second, time.Second}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			a.submitLabels("a0", "a1")
			a.setLinkCut(true)
			for index, label := range []string{"a2", "a3"} {
				short := newLiveSubmission(label)
				short.Duration = durations[index]
				testutil.RequireValue(a.Submit(origin.Context(), short))
				time.Sleep(short.Duration)
			}
			a.submitLabels("a4", "a5")
			b.submitLabels("b6", "b7", "b8", "b9")
			a.setLinkCut(false)
			origin.requireLabels("a0 a1 b6 b7 b8 b9 missed a2 a3 a4 a5")
		})
	}
}

// Some stock players freeze at a gap, but pass a discontinuity.
func TestReplacementOfADeadPublisherLeavesNoGaps(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0", "a1")
		a.stop()
		time.Sleep(5 * segmentDuration)
		b.submitLabels("b7", "b8", "b9")
		origin.requireLabels("a0 a1 b7 b8 b9")
	})
}
