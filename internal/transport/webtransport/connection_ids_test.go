package webtransport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkReplacementsBesidePeer replaces 10 IDs of viewers a second, each after peerCount of another connection.
// At a failure rate of 1 in meanExcessCount, all 10,000 succeed with a probability below 1e-34.
func checkReplacementsBesidePeer(peerCount int) error {
	generator := newConnectionIDGenerator()
	for index := range 10_000 {
		time.Sleep(100 * time.Millisecond)
		for range peerCount {
			_, _ = generator.GenerateConnectionID()
		}
		if _, err := generator.GenerateConnectionID(); err != nil {
			return fmt.Errorf("the replacement %d of a viewer fails: %w", index, err)
		}
	}
	return nil
}

func TestPeerThatRetiresConnectionIDsClosesNoOtherConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testutil.RequireSuccess(t, checkReplacementsBesidePeer(0))
		testutil.ExpectFailure(t, "retired-connection-ids-close-other-connections", "of a viewer fails: connection IDs are retired too often", func() error {
			return checkReplacementsBesidePeer(2 * maxReplacementRate)
		})
	})
}
