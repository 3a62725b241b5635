package admission

import (
	"testing"
	"time"
)

// modelEdge is a ledger on a core whose costs differ from those that the estimator assumes.
type modelEdge struct {
	ledger    *Ledger
	estimator *ProcessorEstimator
	sessions  []*Session
	wireRates []float64
	// A viewer takes viewerCost of the core, and one bit/s takes bitCost.
	viewerCost, bitCost float64
	// foreignLoad is the part of the core that viewers do not cause.
	foreignLoad float64
	// quota is the part of the core that the edge gets.
	quota        float64
	followsPause bool
	hasTakeover  bool
	limits       Limits
}

const modelCapacity, modelMaxViewers = 1e12, 1_000_000

func (m *modelEdge) getUtilization() float64 {
	load := m.ledger.GetLoad()
	return (m.foreignLoad + m.viewerCost*float64(load.ViewerCount) + m.bitCost*load.Granted) / m.quota
}

// runFor sends up to joinCount viewers in each observation interval, within the offered room, and grants each viewer once in ten.
func (m *modelEdge) runFor(duration time.Duration, joinCount int) {
	for step := range int(duration / ObservationInterval) {
		for range min(joinCount, m.limits.OfferedViewers-m.ledger.GetLoad().ViewerCount) {
			if session := m.ledger.Open(Request{Floor: m.wireRates[0], Demand: m.wireRates[len(m.wireRates)-1]}); session != nil {
				m.sessions = append(m.sessions, session)
			}
		}
		for index := step % 10; index < len(m.sessions); index += 10 {
			if session := m.sessions[index]; session.GetEviction() == 0 {
				m.ledger.Grant(session, m.wireRates)
			}
		}
		load, utilization := m.ledger.GetLoad(), m.getUtilization()
		dueTime, _ := m.ledger.AdvanceTime(ObservationInterval)
		sample := ProcessorSample{
			Interval: ObservationInterval, CoreCount: 1, ProcessTime: time.Duration(m.quota * min(utilization, 1) * float64(ObservationInterval)),
			FollowsPause: m.followsPause, HasTakeover: m.hasTakeover, DueTime: dueTime, DeliveredTime: time.Duration(float64(dueTime) / max(utilization, 1)),
			SentBytes: load.Granted / max(utilization, 1) / 8 * ObservationInterval.Seconds(),
		}
		if utilization >= 1 {
			sample.SaturatedTime, sample.HasBacklog = ObservationInterval, true
		}
		m.estimator.Update(sample)
		limits := m.estimator.LimitLoad(load, modelCapacity, modelMaxViewers)
		m.ledger.SetLimits(limits.Capacity, limits.MaxViewers)
		m.limits = limits
		if excess := m.ledger.GetExcess(); excess > 0 {
			m.ledger.Evict(excess, 1)
		}
	}
}

func newModelEdge(mediaScale, viewerCost float64) *modelEdge {
	return &modelEdge{
		ledger: NewLedger(modelCapacity, modelMaxViewers), estimator: NewProcessorEstimator(), quota: 1, viewerCost: viewerCost, bitCost: 1 / 4e9,
		wireRates: []float64{4e5 * mediaScale, 1e6 * mediaScale, 2.5e6 * mediaScale, 8e6 * mediaScale},
	}
}

func TestSurgeStopsAtTheProcessorLimit(t *testing.T) {
	for _, viewerCost := range []float64{0.4e-4, 1e-4, 3e-4} {
		for _, mediaScale := range []float64{0.01, 1} {
			edge := newModelEdge(mediaScale, viewerCost)
			edge.runFor(time.Minute, 100)
			load := edge.ledger.GetLoad()
			if utilization := edge.getUtilization(); utilization < TargetUtilization-0.05 || utilization > 0.97 || load.DepartureCount > 0 {
				t.Errorf("cost %g, scale %g: utilization %.2f with %d viewers shed, expected about the target with none", viewerCost, mediaScale, utilization, load.DepartureCount)
			}
			// Renditions give way only where that makes room for many more viewers.
			if isLowered := load.Granted < 0.9*load.Demand; isLowered != (mediaScale == 1) {
				t.Errorf("cost %g, scale %g: granted %.3g of a demand of %.3g", viewerCost, mediaScale, load.Granted, load.Demand)
			}
		}
	}
}

func TestLostProcessorTimeShedsOnlyIfItLasts(t *testing.T) {
	edge := newModelEdge(0.01, 1e-4)
	edge.runFor(20*time.Second, 100)
	viewerCount := edge.ledger.GetLoad().ViewerCount
	edge.foreignLoad = 0.4
	edge.runFor(3*time.Second, 0)
	if count := edge.ledger.GetLoad().ViewerCount; count != viewerCount {
		t.Errorf("%d of %d viewers remain after 3 s of saturation, expected all", count, viewerCount)
	}
	edge.runFor(20*time.Second, 0)
	if utilization := edge.getUtilization(); utilization < 0.8 || utilization > 1 {
		t.Errorf("utilization after 23 s of saturation = %.2f, expected 0.8 to 1", utilization)
	}
	edge.foreignLoad = 0
	edge.runFor(20*time.Second, 100)
	if count := edge.ledger.GetLoad().ViewerCount; count < viewerCount*95/100 {
		t.Errorf("%d viewers after the recovery, expected about %d", count, viewerCount)
	}
}

