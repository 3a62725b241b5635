package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func (d *linkDeployment) waitForHolder(address netip.Addr, numbers ...int) {
	d.t.Helper()
	testutil.WaitUntil(d.t, fmt.Sprint("one of the machines ", numbers, " holds ", address), func() bool {
		return slices.ContainsFunc(numbers, func(number int) bool { return d.isHolder(number, address) })
	})
}

func (d *linkDeployment) waitForStatus(expected string) {
	d.t.Helper()
	testutil.WaitUntil(d.t, "the status has "+expected, func() bool {
		output, _ := d.runInside(d.router, "status")
		return strings.Contains(output, expected)
	})
}

func TestSupervisorRepairsWhatOtherProgramsChange(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	addresses, machine := d.config.Regions[0].Edges[0].ServiceAddresses, d.machines[1]
	changeInterface := func(change func(netlink.Link) error) {
		testutil.RequireSuccess(t, machine.CallInside(func() error { return change(testutil.RequireValue(netlink.LinkByName(lan.InterfaceName))) }))
	}
	for _, address := range addresses {
		testutil.WaitUntil(t, fmt.Sprint(address, " is deleted"), func() (isDeleted bool) {
			changeInterface(func(device netlink.Link) error {
				isDeleted = netlink.AddrDel(device, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice())}) == nil
				return nil
			})
			return isDeleted
		})
		d.waitForHolder(address, 1)
	}

	changeInterface(netlink.LinkDel)
	ownAddress := netip.MustParseAddr("198.18.0.1")
	testutil.RequireSuccess(t, machine.AddInterface(netip.PrefixFrom(ownAddress, 24), netip.PrefixFrom(getIPv6Twin(ownAddress), 64)))
	for _, address := range addresses {
		d.waitForHolder(address, 1)
	}
	d.startViewers(2, "edge-1")

	// No renewal touches the table of a fenced address.
	d.runInside(d.router, "drain", "edge-1")
	d.waitForHolder(addresses[0], 2, 3)
	testutil.RequireSuccess(t, machine.CallInside(func() error {
		var batch nftables.Conn
		batch.FlushRuleset()
		return batch.Flush()
	}))
	testutil.WaitUntil(t, "the drained edge's fence exists again", func() bool {
		return machine.CallInside(func() error {
			_, err := new(nftables.Conn).ListTableOfFamily("spillway-address/edge-1/"+addresses[0].String(), nftables.TableFamilyNetdev)
			return err
		}) == nil
	})
}

func TestRemovedEdgesKeepVotingAndKeepTheirViewers(t *testing.T) {
	d := startLinkDeployment(t, 5, 10)
	viewers, region := d.startViewers(2, "edge-5"), d.config.Regions[0]
	// The viewers need the removed entry in d.config.
	reduced := *d.config
	region.Edges = region.Edges[:2]
	reduced.Regions = []config.Region{region}
	testutil.RequireSuccess(t, config.Write(d.getPath("spillway.yaml"), &reduced))
	for number := 3; number <= 5; number++ {
		testutil.RequireSuccess(t, d.supervisors[number].Signal(syscall.SIGHUP))
	}
	testutil.WaitUntil(t, "the removed edges have stopped", func() bool { return strings.Count(d.readFile("cluster.log"), `"stopped node"`) == 3 })
	d.runInside(d.router, "reload", "--force")
	d.waitUntilReady()
	d.waitForStatus("the removed service address")
	d.waitForReloads(viewers)
}

