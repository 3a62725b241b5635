package steering_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

func TestEdgeLearnsAnUnlistedEdgeOfAnotherRegionFromItsOwnSteering(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: 6, ShieldCount: 1, SteeringCount: 1})
	near, far := deployment.Start("steering-1", steering.Run).WaitUntilReady(), deployment.Start("steering-6", steering.Run).WaitUntilReady()
	client := deployment.NewClient(pki.RoleEdge)
	call := func(method, target string, body []byte) ([]byte, error) {
		request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+target, bytes.NewReader(body))
		return httpcall.FetchBody(client, request, 1<<20)
	}
	report := loadreport.Report{
		Name: "added", NodeAddress: "127.0.0.1:1", HTTPSHost: "127.0.0.1:2", Address: netip.MustParseAddrPort("127.0.0.1:2"), Capacity: 1e9, MaxViewers: 100,
	}
	formatID := func(name string) string { return hlsformat.FormatPathwayID(wire.ComputeEdgeID(name)) }
	for path, expected := range map[string][]loadreport.Peer{
		loadreport.LookupPath + formatID("added"):  {report.GetPeer(far.Region)},
		loadreport.PeersPath + formatID("own"):     {report.GetPeer(far.Region)},
		loadreport.LookupPath + formatID("absent"): nil,
	} {
		testutil.RequireSuccess(t, wait.PollUntilSuccess(t.Context(), 50*time.Millisecond, time.Minute, func() error {
			report.Uptime += time.Second
			body, _ := json.Marshal(report)
			if _, err := call(http.MethodPost, far.GetNode().Address+loadreport.Path, body); err != nil {
				return err
			}
			actual, err := call(http.MethodGet, near.GetNode().Address+path, nil)
			if expectedText, _ := json.Marshal(expected); err == nil && !bytes.Equal(bytes.TrimSpace(actual), expectedText) {
				return fmt.Errorf("%s is %s, expected %s", path, actual, expectedText)
			}
			return err
		}))
	}
}
