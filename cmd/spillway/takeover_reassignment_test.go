package main

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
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
	replyCount := d.watchHolders()
	first, second := &d.config.Regions[0].Edges[0], &d.config.Regions[0].Edges[1]
	first.ViewerAddress, second.ViewerAddress = second.ViewerAddress, first.ViewerAddress
	first.ServiceAddresses, second.ServiceAddresses = second.ServiceAddresses, first.ServiceAddresses
	testutil.RequireSuccess(t, config.Write(d.getPath("spillway.yaml"), d.config))
	d.runInside(d.router, "reload")
	for number, addresses := range [][]netip.Addr{first.ServiceAddresses, second.ServiceAddresses} {
		d.signalNode(fmt.Sprint("edge-", number+1), syscall.SIGKILL)
		for _, address := range addresses {
			testutil.WaitUntil(t, fmt.Sprint("machine ", number+1, " holds ", address), func() bool { return d.isHolder(number+1, address) })
		}
	}
	d.waitUntilReady()
	if address := first.ServiceAddresses[0]; replyCount.Load() == 0 {
		t.Errorf("no machine has answered for %s", address)
	}
}

func TestTakeoverContinuesAfterTheRestartOfAVotingMachine(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	viewers := d.startViewers(2, "edge-1")
	d.supervisors[1].Kill()
	d.waitForReloads(viewers)
	// The voter that does not hold the address is the one without a claim to inherit.
	address, voter := d.config.Regions[0].Edges[0].ServiceAddresses[0], 2
	if d.isHolder(voter, address) {
		voter = 3
	}
	d.supervisors[voter].Kill()
	testutil.WaitUntil(t, "the last machine has released the address", func() bool { return !d.isHolder(5-voter, address) })
	d.startMachine(voter)
	d.waitForReloads(viewers)
}

func TestDrainedEdgeHandsItsViewersOverWithoutARefusal(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	viewers := d.startViewers(4, "edge-1")
	if output, exitCode := d.runInside(d.router, "drain", "edge-1"); exitCode != exitSuccess {
		d.requireUnlessStarved(errors.New(output))
	}
	d.requireUnlessStarved(errors.Join(slices.DeleteFunc(d.waitForReloads(viewers), func(err error) bool { return !strings.Contains(err.Error(), "draining") })...))
	testutil.RequireSuccess(t, d.waitForViewerCount(len(viewers), "edge-2", "edge-3"))
}

func TestClusterStopsWhileItServesAnAddressThatAnotherHolds(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	d.supervisors[1].Kill()
	address := d.config.Regions[0].Steering[0].ServiceAddresses[0]
	d.joinViewer(0, "steering-1")
	server := 2
	if d.isHolder(server, address) {
		server = 3
	}
	testutil.RequireSuccess(t, d.supervisors[server].Stop(time.Minute))
}
