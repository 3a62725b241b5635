package audience

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestDepartedPlayerLeavesTheAudienceAtOnce(t *testing.T) {
	testutil.ExpectFailure(t, "departed-players-count-as-audience", func() error {
		s := startPlayer("")
		s.Tick(segmentDuration)
		if sum := sumCumulative(&s.collector, segmentDuration); sum.ViewerCount > 0 {
			return fmt.Errorf("the audience is %d after the only player has left", sum.ViewerCount)
		}
		return nil
	})
}

func TestPlayerThatVanishesDuringARequestAddsNoStall(t *testing.T) {
	testutil.ExpectFailure(t, "vanished-players-count-as-stalled", func() error {
		s := startPlayer("")
		s.BeginRequest(s.now, &Request{Newest: newEntry(11), IsSegment: true})
		for now := time.Second; now <= 10*time.Second; now += time.Second {
			s.Tick(now)
		}
		if sum := sumCumulative(&s.collector, 10*time.Second); sum.StallMilliseconds > 0 {
			return fmt.Errorf("a player that has vanished added a stall of %d ms", sum.StallMilliseconds)
		}
		return nil
	})
}
