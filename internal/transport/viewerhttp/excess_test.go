package viewerhttp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

func TestKernelPacesWhatItHoldsFromBeforeACut(t *testing.T) {
	t.Parallel()
	const cutCapacity = testCapacity / 40
	meter := newTestMeter()
	_, connection, _ := stallViewer(t, meter)
	meter.options.Pacer.SetCut(cutCapacity, testCapacity)
	testutil.WaitUntil(t, "the connection is limited to the cut", func() bool { return connection.getTCPInfo().Max_pacing_rate < cutCapacity/8 })
}

func TestKernelPacesASmallBacklogOnlyWhileTheEdgeIsOvercommitted(t *testing.T) {
	t.Parallel()
	const cutCapacity = 0.9 * testCapacity
	var isOvercommitted atomic.Bool
	var reconciliationCount atomic.Int64
	meter := newTestMeter()
	meter.options.IsOvercommitted = func() bool {
		reconciliationCount.Add(1)
		return isOvercommitted.Load()
	}
	_, connection, _ := stallViewer(t, meter)
	isLimited := func() bool { return connection.getTCPInfo().Max_pacing_rate <= testCapacity/8 }
	meter.options.Pacer.SetCut(cutCapacity, testCapacity)
	startCount := reconciliationCount.Load()
	if testutil.WaitUntil(t, "the cut has been reconciled", func() bool { return reconciliationCount.Load() > startCount+2 }); isLimited() {
		t.Error("a cut that covers the grants has limited a connection that holds two writes")
	}
	isOvercommitted.Store(true)
	testutil.WaitUntil(t, "the connection is limited", isLimited)
}

func TestExcessGetsWhatThePacedSendersLeave(t *testing.T) {
	var drain excessDrain
	pacer := pacing.NewPacer(testCapacity)
	for index, test := range []struct{ pacedFraction, addedFraction, expected float64 }{{0, 0, 0.98}, {0.5, 0, 0.48}, {1, 0, 0.25}, {1, 0.8, 0.78}, {0, 0, 0.98}} {
		now := time.Duration(index+1) * time.Second
		pacer.Charge(now, int(test.pacedFraction*testCapacity/8))
		testutil.ExpectNear(t, "rate", drain.computeRate(now, pacer, int(test.addedFraction*testCapacity/8), func() { pacer.Charge(now, 1e6) }), test.expected*testCapacity, 0.01)
	}
}
