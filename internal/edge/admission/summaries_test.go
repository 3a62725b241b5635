package admission

import (
	"math/rand/v2"
	"testing"
)

func TestSummariesAgreeWithTheLedgerAfterAnyOperations(t *testing.T) {
	const capacity, sessionCount = 20e6, 12
	ladders := [][]float64{{4e5}, {4e5, 1e6}, {4e5, 1e6, 3e6}, {5e5, 1e6, 3e6}, {4e5, 3e6}}
	random, ledger, skippedCount := rand.New(rand.NewPCG(1, 2)), NewLedger(capacity, sessionCount), 0
	var sessions [sessionCount]*Session
	var rates [sessionCount][]float64
	for step := range 200_000 {
		index := random.IntN(sessionCount)
		s := sessions[index]
		if s == nil {
			request := Request{Viewer: Viewer{Transport: Transport(index % 2), IsRebalanced: random.IntN(4) == 0}, Floor: 4e5, Rendition: 1, SegmentDuration: ObservationInterval}
			sessions[index], rates[index] = ledger.Open(request), ladders[0]
			continue
		}
		operations := []func(){
			func() { ledger.SetLimits(capacity*(0.5+random.Float64()), sessionCount) },
			func() { ledger.AddBacklog(capacity * random.Float64()) },
			func() { ledger.ReserveTransfer(TransferLivePull, capacity/2) },
			func() { ledger.RecordUplinkCut(capacity / 4) },
			func() { ledger.AdvanceTime(50 * ObservationInterval) },
			func() { ledger.SetIdle(s, random.IntN(2) == 0) },
			func() { ledger.RaiseFloor(s, 6e5) },
			func() { ledger.VacateSlot(s) },
			func() { ledger.ReclaimSlot(s) },
			func() { ledger.Close(s); sessions[index] = nil },
			func() { rates[index] = ladders[random.IntN(len(ladders))] },
		}
		switch choice := random.IntN(5 * len(operations)); {
		case choice < len(operations):
			operations[choice]()
		case !ledger.isGrantUnchanged(s, rates[index]):
			ledger.Grant(s, rates[index])
		default:
			before := ledger.GetLoad()
			skippedCount++
			if rendition := ledger.computeGrant(s, rates[index]); s.isReleased || rendition != len(rates[index])-1 || ledger.GetLoad() != before {
				t.Fatalf("step %d: a skipped Grant would have returned %d of %v, or changed the load from %+v to %+v", step, rendition, rates[index], before, ledger.GetLoad())
			}
			ledger.recordFullGrant(s, rates[index])
		}
		if load, share := ledger.GetLoad(), ledger.GetHLSShare(); load.Granted > 0 && share.Capacity != load.LinkCapacity*load.TransportGranted[TransportHLS]/load.Granted {
			t.Fatalf("step %d: share %+v of the load %+v", step, share, load)
		}
	}
	if skippedCount < 10_000 {
		t.Errorf("%d calls of Grant were skipped, expected at least 10,000", skippedCount)
	}
}
