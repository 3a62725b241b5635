package admission

import (
	"testing"
	"time"
)

func TestLossReportsOfFewViewersLeaveTheCapacity(t *testing.T) {
	const withheldReportCount, sampleBytes = 20, 1e5
	for name, test := range map[string]struct {
		viewerCount, lossyCount  int
		areAllQueued, expectsCut bool
	}{
		"2 of 8":                   {viewerCount: 8, lossyCount: 2},
		"2 of 12":                  {viewerCount: 12, lossyCount: 2},
		"10 of 40":                 {viewerCount: 40, lossyCount: 10},
		"4 of 12":                  {viewerCount: 12, lossyCount: 4, expectsCut: true},
		"2 of 12 behind one queue": {viewerCount: 12, lossyCount: 2, areAllQueued: true, expectsCut: true},
	} {
		ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
		var sessions []*Session
		for len(sessions) < test.viewerCount {
			sessions = append(sessions, openInPrefixes(ledger, 1)...)
		}
		for index := range sustainedLength {
			now := time.Duration(index) * ObservationInterval
			for _, s := range sessions {
				ledger.RecordPath(now, s, PathSample{SentBytes: sampleBytes, DeliveredBytes: 0.99 * sampleBytes, HasVerdict: true, IsQueued: test.areAllQueued})
			}
			for _, s := range sessions[:test.lossyCount] {
				ledger.RecordPath(now, s, PathSample{SentBytes: withheldReportCount * sampleBytes, DeliveredBytes: 1, HasVerdict: true})
			}
			estimator.Update(ledger.TakeObservation(ObservationInterval), ObservationInterval)
		}
		if capacity := estimator.GetCapacity(); (capacity < configuredCapacity) != test.expectsCut {
			t.Errorf("%s: got capacity %v of %v, expectsCut is %t", name, capacity, configuredCapacity, test.expectsCut)
		}
	}
}
