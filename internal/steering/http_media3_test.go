package steering_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/media3test"
)

const media3Agent = "Dalvik/2.1.0 (Linux; U; Android 14)"

func (f *hlsFixture) fetchPath(path, agent string) (int, string) {
	request := testutil.RequireValue(http.NewRequest(http.MethodGet, "https://"+f.target.GetNode().ViewerAddress+path, nil))
	request.Header.Set("User-Agent", agent)
	return testutil.SendRequest(viewerClient, request)
}

func TestMedia3BeginsOnSteeringAndLeavesByAnErrorOnlyWithoutAManifest(t *testing.T) {
	f := startHLSFixtureWithEdges(t, 2)
	startReportingEdge(f.deployment, "edge-2", 0)
	waitForStatus(t, f.deployment, f.target, "two reports", func(status *steering.Status) bool {
		return min(status.Edges[0].MeanDemand, status.Edges[1].MeanDemand) > 0
	})
	token := testutil.RequireValue(auth.MintToken(f.target.GetTokenKeys()[0], auth.Claims{Audience: auth.AudienceHLS, Channels: []string{"final"}, ExpiresAt: f.tokenExpiry}))
	fetchFirstVariant := func(query, agent string) (uri string) {
		testutil.WaitUntil(t, "a start pathway", func() bool {
			f.source.AppendRandom("final", 400e3) // A late stream has none.
			_, playlist := f.fetchPath(hlsformat.PathPrefix+token+"/final/index.m3u8"+query, agent)
			if !strings.Contains(playlist, `PATHWAY-ID="start"`) {
				return false
			}
			testutil.RequireSuccess(t, media3test.CheckMultivariant(playlist))
			uri = regexp.MustCompile(`(?m)^[^#].*`).FindString(playlist)
			return true
		})
		return uri
	}
	// The node has no service address.
	for query, agent := range map[string]string{"": media3Agent, "?start=steering": "Roku/DVP-13.0"} {
		if uri := fetchFirstVariant(query, agent); !strings.HasPrefix(uri, "https://") {
			t.Errorf("query %q and agent %q: the first variant is %s, expected an edge's", query, agent, uri)
		}
	}
	steered, joinTime := fetchFirstVariant("?start=steering", media3Agent), time.Now()
	f.fetchPath(strings.Replace(steered, "0/live.m3u8", "first-steering.json?_HLS_pathway=start", 1), media3Agent)
	unsteered := fetchFirstVariant("?start=steering", media3Agent)
	testutil.WaitUntil(t, "status 410 without a manifest", func() bool {
		status, _ := f.fetchPath(unsteered, media3Agent)
		return status == http.StatusGone
	})
	if status, _ := f.fetchPath(steered, media3Agent); status != http.StatusOK && time.Since(joinTime) < hlsformat.StartLifetime/2 {
		t.Errorf("got status %d after a manifest, expected 200", status)
	}
	if status, _ := f.fetchPath(unsteered, "Roku/DVP-13.0"); status == http.StatusGone {
		t.Error("another player got status 410, which may stop it")
	}
}
