package admission

import (
	"math"
	"testing"
	"time"
)

const configuredCapacity = 1e9

func feedObservations(estimator *CapacityEstimator, count, viewerCount, congestedCount int, deliveredRate float64) {
	for range count {
		byteCount := deliveredRate / 8 * ObservationInterval.Seconds()
		estimator.Update(Observation{
			ViewerCount: viewerCount, CongestedCount: congestedCount, SentBytes: byteCount, DeliveredBytes: byteCount,
		}, ObservationInterval)
	}
}

// feedBackloggedObservations is feedObservations for 100 viewers that take up to demand of the estimate.
func feedBackloggedObservations(estimator *CapacityEstimator, count, congestedCount int, demand float64) {
	for range count {
		feedObservations(estimator, 1, 100, congestedCount, min(demand, estimator.GetCapacity()))
	}
}

func TestEstimateRisesOnlyWithDeliveredBytesUntilItExpires(t *testing.T) {
	for _, deliveredRate := range []float64{0, 5e6, 14e6} {
		estimator := NewCapacityEstimator(configuredCapacity)
		feedObservations(estimator, sustainedLength, 16, 16, 14e6)
		expected := max(estimator.GetCapacity(), 1.5*deliveredRate)
		if feedObservations(estimator, rateMemoryLength, 16, 0, deliveredRate); math.Abs(estimator.GetCapacity()-expected) > 1 {
			t.Errorf("got capacity %v after 20 s at %v bit/s, expected %v", estimator.GetCapacity(), deliveredRate, expected)
		}
		if feedObservations(estimator, 1, 16, 0, deliveredRate); estimator.GetCapacity() != configuredCapacity {
			t.Errorf("got capacity %v after over 20 s at %v bit/s, expected the configured one", estimator.GetCapacity(), deliveredRate)
		}
	}
}

func TestDeepQueueThatDrainsNeitherDeepensNorUndoesACut(t *testing.T) {
	const rate = 16e6
	estimator := NewCapacityEstimator(configuredCapacity)
	feedObservations(estimator, sustainedLength+2*maxCutCount*settlingLength, 20, 20, rate)
	if capacity := estimator.GetCapacity(); capacity < 0.8*rate || capacity >= rate || estimator.IsProvisional() {
		t.Errorf("got capacity %v, provisional %t; expected a settled value of 80 to 100%% of %v", capacity, estimator.IsProvisional(), rate)
	}
}

func TestViewersThatAreCongestedInTurnCountOnceEach(t *testing.T) {
	for _, viewerCount := range []int{minObservedViewers - 1, minObservedViewers} {
		ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
		var sessions []*Session
		for range viewerCount {
			sessions = append(sessions, openInPrefixes(ledger, 1)...)
		}
		for index := range 2 * peakLength {
			for offset := range minObservedViewers / 2 {
				sample := PathSample{SentBytes: 1e5, DeliveredBytes: 1e5, HasVerdict: true, IsCongested: true}
				ledger.RecordPath(time.Duration(index)*ObservationInterval, sessions[(index+offset)%viewerCount], sample)
			}
			estimator.Update(ledger.TakeObservation(ObservationInterval), ObservationInterval)
		}
		if capacity := estimator.GetCapacity(); (capacity < configuredCapacity) != (viewerCount == minObservedViewers) {
			t.Errorf("got capacity %v with %d congested viewers", capacity, viewerCount)
		}
	}
}

func TestCommonCongestionCutsToTheDeliveredRateUntilItEnds(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	feedObservations(estimator, sustainedLength, 100, 90, 700e6)
	feedObservations(estimator, 1, 100, 5, 600e6)
	if capacity := estimator.GetCapacity(); capacity < 600e6 || capacity >= 700e6 || estimator.IsProvisional() {
		t.Errorf("got capacity %v, provisional %t; expected a settled value just under 700e6", capacity, estimator.IsProvisional())
	}
	feedBackloggedObservations(estimator, 75, 5, configuredCapacity)
	if capacity := estimator.GetCapacity(); capacity != configuredCapacity {
		t.Errorf("got capacity %v after 15 s without congestion", capacity)
	}
}

func TestLossOfWholeBurstsCutsWithoutADelaySignal(t *testing.T) {
	if capacity := estimateAfterLoss(100, 25e6, 10e6); capacity < 350e6 || capacity >= 400e6 {
		t.Errorf("got capacity %v, expected just under 400e6", capacity)
	}
}

func TestFewerViewersConfirmCongestion(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	feedObservations(estimator, 1, minObservedViewers, minObservedViewers, 200e6)
	feedObservations(estimator, sustainedLength-1, minObservedViewers-1, minObservedViewers-1, 200e6)
	if capacity := estimator.GetCapacity(); capacity >= 200e6 {
		t.Errorf("got capacity %v, expected under 200e6", capacity)
	}
}

