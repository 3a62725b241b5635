package steering

import (
	"crypto/tls"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func TestTunnelWithATokenOutlastsThoseWithoutOne(t *testing.T) {
	const maxConnectionCount = 8
	s, credential := newServerWithOneEdge(t, 0)
	listener := testutil.RequireValue(viewerhttp.Listen(t.Context(), "127.0.0.1:0", s.env.Logger))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		options := viewerhttp.Options{TLSConfig: s.env.NewViewerTLSConfig(), GetMaxConnectionCount: func() int { return maxConnectionCount }, Logger: s.env.Logger}
		if err := viewerhttp.Serve(t.Context(), listener, tunnel.NewHandler(time.Minute, s.serveTunnel), options); err != nil {
			t.Error(err)
		}
	})
	client := tunnel.NewClient(&tls.Config{InsecureSkipVerify: true})
	dialTunnel := func() *tunnel.Conn {
		connection := testutil.RequireValue(tunnel.Dial(t.Context(), client, listener.Addr().String()))
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	viewer, join := dialTunnel(), testutil.RequireValue(auth.NewJoin(credential, wire.JoinRequest{Session: 1, Channel: "final"}))
	for _, anonymousCount := range []int{0, 2 * maxConnectionCount} {
		for range anonymousCount {
			dialTunnel()
		}
		testutil.RequireSuccess(t, viewer.Send(join.AppendCopy(nil, 0, 0)))
		if _, err := viewer.Receive(make([]byte, wire.MaxDatagramSize)); err != nil {
			t.Fatalf("no reply after %d tunnels without a token: %v", anonymousCount, err)
		}
	}
}
