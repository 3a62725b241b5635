package admission

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func openInPrefixes(ledger *Ledger, prefixCount int) (sessions []*Session) {
	for index := range byte(prefixCount) {
		prefix := getAddressPrefix(netip.AddrFrom4([4]byte{198, 18, index, 1}))
		sessions = append(sessions, ledger.Open(Request{Viewer: Viewer{Subject: prefix.String(), Prefix: prefix}, Floor: wireRates[0]}))
	}
	return sessions
}

func observeCongestion(ledger *Ledger, now time.Duration, sessions []*Session) Observation {
	for _, s := range sessions {
		ledger.RecordPath(now, s, PathSample{SentBytes: 2e5, DeliveredBytes: 1e5, HasVerdict: true, IsCongested: true})
	}
	return ledger.TakeObservation(ObservationInterval)
}

func TestPrefixesWithoutMediaDoNotDelayACut(t *testing.T) {
	for isIdle, expected := range map[bool]congestionScope{true: scopeShared, false: scopeUnknown} {
		ledger := NewLedger(configuredCapacity, 100)
		sessions := openInPrefixes(ledger, 10)
		for _, s := range sessions[4:] {
			ledger.SetIdle(s, isIdle)
		}
		if scope := observeCongestion(ledger, 0, sessions[:4]).scope; scope != expected {
			t.Errorf("isIdle %t: got scope %d, expected %d", isIdle, scope, expected)
		}
	}
}

func TestEvictionTakesCongestedPrefixesBeforeNewerViewers(t *testing.T) {
	ledger := NewLedger(configuredCapacity, 100)
	sessions := openInPrefixes(ledger, 12)
	observeCongestion(ledger, 0, sessions[:8])
	if ledger.Evict(0.5, wire.RefusalFull); countEvicted(sessions[2:8]) != 6 {
		t.Errorf("%d of the 6 newest congested sessions were evicted, and %d others", countEvicted(sessions[2:8]), countEvicted(sessions[8:]))
	}
}

func TestSparedPrefixesUndoACutUntilTheyShareTheCongestion(t *testing.T) {
	ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
	sessions := openInPrefixes(ledger, 12)
	for index, step := range []struct {
		congested, clean []*Session
		expectsCut       bool
	}{{sessions[:10], nil, true}, {sessions[:10], sessions[10:], false}, {sessions[:10], nil, false}, {sessions, nil, true}} {
		for range sustainedLength {
			for _, s := range step.clean {
				ledger.RecordPath(0, s, PathSample{SentBytes: 1e4, DeliveredBytes: 1e4, HasVerdict: true})
			}
			estimator.Update(observeCongestion(ledger, 0, step.congested), ObservationInterval)
		}
		if capacity := estimator.GetCapacity(); (capacity < configuredCapacity) != step.expectsCut {
			t.Errorf("step %d: got capacity %v, expectsCut is %t", index, capacity, step.expectsCut)
		}
	}
}

func TestFewNewPrefixesBypassACutUntilTheyShareTheCongestion(t *testing.T) {
	ledger := NewLedger(configuredCapacity, 100)
	sessions := openInPrefixes(ledger, 30)
	observeCongestion(ledger, 0, sessions)
	ledger.SetLimits(30*wireRates[0], 100)
	ledger.SetUncutCapacity(configuredCapacity)
	admitted := slices.DeleteFunc(openInPrefixes(ledger, 40), func(s *Session) bool { return s == nil })
	if len(admitted) != minTrialCount || ledger.Grant(admitted[0], wireRates) != len(wireRates)-1 || ledger.GetExcess() > 0 {
		t.Fatalf("%d sessions were admitted to %+v, expected %d at their whole demand", len(admitted), ledger.GetLoad(), minTrialCount)
	}
	observeCongestion(ledger, 0, slices.Concat(sessions, admitted))
	if admitted[0].BypassesCut() || ledger.Grant(admitted[0], wireRates) != 0 || ledger.GetExcess() <= 0 {
		t.Errorf("got %+v, expected the congested sessions to count against the cut", ledger.GetLoad())
	}
}

func TestPrefixesOfASurgeDoNotDisputeLastingCongestion(t *testing.T) {
	ledger := NewLedger(configuredCapacity, 100)
	sessions := openInPrefixes(ledger, 10)
	observeCongestion(ledger, 0, sessions)
	if openInPrefixes(ledger, 13); observeCongestion(ledger, ObservationInterval, sessions).scope != scopeShared {
		t.Error("three prefixes that joined during the congestion disputed it")
	}
}

func TestManyPrefixesThatBecomeCongestedTogetherNeedNotWaitForTheOthers(t *testing.T) {
	ledger := NewLedger(configuredCapacity, 100)
	sessions := openInPrefixes(ledger, 80)
	for index := range 2 * peakLength {
		if scope := observeCongestion(ledger, 0, sessions[:representativeCount]).scope; (scope == scopeShared) != (index < peakLength) {
			t.Errorf("observation %d: got scope %d, expected scopeShared only until the others must have had a transfer", index, scope)
		}
	}
}

