package steering_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/media3test"
)

var ticketPattern = regexp.MustCompile(`https://[^/]+/hls/([^/]+)/`)

var viewerClient = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// hlsFixture is a steering node with one edge and the channel "final".
type hlsFixture struct {
	t            *testing.T
	deployment   *nodetest.Deployment
	target, edge *nodetest.Node
	tokenExpiry  time.Time
	// origin is empty, or makes the viewer a script player.
	origin string
	source *feedtest.Source
}

func startHLSFixture(t *testing.T) *hlsFixture { return startHLSFixtureWithEdges(t, 1) }

// startHLSFixtureWithEdges configures edgeCount edges, and starts the first.
func startHLSFixtureWithEdges(t *testing.T, edgeCount int) *hlsFixture {
	source := feedtest.NewSource()
	source.AppendRandom("final", 400e3)
	return startHLSFixtureWithSource(t, edgeCount, source)
}

func startHLSFixtureWithSource(t *testing.T, edgeCount int, source *feedtest.Source) *hlsFixture {
	t.Parallel()
	return startHLSFixtureInDeployment(t, nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: edgeCount}), source)
}

func startHLSFixtureInDeployment(t *testing.T, deployment *nodetest.Deployment, source *feedtest.Source) *hlsFixture {
	deployment.Start("shield-1", relaytest.ServeSource(source))
	return &hlsFixture{t, deployment, deployment.Start("steering-1", steering.Run).WaitUntilReady(), startReportingEdge(deployment, "edge-1", 0), time.Now().Add(time.Hour), "", source}
}

// sendJoin requests file, which replaces the name of the multivariant playlist in the join URL.
func (f *hlsFixture) sendJoin(method, file string) (int, string) {
	return f.sendJoinWithClaims(method, file, auth.Claims{ExpiresAt: f.tokenExpiry})
}

func (f *hlsFixture) sendJoinWithClaims(method, file string, claims auth.Claims) (int, string) {
	mintToken := func(audience auth.Audience) string {
		claims.Audience, claims.Channels = audience, []string{"final"}
		return testutil.RequireValue(auth.MintToken(f.target.GetTokenKeys()[0], claims))
	}
	joinURL := hlsformat.FormatJoinURL(f.target.GetNode().ViewerAddress, mintToken(auth.AudienceHLS), "final")
	request := testutil.RequireValue(http.NewRequest(method, strings.Replace(joinURL, hlsformat.MultivariantFileName, file, 1), nil))
	request.Header.Set("Authorization", "Bearer "+mintToken(auth.AudienceBackend))
	request.Header.Set("Origin", f.origin)
	status, body := testutil.SendRequest(viewerClient, request)
	if status == http.StatusOK && method == http.MethodGet {
		testutil.RequireSuccess(f.t, media3test.CheckMultivariant(body))
	}
	return status, body
}

func (f *hlsFixture) fetchTicket(method, file string) string {
	var match []string
	testutil.WaitUntil(f.t, "a ticket", func() bool {
		_, body := f.sendJoin(method, file)
		match = ticketPattern.FindStringSubmatch(body)
		return match != nil
	})
	return match[1]
}

func TestJoinThatContinuesASessionNeedsNoFreeSlot(t *testing.T) {
	f := startHLSFixture(t)
	ticket := f.fetchTicket(http.MethodGet, "index.m3u8?start=edge")
	f.edge.Stop()
	startReportingEdge(f.deployment, "edge-1", edgeMaxViewers+1)
	waitForStatus(t, f.deployment, f.target, "a full edge", func(status *steering.Status) bool { return status.Edges[0].ViewerCount > 0 })
	file := "index.m3u8?edge=" + hlsformat.FormatPathwayID(wire.ComputeEdgeID("edge-1")) + "&ticket="
	testutil.WaitUntil(t, "a join with an invalid ticket is refused", func() bool {
		status, _ := f.sendJoin(http.MethodGet, file+"invalid")
		return status == http.StatusServiceUnavailable
	})
	if status, body := f.sendJoin(http.MethodGet, file+ticket); !strings.Contains(body, f.edge.GetNode().ViewerAddress+"/hls/"+ticket+"/0/live.m3u8") {
		t.Errorf("got status %d and %q, expected the same ticket and edge", status, body)
	}
}

