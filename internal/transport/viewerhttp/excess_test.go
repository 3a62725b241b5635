package viewerhttp

import (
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

func TestExcessGetsWhatThePacedSendersLeave(t *testing.T) {
	var drain excessDrain
	pacer := pacing.NewPacer(testCapacity)
	for index, test := range []struct{ pacedFraction, expected float64 }{{0, 0.85}, {0.5, 0.35}, {1, 0.25}, {0, 0.85}} {
		now := time.Duration(index+1) * time.Second
		pacer.Charge(now, int(test.pacedFraction*testCapacity/8))
		testutil.ExpectNear(t, "rate", drain.computeRate(now, pacer, func() { pacer.Charge(now, 1e6) }), test.expected*testCapacity, 0.01)
	}
}
