package steering_test

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const edgeMaxViewers = 100

// startReportingEdge runs an edge that only reports viewerCount viewers.
func startReportingEdge(deployment *nodetest.Deployment, name string, viewerCount int) *nodetest.Node {
	return startEdgeWithHeartbeatAge(deployment, name, viewerCount, 0)
}

func startEdgeWithHeartbeatAge(deployment *nodetest.Deployment, name string, viewerCount int, heartbeatAge time.Duration) *nodetest.Node {
	return deployment.Start(name, func(ctx context.Context, env *node.Environment) error {
		env.SetReady(true)
		reporter := loadreport.Reporter{
			Client: env.HTTPClient, Logger: env.Logger, HandleReply: func(*loadreport.Report, loadreport.Reply) {},
			ListSteeringAddresses: func() []string { return []string{env.GetRegion().Steering[0].Address} },
			CollectReport: func() loadreport.Report {
				return loadreport.Report{
					Name: name, Address: netip.MustParseAddrPort(env.GetNode().ViewerAddress), HTTPSHost: env.GetNode().ViewerAddress,
					Capacity: 1e9, MeanDemand: 1e6, Demand: int64(viewerCount) * 1e6, ViewerCount: viewerCount, MaxViewers: edgeMaxViewers, HeartbeatAge: heartbeatAge,
				}
			},
		}
		reporter.Run(ctx)
		return nil
	})
}

// exchangeJoin retransmits request, with a token signed by key, until target answers.
func exchangeJoin(t *testing.T, target *nodetest.Node, key []byte, request wire.JoinRequest) auth.JoinResult {
	t.Helper()
	return exchangeJoinWithClaims(t, target, key, auth.Claims{}, request)
}

func exchangeJoinWithClaims(t *testing.T, target *nodetest.Node, key []byte, claims auth.Claims, request wire.JoinRequest) (result auth.JoinResult) {
	t.Helper()
	claims.Audience, claims.Channels, claims.ExpiresAt = auth.AudienceUDP, []string{"final"}, time.Now().Add(time.Hour)
	token, err := auth.MintToken(key, claims)
	testutil.RequireSuccess(t, err)
	credential, err := auth.ParseCredential(token)
	testutil.RequireSuccess(t, err)
	request.Session, request.Channel = wire.SessionID(rand.Uint64()), "final"
	join, err := auth.NewJoin(credential, request)
	testutil.RequireSuccess(t, err)
	connection, err := (&net.Dialer{}).DialContext(t.Context(), "udp", target.GetNode().ViewerAddress)
	testutil.RequireSuccess(t, err)
	defer connection.Close()
	buffer := make([]byte, wire.MaxDatagramSize)
	testutil.WaitUntil(t, "a join reply", func() bool {
		_, _ = connection.Write([]byte("not a join"))
		_, _ = connection.Write(join.AppendCopy(nil, 0, 0))
		testutil.RequireSuccess(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
		length, _ := connection.Read(buffer)
		result, err = join.OpenReply(buffer[:length])
		return err == nil
	})
	return result
}

func waitForStatus(t *testing.T, deployment *nodetest.Deployment, target *nodetest.Node, description string, condition func(*steering.Status) bool) {
	t.Helper()
	client := deployment.NewClient(pki.RoleMonitor)
	testutil.WaitUntil(t, description, func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+target.GetNode().Address+node.StatusPath, http.NoBody)
		testutil.RequireSuccess(t, err)
		response, err := client.Do(request)
		testutil.RequireSuccess(t, err)
		defer response.Body.Close()
		var status struct{ Details steering.Status }
		testutil.RequireSuccess(t, json.NewDecoder(response.Body).Decode(&status))
		return condition(&status.Details)
	})
}

func TestJoinGetsATicketForTheLiveEdge(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 2})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	edge := startReportingEdge(deployment, "edge-1", 0)
	waitForStatus(t, deployment, target, "one active and one unreachable edge", func(status *steering.Status) bool {
		return status.Edges[0].MeanDemand > 0 && status.Edges[1].State == placement.EdgeUnreachable
	})

	result := exchangeJoin(t, target, target.GetTokenKeys()[0], wire.JoinRequest{})
	if len(result.Candidates) != 1 || result.Candidates[0].Address.String() != edge.GetNode().ViewerAddress {
		t.Fatalf("got %+v, expected only edge-1", result.JoinReply)
	}
	ticketCipher, err := auth.NewTicketCipher(edge.GetTicketKeys())
	testutil.RequireSuccess(t, err)
	ticket, err := ticketCipher.Open(result.Ticket)
	testutil.RequireSuccess(t, err)
	if ticket.Secret != result.Secret || ticket.Session != result.Session || ticket.Channel != "final" || !ticket.Address.IsLoopback() ||
		ticket.Candidates[0] != wire.ComputeEdgeID("edge-1") || ticket.Demand != 1e6 {
		t.Errorf("ticket %+v does not match reply %+v", ticket, result)
	}
	for name, isDown := range map[string]bool{"edge-1": false, "edge-2": true} {
		for _, acceptsEdgeState := range []bool{false, true} {
			request := wire.JoinRequest{Reason: wire.ReasonFailover, CurrentEdge: wire.ComputeEdgeID(name), AcceptsEdgeState: acceptsEdgeState}
			if result := exchangeJoin(t, target, target.GetTokenKeys()[0], request); result.IsEdgeDown != (isDown && acceptsEdgeState) {
				t.Errorf("%s with AcceptsEdgeState %t: IsEdgeDown is %t", name, acceptsEdgeState, result.IsEdgeDown)
			}
		}
	}

	if result := exchangeJoin(t, target, make([]byte, auth.MinKeyLength), wire.JoinRequest{}); result.Status != wire.JoinInvalidToken {
		t.Errorf("token with an unknown key: got %v", result.Status)
	}
	waitForStatus(t, deployment, target, "the counts", func(status *steering.Status) bool { return status.PlacementCount > 0 && status.DenialCount > 0 })
}

