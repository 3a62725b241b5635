package exchange

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

func TestFollowResumesAfterLostConnection(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{})
	address := netip.MustParseAddrPort(deployment.Config.Origins[0].Address)
	identity, err := deployment.Secrets.ReadIdentity(pki.RoleOrigin)
	if err != nil {
		t.Fatal(err)
	}
	var numbers Log[int]
	startServer := func() *Server {
		server, err := Listen(t.Context(), address, identity)
		if err != nil {
			t.Fatal(err)
		}
		PublishLog(server, "numbers", &numbers)
		t.Cleanup(server.Close)
		return server
	}
	numbers.Append(1)
	firstServer := startServer()
	var received []int
	err = Follow(t.Context(), deployment.NewClient(pki.RoleAdmin), address, "numbers", func(number int) {
		if received = append(received, number); number == 1 {
			firstServer.server.Close()
			numbers.Append(2)
			startServer()
		} else {
			numbers.Close()
		}
	})
	if err != nil || !slices.Equal(received, []int{1, 2}) {
		t.Errorf("received %v with error %v, expected [1 2]", received, err)
	}
}
