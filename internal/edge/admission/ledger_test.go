package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var wireRates = []float64{400e3, 1e6, 2.5e6, 5e6, 8e6}

func admitViewers(ledger *Ledger, count int, request Request) []*Session {
	var sessions []*Session
	for range count {
		if s := ledger.Open(request); s != nil {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

func TestConcurrentAdmissionsStopAtTheCap(t *testing.T) {
	for name, test := range map[string]struct {
		capacity             float64
		maxViewers, expected int
	}{
		"max_viewers": {capacity: 1e12, maxViewers: 100, expected: 100},
		"floors":      {capacity: 100.5 * wireRates[0] / floorFraction, maxViewers: 1000, expected: 100},
	} {
		ledger := NewLedger(test.capacity, test.maxViewers)
		var admittedCount atomic.Int64
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() { admittedCount.Add(int64(len(admitViewers(ledger, 50, Request{Floor: wireRates[0]})))) })
		}
		group.Wait()
		if actual := int(admittedCount.Load()); actual != test.expected {
			t.Errorf("%s: admitted %d viewers, expected %d", name, actual, test.expected)
		}
	}
}

func TestReplayIsRefusedBeforeLive(t *testing.T) {
	ledger := NewLedger(1e12, 100)
	replayCount := len(admitViewers(ledger, 200, Request{Floor: 1, Replay: true}))
	if liveCount := len(admitViewers(ledger, 200, Request{Floor: 1})); replayCount != 90 || liveCount != 10 {
		t.Errorf("admitted %d replay and then %d live viewers, expected 90 and 10", replayCount, liveCount)
	}
}

func TestBacklogRefusesJoinsButNotResumes(t *testing.T) {
	ledger := NewLedger(10e6, 1000)
	join := Request{Floor: 1e6, SegmentDuration: 2 * time.Second}
	if count := len(admitViewers(ledger, 10, join)); count != 3 {
		t.Errorf("admitted %d joins, expected 3", count)
	}
	if isAdmitted := ledger.Open(Request{Floor: 1e3}) != nil; !isAdmitted {
		t.Error("a viewer with a full buffer was refused")
	}
	ledger.AdvanceTime(time.Second)
	if isAdmitted := ledger.Open(join) != nil; !isAdmitted {
		t.Error("a join was refused after the backlog had cleared")
	}
}

func TestBacklogLimitFollowsSegmentSizesAndDuration(t *testing.T) {
	ledger := NewLedger(10e6, 1000)
	ledger.AddBacklog(6e6)
	for segmentDuration, expected := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
		if isAdmitted := ledger.Open(Request{Floor: 1e3, SegmentDuration: segmentDuration}) != nil; isAdmitted != expected {
			t.Errorf("with 0.6 s of backlog and %v segments, admitted = %t, expected %t", segmentDuration, isAdmitted, expected)
		}
	}
}

func TestGrantsAreMaxMinFairAndFillTheBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const viewerCount = 300
		capacity := viewerCount * rapid.Float64Range(0.5e6, 10e6).Draw(t, "capacity per viewer")
		slowCount := rapid.IntRange(0, viewerCount/2).Draw(t, "viewers on slow links")
		ledger := NewLedger(capacity, viewerCount)
		sessions := admitViewers(ledger, viewerCount, Request{Floor: wireRates[0], Demand: 8e6})
		for range 3 {
			for index := range sessions {
				rates := wireRates
				if index < slowCount {
					rates = wireRates[:2]
				}
				ledger.Grant(sessions[index], rates)
			}
		}
		lowest, highest := len(wireRates), 0
		for _, reservation := range sessions[slowCount:] {
			lowest, highest = min(lowest, reservation.GetRendition()), max(highest, reservation.GetRendition())
		}
		if highest-lowest > 1 {
			t.Errorf("equal viewers have renditions %d to %d", lowest, highest)
		}
		load := ledger.GetLoad()
		if expected := min(load.Demand, grantFraction*capacity); load.Granted < 0.95*expected || load.Granted > floorFraction*capacity {
			t.Errorf("granted %v, expected about %v", load.Granted, expected)
		}
		for index := range sessions {
			ledger.Close(sessions[index])
		}
		expected := NewLedger(capacity, viewerCount).GetLoad()
		expected.DepartureCount, expected.TurnoverCount = viewerCount, viewerCount
		if load = ledger.GetLoad(); load != expected {
			t.Errorf("an empty ledger has load %+v", load)
		}
	})
}

func TestExcessFollowsLowerLimits(t *testing.T) {
	ledger := NewLedger(1e9, 100)
	if excess := ledger.GetExcess(); excess != 0 {
		t.Errorf("an empty ledger has excess %v", excess)
	}
	admitViewers(ledger, 100, Request{Floor: 1e6})
	for _, test := range []struct {
		capacity   float64
		maxViewers int
		expected   float64
	}{{100e6, 100, 0}, {75e6, 100, 0.25}, {1e9, 50, 0.5}} {
		ledger.SetLimits(test.capacity, test.maxViewers)
		if actual := ledger.GetExcess(); actual != test.expected {
			t.Errorf("got excess %v for %+v", actual, test)
		}
	}
}

