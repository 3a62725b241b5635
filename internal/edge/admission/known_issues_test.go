package admission

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// Two rules that pass this test also cut healthy uplinks. See journal/uplink-estimate.md.
func TestDelayAloneRevealsANarrowedUplinkWithinTwoObservations(t *testing.T) {
	const observationCount, deliveredRate = 2, 500e6
	estimator := NewCapacityEstimator(configuredCapacity)
	feedObservations(estimator, observationCount, 100, 90, deliveredRate)
	testutil.ExpectFailure(t, "narrowed-uplink-is-detected-late", `the capacity is 1e\+09`, func() error {
		if capacity := estimator.GetCapacity(); capacity > deliveredRate {
			return fmt.Errorf("the capacity is %v after %v of congestion, expected at most %v", capacity, observationCount*ObservationInterval, deliveredRate)
		}
		return nil
	})
}

func TestBriefDeepProcessorShortageShedsNobody(t *testing.T) {
	edge := newHLSModelEdge(0.6)
	edge.quota = 0.2
	edge.runFor(windowDuration)
	edge.quota = 1
	edge.runFor(maxRecoveryDuration)
	testutil.ExpectFailure(t, "brief-cpu-shortage-sheds-viewers", `viewers were shed`, func() error {
		if shedCount := edge.ledger.GetLoad().DepartureCount; shedCount > 0 {
			return fmt.Errorf("%d of %d viewers were shed for a shortage of %s", shedCount, len(edge.sessions), windowDuration)
		}
		return nil
	})
}
