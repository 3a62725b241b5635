package cluster

import (
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestLinkCanBeCreatedAgainWhileAMachineOfTheLastRunLingers(t *testing.T) {
	router, err := lan.NewNamespace()
	if err != nil {
		testutil.SkipOutsideCI(t, "cannot create a network namespace: "+err.Error())
	}
	defer router.Close()
	const bridgeName = bridgePrefix + "0"
	for range 2 {
		testutil.RequireSuccess(t, router.CallInside(func() error {
			deleteBridge(bridgeName)
			return nil
		}))
		network := testutil.RequireValue(lan.NewNetwork(router, bridgeName, netip.MustParsePrefix("198.18.0.1/24")))
		defer network.Close()
		_, err := network.AddMachine(netip.MustParsePrefix("198.18.0.2/24"))
		testutil.RequireSuccess(t, err)
	}
}
