package main

import (
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

var takeoverViewerCount = flag.Int("takeover-viewers", 60, "number of viewers on the edge that fails")

// findRefusal ignores the errors of a broken connection, after which a player tries again.
func findRefusal(errs []error) error {
	for _, err := range errs {
		if _, hasStatus := errors.AsType[*httpcall.StatusError](err); hasStatus || errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("a viewer was refused: %w", err)
		}
	}
	return nil
}

func checkTakeover(d *linkDeployment, viewers []*pinnedViewer) error {
	err := findRefusal(d.waitForReloads(viewers))
	for _, edgeName := range []string{"edge-2", "edge-3", "edge-4"} {
		if count := d.countViewers(edgeName); count < len(viewers)/8 {
			err = errors.Join(err, fmt.Errorf("%s has %d of %d viewers", edgeName, count, len(viewers)))
		}
	}
	if output, _ := d.runInside(d.router, "status", "edge-2"); !strings.Contains(output, "% of edge-1") {
		err = errors.Join(err, fmt.Errorf("the status omits the takeover:\n%s", output))
	}
	return err
}

// checkReturn requires that edge-1 gets the new viewers, and exactly those earlier ones that open a connection.
func checkReturn(d *linkDeployment, viewers, bystanders []*pinnedViewer) error {
	newcomers := d.startViewers(3, "edge-1")
	if err := d.waitForViewerCount(len(newcomers), "edge-1"); err != nil {
		return err
	}
	for index := range len(viewers) / 2 {
		if connection, err := d.dialNode(d.t.Context(), 1+index, "edge-1"); err == nil {
			connection.Close()
		}
		time.Sleep(10 * time.Millisecond)
	}
	err := d.waitForViewerCount(len(newcomers)+len(viewers)/2, "edge-1")
	errs := d.waitForReloads(slices.Concat(viewers, bystanders))
	if err = errors.Join(err, findRefusal(errs)); *isMachineIdle && len(errs) > 0 {
		err = errors.Join(err, fmt.Errorf("%d requests failed in the return or on another edge, first: %w", len(errs), errs[0]))
	}
	if count := d.resetCount.Load(); count > 0 {
		err = errors.Join(err, fmt.Errorf("the return reset %d connections", count))
	}
	return err
}

// expectClosed fails unless the server's side ends each connection, on which the client sends nothing.
func expectClosed(t *testing.T, connections []net.Conn) {
	t.Helper()
	for _, connection := range connections {
		testutil.RequireSuccess(t, connection.SetReadDeadline(time.Now().Add(30*time.Second)))
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the waiting connection from %s was not reset", connection.LocalAddr())
		}
		connection.Close()
	}
}

func TestServiceAddressOutlivesItsMachine(t *testing.T) {
	for _, name := range []string{"kill", "pause", "dead link"} {
		t.Run(name, func(t *testing.T) {
			d := startLinkDeployment(t, 4, 2**takeoverViewerCount)
			viewers, bystanders := d.startViewers(*takeoverViewerCount, "edge-1"), d.startViewers(4, "edge-2")
			var waiting []net.Conn
			for index := range 2 {
				testutil.WaitUntil(t, "edge-1 completes a handshake", func() bool {
					connection, err := d.dialNode(t.Context(), index, "edge-1")
					waiting = append(waiting[:index], connection)
					return err == nil && tls.Client(connection, d.newTLSConfig()).Handshake() == nil
				})
			}

			endFault := machineFaults[name](d, 1)
			// The kernel of a paused machine accepts these.
			for index := 0; index < 2 && name == "pause"; index++ {
				if connection, err := d.dialNode(t.Context(), index, "edge-1"); !errors.Is(err, syscall.ECONNRESET) {
					waiting = append(waiting, testutil.RequireValue(connection, err))
				}
			}
			d.requireUnlessStarved(checkTakeover(d, viewers))
			d.joinViewer(0, "steering-1")
			expectClosed(t, waiting)

			d.resetCount.Store(0)
			endFault()
			// A resumed node can report its status from before the pause, so only the hook shows the return.
			for _, address := range []string{"198.18.0.101", "2001:db8::101"} {
				testutil.WaitUntil(t, "takeover.command has followed "+address, func() bool {
					calls := d.readFile("takeover.log")
					return strings.Count(calls, "acquire "+address) >= 3 && strings.Count(calls, "release "+address) >= 2
				})
			}
			d.waitUntilReady()
			d.requireUnlessStarved(checkReturn(d, viewers, bystanders))
		})
	}
}

