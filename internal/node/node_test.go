package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var layout = nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1}

func TestMain(m *testing.M) {
	testutil.InstallTestResolver()
	goleak.VerifyTestMain(m)
}

func registerNothing(*node.Environment) {}

// sendRequest returns status 0 and the error's text if there is no response.
func sendRequest(client *http.Client, method string, server *nodetest.Node, path string) (int, string) {
	request, err := http.NewRequest(method, "https://"+server.GetNode().Address+path, nil)
	if err != nil {
		return 0, err.Error()
	}
	return testutil.SendRequest(client, request)
}

func TestHandlerAcceptsOnlyItsRoles(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	shield := deployment.StartHandlers("shield-1", func(env *node.Environment) {
		env.Handle("GET /role", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, string(node.GetPeerRole(request)))
		}), pki.RoleEdge)
	})
	for _, role := range pki.ListRoles() {
		status, body := sendRequest(deployment.NewClient(role), http.MethodGet, shield, "/role")
		if role == pki.RoleEdge && body != "edge" || role != pki.RoleEdge && status != http.StatusForbidden {
			t.Errorf("role %s got %d %q", role, status, body)
		}
	}
}

func TestListenerRefusesInvalidCertificates(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	shield := deployment.StartHandlers("shield-1", registerNothing)
	admin, err := deployment.Secrets.ReadIdentity(pki.RoleAdmin)
	testutil.RequireSuccess(t, err)
	foreignAdmin, err := nodetest.NewDeployment(t, layout).Secrets.ReadIdentity(pki.RoleAdmin)
	testutil.RequireSuccess(t, err)
	viewerCertificate, err := deployment.Secrets.ReadViewerCertificate()
	testutil.RequireSuccess(t, err)
	wrongKey := admin.Certificate
	wrongKey.PrivateKey = foreignAdmin.Certificate.PrivateKey

	for name, certificate := range map[string]tls.Certificate{
		"valid": admin.Certificate, "missing": {}, "other authority": foreignAdmin.Certificate,
		"wrong private key": wrongKey, "viewer listener": *viewerCertificate,
		"expired": nodetest.IssueCertificate(t, deployment.Secrets, pki.RoleAdmin, time.Now().AddDate(-3, 0, 0)),
	} {
		client := nodetest.NewClientWithCertificate(admin, certificate)
		if status, body := sendRequest(client, http.MethodGet, shield, node.HealthPath); (status != 0) != (name == "valid") {
			t.Errorf("%s certificate got %d %q", name, status, body)
		}
	}
}

func TestClientRefusesAServerWithAnotherRole(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	edge := deployment.StartHandlers("edge-1", registerNothing)
	deployment.Config.Origins[0].Address = edge.GetNode().Address
	status, body := sendRequest(deployment.NewClient(pki.RolePublisher), http.MethodGet, edge, node.HealthPath)
	if status != 0 || !strings.Contains(body, "not origin.spillway.internal") {
		t.Errorf("an edge at the address of an origin answered: %d %q", status, body)
	}
}

func TestReadinessAndUnknownPaths(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	client := deployment.NewClient(pki.RoleMonitor)
	origin := deployment.Start("origin-1", func(ctx context.Context, _ *node.Environment) error {
		<-ctx.Done()
		return nil
	})
	for _, phase := range []struct {
		isReady                        bool
		readinessStatus, unknownStatus int
	}{{false, 503, 503}, {true, 200, 404}, {false, 503, 404}} {
		origin.SetReady(phase.isReady)
		for path, expected := range map[string]int{node.HealthPath: 200, node.ReadinessPath: phase.readinessStatus, "/x": phase.unknownStatus} {
			if status, _ := sendRequest(client, http.MethodGet, origin, path); status != expected {
				t.Errorf("phase %+v: expected %d for %s, got %d", phase, expected, path, status)
			}
		}
	}
}

