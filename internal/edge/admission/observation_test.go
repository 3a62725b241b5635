package admission

import (
	"testing"
	"time"
)

func TestLossReportsOfOneViewerLeaveTheCapacity(t *testing.T) {
	const viewerCount, sampleBytes = 12, 1e5
	for _, prefixCount := range []int{1, viewerCount} {
		for _, lossyCount := range []int{1, viewerCount} {
			ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
			var sessions []*Session
			for len(sessions) < viewerCount {
				sessions = append(sessions, openInPrefixes(ledger, prefixCount)...)
			}
			for index := range sustainedLength {
				now := time.Duration(index) * ObservationInterval
				for _, s := range sessions {
					ledger.RecordPath(now, s, PathSample{SentBytes: sampleBytes, DeliveredBytes: sampleBytes, HasVerdict: true})
				}
				// Each lossy viewer has withheld the reports of 20 intervals.
				for range 20 {
					for _, s := range sessions[:lossyCount] {
						ledger.RecordPath(now, s, PathSample{SentBytes: sampleBytes, DeliveredBytes: 1, HasVerdict: true})
					}
				}
				estimator.Update(ledger.TakeObservation(ObservationInterval), ObservationInterval)
			}
			if capacity := estimator.GetCapacity(); (capacity == configuredCapacity) != (lossyCount == 1) {
				t.Errorf("%d lossy viewers of %d in %d prefixes: got capacity %v", lossyCount, viewerCount, prefixCount, capacity)
			}
		}
	}
}
