package overflow_test

import (
	"net/http"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var testCDNs = overflow.List{{Weight: 6, PullKey: "1"}, {Name: "b", Weight: 3, PullKey: "2"}, {Name: "c", Weight: 1, PullKey: "3"}, {Name: "d", PullKey: "4"}}

func TestFirstCDNFollowsTheWeights(t *testing.T) {
	const sessionCount = 100_000
	for totalWeight, cdns := range map[float64]overflow.List{10: testCDNs, 4: testCDNs[1:]} {
		counts := map[string]float64{}
		for session := range wire.SessionID(sessionCount) {
			ranked := cdns.RankCDNs(session)
			if counts[ranked[0].Name]++; len(ranked) != len(cdns)-1 {
				t.Fatalf("got %v, expected all but the CDN with weight 0", ranked)
			}
		}
		for _, cdn := range cdns {
			testutil.ExpectNear(t, "sessions of "+cdn.GetPathwayID(), counts[cdn.Name], sessionCount*cdn.Weight/totalWeight, 0.03)
		}
	}
}

func TestEachCDNPullsWithItsOwnKey(t *testing.T) {
	for key, expected := range map[string]*overflow.CDN{"1": &testCDNs[0], "4": &testCDNs[3], "5": nil, "": nil} {
		if puller := testCDNs.FindPuller(http.Header{"Spillway-Pull-Key": {key}}); puller != expected {
			t.Errorf("key %q: got %v, expected %v", key, puller, expected)
		}
	}
}
