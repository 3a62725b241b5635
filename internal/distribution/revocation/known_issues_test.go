package revocation

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// A replica follows one shield. See journal/bug-compromised-nodes-are-trusted.md.
func TestReplicaTakesNoRevocationThatAShieldHasInvented(t *testing.T) {
	runWithFleet(t, func(t *testing.T, f *fleet) {
		shield, replica := f.startNode("shield", "origin-0"), f.startNode("replica", "origin-0", "shield")
		testutil.RequireSuccess(t, shield.Merge(encodeRecords(1, time.Now().Add(time.Hour), "honest"), time.Now()))
		time.Sleep(deadline)
		testutil.ExpectFailure(t, "compromised-shield-revokes", "no operator", func() error {
			if replica.IsRevoked("honest", time.Now()) {
				return errors.New("the replica has a revocation that no operator has made")
			}
			return nil
		})
	})
}
