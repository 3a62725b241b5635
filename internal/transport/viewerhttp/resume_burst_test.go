package viewerhttp

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkFirstBursts stalls half the viewers of a full edge that has viewerRate bit/s for each. On a very short path,
// the kernel sends firstBurstLength of each at once, whatever its SO_MAX_PACING_RATE.
func checkFirstBursts(viewerRate float64) error {
	const firstBurstLength, windowLength = 11_000, testCapacity / 8 * 2
	burstLength := testCapacity / viewerRate / 2 * firstBurstLength
	_, pacedFraction := measureWindowUtilizations(1, func(stallDuration time.Duration) int {
		return int(burstLength * min(2*stallDuration.Seconds(), 1))
	})
	if utilization := pacedFraction + burstLength/windowLength; utilization > 1 {
		return fmt.Errorf("the window that ends with the bursts has %.2f times the capacity", utilization)
	}
	return nil
}

func TestFirstBurstsOfResumingConnectionsStayWithinTheCapacity(t *testing.T) {
	testutil.RequireSuccess(t, checkFirstBursts(400e3))
	testutil.ExpectFailure(t, "resumed-bursts-exceed-capacity", `has 1\.0\d times the capacity`, func() error { return checkFirstBursts(150e3) })
}
