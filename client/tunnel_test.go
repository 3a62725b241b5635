package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
)

// After a change of network, a TCP connection accepts writes for minutes and delivers nothing.
func TestSilentTunnelIsReplaced(t *testing.T) {
	t.Parallel()
	var tunnelCount atomic.Int32
	server := httptest.NewTLSServer(tunnel.NewHandler(time.Hour, func(_ *http.Request, connection *tunnel.Conn) {
		tunnelCount.Add(1)
		buffer := make([]byte, tunnel.MaxDatagramLength)
		for err := error(nil); err == nil; {
			_, err = connection.Receive(buffer)
		}
	}))
	defer server.Close()
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	token, err := auth.MintToken(make([]byte, auth.MinKeyLength), auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{"final"}, ExpiresAt: time.Now().Add(time.Hour),
	})
	if err != nil {
		t.Fatal(err)
	}
	stream, err := OpenStream(t.Context(), Options{
		Token: token, Channel: "final", Regions: []Region{{Steering: []string{server.Listener.Addr().String()}}},
		Transport: TransportHTTPS, TLSConfig: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	testutil.WaitUntil(t, "the client opens a second tunnel", func() bool { return tunnelCount.Load() >= 2 })
}

func TestTunnelUsesTheCurrentAuthorities(t *testing.T) {
	cluster := startCluster(t)
	current, loadCount := cluster.options.TLSConfig, new(atomic.Int32)
	cluster.options.Transport, cluster.options.TLSConfig = TransportHTTPS, &tls.Config{RootCAs: x509.NewCertPool()}
	cluster.options.LoadTLSConfig = func() (*tls.Config, error) {
		if loadCount.Add(1) == 1 {
			return nil, os.ErrNotExist
		}
		return current, nil
	}
	cluster.openViewer(passAll).readSegments(2)
}

func TestRefusalOfAChannelWithoutSegmentsSaysSo(t *testing.T) {
	cluster := startCluster(t)
	cluster.options.Channel, cluster.options.ReplayOffset = "later", 0
	cluster.options.Token = testutil.RequireValue(auth.MintToken(cluster.tokenKey, auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{"later"}, ExpiresAt: time.Now().Add(time.Hour),
	}))
	viewer := cluster.openViewer(passAll)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for {
		event, err := viewer.ReadEvent(ctx)
		testutil.RequireSuccess(t, err)
		if refusal, _ := event.(RetryAfter); refusal.IsChannelUnknown {
			return
		}
	}
}
