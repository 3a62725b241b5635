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