func TestSurgeDoesNotLowerAViewerThatWasJustRebalanced(t *testing.T) {
	ledger := NewLedger(1e9, 1000)
	join := Request{Floor: wireRates[0], Demand: wireRates[4]}
	others := admitViewers(ledger, 90, join)
	move := join
	move.IsRebalanced = true
	rebalanced := admitViewers(ledger, 10, move)
	countLowered := func(sessions []*Session) (loweredCount int) {
		for _, s := range sessions {
			if ledger.Grant(s, wireRates) < 4 {
				loweredCount++
			}
		}
		return loweredCount
	}
	if loweredCount := countLowered(others) + countLowered(rebalanced); len(rebalanced) != 10 || loweredCount != 0 {
		t.Fatalf("%d viewers moved and %d are lowered before the surge, expected 10 and 0", len(rebalanced), loweredCount)
	}
	others = append(others, admitViewers(ledger, 40, join)...)
	if otherCount, rebalancedCount := countLowered(others), countLowered(rebalanced); otherCount == 0 || rebalancedCount != 0 {
		t.Errorf("the surge lowered %d other and %d rebalanced viewers, expected only others", otherCount, rebalancedCount)
	}
	ledger.AdvanceTime(rebalancedPriorityTime)
	if countLowered(rebalanced) == 0 {
		t.Errorf("no rebalanced viewer is lowered after %v, expected the same share as for others", rebalancedPriorityTime)
	}
}

func TestOvercommitmentOutlastsTheFirstViewersThatStepDown(t *testing.T) {
	ledger, rates := NewLedger(1e9, 100), []float64{400e3, 2.5e6}
	sessions := admitViewers(ledger, 12, Request{Floor: rates[0]})
	for _, s := range sessions {
		ledger.Grant(s, rates)
	}
	ledger.SetLimits(8e6, 100)
	for _, s := range sessions[1:] {
		ledger.Grant(s, rates)
	}
	for _, expected := range []bool{true, false} {
		ledger.AdvanceTime(time.Second)
		if ledger.SetLimits(8e6, 100); ledger.IsOvercommitted() != expected {
			t.Errorf("IsOvercommitted is %t at %v", !expected, ledger.elapsedTime)
		}
	}
}

func TestDeepCutLowersRenditionsUntilListedHLSSegmentsAreSent(t *testing.T) {
	ledger, rates := NewLedger(100e6, 100), []float64{100e3, 400e3, 1e6}
	sessions := admitViewers(ledger, 60, Request{Viewer: Viewer{Transport: TransportHLS}, Floor: rates[0]})
	playSegment := func(capacity float64) float64 {
		ledger.SetLimits(capacity, 100)
		for _, s := range sessions {
			ledger.Grant(s, rates)
		}
		ledger.AdvanceTime(2 * time.Second)
		return ledger.GetLoad().Granted / float64(len(sessions))
	}
	playSegment(100e6)
	ledger.RecordUplinkCut(28e6)
	if meanGrant := playSegment(28e6); meanGrant != rates[0] {
		t.Errorf("the mean grant behind the listed segments is %v, expected %v", meanGrant, rates[0])
	}
	playSegment(28e6)
	if meanGrant := playSegment(28e6); meanGrant < rates[1] {
		t.Errorf("the mean grant after the backlog is %v, expected at least %v", meanGrant, rates[1])
	}
}

func TestRebalancedViewerKeepsItsRenditionUnlessFloorsNeedTheCapacity(t *testing.T) {
	const capacity = 1e9
	for surgeFloorFraction, isKept := range map[float64]bool{0.3: true, 0.8: false} {
		ledger := NewLedger(capacity, 10_000)
		rebalanced := admitViewers(ledger, 50, Request{Viewer: Viewer{IsRebalanced: true}, Floor: wireRates[0], Demand: wireRates[4], Rendition: 3})
		// The surge arrives before the first grant of the rebalanced viewers.
		others := admitViewers(ledger, int(surgeFloorFraction*capacity/wireRates[0]), Request{Floor: wireRates[0], Demand: wireRates[4]})
		for round := range 3 {
			for _, s := range slices.Concat(others, rebalanced) {
				ledger.Grant(s, wireRates)
			}
			isLowered := slices.ContainsFunc(rebalanced, func(s *Session) bool { return s.GetRendition() < 3 })
			if granted := ledger.GetLoad().Granted; isLowered == isKept || granted > floorFraction*capacity {
				t.Errorf("surgeFloorFraction %v, round %d: lowered %t with %.3g bit/s granted, expected %t within the capacity", surgeFloorFraction, round, isLowered, granted, !isKept)
			}
		}
	}
}