func TestLimitFollowsAQuota(t *testing.T) {
	for _, factor := range []float64{3, 10} {
		edge := newModelEdge(0.01, 1e-4)
		edge.runFor(6*time.Second, 100)
		viewerCount := edge.ledger.GetLoad().ViewerCount
		edge.quota = edge.getUtilization() / factor
		edge.runFor(8*time.Second, 100)
		for second := range 20 {
			edge.runFor(time.Second, 100)
			if utilization := edge.getUtilization(); utilization < 0.8 || utilization > 1.05 {
				t.Fatalf("factor %g: utilization of the quota after %d s = %.2f, expected 0.8 to 1.05", factor, 9+second, utilization)
			}
		}
		edge.quota = 1
		edge.runFor(time.Minute, 100)
		if count := edge.ledger.GetLoad().ViewerCount; count < viewerCount {
			t.Errorf("factor %g: %d viewers a minute after the quota's end, expected at least %d", factor, count, viewerCount)
		}
	}
}

func TestViewersThatWereOfferedRoomAreAdmittedAfterTheEstimateFalls(t *testing.T) {
	edge := newModelEdge(0.01, 1e-4)
	edge.runFor(10*time.Second, 100)
	offeredCount := edge.limits.OfferedViewers
	// Their joins take the core.
	edge.foreignLoad = 0.5
	edge.runFor(3*time.Second, 0)
	if load := edge.ledger.GetLoad(); edge.limits.OfferedViewers != load.ViewerCount || load.MaxViewers < offeredCount {
		t.Errorf("%d viewers, %d offered and a limit of %d; expected no offer and at least %d", load.ViewerCount, edge.limits.OfferedViewers, load.MaxViewers, offeredCount)
	}
}

func TestBriefLackOfCoresLeavesNoLimit(t *testing.T) {
	edge := newModelEdge(1, 1e-4)
	edge.foreignLoad, edge.quota = 0.02, 0.01
	edge.runFor(time.Second, 0)
	edge.quota = 1
	edge.runFor(10*time.Second, 0)
	if edge.limits.OfferedViewers < 10_000 {
		t.Errorf("the edge offers %d viewers 10 s later, expected at least 10,000", edge.limits.OfferedViewers)
	}
}

func TestIdleProcessorSetsNoLimit(t *testing.T) {
	edge := newModelEdge(1, 1e-4)
	edge.foreignLoad = 0.3
	edge.runFor(10*time.Second, 1)
	if load := edge.ledger.GetLoad(); load.Capacity != modelCapacity || load.MaxViewers != modelMaxViewers {
		t.Errorf("limits = %g bit/s and %d viewers, expected the configured ones", load.Capacity, load.MaxViewers)
	}
}

func TestBusyEdgeAdmitsNobodyUntilItHasCaughtUpAfterAPause(t *testing.T) {
	edge := newModelEdge(0.01, 1e-4)
	edge.runFor(14*time.Second, 100)
	edge.foreignLoad, edge.followsPause = 0.3, true
	edge.runFor(time.Second, 0)
	edge.followsPause = false
	edge.runFor(2*time.Second, 0)
	if load := edge.ledger.GetLoad(); load.MaxViewers != load.ViewerCount || load.DepartureCount > 0 {
		t.Errorf("%d viewers, a limit of %d and %d shed; expected no room and none shed", load.ViewerCount, load.MaxViewers, load.DepartureCount)
	}
	edge.foreignLoad = 0
	edge.runFor(2*time.Second, 0)
	if edge.limits.ReservedSlotCount == 0 {
		t.Error("no slot is reserved for viewers that have played, 2 s after the backlog")
	}
}

func TestTakeoverKeepsTheLimitsFromBeforeIt(t *testing.T) {
	edge := newModelEdge(0.01, 1e-4)
	edge.runFor(4*time.Second, 200)
	edge.runFor(20*time.Second, 0)
	expectedCount := edge.ledger.GetLoad().ViewerCount
	// The supervisor takes over half of the core, and the connections of the other machine most of the rest.
	edge.quota, edge.foreignLoad, edge.hasTakeover = 0.45, 0.4, true
	for range 10 {
		for range 200 {
			edge.ledger.Open(Request{Floor: edge.wireRates[0], Demand: edge.wireRates[0]})
			expectedCount++
		}
		if edge.runFor(ObservationInterval, 0); edge.limits.IsFull || !edge.limits.IsSaturated || edge.limits.OfferedViewers > expectedCount {
			t.Fatalf("limits = %+v with %d viewers, expected a saturated edge that is not full and offers no room", edge.limits, expectedCount)
		}
	}
	edge.quota, edge.foreignLoad, edge.hasTakeover = 1, 0, false
	if edge.runFor(5*time.Second, 0); edge.ledger.GetLoad().ViewerCount != expectedCount {
		t.Errorf("ViewerCount = %d after the takeover, expected %d", edge.ledger.GetLoad().ViewerCount, expectedCount)
	}
}