func TestServiceAddressSurvivesASecondDeath(t *testing.T) {
	d := startLinkDeployment(t, 5, 4**takeoverViewerCount)
	viewers := slices.Concat(d.startViewers(*takeoverViewerCount, "edge-1"), d.startViewers(*takeoverViewerCount, "edge-2"))
	testutil.RequireSuccess(t, d.machines[1].SetConnected(false))
	time.Sleep(time.Second)
	d.signalMachine(2, syscall.SIGSTOP)
	d.requireUnlessStarved(findRefusal(d.waitForReloads(viewers)))
}

func TestServiceAddressKeepsViewersBeyondTheRoomOfTheirSuccessor(t *testing.T) {
	d := startLinkDeployment(t, 4, 40)
	d.hasOneViewerAddress = true
	viewers := d.startViewers(30, "edge-1")
	for _, edgeName := range []string{"edge-2", "edge-3", "edge-4"} {
		viewers = append(viewers, d.startViewers(22, edgeName)...)
	}
	endFault := machineFaults["kill"](d, 1)
	d.requireUnlessStarved(findRefusal(d.waitForReloads(viewers)))
	d.requireUnlessStarved(d.waitForViewerCount(len(viewers), "edge-2", "edge-3", "edge-4"))
	// A full successor gives its viewers back.
	endFault()
	d.waitUntilReady()
	d.requireUnlessStarved(d.waitForViewerCount(30, "edge-1"))
}

func TestServiceAddressSurvivesAFirewallReloadAndLeavesNothingBehind(t *testing.T) {
	d := startLinkDeployment(t, 3, 100)
	countTables := func() (count int) {
		testutil.RequireSuccess(t, d.machines[1].CallInside(func() error {
			tables, err := new(nftables.Conn).ListTables()
			count = len(tables)
			return err
		}))
		return count
	}
	tableCount := countTables()
	testutil.RequireSuccess(t, d.machines[1].CallInside(func() error {
		var batch nftables.Conn
		batch.FlushRuleset()
		return batch.Flush()
	}))
	testutil.WaitUntil(t, "the fences exist again", func() bool { return countTables() == tableCount })
	d.joinViewer(0, "steering-1")

	testutil.RequireSuccess(t, d.supervisors[1].Stop(time.Minute))
	d.joinViewer(1, "steering-1")
	testutil.RequireSuccess(t, d.machines[1].CallInside(func() error {
		addresses, err := net.InterfaceAddrs()
		if text := fmt.Sprint(addresses); strings.Contains(text, "101/") || countTables() > 0 {
			t.Errorf("a stopped machine has %d tables and the addresses %s", countTables(), text)
		}
		return err
	}))
}

func TestClusterRefusesUnusableServiceAddresses(t *testing.T) {
	d := initLinkDeployment(t, 3, 100)
	expectRefusal := func(expected string, arguments ...string) {
		t.Helper()
		if output, exitCode := d.runInside(d.machines[1].Namespace, arguments...); exitCode == exitSuccess || !strings.Contains(output, expected) {
			t.Errorf("spillway %s exited with %d and %q, expected %q", arguments[0], exitCode, output, expected)
		}
	}
	expectRefusal("must be run by `spillway cluster edge-1`", "edge", "--name", "edge-1")
	validConfig := d.readFile("spillway.yaml")
	for _, test := range []struct{ old, replacement, expected string }{
		{"198.18.0.102", "198.19.0.102", "service address 198.19.0.102 is outside the subnets"},
		{"198.18.0.101", "198.18.0.119", "must resolve to exactly the service_addresses [198.18.0.119 2001:db8::101]"},
		{`interface: ""`, "interface: eth9", `takeover.interface must be an Ethernet interface of this machine, got "eth9"`},
		{"[sh,", "[no-such-program,", "takeover.command: "},
	} {
		d.writeConfig(validConfig)
		d.replaceInConfig(test.old, test.replacement)
		expectRefusal(test.expected, "cluster")
	}
	d.writeConfig(validConfig)
	testutil.RequireSuccess(t, d.machines[1].CallInside(func() error {
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_NET_ADMIN, 0, 0, 0); err != nil {
			return err
		}
		d.expectFailure(exitFailure, "lacks CAP_NET_ADMIN", "cluster")
		return nil
	}))
}

func TestInitRefusesUnusableServiceAddresses(t *testing.T) {
	for value, expected := range map[string]string{
		"192.0.2.101":                   "--service-addresses must be",
		"192.0.2.101-192.0.2.105":       "needs 6 service addresses",
		"192.0.2.1-192.0.2.9":           "nothing else uses",
		"north=192.0.2.101-192.0.2.120": `there is no region "north"`,
	} {
		newWorkspace(t).expectFailure(exitUsage, expected, "init", "--hosts", "192.0.2.1,192.0.2.2,192.0.2.3", "--service-addresses", value)
	}
}
