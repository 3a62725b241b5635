package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestLossReportsOfTwoViewersLeaveTheCapacity(t *testing.T) {
	const viewerCount, lossyCount, withheldReportCount, sampleBytes = 12, 2, 20, 1e5
	testutil.ExpectFailure(t, "two-viewers-cut-uplink-estimate", func() error {
		ledger, estimator := NewLedger(configuredCapacity, 100), NewCapacityEstimator(configuredCapacity)
		var sessions []*Session
		for len(sessions) < viewerCount {
			sessions = append(sessions, openInPrefixes(ledger, 1)...)
		}
		for index := range sustainedLength {
			now := time.Duration(index) * ObservationInterval
			for _, s := range sessions {
				ledger.RecordPath(now, s, PathSample{SentBytes: sampleBytes, DeliveredBytes: sampleBytes, HasVerdict: true})
			}
			for _, s := range sessions[:lossyCount] {
				ledger.RecordPath(now, s, PathSample{SentBytes: withheldReportCount * sampleBytes, DeliveredBytes: 1, HasVerdict: true})
			}
			estimator.Update(ledger.TakeObservation(), ObservationInterval)
		}
		if capacity := estimator.GetCapacity(); capacity != configuredCapacity {
			return fmt.Errorf("got capacity %v with %d lossy viewers of %d in one prefix, expected %v", capacity, lossyCount, viewerCount, configuredCapacity)
		}
		return nil
	})
}