func TestRefusedAndRevertedReloadsLeaveTakeoversWorking(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	edges, fileText := d.config.Regions[0].Edges, d.readFile("spillway.yaml")
	admin := testutil.RequireValue(node.NewClient(d.config, pki.RoleAdmin, namespaceNetwork{router: d.router}))
	defer admin.CloseIdleConnections()
	for _, step := range []string{"add", "promote", "retire"} {
		d.requireCommand("secrets", "rotate", "ticket", step)
	}
	sendRequest(t, admin, http.MethodPost, "https://"+edges[0].Address+node.ReloadPath)
	d.waitForHolder(edges[0].ServiceAddresses[0], 2, 3)
	sendRequest(t, admin, http.MethodDelete, "https://"+edges[0].Address+node.ReloadPath)
	d.waitUntilReady()

	testutil.RequireSuccess(t, os.WriteFile(d.getPath("spillway.yaml"), []byte(strings.ReplaceAll(fileText, d.config.Regions[0].Name+"\n", "renamed\n")), 0o600))
	if output, _ := d.runInside(d.router, "reload", "--force"); !strings.Contains(output, "a change of region requires a restart") {
		t.Fatalf("expected a refusal, got %s", output)
	}
	d.waitUntilReady()
	d.supervisors[1].Kill()
	d.waitForHolder(edges[0].ServiceAddresses[0], 2, 3)
}

func TestAddressOfADeadMachineHasAHolderAfterAllOthersRestart(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	address := d.config.Regions[0].Edges[0].ServiceAddresses[0]
	d.supervisors[1].Kill()
	d.waitForHolder(address, 2, 3)
	for number := 2; number <= 3; number++ {
		d.supervisors[number].Kill()
	}
	acquisitionCount := strings.Count(d.readFile("takeover.log"), "acquire "+address.String())
	for number := 2; number <= 3; number++ {
		d.startMachine(number)
	}
	testutil.WaitUntil(t, "a machine acquires the address again", func() bool {
		return strings.Count(d.readFile("takeover.log"), "acquire "+address.String()) > acquisitionCount
	})
}

func TestAddressLeavesAMachineThatHasLostItsViewers(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	viewer := d.startViewers(2, "edge-1")[1] // It has IPv4.
	faultTime := time.Now()
	testutil.RequireSuccess(t, d.machines[1].CallInside(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: testutil.RequireValue(netlink.ParseIPNet("100.64.0.0/16")), Type: syscall.RTN_BLACKHOLE})
	}))
	time.Sleep(5 * time.Second)
	var err error
	if viewer.mutex.Lock(); viewer.requestTime.Before(faultTime.Add(time.Second)) {
		err = errors.New("the viewer has had no response for 4 s")
	}
	viewer.mutex.Unlock()
	if err == nil && d.isStarved.Load() {
		t.Skip("the machine was busy enough to cause a takeover")
	}
	testutil.ExpectFailure(t, "edge-without-viewers-keeps-address", `no response`, func() error { return err })
}

func TestDrainKeepsItsAddressIfTheSuccessorsAreFull(t *testing.T) {
	d := startLinkDeployment(t, 3, 2)
	var playlistURLs []string
	for range 6 {
		playlistURLs = append(playlistURLs, d.joinViewer(len(playlistURLs), "steering-1"))
	}
	for index, playlistURL := range playlistURLs {
		d.waitForReloads([]*pinnedViewer{d.startReloads(index, fmt.Sprint("edge-", 1+index%3), playlistURL)})
	}
	if output, exitCode := d.runInside(d.router, "drain", "edge-1", "--deadline", "7s"); exitCode == exitSuccess {
		d.requireUnlessStarved(errors.New("the drain has succeeded without room: " + output))
	}
}

func TestStatusNamesACertificateThatPreventsATakeover(t *testing.T) {
	d := startLinkDeployment(t, 3, 10)
	host, _, _ := strings.Cut(d.config.Regions[0].Edges[0].ViewerAddress, ":")
	testutil.RequireSuccess(t, d.secrets.RenewCertificates(slices.DeleteFunc(d.config.ListViewerHosts(), func(other string) bool { return other == host })))
	d.runInside(d.router, "reload", "edge-2", "edge-3", "--force")
	d.waitForStatus("cannot take over the service address of edge-1")
	d.waitForStatus("Too few machines answer to take over the service address of edge-1")
}

// namespaceNetwork dials from router.
type namespaceNetwork struct {
	node.SystemNetwork
	router *lan.Namespace
}

func (n namespaceNetwork) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	err = n.router.CallInside(func() error {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}
