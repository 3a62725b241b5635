package steering

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestProbeErrorOmitsTheSignedURL(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := sendProbe(ctx, new(http.Client), &overflow.CDN{Address: "127.0.0.1:0"}); err == nil || strings.Contains(err.Error(), "/hls/") {
		t.Errorf("got error %v, expected one without the URL", err)
	}
}

func TestProbeFollowsARotationOfTheAuthority(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	var certificate atomic.Pointer[tls.Certificate]
	certificate.Store(testutil.RequireValue(deployment.Secrets.ReadViewerCertificate()))
	cdn := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Connection", "close") }))
	cdn.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{Certificates: []tls.Certificate{*certificate.Load()}}, nil
	}}
	cdn.StartTLS()
	t.Cleanup(cdn.Close)
	s := startProbes(t, deployment, cdn.Listener)
	isWorking := func() bool { return len(s.listWorkingCDNs()) == 1 }
	testutil.WaitUntil(t, "a probe succeeds", isWorking)
	for _, step := range []secrets.Step{secrets.StepAdd, secrets.StepPromote, secrets.StepRetire} {
		testutil.RequireSuccess(t, deployment.Secrets.Rotate(secrets.KindAuthority, step, []string{"127.0.0.1"}))
	}
	certificate.Store(testutil.RequireValue(deployment.Secrets.ReadViewerCertificate()))
	testutil.RequireSuccess(t, deployment.Secrets.RenewCertificates(s.env.GetConfig().ListViewerHosts()))
	testutil.WaitUntil(t, "a probe fails with the previous authority", func() bool { return !isWorking() })
	testutil.RequireSuccess(t, s.env.Reload())
	testutil.WaitUntil(t, "a probe succeeds after the rotation", isWorking)
}

func TestProbeOfASilentCDNLeavesNoConnection(t *testing.T) {
	t.Parallel()
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	startProbes(t, nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1}), listener)
	connection := testutil.RequireValue(listener.Accept())
	defer connection.Close()
	testutil.RequireSuccess(t, connection.SetReadDeadline(time.Now().Add(30*time.Second)))
	if _, err := io.Copy(io.Discard, connection); os.IsTimeout(err) {
		t.Error("steering still waits for the TLS handshake of a failed probe")
	}
}

func startProbes(t *testing.T, deployment *nodetest.Deployment, cdn net.Listener) *server {
	for _, name := range []string{secrets.CDNSigningKeyFileName, secrets.CDNPullKeyFileName} {
		testutil.RequireSuccess(t, os.WriteFile(filepath.Join(string(deployment.Secrets), name), []byte(strings.Repeat("a", 64)), 0o600))
	}
	deployment.UpdateConfig(func(c *config.Config) { c.Overflow.Address = cdn.Addr().String() })
	s := &server{env: deployment.NewEnvironment("steering-1")}
	var group sync.WaitGroup
	group.Go(func() { s.probeCDNs(t.Context()) })
	t.Cleanup(group.Wait)
	return s
}
