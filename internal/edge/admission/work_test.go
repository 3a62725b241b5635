package admission

import (
	"testing"
	"time"
)

// hlsModelEdge has HLS viewers with a ladder of 6 to 68 kbit/s, whose requests take nearly all of their CPU time.
type hlsModelEdge struct {
	ledger    *Ledger
	estimator *ProcessorEstimator
	sessions  []*Session
	limits    Limits
	// quota is the part of the core that the edge gets.
	quota float64
	// requestRate is per viewer, and connectionRate for the edge. Both are per second.
	requestRate, connectionRate float64
	isChannelPaused             bool
	connectionDelay             time.Duration
}

const modelRequestCost, modelConnectionCost = 75e-6, 800e-6

var hlsModelRates = []float64{6e3, 24e3, 68e3}

// newHLSModelEdge returns an edge whose viewers have used utilization of its core for a while.
func newHLSModelEdge(utilization float64) *hlsModelEdge {
	m := &hlsModelEdge{ledger: NewLedger(modelCapacity, modelMaxViewers), estimator: NewProcessorEstimator(), quota: 1, requestRate: 2}
	m.addViewers(int(utilization / (m.requestRate * modelRequestCost)))
	m.runFor(30 * time.Second)
	return m
}

// addViewers returns how many of count viewers are admitted.
func (m *hlsModelEdge) addViewers(count int) (admittedCount int) {
	for range count {
		if s := m.ledger.Open(Request{Viewer: Viewer{Transport: TransportHLS}, Floor: hlsModelRates[0]}); s != nil {
			m.ledger.RecordMediaRequest(s)
			m.sessions, admittedCount = append(m.sessions, s), admittedCount+1
		}
	}
	return admittedCount
}

func (m *hlsModelEdge) runFor(duration time.Duration) {
	seconds := ObservationInterval.Seconds()
	for range int(duration / ObservationInterval) {
		for _, s := range m.sessions {
			m.ledger.SetIdle(s, m.isChannelPaused)
			m.ledger.Grant(s, hlsModelRates)
		}
		load := m.ledger.GetLoad()
		requestRate := m.requestRate * float64(load.ViewerCount)
		utilization := (requestRate*modelRequestCost + m.connectionRate*modelConnectionCost) / m.quota
		servedFraction := 1 / max(utilization, 1)
		dueTime, _ := m.ledger.AdvanceTime(ObservationInterval)
		requestCount := int64(servedFraction * requestRate * seconds)
		sample := ProcessorSample{
			Interval: ObservationInterval, CoreCount: 1, ProcessTime: time.Duration(m.quota * min(utilization, 1) * float64(ObservationInterval)),
			DueTime: dueTime, DeliveredTime: time.Duration(servedFraction * float64(dueTime)), SentBytes: servedFraction * load.Granted / 8 * seconds,
			HTTP:        HTTPCounts{RequestCount: requestCount, SessionRequestCount: requestCount, ConnectionCount: int64(servedFraction * m.connectionRate * seconds)},
			ViewerCount: load.ViewerCount, HLSViewerCount: load.ViewerCount, ConnectionDelay: m.connectionDelay,
		}
		if utilization >= 1 {
			sample.SaturatedTime, sample.HasBacklog, sample.HasRequestQueue = ObservationInterval, true, true
		}
		m.estimator.Update(sample)
		m.limits = m.estimator.LimitLoad(load, modelCapacity, modelMaxViewers)
		m.ledger.SetProcessorLimits(modelCapacity, m.limits)
		if excess := m.ledger.GetExcess(); excess > 0 {
			m.ledger.Evict(excess, 1)
		}
	}
}

func TestHLSSurgeStopsBeforeTheProcessorSaturates(t *testing.T) {
	for _, requestRate := range []float64{0.5, 2, 4} {
		edge := newHLSModelEdge(0.1)
		edge.requestRate = requestRate
		for range 120 {
			edge.addViewers(min(edge.limits.OfferedViewers-edge.ledger.GetLoad().ViewerCount, 200))
			edge.runFor(time.Second)
		}
		load := edge.ledger.GetLoad()
		if utilization := float64(load.ViewerCount) * requestRate * modelRequestCost; utilization < 0.8 || utilization > 0.95 || load.DepartureCount > 0 {
			t.Errorf("%g requests/s: utilization %.2f with %d viewers shed, expected 0.8 to 0.95 with none", requestRate, utilization, load.DepartureCount)
		}
	}
}

