package node_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func getViewerIP(deployment *nodetest.Deployment) net.IP {
	return netip.MustParseAddrPort(deployment.Config.Regions[0].Edges[0].ViewerAddress).Addr().AsSlice()
}

func TestReloadChecksTheIssuersOfTheViewerCertificate(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
	target, admin := deployment.StartHandlers("edge-1", registerNothing), deployment.NewClient(pki.RoleAdmin)
	root := testutil.IssueCertificate("root", nil, nil, 9*time.Hour)
	intermediate := testutil.IssueCertificate("intermediate", root, nil, time.Hour)
	leaf := testutil.IssueCertificate("leaf", intermediate, nil, 2*time.Hour, getViewerIP(deployment))
	installChain := func(chain ...*testutil.Certificate) error {
		testutil.WriteChain(t, filepath.Join(string(deployment.Secrets), "viewer"), chain...)
		return target.Reload()
	}
	if err := installChain(leaf, testutil.IssueCertificate("intermediate", root, intermediate.Key, -time.Hour)); err == nil || !strings.Contains(err.Error(), "CN=intermediate") {
		t.Errorf("got error %v, expected one that names the expired intermediate", err)
	}
	testutil.RequireSuccess(t, installChain(leaf))
	if _, body := sendRequest(admin, http.MethodGet, target, node.StatusPath); !strings.Contains(body, "lacks the certificate of its issuer") {
		t.Errorf("the status has no warning of the missing intermediate: %s", body)
	}
	testutil.RequireSuccess(t, installChain(leaf, intermediate))
	line := fmt.Sprintf("viewer_certificate_expiry_timestamp_seconds %g\n", float64(intermediate.NotAfter.Unix()))
	if _, body := sendRequest(admin, http.MethodGet, target, node.MetricsPath); !strings.Contains(body, line) {
		t.Errorf("the metrics lack the expiry of the intermediate, %q", line)
	}
}

func TestRSACertificateIsForClientsWithoutECDSA(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
	certificate := testutil.IssueCertificate("rsa", nil, testutil.RequireValue(rsa.GenerateKey(rand.Reader, 2048)), time.Hour, getViewerIP(deployment))
	testutil.WriteChain(t, filepath.Join(string(deployment.Secrets), "viewer-rsa"), certificate)
	exportDirectory := t.TempDir()
	testutil.RequireSuccess(t, deployment.Secrets.Export(secrets.Directory(exportDirectory), []pki.Role{pki.RoleEdge}))
	deployment.UpdateConfig(func(c *config.Config) { c.SecretsDirectory = exportDirectory })
	server := httptest.NewUnstartedServer(nil)
	server.Listener = tls.NewListener(server.Listener, deployment.NewEnvironment("edge-1").NewViewerTLSConfig())
	server.Start()
	defer server.Close()
	for expected, clientConfig := range map[x509.PublicKeyAlgorithm]*tls.Config{
		x509.ECDSA: {InsecureSkipVerify: true},
		x509.RSA:   {InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256}},
	} {
		connection, err := tls.Dial("tcp", server.Listener.Addr().String(), clientConfig)
		testutil.RequireSuccess(t, err)
		if actual := connection.ConnectionState().PeerCertificates[0].PublicKeyAlgorithm; actual != expected {
			t.Errorf("got a certificate with %s, expected %s", actual, expected)
		}
		_ = connection.Close()
	}
}
