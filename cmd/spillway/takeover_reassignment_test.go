package main

import (
	"fmt"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// isHolder reports whether the machine with a number has address on an Ethernet interface.
func (d *linkDeployment) isHolder(number int, address netip.Addr) bool {
	var links []dataplane.Link
	testutil.RequireSuccess(d.t, d.machines[number].CallInside(func() (err error) {
		links, err = dataplane.ListLinks()
		return err
	}))
	return slices.ContainsFunc(links, func(link dataplane.Link) bool {
		return slices.Contains(link.Subnets, netip.PrefixFrom(address, address.BitLen()))
	})
}

func TestServiceAddressThatMovesToAnotherNodeHasOneHolder(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	first, second := &d.config.Regions[0].Edges[0], &d.config.Regions[0].Edges[1]
	first.ViewerAddress, second.ViewerAddress = second.ViewerAddress, first.ViewerAddress
	first.ServiceAddresses, second.ServiceAddresses = second.ServiceAddresses, first.ServiceAddresses
	testutil.RequireSuccess(t, config.Write(d.getPath("spillway.yaml"), d.config))
	d.runInside(d.router, "reload")
	d.signalNode("edge-1", syscall.SIGKILL)
	address := first.ServiceAddresses[0]
	testutil.ExpectFailure(t, "reassigned-address-has-two-holders", "both hold", func() error {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			if d.isHolder(2, address) && (d.isHolder(1, address) || d.isHolder(3, address)) {
				return fmt.Errorf("machine 2 and another both hold %s", address)
			}
		}
		return nil
	})
}
