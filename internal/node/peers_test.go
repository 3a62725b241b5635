package node_test

import (
	"io"
	"testing"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRoundTripProbeDoesNotReachTheProcess(t *testing.T) {
	t.Parallel()
	var network node.SystemNetwork
	listener, err := network.Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireSuccess(t, err)
	defer listener.Close()
	if rtt, err := node.MeasureRoundTrip(t.Context(), network, listener.Addr().String()); rtt <= 0 || err != nil {
		t.Fatalf("got %v and the error %v, expected a positive RTT", rtt, err)
	}
	client, err := network.DialContext(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireSuccess(t, err)
	_, err = io.WriteString(client, "request")
	testutil.RequireSuccess(t, err)
	client.Close()
	accepted, err := listener.Accept()
	testutil.RequireSuccess(t, err)
	defer accepted.Close()
	if data, err := io.ReadAll(accepted); string(data) != "request" {
		t.Errorf("the first accepted connection has %q and the error %v, expected the request", data, err)
	}
}
