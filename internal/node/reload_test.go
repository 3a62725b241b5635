package node_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReloadDuringTheStartReachesLaterCallbacks(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{EdgeCount: 1})
	env := deployment.NewEnvironment("edge-1")
	applied := env.GetConfig()
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Edges[0].MaxViewers = 7 })
	testutil.RequireSuccess(t, env.Reload())
	env.OnReload(func(reloaded *config.Config) { applied = reloaded })
	if maxViewers := applied.Regions[0].Edges[0].MaxViewers; maxViewers != 7 {
		t.Errorf("max_viewers is %d after a confirmed reload, expected 7", maxViewers)
	}
}

func TestReloadAndStopRefuseAChangeThatBreaksTheNode(t *testing.T) {
	for _, test := range []struct {
		nodeName, expected string
		modify             func(*config.Config)
	}{
		{"edge-1", "no region has a shield", func(c *config.Config) { c.Regions[0].Shields = nil }},
		{"origin-1", "restore the order", func(c *config.Config) { slices.Reverse(c.Origins) }},
		{"origin-2", "restore the order", func(c *config.Config) { slices.Reverse(c.Origins) }},
	} {
		deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
		target, admin := deployment.StartHandlers(test.nodeName, registerNothing), deployment.NewClient(pki.RoleAdmin)
		deployment.UpdateConfig(test.modify)
		for _, path := range []string{node.ReloadPath, node.StopPath} {
			if status, body := sendRequest(admin, http.MethodPost, target, path); status != http.StatusUnprocessableEntity || !strings.Contains(body, test.expected) {
				t.Errorf("%s of %s: got status %d and %q, expected a refusal with %q", path, test.nodeName, status, body, test.expected)
			}
		}
	}
}

func TestStopRequiresTheNamesThatTheNextStartResolves(t *testing.T) {
	const unknownAddress = "unknown.test:443"
	knownAddress := testutil.FormatDualStackName(netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()) + ":443"
	for index, test := range []struct {
		nodeName       string
		expectedStatus int
		modify         func(*config.Region)
	}{
		{"edge-1", http.StatusAccepted, func(r *config.Region) { r.Edges[0].ViewerAddress = knownAddress }},
		{"edge-1", http.StatusUnprocessableEntity, func(r *config.Region) {
			r.Edges[0].ViewerAddress, r.Edges[0].ViewerListenAddress = unknownAddress, ":443"
		}},
		{"steering-1", http.StatusUnprocessableEntity, func(r *config.Region) { r.Steering[0].ViewerAddress = unknownAddress }},
		{"steering-1", http.StatusAccepted, func(r *config.Region) {
			r.Steering[0].ViewerAddress, r.Steering[0].ViewerListenAddress = unknownAddress, ":443"
		}},
		{"shield-1", http.StatusUnprocessableEntity, func(r *config.Region) { r.Shields[0].Address = unknownAddress }},
	} {
		deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
		target, admin := deployment.StartHandlers(test.nodeName, registerNothing), deployment.NewClient(pki.RoleAdmin)
		deployment.UpdateConfig(func(c *config.Config) { test.modify(&c.Regions[0]) })
		testutil.RequireSuccess(t, deployment.Secrets.RenewCertificates(deployment.Config.ListViewerHosts()))
		status, body := sendRequest(admin, http.MethodPost, target, node.StopPath)
		if status != test.expectedStatus || status != http.StatusAccepted && !strings.Contains(body, "lookup unknown.test") {
			t.Errorf("case %d: got status %d and %q, expected status %d", index, status, body, test.expectedStatus)
		}
	}
}

func TestStopRefusesAViewerCertificateForAnotherHost(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
	target, admin := deployment.StartHandlers("edge-1", registerNothing), deployment.NewClient(pki.RoleAdmin)
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Edges[0].ViewerAddress = "192.0.2.1:443" })
	if status, body := sendRequest(admin, http.MethodPost, target, node.StopPath); status != http.StatusUnprocessableEntity || !strings.Contains(body, "does not cover") {
		t.Errorf("got status %d and %q, expected a refusal that names the certificate", status, body)
	}
}

func TestMetricsHaveTheExpiryOfTheViewerCertificate(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
	expiry := testutil.RequireValue(deployment.Secrets.ReadViewerCertificate()).Leaf.NotAfter.Unix()
	line := fmt.Sprintf("spillway_node_viewer_certificate_expiry_timestamp_seconds %g\n", float64(expiry))
	for name, isExpected := range map[string]bool{"edge-1": true, "shield-1": false} {
		status, body := sendRequest(deployment.NewClient(pki.RoleMonitor), http.MethodGet, deployment.StartHandlers(name, registerNothing), "/metrics")
		if status != http.StatusOK || strings.Contains(body, line) != isExpected {
			t.Errorf("%s answered with status %d, expected 200 and the line %q: %v", name, status, line, isExpected)
		}
	}
}