func TestProcessorShortageShedsTheNewestAndKeepsRenditionsThatCostLittle(t *testing.T) {
	edge := newHLSModelEdge(0.6)
	edge.quota = 0.5
	for range 20 {
		edge.runFor(time.Second)
		if load := edge.ledger.GetLoad(); load.Granted < load.Demand || load.LinkCapacity != modelCapacity {
			t.Fatalf("granted %g of a demand of %g with LinkCapacity %g, expected all of it and %g", load.Granted, load.Demand, load.LinkCapacity, modelCapacity)
		}
	}
	load := edge.ledger.GetLoad()
	if fraction := float64(load.ViewerCount) / float64(len(edge.sessions)); fraction < 0.7 || fraction > 0.8 || edge.sessions[load.ViewerCount-1].GetEviction() != 0 {
		t.Errorf("%.2f of the viewers remain, expected the oldest 0.7 to 0.8", fraction)
	}
	if load.TurnoverCount != 0 {
		t.Errorf("TurnoverCount = %d, expected that shedding offers steering no slot", load.TurnoverCount)
	}
}

func TestStandingQueueOfRequestsShedsWithinSecondsOnlyIfTheLastingWorkDoesNotFit(t *testing.T) {
	for _, isBurst := range []bool{true, false} {
		edge := newHLSModelEdge(0.6)
		if edge.connectionRate = 0.41 / modelConnectionCost; !isBurst {
			edge.connectionRate, edge.quota = 0, 0.59
		}
		if edge.runFor(maxRequestQueueDuration + time.Second); isBurst {
			edge.runFor(maxBurstDuration)
		}
		if shedCount := edge.ledger.GetLoad().DepartureCount; (shedCount == 0) != isBurst {
			t.Errorf("isBurst %t: %d viewers were shed", isBurst, shedCount)
		}
	}
}

func TestFloodShedsNobodyFromAnEdgeThatItsViewersHardlyLoad(t *testing.T) {
	edge := newHLSModelEdge(0.1)
	edge.connectionRate = 10_000
	if edge.runFor(time.Minute); edge.ledger.GetLoad().DepartureCount > 0 {
		t.Errorf("%d of %d viewers were shed, expected none", edge.ledger.GetLoad().DepartureCount, len(edge.sessions))
	}
}

func TestHeldReloadsAreNoLastingWork(t *testing.T) {
	var model requestModel
	model.addSample(&ProcessorSample{Interval: time.Second, HLSViewerCount: 10, HTTP: HTTPCounts{RequestCount: 20, SessionRequestCount: 20, KeepAliveCount: 40}})
	if work := model.getFixedWork(1); work != 2*requestWork || model.otherWork != 0 {
		t.Errorf("a viewer's work is %g and otherWork %g, expected %g and 0", work, model.otherWork, 2*requestWork)
	}
}

func TestEdgeOffersRoomAgainSoonAfterOneSlowWindow(t *testing.T) {
	edge := newHLSModelEdge(0.6)
	edge.estimator.workCapacity /= 4
	edge.runFor(ObservationInterval)
	if edge.limits.OfferedViewers < len(edge.sessions)*105/100 {
		t.Errorf("OfferedViewers = %d with %d viewers at 60%%, expected at least 5%% more", edge.limits.OfferedViewers, len(edge.sessions))
	}
}

func TestSessionsWithoutSegmentsCountByTheirRequests(t *testing.T) {
	edge := newHLSModelEdge(0.65)
	before := edge.limits
	edge.isChannelPaused = true
	edge.runFor(12 * time.Second)
	if edge.limits.MaxViewers < before.MaxViewers*8/10 || edge.limits.Capacity < before.Capacity/2 || edge.limits.OfferedViewers <= len(edge.sessions) {
		t.Errorf("the limits fell from %+v to %+v while the channel paused", before, edge.limits)
	}
}

func TestBurstOfConnectionsShedsNobodyAndLeavesRoomForMoves(t *testing.T) {
	edge := newHLSModelEdge(0.45)
	edge.connectionRate = 3000
	edge.runFor(time.Second)
	edge.estimator.maxViewers = float64(len(edge.sessions)) // as after a slow window
	edge.runFor(1600 * time.Millisecond)
	if edge.limits.IsFull || edge.limits.OfferedViewers > len(edge.sessions) {
		t.Errorf("limits = %+v in the burst, expected no IsFull and no room for joins", edge.limits)
	}
	if movedCount := len(edge.sessions) / 2; edge.addViewers(movedCount) != movedCount || edge.ledger.GetLoad().DepartureCount > 0 {
		t.Errorf("limits = %+v with %d viewers shed, expected room for %d more and none shed", edge.limits, edge.ledger.GetLoad().DepartureCount, movedCount)
	}
	if edge.runFor(maxBurstDuration); !edge.limits.IsFull {
		t.Error("a lasting flood of connections has not set IsFull")
	}
}

