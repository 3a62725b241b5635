package hls

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// requestOnFastLink has a player with a link of 100 Mbit/s request names from an edge that cannot grant its highest rendition.
func requestOnFastLink(t *testing.T, names ...string) *testEdge {
	edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), 250_000)
	ticket := edge.issueTicket()
	edge.getText(ticket, "0/live.m3u8")
	s := edge.sessions.listSessions()[0]
	s.mutex.Lock()
	s.path.goodput.burstRate = 100e6
	s.mutex.Unlock()
	for _, name := range names {
		edge.getText(ticket, name)
	}
	return edge
}

func TestLoweredPlayerKeepsItsDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := requestOnFastLink(t, "2/live.m3u8", "0/live.m3u8", "0/2.ts")
		if rate := edge.SumWithheldDemand(time.Now()); rate < float64(testBitrates[2]-testBitrates[0]) {
			t.Errorf("the withheld demand is %.0f bit/s, expected the difference to the highest rendition", rate)
		}
		if rate := edge.SumWithheldDemand(time.Now().Add(withheldDemandLifetime)); rate != 0 {
			t.Errorf("a minute later, the withheld demand is %.0f bit/s, expected 0", rate)
		}
	})
}

func TestPlayerThatLowersItselfOnAFullEdgeKeepsItsDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := requestOnFastLink(t, "0/live.m3u8", "0/2.ts")
		testutil.ExpectFailure(t, "demand-omits-self-lowered-players", "no withheld demand", func() error {
			if edge.SumWithheldDemand(time.Now()) == 0 {
				return errors.New("a player that has never asked for more has no withheld demand")
			}
			return nil
		})
	})
}
