package admission

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

func TestReplayPullsTakeOnlyWhatViewersDoNotDemand(t *testing.T) {
	const capacity, intervalCount = 60e6, 100
	for viewerCount, expected := range map[int][2]float64{0: {0.8, 0.92}, 10: {0.3, 0.42}} {
		ledger, pulledBits := NewLedger(capacity, 100), 0.0
		admitViewers(ledger, viewerCount, Request{Floor: 400e3, Demand: 8e6})
		for range intervalCount {
			for ledger.ReserveTransfer(TransferReplayPull, 4e6) {
				pulledBits += 4e6
			}
			ledger.AdvanceTime(ObservationInterval)
		}
		if fraction := pulledBits / (intervalCount * ObservationInterval).Seconds() / capacity; fraction < expected[0] || fraction > expected[1] {
			t.Errorf("beside %d viewers replay got %.2f of the capacity, expected %v", viewerCount, fraction, expected)
		}
	}
}

func TestFullEdgeServesLivePullsWithoutAnEviction(t *testing.T) {
	const capacity, pullRate = 40e6, 8e6
	for _, segmentDuration := range []time.Duration{2 * time.Second, 10 * time.Second} {
		ledger, request := NewLedger(capacity, 100), Request{Floor: 1e6}
		ledger.SetMaxLivePullRate(pullRate)
		admitViewers(ledger, 100, request)
		for index := range 20 {
			if !ledger.ReserveTransfer(TransferLivePull, pullRate*segmentDuration.Seconds()) {
				t.Fatalf("pull %d of %v was refused", index, segmentDuration)
			}
			for range segmentDuration / ObservationInterval {
				ledger.AdvanceTime(ObservationInterval)
				ledger.Evict(ledger.GetExcess(), wire.RefusalFull)
				ledger.Open(request)
			}
		}
		if load := ledger.GetLoad(); load.Floor+pullRate > pacing.PacedFraction*capacity || load.DepartureCount != 0 {
			t.Errorf("%v: got %+v, expected room for the pulls and no departure", segmentDuration, load)
		}
		ledger.SetMaxLivePullRate(0)
		fullCount := len(admitViewers(NewLedger(capacity, 100), 100, request))
		if admitViewers(ledger, 100, request); ledger.GetLoad().ViewerCount != fullCount {
			t.Errorf("%v: %d viewers fit without a CDN, expected %d", segmentDuration, ledger.GetLoad().ViewerCount, fullCount)
		}
	}
}

func TestReserveForLivePullsTakesNothingFromAdmittedViewers(t *testing.T) {
	full := NewLedger(40e6, 100)
	admitViewers(full, 100, Request{Floor: 1e6})
	if full.SetMaxLivePullRate(20e6); full.GetExcess() != 0 {
		t.Errorf("the excess is %v, expected 0", full.GetExcess())
	}
	idle := NewLedger(40e6, 100)
	idle.SetMaxLivePullRate(20e6)
	for _, s := range admitViewers(idle, 20, Request{Floor: 1e6, Demand: 2e6}) {
		idle.Grant(s, []float64{1e6, 2e6})
	}
	if granted := idle.GetLoad().Granted; granted < 33e6 {
		t.Errorf("%v bit/s are granted without a pull, expected at least 33e6", granted)
	}
}

func TestLivePullsAreServedAfterTheFloorsHaveEnteredTheirReserve(t *testing.T) {
	const loweredCapacity, pullRate, segmentDuration = 30e6, 4e6, 2 * time.Second
	ledger := NewLedger(40e6, 100)
	ledger.SetMaxLivePullRate(pullRate)
	admitViewers(ledger, 100, Request{Floor: 1e6})
	ledger.SetLimits(loweredCapacity, 100)
	for index := range 20 {
		for range segmentDuration / ObservationInterval {
			ledger.AdvanceTime(ObservationInterval)
			ledger.Evict(ledger.GetExcess(), wire.RefusalFull)
		}
		if !ledger.ReserveTransfer(TransferLivePull, pullRate*segmentDuration.Seconds()) {
			t.Fatalf("pull %d was refused", index)
		}
	}
	if floor := ledger.GetLoad().Floor; floor > loweredCapacity-pullRate || floor < loweredCapacity-pullRate-1e6 {
		t.Errorf("the floors are %v bit/s, expected within one viewer below %v", floor, loweredCapacity-pullRate)
	}
}
