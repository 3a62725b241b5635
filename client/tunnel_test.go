package client

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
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