func TestOnlyARepeatedCutHoldsTheCapacityDown(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	for _, expected := range []struct {
		congestedLength int
		low, high       float64
	}{{sustainedLength, configuredCapacity, configuredCapacity}, {briefLength, 470e6, 550e6}} {
		feedObservations(estimator, expected.congestedLength, 100, 90, 500e6)
		feedBackloggedObservations(estimator, 25, 5, 700e6)
		if capacity := estimator.GetCapacity(); capacity < expected.low || capacity > expected.high {
			t.Errorf("got capacity %v 5 s after a cut, expected %+v", capacity, expected)
		}
	}
}

func TestLateFeedbackDoesNotLowerAKnownCapacity(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	feedObservations(estimator, sustainedLength, 100, 90, 500e6)
	expected := estimator.GetCapacity()
	feedObservations(estimator, 8, 100, 5, 480e6)
	feedObservations(estimator, briefLength, 100, 90, 410e6)
	if capacity := estimator.GetCapacity(); capacity != expected {
		t.Errorf("got capacity %v, expected the %v of the first cut", capacity, expected)
	}
}

func TestCongestedViewersAtTheEndOfAnIntervalLeaveTheCapacity(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	for range 5 {
		feedObservations(estimator, 5, 100, 10, 400e6)
		feedObservations(estimator, 1, 20, 10, 30e6)
		feedObservations(estimator, 4, 10, 10, 20e6)
		if capacity := estimator.GetCapacity(); capacity != configuredCapacity {
			t.Fatalf("slow links lowered the capacity to %v", capacity)
		}
	}
}

func TestSignalsThatAreNotTheUplinkLeaveTheCapacity(t *testing.T) {
	for name, test := range map[string]struct{ count, viewerCount, congestedCount int }{
		"a minority":                  {10, 100, 50},
		"too few viewers":             {10, minObservedViewers - 1, minObservedViewers - 1},
		"delay for under a second":    {sustainedLength - 1, 100, 100},
		"delay that no cut can lower": {sustainedLength + maxCutCount*settlingLength, 100, 100},
	} {
		estimator := NewCapacityEstimator(configuredCapacity)
		for range test.count {
			feedObservations(estimator, 1, test.viewerCount, test.congestedCount, min(300e6, estimator.GetCapacity()))
		}
		if capacity := estimator.GetCapacity(); capacity != configuredCapacity {
			t.Errorf("%s lowered the capacity to %v", name, capacity)
		}
	}
}

func TestFirstCutOfANearlyIdleEdgeReachesTheDeliveredRate(t *testing.T) {
	if capacity := estimateAfterLoss(12, 5e6, 200e3); capacity < 7e6 || capacity >= 8e6 {
		t.Errorf("got capacity %v, expected just under 8e6", capacity)
	}
}

func estimateAfterLoss(viewerCount int, sentBytes, deliveredBytes float64) float64 {
	estimator := NewCapacityEstimator(configuredCapacity)
	for range 2 {
		estimator.Update(Observation{ViewerCount: viewerCount, SentBytes: sentBytes, DeliveredBytes: deliveredBytes}, ObservationInterval)
	}
	return estimator.GetCapacity()
}

func TestHeavyLossCutsWhileTheFlowsBackOff(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	estimator.Update(Observation{ViewerCount: 4, SentBytes: 5e6, DeliveredBytes: 200e3}, ObservationInterval)
	for _, sentBytes := range []float64{2e6, 1e6} {
		estimator.Update(Observation{ViewerCount: 12, SentBytes: sentBytes, DeliveredBytes: 200e3}, ObservationInterval)
	}
	if capacity := estimator.GetCapacity(); capacity >= 8e6 {
		t.Errorf("got capacity %v, expected under 8e6", capacity)
	}
}

func TestFewTransfersThatFillTheCapacityConfirmACut(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	feedObservations(estimator, sustainedLength, 30, 30, 8e6)
	for _, rate := range []float64{1e6, 7.5e6} {
		if feedObservations(estimator, 1, 2, 0, rate); estimator.IsProvisional() != (rate == 1e6) {
			t.Errorf("IsProvisional is %t after clean transfers at %v bit/s", estimator.IsProvisional(), rate)
		}
	}
}

func TestEndOfHeavyLossConfirmsACutWhileTheQueueDrains(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	for range 2 * briefLength {
		estimator.Update(Observation{ViewerCount: 30, SentBytes: 5e6, DeliveredBytes: min(200e3, estimator.GetCapacity()/80)}, ObservationInterval)
	}
	wasProvisional := estimator.IsProvisional()
	if feedObservations(estimator, 1, 8, 8, 8e6); !wasProvisional || estimator.IsProvisional() {
		t.Errorf("IsProvisional is %t during the loss and %t after it", wasProvisional, estimator.IsProvisional())
	}
}

func TestDelayCutsBelowTheFloorsOnlyIfThePathDoesNotCarryThem(t *testing.T) {
	const floor = 14e6
	for _, pathRate := range []float64{16e6, 10e6} {
		estimator, lowestCapacity := NewCapacityEstimator(configuredCapacity), configuredCapacity
		estimator.SetFloor(floor)
		for range maxCutCount * settlingLength {
			feedObservations(estimator, 1, 30, 30, min(pathRate, estimator.GetCapacity()))
			lowestCapacity = min(lowestCapacity, estimator.GetCapacity())
		}
		if (lowestCapacity < floor) != (pathRate < floor) {
			t.Errorf("the capacity fell to %v on a path of %v bit/s, with floors of %v", lowestCapacity, pathRate, floor)
		}
	}
}