func TestRetiredTokenKeyRevokesAPlacementButNoMove(t *testing.T) {
	f := startHLSFixture(t)
	ticket := f.fetchTicket(http.MethodPost, "placement?address=192.0.2.1")
	expectStatus := func(reason wire.JoinReason, expected int) {
		t.Helper()
		move := testutil.RequireValue(json.Marshal(hlsformat.MoveRequest{Ticket: ticket, Reason: reason}))
		request := testutil.RequireValue(http.NewRequest(http.MethodPost, "https://"+f.target.GetNode().Address+hlsformat.MovePath, strings.NewReader(string(move))))
		if status, body := testutil.SendRequest(f.deployment.NewClient(pki.RoleEdge), request); status != expected {
			t.Errorf("reason %v: got status %d and %q, expected %d", reason, status, body, expected)
		}
	}
	expectStatus(wire.ReasonJoin, http.StatusOK)
	testutil.RequireSuccess(t, os.WriteFile(filepath.Join(string(f.deployment.Secrets), "token.keys"), []byte("v1:"+strings.Repeat("ab", auth.MinKeyLength)+"\n"), 0o600))
	testutil.RequireSuccess(t, f.target.Reload())
	expectStatus(wire.ReasonJoin, http.StatusGone)
	expectStatus(wire.ReasonFailover, http.StatusOK)
}

func TestJoinThatContinuesASessionExtendsItsTicket(t *testing.T) {
	f := startHLSFixture(t)
	ticket := f.fetchTicket(http.MethodGet, "index.m3u8?start=edge")
	file := "index.m3u8?edge=" + hlsformat.FormatPathwayID(wire.ComputeEdgeID("edge-1")) + "&ticket="
	expired := auth.Claims{ExpiresAt: time.Now().Add(-time.Hour)}
	if status, _ := f.sendJoinWithClaims(http.MethodGet, file+"invalid", expired); status != http.StatusForbidden {
		t.Errorf("expired token without a session: got status %d, expected 403", status)
	}
	for name, claims := range map[string]auth.Claims{
		"expired": expired, "renewed": {ExpiresAt: f.tokenExpiry.Add(time.Hour)}, "other subject": {Subject: "other", ExpiresAt: f.tokenExpiry.Add(time.Hour)},
	} {
		status, body := f.sendJoinWithClaims(http.MethodGet, file+ticket, claims)
		if isExtended := !strings.Contains(body, ticket); status != http.StatusOK || isExtended != (name == "renewed") {
			t.Errorf("%s token: got status %d and isExtended %t", name, status, isExtended)
		}
	}
}

func TestHLSJoinListsAThirdEdgeOfItsOwnRegion(t *testing.T) {
	f := startHLSFixtureWithEdges(t, 3)
	edges := []*nodetest.Node{f.edge, startReportingEdge(f.deployment, "edge-2", 0), startReportingEdge(f.deployment, "edge-3", 0)}
	waitForStatus(t, f.deployment, f.target, "three reports", func(status *steering.Status) bool {
		return min(status.Edges[0].MeanDemand, status.Edges[1].MeanDemand, status.Edges[2].MeanDemand) > 0
	})
	f.fetchTicket(http.MethodGet, "index.m3u8")
	_, playlist := f.sendJoin(http.MethodGet, "index.m3u8")
	for _, edge := range edges {
		if !strings.Contains(playlist, "\nhttps://"+edge.GetNode().ViewerAddress+"/") {
			t.Errorf("expected a pathway for %s in\n%s", edge.GetNode().Name, playlist)
		}
	}
}

