package steering

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// newServerWithOneEdge returns a server whose edge has viewerCount of 10 viewers, and a viewer's credential.
func newServerWithOneEdge(t *testing.T, viewerCount int) (*server, *auth.Credential) {
	env := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1}).NewEnvironment("steering-1")
	now := time.Now()
	s := &server{env: env, startTime: now, mediaBudget: pacing.NewPacer(1), relay: relay.NewOverShields(env), placer: placement.NewPlacer(placement.Settings{}, 1)}
	s.registerRights()
	testutil.RequireSuccess(t, s.applyConfig(env.GetConfig()))
	address := netip.MustParseAddrPort("127.0.0.1:443")
	testutil.RequireValue(s.placer.HandleReport(0, &loadreport.Report{Name: "edge-1", Address: address, Capacity: 1e9, ViewerCount: viewerCount, MaxViewers: 10}))
	token := testutil.RequireValue(auth.MintToken(env.GetTokenKeys()[0], auth.Claims{Audience: auth.AudienceUDP, Channels: []string{"final"}, ExpiresAt: now.Add(time.Hour)}))
	return s, testutil.RequireValue(auth.ParseCredential(token))
}

func TestCopiesOfARefusedRequestCountOnce(t *testing.T) {
	const requestCount, copyCount = 20, 3
	s, credential := newServerWithOneEdge(t, 10)
	now, handler := s.startTime, joinHandler{server: s}
	for session := range wire.SessionID(requestCount) {
		join := testutil.RequireValue(auth.NewJoin(credential, wire.JoinRequest{Session: 1 + session, Channel: "final"}))
		for range copyCount {
			handler.handleDatagram(now, netip.MustParseAddr("127.0.0.1"), join.AppendCopy(nil, 0, 0), false)
		}
	}
	if sum := qoe.SumGroups(s.joins.ListCumulative(0)); sum.RefusalCount != requestCount {
		t.Errorf("counted %d refusals, expected %d", sum.RefusalCount, requestCount)
	}
}

func TestViewerWithATicketForUnreachableEdgesCountsAsDetached(t *testing.T) {
	for _, test := range []struct {
		isReachable        bool
		reason             wire.JoinReason
		waitTime, expected time.Duration
	}{
		{false, wire.ReasonFailover, 20 * time.Second, 2880 * time.Millisecond},
		{false, wire.ReasonFailover, 0, 0},
		{false, wire.ReasonJoin, 20 * time.Second, 0},
		{true, wire.ReasonFailover, 20 * time.Second, 0},
	} {
		s, credential := newServerWithOneEdge(t, 0)
		s.placer.HandleProbe(time.Minute, "edge-1", test.isReachable)
		handler := joinHandler{server: s}
		join := testutil.RequireValue(auth.NewJoin(credential, wire.JoinRequest{Session: 1, Channel: "final", Reason: test.reason, WaitTime: test.waitTime}))
		for range 3 {
			handler.handleDatagram(s.startTime.Add(time.Minute), netip.MustParseAddr("127.0.0.1"), join.AppendCopy(nil, 0, 0), false)
		}
		if sum := qoe.SumGroups(s.joins.ListCumulative(time.Minute)); sum.DetachedMilliseconds != test.expected.Milliseconds() || sum.RefusalCount > 0 {
			t.Errorf("%+v: counted %d ms without an edge and %d refusals", test, sum.DetachedMilliseconds, sum.RefusalCount)
		}
	}
}