func TestCutWithoutASuccessorDoesNotStayProvisional(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	feedObservations(estimator, sustainedLength, 30, 30, 8e6)
	if feedObservations(estimator, 2*settlingLength, 2, 2, 7.5e6); estimator.IsProvisional() {
		t.Error("the cut is still provisional, so no excess viewer is sent away")
	}
}

func TestLossFromBeforeACutDoesNotDeepenIt(t *testing.T) {
	for reportedRatio, isDeepeningExpected := range map[float64]bool{1: true, 2.5: false} {
		estimator := NewCapacityEstimator(configuredCapacity)
		feedObservations(estimator, sustainedLength, 30, 30, 8e6)
		capacity := estimator.GetCapacity()
		byteCount := capacity / 8 * ObservationInterval.Seconds()
		for range settlingLength {
			estimator.Update(Observation{ViewerCount: 30, SentBytes: reportedRatio * byteCount, DeliveredBytes: byteCount / 2}, ObservationInterval)
		}
		if actual := estimator.GetCapacity(); actual < capacity != isDeepeningExpected {
			t.Errorf("loss in feedback on %v times the capacity changed it from %v to %v", reportedRatio, capacity, actual)
		}
	}
}

func TestCongestionOfFewViewersCountsOnceEnoughHaveIt(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	if feedObservations(estimator, 2*sustainedLength, minObservedViewers-1, minObservedViewers-1, 200e6); estimator.GetCapacity() != configuredCapacity {
		t.Errorf("too few viewers cut the capacity to %v", estimator.GetCapacity())
	}
	if feedObservations(estimator, 1, minObservedViewers, minObservedViewers, 200e6); estimator.GetCapacity() >= 200e6 {
		t.Errorf("got capacity %v, expected under 200e6", estimator.GetCapacity())
	}
}

func TestLinksThatSlowTogetherCauseNoCutWhileMoreTransfersDeliverMore(t *testing.T) {
	const bytesPerViewer = 50e3
	estimator := NewCapacityEstimator(configuredCapacity)
	for _, count := range []int{6, 9, 12, 16, 21} {
		estimator.Update(Observation{ViewerCount: count, CongestedCount: count, SentBytes: 3 * bytesPerViewer * float64(count), DeliveredBytes: bytesPerViewer * float64(count)}, ObservationInterval)
	}
	if capacity := estimator.GetCapacity(); capacity != configuredCapacity {
		t.Errorf("the capacity was cut to %v", capacity)
	}
}

func TestOneBurstOfRepairDoesNotHideLastingLoss(t *testing.T) {
	estimator := NewCapacityEstimator(configuredCapacity)
	estimator.Update(Observation{ViewerCount: 5, SentBytes: 2.5e6, DeliveredBytes: 2.5e6}, ObservationInterval)
	for index, sentBytes := range []float64{10e6, 3e6, 3e6} {
		estimator.Update(Observation{ViewerCount: 6 + index, CongestedCount: 6, SentBytes: sentBytes, DeliveredBytes: 200e3}, ObservationInterval)
	}
	if capacity := estimator.GetCapacity(); capacity >= 8e6 {
		t.Errorf("got capacity %v, expected under 8e6", capacity)
	}
}

func TestViewersInATimeoutCountAmongTheCongested(t *testing.T) {
	for _, hasTimeout := range []bool{false, true} {
		ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
		sessions := openInPrefixes(ledger, minObservedViewers)
		for range briefLength {
			for _, s := range sessions[5:] {
				ledger.RecordPath(0, s, PathSample{HasTimeout: hasTimeout})
			}
			estimator.Update(observeCongestion(ledger, 0, sessions[:5]), ObservationInterval)
		}
		if capacity := estimator.GetCapacity(); (capacity < configuredCapacity) != hasTimeout {
			t.Errorf("hasTimeout %t: got capacity %v", hasTimeout, capacity)
		}
	}
}

func TestDeepCutGrantsOnlyTheLowestRenditionIfTheFloorsAreLarge(t *testing.T) {
	rates := []float64{100e3, 200e3, 1e6}
	for capacity, expected := range map[float64]int{2.5e6: 0, 3.1e6: 1} {
		ledger := NewLedger(configuredCapacity, 100)
		sessions := openInPrefixes(ledger, 10)
		for _, s := range sessions {
			ledger.Grant(s, rates)
		}
		ledger.SetLimits(capacity, 100)
		ledger.SetUncutCapacity(configuredCapacity)
		if actual := ledger.Grant(sessions[0], rates); actual != expected {
			t.Errorf("capacity %g: got rendition %d, expected %d", capacity, actual, expected)
		}
	}
}