func TestNoMediaIsDueToAnHLSSessionBeforeItAsksForASegment(t *testing.T) {
	ledger := NewLedger(modelCapacity, modelMaxViewers)
	s := ledger.Open(Request{Viewer: Viewer{Transport: TransportHLS}, Floor: 1e5})
	for _, expected := range []time.Duration{0, time.Second, time.Second} {
		if dueTime, _ := ledger.AdvanceTime(time.Second); dueTime != expected {
			t.Errorf("dueTime = %s, expected %s", dueTime, expected)
		}
		ledger.RecordMediaRequest(s)
	}
}

func TestDepartureFromASaturatedEdgeIsNoTurnover(t *testing.T) {
	ledger := NewLedger(modelCapacity, modelMaxViewers)
	for _, isSaturated := range []bool{false, true} {
		ledger.SetProcessorLimits(modelCapacity, Limits{Capacity: modelCapacity, MaxViewers: modelMaxViewers, IsSaturated: isSaturated})
		if ledger.Close(ledger.Open(Request{Floor: 1e5})); ledger.GetLoad().TurnoverCount != 1 {
			t.Errorf("isSaturated %t: TurnoverCount = %d, expected 1", isSaturated, ledger.GetLoad().TurnoverCount)
		}
	}
}

func TestBriefDeepProcessorShortageShedsNobody(t *testing.T) {
	for _, quota := range []float64{0.01, 0.1, 0.2, 0.3, 0.4, 0.5} {
		edge := newHLSModelEdge(0.6)
		for range 3 {
			edge.quota = quota
			edge.runFor(windowDuration)
			edge.quota = 1
			edge.runFor(2 * maxRecoveryDuration)
		}
		if shedCount := edge.ledger.GetLoad().DepartureCount; shedCount > 0 {
			t.Errorf("quota %g: %d of %d viewers were shed for shortages of %s", quota, shedCount, len(edge.sessions), windowDuration)
		}
	}
}

func TestLastingOrRepeatedDeepProcessorShortageSheds(t *testing.T) {
	for interruption, timeout := range map[time.Duration]time.Duration{0: 3 * time.Second, ObservationInterval: 6 * time.Second} {
		edge := newHLSModelEdge(0.6)
		for range timeout / (time.Second + interruption) {
			edge.quota = 0.1
			edge.runFor(time.Second)
			edge.quota = 1
			edge.runFor(interruption)
		}
		if count := edge.ledger.GetLoad().ViewerCount; count > len(edge.sessions)/2 {
			t.Errorf("interruption %s: %d of %d viewers remain after %s, expected at most half", interruption, count, len(edge.sessions), timeout)
		}
	}
}

func TestBurstOfConnectionsShedsNobodyFromABusyEdge(t *testing.T) {
	for _, utilization := range []float64{0.6, 0.7, 0.8} {
		edge := newHLSModelEdge(utilization)
		edge.connectionRate = 3 / modelConnectionCost
		edge.runFor(5 * time.Second)
		if shedCount := edge.ledger.GetLoad().DepartureCount; shedCount > 0 {
			t.Errorf("utilization %g: %d of %d viewers were shed, expected none", utilization, shedCount, len(edge.sessions))
		}
	}
}

func TestStandingQueueOfConnectionsEndsTheOfferOfRoom(t *testing.T) {
	edge := newHLSModelEdge(0.3)
	for _, step := range []struct {
		delay, duration time.Duration
		hasOffer        bool
	}{{maxConnectionDelay, time.Minute, true}, {3 * time.Second, ObservationInterval, true}, {3 * time.Second, minSaturatedDuration, false}, {0, ObservationInterval, true}} {
		edge.connectionDelay = step.delay
		edge.runFor(step.duration)
		if limits := edge.limits; (limits.OfferedViewers > len(edge.sessions)) != step.hasOffer || limits.IsSaturated == step.hasOffer || limits.IsFull || limits.MaxViewers < 2*len(edge.sessions) {
			t.Errorf("step %+v: limits = %+v with %d viewers, expected room for those that steering has started", step, limits, len(edge.sessions))
		}
	}
}