func TestFirstManifestNeedsNoReserve(t *testing.T) {
	f := startHLSFixtureWithEdges(t, 2)
	edges := []*nodetest.Node{f.edge, startReportingEdge(f.deployment, "edge-2", 0)}
	waitForStatus(t, f.deployment, f.target, "two reports", func(status *steering.Status) bool {
		return min(status.Edges[0].MeanDemand, status.Edges[1].MeanDemand) > 0
	})
	f.fetchTicket(http.MethodGet, "index.m3u8")
	_, playlist := f.sendJoin(http.MethodGet, "index.m3u8?start=edge")
	match := regexp.MustCompile(`SERVER-URI="(.*?)",PATHWAY-ID="(.*?)"`).FindStringSubmatch(playlist)
	if !strings.Contains(match[1], f.target.GetNode().ViewerAddress) {
		t.Fatalf("the first manifest is at %s, expected the steering node", match[1])
	}
	fetchManifest := func(query string) (int, string) {
		return testutil.SendRequest(viewerClient, testutil.RequireValue(http.NewRequest(http.MethodGet, match[1]+query, nil)))
	}
	testutil.WaitUntil(t, "a manifest with the primary first", func() bool {
		_, manifest := fetchManifest("")
		return strings.Contains(manifest, `["`+match[2]) && strings.Contains(manifest, "/steering.json?retries=1")
	})
	for _, edge := range edges {
		edge.Stop()
	}
	if status, _ := fetchManifest(""); status != http.StatusFound {
		t.Errorf("Shaka Player gets status %d without a primary, expected a redirect", status)
	}
	for _, pathway := range []string{match[2], hlsformat.StartPathwayID} {
		if status, manifest := fetchManifest("?_HLS_pathway=" + pathway); !strings.Contains(manifest, `"TTL":1,`) || !strings.Contains(manifest, `["`+pathway) || strings.Contains(manifest, "retries") {
			t.Errorf("pathway %s: status %d and %s, expected a TTL of 1 s and that pathway first", pathway, status, manifest)
		}
	}
}

func TestContinuedSessionGetsTheClientPrefixesOfItsNewToken(t *testing.T) {
	f := startHLSFixture(t)
	ticket := f.fetchTicket(http.MethodGet, "index.m3u8?start=edge")
	claims := auth.Claims{ExpiresAt: f.tokenExpiry, Limits: auth.Limits{ClientPrefixes: auth.ClientPrefixes{netip.MustParsePrefix("127.0.0.0/8")}}}
	_, body := f.sendJoinWithClaims(http.MethodGet, "index.m3u8?edge="+hlsformat.FormatPathwayID(wire.ComputeEdgeID("edge-1"))+"&ticket="+ticket, claims)
	cipher := testutil.RequireValue(auth.NewTicketCipher(f.target.GetTicketKeys()))
	previous := testutil.RequireValue(hlsformat.OpenTicket(cipher, ticket, time.Now()))
	renewed := testutil.RequireValue(hlsformat.OpenTicket(cipher, ticketPattern.FindStringSubmatch(body)[1], time.Now()))
	if renewed.Session != previous.Session || !slices.Equal(renewed.ClientPrefixes, claims.ClientPrefixes) {
		t.Errorf("got the session %d with the prefixes %v, expected %d with %v", renewed.Session, renewed.ClientPrefixes, previous.Session, claims.ClientPrefixes)
	}
}

func TestPlacementChecksTheRightsOfTheBackend(t *testing.T) {
	f := startHLSFixture(t)
	f.fetchTicket(http.MethodPost, "placement?address=192.0.2.1")
	// Both tokens have these claims, which allow the viewer's address and not the backend's.
	claims := auth.Claims{ExpiresAt: f.tokenExpiry, Limits: auth.Limits{ClientPrefixes: auth.ClientPrefixes{netip.MustParsePrefix("192.0.2.0/24")}}}
	if status, body := f.sendJoinWithClaims(http.MethodPost, "placement?address=192.0.2.1", claims); status != http.StatusForbidden || !strings.Contains(body, "backend") {
		t.Errorf("got status %d and %q, expected 403 for the backend's token", status, body)
	}
}
