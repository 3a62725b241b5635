package publisher

import (
	"testing"
	"testing/synctest"
	"time"
)

func runWithThreeReplicas(t *testing.T, test func(origin *simulatedOrigin, p *simulatedPublisher)) {
	synctest.Test(t, func(t *testing.T) {
		origin := newSimulatedOrigin(t)
		origin.addresses = []string{"a", "b", "c"}
		test(origin, origin.startPublisher(t.TempDir(), 0))
	})
}

func TestUploadsLeaveASlowReplica(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{1500 * time.Millisecond, time.Minute} {
		runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
			a.submitLabels("a0")
			origin.runLocked(func() { a.link.replicaDelays = map[string]time.Duration{"a": delay, "b": 50 * time.Millisecond} })
			a.startPlan(1, 0, "x", "y", "z")
			origin.requireSavesWithin(1300*time.Millisecond, 3, 3)
			origin.requireSavesWithin(800*time.Millisecond, 3, 3)
		})
	}
}

func TestHedgeWinsIfItCompletesTheFirstAttempt(t *testing.T) {
	t.Parallel()
	runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
		a.submitLabels("a0")
		origin.runLocked(func() {
			a.link.replicaDelays = map[string]time.Duration{"a": 1100 * time.Millisecond, "b": 110 * time.Millisecond}
		})
		a.startPlan(1, 0, "x")
		origin.requireSavesWithin(2200*time.Millisecond, 2, 2)
	})
}

func TestAllChannelsMoveWhileTheHedgeWaitsForItsCommit(t *testing.T) {
	t.Parallel()
	runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
		a.submitLabels("a0")
		origin.runLocked(func() {
			a.link.confirmsReceipts, a.link.replicaDelays = true, map[string]time.Duration{"a": time.Minute, "b": 700 * time.Millisecond}
		})
		a.startPlan(1, 0, "x", "y", "z")
		origin.requireSavesWithin(1900*time.Millisecond, 3, 3)
	})
}

func TestLateReceiptOfAHedgeMovesNoUpload(t *testing.T) {
	t.Parallel()
	runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
		a.submitLabels("a0")
		origin.runLocked(func() {
			a.link.confirmsReceipts, a.link.byteDuration = true, 1500*time.Millisecond/paddedLength
			a.link.replicaDelays = map[string]time.Duration{"a": segmentDuration, "b": segmentDuration}
		})
		a.submitLabels(listSegmentLabels("a", 1, 2)...)
		origin.requireLabels("a0 a1")
		if actual := a.origin.preferredIndex.Load(); actual != 0 {
			t.Errorf("expected uploads to replica 0, got %d", actual)
		}
	})
}

func TestSteadyUploadsAreHedgedOnlyOnceAMinute(t *testing.T) {
	t.Parallel()
	runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
		origin.runLocked(func() { a.link.replicaDelays = map[string]time.Duration{"a": 1400 * time.Millisecond} })
		for expectedIndex := range int64(2) {
			a.submitLabels(listSegmentLabels("a", 0, 20)...)
			if actual := a.origin.preferredIndex.Load(); actual != expectedIndex {
				t.Errorf("expected uploads to replica %d, got %d", expectedIndex, actual)
			}
		}
	})
}

func TestFirstUploadIsHedgedAfterItsMediaDuration(t *testing.T) {
	t.Parallel()
	runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
		origin.runLocked(func() { a.link.replicaDelays = map[string]time.Duration{"a": time.Minute} })
		a.submitBurst("a0")
		a.requireFlushWithin(segmentDuration + probeInterval)
		origin.requireLabels("a0")
	})
}

func TestHedgesLeaveANarrowUplinkInRealTime(t *testing.T) {
	t.Parallel()
	const segmentCount = 100
	for _, uploadDuration := range []time.Duration{1200 * time.Millisecond, 1700 * time.Millisecond} {
		runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
			origin.runLocked(func() { a.link.byteDuration = uploadDuration / paddedLength })
			a.submitLabels(append(listSegmentLabels("a", 0, segmentCount), "end")...)
			origin.requireWholeStream(segmentCount)
			a.stop()
			for _, entry := range origin.saved {
				if delay := entry.SavedAt.Sub(origin.startTime) - entry.Start; delay > 2*uploadDuration {
					t.Errorf("with uploads of %s, entry %d was saved after %s", uploadDuration, entry.Sequence, delay)
				}
			}
			if a.link.uploadCount > segmentCount*11/10 {
				t.Errorf("with uploads of %s, expected hedges for at most a tenth, got %d attempts", uploadDuration, a.link.uploadCount)
			}
		})
	}
}
