package edge

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReloadRaisesTheConnectionLimit(t *testing.T) {
	e := startEdge(t, `{}`)
	setMaxViewers := func(count int) {
		e.deployment.UpdateConfig(func(deployed *config.Config) { deployed.Regions[0].Edges[0].MaxViewers = count })
	}
	e.Stop()
	setMaxViewers(1)
	e.Node = e.deployment.Start("edge-1", Run).WaitUntilReady()
	setMaxViewers(1000)
	testutil.RequireSuccess(t, e.Reload())

	address := e.GetNode().ViewerAddress
	tlsConfig := &tls.Config{RootCAs: testutil.RequireValue(e.deployment.Secrets.ReadViewerAuthorities())}
	tlsConfig.ServerName, _, _ = net.SplitHostPort(address)
	var connections []net.Conn
	for range spareConnectionCount + 2*connectionsPerViewer {
		connection := testutil.RequireValue(new(net.Dialer).DialContext(t.Context(), "tcp", address))
		defer connection.Close()
		connections = append(connections, connection)
	}
	// The answer on the newest connection shows that the edge has accepted all.
	for _, index := range []int{len(connections) - 1, 0} {
		if err := tls.Client(connections[index], tlsConfig).HandshakeContext(t.Context()); err != nil {
			t.Errorf("connection %d of %d: %v", index, len(connections), err)
		}
	}
}