// The kernel's own choice of source is 127.0.0.1, which the viewer's connected socket discards.
func TestTicketOfAMoveKeepsTheJoinTimeOfItsSubject(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	ticketCipher := testutil.RequireValue(auth.NewTicketCipher(startReportingEdge(deployment, "edge-1", 0).GetTicketKeys()))
	waitForStatus(t, deployment, target, "an active edge", func(status *steering.Status) bool { return status.Edges[0].MeanDemand > 0 })
	limits := auth.Limits{MaxSessions: 1}
	previous := auth.Ticket{Subject: "owner", Channel: "final", IssuedAt: time.Now().Add(-10 * time.Second), PriorPlayTime: 20 * time.Second, Limits: limits}
	for subject, isContinued := range map[string]bool{"owner": true, "other": false} {
		request := wire.JoinRequest{Reason: wire.ReasonFailover, AddressProof: ticketCipher.Seal(nil, &previous)}
		result := exchangeJoinWithClaims(t, target, target.GetTokenKeys()[0], auth.Claims{Subject: subject, Limits: limits}, request)
		if actual := testutil.RequireValue(ticketCipher.Open(result.Ticket)).PriorPlayTime; (actual >= 30*time.Second) != isContinued {
			t.Errorf("the ticket of %s has the PriorPlayTime %v", subject, actual)
		}
	}
}

func TestWildcardListenerRepliesFromTheRequestedAddress(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(deployed *config.Config) {
		entry := &deployed.Regions[0].Steering[0]
		entry.ViewerAddress, entry.ViewerListenAddress = nodetest.FindWildcardAddress(t, entry.ViewerAddress)
	})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	if result := exchangeJoin(t, target, make([]byte, auth.MinKeyLength), wire.JoinRequest{}); result.Status != wire.JoinInvalidToken {
		t.Errorf("got %v, expected %v", result.Status, wire.JoinInvalidToken)
	}
}

func TestFullRegionRefusesAndThenSpills(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: 2, ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	home := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	startReportingEdge(deployment, "edge-1", edgeMaxViewers)
	var result auth.JoinResult
	testutil.WaitUntil(t, "a refusal", func() bool {
		result = exchangeJoin(t, home, home.GetTokenKeys()[0], wire.JoinRequest{})
		return result.Status == wire.JoinNoCapacity
	})
	if result.RetryAfter <= 0 || result.RetryAfter > 3*time.Second {
		t.Errorf("retry-after is %v, expected at most 3s", result.RetryAfter)
	}

	deployment.Start("steering-2", steering.Run).WaitUntilReady()
	startReportingEdge(deployment, "edge-2", 0)
	testutil.WaitUntil(t, "a ticket for the other region", func() bool {
		result = exchangeJoin(t, home, home.GetTokenKeys()[0], wire.JoinRequest{})
		return len(result.Candidates) > 0 && result.Candidates[0].ID == wire.ComputeEdgeID("edge-2")
	})
}

func TestStartingNodeLearnsLoadsFromItsSibling(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 2, EdgeCount: 1})
	hasViewers := func(status *steering.Status) bool { return status.Edges[0].ViewerCount == 30 }
	first := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	startReportingEdge(deployment, "edge-1", 30) // It reports to steering-1 only.
	waitForStatus(t, deployment, first, "the report", hasViewers)
	waitForStatus(t, deployment, deployment.Start("steering-2", steering.Run).WaitUntilReady(), "the summary", hasViewers)
}

func TestBadReportsAreRejected(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	const validReport = `{"name":"edge-9","address":"192.0.2.1:443","capacity":1,"max_viewers":1}`
	for _, test := range []struct {
		role     pki.Role
		body     string
		expected int
	}{
		{pki.RoleEdge, validReport, http.StatusOK},
		{pki.RoleShield, validReport, http.StatusForbidden},
		{pki.RoleEdge, strings.Replace(validReport, `"capacity":1`, `"capacity":0`, 1), http.StatusBadRequest},
		{pki.RoleEdge, "{", http.StatusBadRequest},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+target.GetNode().Address+loadreport.Path, strings.NewReader(test.body))
		testutil.RequireSuccess(t, err)
		response, err := deployment.NewClient(test.role).Do(request)
		testutil.RequireSuccess(t, err)
		testutil.RequireSuccess(t, response.Body.Close())
		if response.StatusCode != test.expected {
			t.Errorf("%+v: got status %d", test, response.StatusCode)
		}
	}
}