func TestSmallPrefixDoesNotTakeItsPartOfANarrowedUplinkForItsLink(t *testing.T) {
	for _, isUplinkCongested := range []bool{false, true} {
		ledger := NewLedger(configuredCapacity, 100)
		others, members := openInPrefixes(ledger, 12), []*Session(nil)
		for index := range minObservedViewers {
			viewer := Viewer{Subject: fmt.Sprint(index), Prefix: netip.MustParsePrefix("198.19.0.0/24")}
			members = append(members, ledger.Open(Request{Viewer: viewer, Floor: wireRates[0]}))
		}
		congested := members
		if ledger.SetUncutCapacity(configuredCapacity); isUplinkCongested {
			congested = slices.Concat(members, others)
		}
		for range sustainedLength {
			observeCongestion(ledger, 0, congested)
		}
		if hasLimit := members[0].GetLinkPacer() != nil; hasLimit == isUplinkCongested {
			t.Errorf("isUplinkCongested %t: the prefix's limit is %t, expected the opposite", isUplinkCongested, hasLimit)
		}
	}
}

func TestTimeoutsOfViewersFromBeforeAPauseCauseNoCut(t *testing.T) {
	for _, hasPaused := range []bool{false, true} {
		ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
		sessions := openInPrefixes(ledger, 12)
		for index := range 5 {
			for _, s := range sessions {
				ledger.RecordPath(0, s, PathSample{SentBytes: 1e5, DeliveredBytes: 1e5, HasVerdict: true})
			}
			interval := ObservationInterval
			if hasPaused && index == 3 {
				interval = 0
			}
			estimator.Update(ledger.TakeObservation(interval), ObservationInterval)
		}
		for range sustainedLength {
			for _, s := range sessions[2:] {
				ledger.RecordPath(0, s, PathSample{HasTimeout: true})
			}
			estimator.Update(observeCongestion(ledger, 0, sessions[:2]), ObservationInterval)
		}
		if isCut := estimator.GetCapacity() < configuredCapacity; isCut == hasPaused {
			t.Errorf("hasPaused %t: the cut is %t, expected the opposite", hasPaused, isCut)
		}
	}
}

// updateEstimate ends an interval in which congested have lost half of their bytes, and clean none. It reports whether the uplink's estimate is cut.
func updateEstimate(ledger *Ledger, estimator *CapacityEstimator, congested, clean []*Session) (isCut bool) {
	for _, s := range clean {
		ledger.RecordPath(0, s, PathSample{SentBytes: 1e5, DeliveredBytes: 1e5, HasVerdict: true})
	}
	estimator.Update(observeCongestion(ledger, 0, congested), ObservationInterval)
	ledger.SetLimits(estimator.GetCapacity(), 100)
	ledger.SetUncutCapacity(estimator.GetUncutCapacity())
	return estimator.GetCapacity() < configuredCapacity
}

// checkCutIsUndone congests 10 of 15 prefixes. The others get each segment without congestion, in the observations firstIndex, firstIndex+stride and so on.
// A cut does not wait for them (journal/loosened-tests.md), but must end once two of them have had two segments.
func checkCutIsUndone(firstIndex, stride int) error {
	ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
	sessions := openInPrefixes(ledger, 15)
	for index := range 12 * peakLength {
		var clean []*Session
		for cleanIndex, s := range sessions[10:] {
			if age := index - firstIndex - cleanIndex*stride; age >= 0 && age%peakLength == 0 {
				clean = append(clean, s)
			}
		}
		if updateEstimate(ledger, estimator, sessions[:10], clean) && index >= firstIndex+stride+peakLength {
			return fmt.Errorf("the estimate is cut in observation %d, with firstIndex %d and stride %d", index, firstIndex, stride)
		}
	}
	return nil
}

func TestPrefixesThatHadNoTransferUndoACutWithTheirSecondSegment(t *testing.T) {
	for firstIndex := briefLength; firstIndex < peakLength; firstIndex++ {
		testutil.RequireSuccess(t, checkCutIsUndone(firstIndex, 1))
		testutil.RequireSuccess(t, checkCutIsUndone(firstIndex, 2))
		testutil.ExpectFailure(t, "simultaneous-clean-prefixes-keep-cut", "the estimate is cut", func() error { return checkCutIsUndone(firstIndex, 0) })
	}
}

func TestPrefixThatResumesDuringACutBypassesItAtOnce(t *testing.T) {
	ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
	sessions := openInPrefixes(ledger, 11)
	resumed := sessions[10]
	for _, isIdle := range append(slices.Repeat([]bool{true}, sustainedLength), false) {
		ledger.SetIdle(resumed, isIdle)
		if updateEstimate(ledger, estimator, sessions[:10], nil); resumed.BypassesCut() == isIdle {
			t.Fatalf("BypassesCut is %t with isIdle %[1]t", isIdle)
		}
	}
}
