package viewerhttp

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// The kernel sends these bytes as soon as the viewers read again, and the Meter learns of it up to reconcileInterval later.
func TestStalledViewersTogetherHoldNoMoreThanOneReconciliation(t *testing.T) {
	t.Parallel()
	meter, unsentLength := newTestMeter(), 0
	for range 16 {
		_, connection, _ := stallViewer(t, meter)
		unsentLength += int(connection.getTCPInfo().Notsent_bytes)
	}
	testutil.ExpectFailure(t, "resumed-connections-exceed-capacity", func() error {
		if limit := int(testCapacity / 8 * reconcileInterval.Seconds()); unsentLength > limit {
			return fmt.Errorf("%d bytes can leave without pacing, expected at most %d", unsentLength, limit)
		}
		return nil
	})
}
