package publisher

import (
	"os"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOlderCopyOfTheSpoolAddsNoGapsForSavedTime(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		directory := origin.TempDir()
		testutil.RequireSuccess(origin, os.CopyFS(directory, os.DirFS(a.options.SpoolDirectory)))
		a.submitLabels("a1", "a2")
		a.stop()
		time.Sleep(segmentDuration)
		restarted := origin.startPublisher(directory, 0)
		// Ingest's state is as old, so it submits gaps for a1, a2 and the skipped a3.
		for age := 3; age > 0; age-- {
			gap := newLiveSubmission("")
			gap.HoldDuration, gap.ResumesSource = time.Duration(age)*segmentDuration, age == 3
			testutil.RequireValue(restarted.Submit(origin.Context(), gap))
		}
		restarted.submitLabels("a4")
		origin.requireLabels("a0 a1 a2 gap a4")
	})
}

func TestOlderCopyOfTheSpoolRepeatsNoWaitingSegment(t *testing.T) {
	t.Parallel()
	for _, isCopy := range []bool{false, true} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
			a.submitLabels("a0")
			directory := origin.TempDir()
			testutil.RequireSuccess(origin, os.CopyFS(directory, os.DirFS(a.options.SpoolDirectory)))
			age, expected := segmentDuration, "a0 a1 a3"
			if isCopy {
				a.submitLabels("a1", "a2")
				age, expected = 2*segmentDuration, "a0 a1 a2 a3"
			}
			a.stop()
			// Without the copy, a1 has arrived in one burst with a0.
			restarted, waiting := origin.startPublisher(directory, 0), newLiveSubmission("a1")
			waiting.HoldDuration, waiting.ResumesSource = age, true
			testutil.RequireValue(restarted.Submit(origin.Context(), waiting))
			if gap := newLiveSubmission(""); isCopy {
				// Ingest's state is as old, so it submits a gap for a2.
				gap.HoldDuration = segmentDuration
				testutil.RequireValue(restarted.Submit(origin.Context(), gap))
			}
			restarted.submitLabels("a3")
			origin.requireLabels(expected)
		})
	}
}

func TestOlderCopyOfTheSpoolLosesNoSegmentWithTheSourceTimeOfASavedOne(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		directory := origin.TempDir()
		testutil.RequireSuccess(origin, os.CopyFS(directory, os.DirFS(a.options.SpoolDirectory)))
		a.submitLabels("a1", "a2")
		a.stop()
		restarted, waiting := origin.startPublisher(directory, 0), newLiveSubmission("a1")
		waiting.HoldDuration, waiting.ResumesSource = 2*segmentDuration, true
		testutil.RequireValue(restarted.Submit(origin.Context(), waiting))
		restarted.submitLabels("a3")
		origin.requireLabels("a0 a1 a2 a3")
	})
}

func TestOlderCopyOfTheSpoolLosesNoSegmentOfABurst(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		directory := a.copySpool()
		a.submitLabels("a1", "a2", "a3")
		a.stop()
		time.Sleep(2 * segmentDuration)
		restarted, first := origin.startPublisher(directory, 0), newLiveSubmission("a4")
		restarted.setLinkCut(true)
		first.ResumesSource = true
		testutil.RequireValue(restarted.Submit(origin.Context(), first))
		restarted.submitBurst("a5", "a6")
		restarted.restartAfter(0)
		origin.requireLabels("a0 a1 a2 a3 a4 a5 a6")
	})
}

func TestOlderCopyOfTheSpoolLosesNoSegmentAfterTheClockIsSetBack(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		directory := a.copySpool()
		// These indexes are those of a process whose clock is an hour ahead.
		a.inspectChannel("match", func(queue *channelQueue) { queue.sessions[0].Index += uint64(time.Hour.Microseconds()) })
		a.submitLabels("a1", "a2")
		a.stop()
		origin.startPublisher(directory, 0).submitWithDelays([]string{"a3", "a4", "a5"}, 0, newDelaySchedule())
		origin.requireLabels("a0 a1 a2 a3 a4 a5")
	})
}
