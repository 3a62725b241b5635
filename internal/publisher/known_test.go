package publisher

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestLateSegmentFillsItsGapAfterARestartWithAnEmptySpool(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		index := testutil.RequireValue(a.Submit(origin.Context(), newLiveSubmission("")))
		time.Sleep(segmentDuration)
		a = a.restartAfter(0)
		a.submitLabels("a1")
		testutil.RequireSuccess(origin, a.SubmitLate(origin.Context(), index, newLiveSubmission("a0")))
		origin.requireLabels("gap a1 a0")
	})
}

func TestSourceStateOutlastsItsRecord(t *testing.T) {
	t.Parallel()
	for _, isCut := range []bool{false, true} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
			a.setLinkCut(isCut)
			submission := newLiveSubmission("a0")
			submission.SourceState = []byte("7")
			expected := testutil.RequireValue(a.Submit(origin.Context(), submission))
			time.Sleep(segmentDuration)
			if index, state := a.restartAfter(0).GetLastSubmission(submission.Channel, 0); index != expected || string(state) != "7" {
				t.Errorf("got the index %d and the state %q, expected %d and 7", index, state, expected)
			}
		})
	}
}
