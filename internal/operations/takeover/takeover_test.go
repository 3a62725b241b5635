package takeover

import (
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEachMachineHasOneVoteInABoundedNumberOfGroups(t *testing.T) {
	for _, test := range []struct{ edgeCount, hostCount, expectedMemberCount int }{{3, 1, 1}, {6, 3, 3}, {60, 60, 13}, {180, 180, 13}} {
		var nodes []config.Node
		hosts, groupCounts := map[lease.ID]string{}, map[lease.ID]int{}
		for index := range test.edgeCount {
			node := config.Node{Name: fmt.Sprint("edge-", index), Role: pki.RoleEdge, Address: fmt.Sprintf("host%d:%d", index%test.hostCount, index)}
			node.ServiceAddresses.IPv4 = netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})
			nodes, hosts[computeID(node.Name)] = append(nodes, node), node.GetHost()
		}
		for _, owner := range nodes {
			group, memberHosts := selectGroup(slices.Clone(nodes), owner), map[string]bool{}
			for _, id := range group.ListMembers() {
				memberHosts[hosts[id]] = true
				if groupCounts[id]++; groupCounts[id] > 1+lease.MaxSuccessorCount {
					t.Fatalf("%+v: a node is in %d groups", test, groupCounts[id])
				}
			}
			if len(memberHosts) != test.expectedMemberCount || int(group.MemberCount) != test.expectedMemberCount {
				t.Fatalf("%+v: %s has %d members on %d hosts", test, owner.Name, group.MemberCount, len(memberHosts))
			}
		}
	}
}

func TestMachinesBehindOneNATSucceedEachOther(t *testing.T) {
	var nodes []config.Node
	for index, listenAddress := range []string{"10.0.0.1:7401", "10.0.0.1:7402", "10.0.0.2:7401", "10.0.0.3:7401"} {
		node := config.Node{Name: fmt.Sprint("edge-", index), Role: pki.RoleEdge, Address: fmt.Sprint("192.0.2.1:", 7000+index), ListenAddress: listenAddress}
		node.ServiceAddresses.IPv4 = netip.AddrFrom4([4]byte{10, 0, 1, byte(index)})
		nodes = append(nodes, node)
	}
	if group := selectGroup(slices.Clone(nodes), nodes[0]); group.SuccessorCount != 2 {
		t.Errorf("got %d successors, expected one on each of the 2 other machines", group.SuccessorCount)
	}
}

func TestTransportAcceptsOnlyDatagramsWithAKnownKey(t *testing.T) {
	open := func(keys ...[]byte) *transport {
		opened := testutil.RequireValue(openTransport(t.Context(), "127.0.0.1:0", func() secrets.Keys { return keys }))
		t.Cleanup(func() { opened.socket.Close() })
		return opened
	}
	receiver, stranger := open([]byte("signing"), []byte("added")), open([]byte("unknown"))
	destination := netip.MustParseAddrPort(receiver.socket.LocalAddr().String())
	testutil.RequireValue(stranger.socket.WriteToUDPAddrPort([]byte{datagramLease}, destination))
	stranger.sendDatagram(datagramLease, []byte("forged"), destination)
	open([]byte("added")).sendDatagram(datagramLease, []byte("authentic"), destination)
	receiver.receiveDatagrams(func(_ byte, payload []byte, _ netip.AddrPort) {
		if receiver.socket.Close(); string(payload) != "authentic" {
			t.Errorf("accepted %q", payload)
		}
	})
}

func TestConnectionTableKeepsTheNewestNumbersForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(requestLifetime)
		active := dataplane.Connection{Server: netip.MustParseAddr("192.0.2.101"), Client: netip.MustParseAddrPort("198.51.100.1:5"), ClientSequence: 7}
		table.addConnection(dataplane.Connection{Server: netip.MustParseAddr("2001:db8::1"), Client: netip.MustParseAddrPort("[2001:db8::2]:5")})
		for range 5 {
			time.Sleep(requestLifetime / 2)
			active.ServerSequence += 1000
			table.addConnection(parseRecord([recordLength]byte(appendRecord(nil, active))))
		}
		if actual := append(table.listConnections(active.Server), table.listConnections(netip.MustParseAddr("2001:db8::1"))...); !slices.Equal(actual, []dataplane.Connection{active}) {
			t.Errorf("got %v, expected only %v", actual, active)
		}
	})
}

func TestCommandIsRepeatedAfterAFailureAndEndsWithTheLatestState(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "sh")
	logPath, address := filepath.Join(t.TempDir(), "log"), netip.MustParseAddr("192.0.2.101")
	runner := newCommandRunner(func() []string {
		return []string{"sh", "-c", `test -e "$0"; status=$?; echo "$@" >>"$0"; exit $status`, logPath}
	}, slog.New(slog.DiscardHandler))
	runner.setHolding(address, true)
	runner.workers.Wait()
	runner.setHolding(address, false)
	runner.setHolding(address, true)
	runner.workers.Wait()
	expected := strings.ReplaceAll("acquire A\nacquire A\nrelease A\nacquire A\n", "A", address.String())
	if actual := string(testutil.RequireValue(os.ReadFile(logPath))); actual != expected {
		t.Errorf("got the calls %q, expected %q", actual, expected)
	}
}

func TestReleaseKillsAnAcquisitionInProgressWithItsChildren(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "sh", "sleep")
	pipePath, address := filepath.Join(t.TempDir(), "pipe"), netip.MustParseAddr("192.0.2.101")
	testutil.RequireSuccess(t, syscall.Mkfifo(pipePath, 0o600))
	runner := newCommandRunner(func() []string {
		return []string{"sh", "-c", `test "$1" = release || (sleep 8; echo moved the route) >"$0" & wait`, pipePath}
	}, slog.New(slog.DiscardHandler))
	defer runner.workers.Wait()
	runner.setHolding(address, true)
	pipe := testutil.RequireValue(os.Open(pipePath))
	defer pipe.Close()
	runner.setHolding(address, false)
	if output := testutil.RequireValue(io.ReadAll(pipe)); len(output) > 0 {
		t.Errorf("after the release, the acquisition wrote %q", output)
	}
}

func TestServiceAddressMustBeAnUnusedHostAddressOfTheSubnet(t *testing.T) {
	links := []dataplane.Link{{Name: "eth0", Subnets: []netip.Prefix{
		netip.MustParsePrefix("198.18.0.1/23"), netip.MustParsePrefix("192.0.2.0/31"), netip.MustParsePrefix("2001:db8::1/64"),
	}}}
	for address, isValid := range map[string]bool{
		"198.18.0.255": true, "198.18.1.0": true, "192.0.2.1": true, "2001:db8::101": true,
		"198.18.0.0": false, "198.18.1.255": false, "198.18.0.1": false, "198.18.2.1": false,
	} {
		if _, err := selectLink(links, "", []netip.Addr{netip.MustParseAddr(address)}); (err == nil) != isValid {
			t.Errorf("%s: got the error %v, but isValid is %t", address, err, isValid)
		}
	}
}
