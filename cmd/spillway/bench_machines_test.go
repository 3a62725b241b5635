package main

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const pinnedPlayerScenario = `duration: 14s
scale: {media: 0.01}
hls_platform_share: 100%
hls_platform_kinds: [unsteered]
regions: [{name: city, edges: [{count: 8, capacity: 1Gbps, max_viewers: 100}]}]
channels: [{name: final, renditions: [400kbps], segment_duration: 1s}]
links: [{name: fiber, hls_share: 70%, bandwidth: 50Mbps, rtt: 10ms}]
audience: [{viewers: {0s: 80}}]
faults: [{at: 2s, action: kill, role: edge, count: 1, select: busiest}]
`

// The machines are namespaces on a link that carries only their own addresses.
func TestBenchMovesServiceAddressesWithinEachOfSeveralMachines(t *testing.T) {
	if !*isMachineIdle { // The machines must be ready at a fixed time, and the players must resume before the run's end.
		t.Skip("the test needs -idle-machine")
	}
	w := newBenchWorkspace(t, pinnedPlayerScenario)
	router, err := lan.NewNamespace()
	if err == nil {
		t.Cleanup(func() { router.Close() })
		err = router.CallInside(dataplane.CheckKernel)
	}
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	network := testutil.RequireValue(lan.NewNetwork(router, lan.InterfaceName, netip.MustParsePrefix("192.0.2.99/24")))
	t.Cleanup(func() { network.Close() })
	w.requireCommand("bench", "secrets", "secrets")
	hosts, start := []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}, time.Now().Add(8*time.Second).Format(time.RFC3339)
	var machines sync.WaitGroup
	for index, host := range hosts {
		machine := testutil.RequireValue(network.AddMachine(netip.MustParsePrefix(host + "/24")))
		machines.Go(func() {
			if err := machine.CallInside(func() error {
				// A port of an earlier run remains while a socket keeps its namespace alive.
				if err := netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "swlan0p0"}, PeerName: "stale"}); err != nil {
					return err
				}
				if output, exitCode := w.runCommand("bench", "scenario.yaml", "--hosts", strings.Join(hosts, ","), "--machine-index", fmt.Sprint(index), "--viewer-machines", "1",
					"--service-addresses", "--start", start, "--secrets", "secrets", "--partial", fmt.Sprint(index, ".json")); exitCode != exitSuccess {
					return fmt.Errorf("exit code %d:\n%s", exitCode, output)
				}
				return nil
			}); err != nil {
				t.Errorf("machine %d: %v", index, err)
			}
		})
	}
	machines.Wait()
	output, _ := w.runCommand("bench", "merge", "scenario.yaml", "0.json", "1.json", "2.json", "--report", "report.json")
	var result report.Report
	testutil.RequireSuccess(t, json.Unmarshal([]byte(w.readFile("report.json")), &result))
	// Such a player has only the dead edge's address, so its failover ends only if another edge has taken that.
	for _, kind := range []string{"hls_platform_unsteered", "native"} {
		player := result.Windows[report.WholeRun].Players[kind]
		if failover := player.Failover; player.PeakViewerCount == 0 || failover == nil && kind != "native" || failover != nil && failover.Max >= 1e9 {
			t.Errorf("the players of kind %s did not all resume:\n%s", kind, output)
		}
	}
}