func TestReloadAppliesValidFilesAndKeepsThePreviousOnesOtherwise(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	admin := deployment.NewClient(pki.RoleAdmin)
	reloadedConfigs := make(chan *config.Config, 3)
	edge := deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.OnReload(func(reloaded *config.Config) { reloadedConfigs <- reloaded })
	})
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Edges[0].MaxViewers = 7 })
	testutil.RequireSuccess(t, deployment.Secrets.Rotate(secrets.KindTicket, secrets.StepAdd, nil))
	if status, body := sendRequest(admin, http.MethodPost, edge, node.ReloadPath); status != http.StatusNoContent {
		t.Fatalf("reload failed: %d %s", status, body)
	}

	deployment.UpdateConfig(func(c *config.Config) {
		c.Regions[0].Edges[0].MaxViewers = 8
		c.Regions[0].Edges[0].ViewerAddress = "127.0.0.1:1"
	})
	if _, body := sendRequest(admin, http.MethodPost, edge, node.ReloadPath); !strings.Contains(body, "viewer_address requires a restart") {
		t.Errorf("unexpected response %q", body)
	}
	testutil.RequireSuccess(t, os.WriteFile(deployment.ConfigPath, []byte("log_levl: debug"), 0o600))
	for _, path := range []string{node.ReloadPath, node.StopPath} {
		if _, body := sendRequest(admin, http.MethodPost, edge, path); !strings.Contains(body, "line 1: log_levl") {
			t.Errorf("unexpected response %q from %s", body, path)
		}
	}

	if len(reloadedConfigs) != 1 || edge.GetNode().MaxViewers != 7 || len(edge.GetTicketKeys()) != 2 || edge.GetTokenKeys() != nil {
		t.Errorf("got %d callbacks, node %+v, ticket keys %v and token keys %v",
			len(reloadedConfigs), edge.GetNode(), edge.GetTicketKeys(), edge.GetTokenKeys())
	}
	if _, body := sendRequest(admin, http.MethodGet, edge, node.MetricsPath); !strings.Contains(body, "spillway_node_last_reload_failed 1") {
		t.Error("the metrics do not show the failed reload")
	}
}

func TestClientFollowsARotationOfTheAuthority(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	origin, publisher := deployment.StartHandlers("origin-1", registerNothing), deployment.NewClient(pki.RolePublisher)
	canConnect := func() bool {
		defer publisher.CloseIdleConnections()
		status, _ := sendRequest(publisher, http.MethodGet, origin, node.HealthPath)
		return status == http.StatusOK
	}
	for _, step := range []secrets.Step{secrets.StepAdd, secrets.StepPromote, secrets.StepRetire} {
		testutil.RequireSuccess(t, deployment.Secrets.Rotate(secrets.KindAuthority, step, nil))
		testutil.RequireSuccess(t, origin.Reload())
		testutil.WaitUntil(t, "the publisher connects after step "+string(step), canConnect)
	}
}

func TestListenerStaysOpenWhileTheNodeDrains(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	admin := deployment.NewClient(pki.RoleAdmin)
	draining, drained := make(chan struct{}), make(chan struct{})
	defer close(drained)
	edge := deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		env.SetStatusSource(func() any { return map[string]int{"viewer_count": 3} })
		<-ctx.Done()
		close(draining)
		<-drained
		return nil
	})
	if status, body := sendRequest(admin, http.MethodPost, edge, node.StopPath); status != http.StatusAccepted {
		t.Errorf("stop failed: %d %s", status, body)
		return
	}
	<-draining
	if _, body := sendRequest(admin, http.MethodGet, edge, node.StatusPath); !strings.Contains(body, `"details":{"viewer_count":3}`) {
		t.Errorf("unexpected status %s", body)
	}
}

// BenchmarkSegmentTransfer compares the node client with HTTP/2 for 2 MB responses. See journal/node-transport.md.
func BenchmarkSegmentTransfer(b *testing.B) {
	segment := bytes.Repeat([]byte{1}, 2_000_000)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "2000000")
		_, _ = writer.Write(segment)
	})
	measure := func(b *testing.B, client *http.Client, url string) {
		buffer := make([]byte, len(segment))
		b.SetBytes(int64(len(segment)))
		for b.Loop() {
			response, err := client.Get(url)
			testutil.RequireSuccess(b, err)
			_, err = io.ReadFull(response.Body, buffer)
			testutil.RequireSuccess(b, err)
			response.Body.Close()
		}
	}
	b.Run("node", func(b *testing.B) {
		deployment := nodetest.NewDeployment(b, layout)
		shield := deployment.StartHandlers("shield-1", func(env *node.Environment) { env.Handle("/", handler, pki.RoleEdge) })
		measure(b, deployment.NewClient(pki.RoleEdge), "https://"+shield.GetNode().Address)
	})
	b.Run("http2", func(b *testing.B) {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = true
		server.StartTLS()
		defer server.Close()
		measure(b, server.Client(), server.URL)
	})
}

func TestHealthCheckWithOPTIONSGetsTheReadiness(t *testing.T) {
	deployment := nodetest.NewDeployment(t, layout)
	target, monitor := deployment.StartHandlers("origin-1", registerNothing), deployment.NewClient(pki.RoleMonitor)
	for isReady, expected := range map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable} {
		target.SetReady(isReady)
		if status, _ := sendRequest(monitor, http.MethodOptions, target, node.ReadinessPath); status != expected {
			t.Errorf("got status %d, expected %d", status, expected)
		}
	}
}
