package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestViewersDoNotPollSteeringAfterTwoReplicaRegionsDie(t *testing.T) {
	s, _ := newUnevenFleet(1)
	s.fillFleet(0.1)
	s.failRegion(s.regions[0])
	s.failRegion(s.regions[1])
	s.isOriginDown = true
	s.runFor(20 * time.Second)
	s.requestCount = 0
	s.runFor(10 * time.Second)
	testutil.ExpectFailure(t, "lost-quorum-regions-make-viewers-poll", `steering got \d+ requests`, func() error {
		if s.requestCount > 0 {
			return fmt.Errorf("steering got %d requests from 20 to 30 s after the loss, expected 0", s.requestCount)
		}
		return nil
	})
}
