package tcptuning

import (
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const deviceCommands = `link add first type veth peer name second
link set first addrgenmode none
link set second addrgenmode none
link set first up
link set second up
link set lo up
address add 192.0.2.1/24 dev first
address add 198.51.100.1/24 dev second
address add 2001:db8:1::1/64 dev first nodad
address add 2001:db8:2::1/64 dev second nodad
`

// routeStatusPattern matches the parts of a route that change by themselves.
var routeStatusPattern = regexp.MustCompile(`\d+sec| linkdown`)

func runIPCommands(t *testing.T, commands string, options ...string) string {
	t.Helper()
	command := exec.Command("ip", append(options, "-batch", "-")...)
	command.Stdin = strings.NewReader(commands + "\n")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("ip: %v\n%s", err, output)
	}
	return string(output)
}

func describeRoutes(t *testing.T) string {
	return routeStatusPattern.ReplaceAllString(runIPCommands(t, "route show", "-4")+runIPCommands(t, "route show", "-6"), "")
}

func TestTuningChangesOnlyTheInitialWindowOfRoutes(t *testing.T) {
	for name, testCase := range map[string]struct {
		commands           string
		expectedTunedCount int
	}{
		"different metrics": {"route add default via 192.0.2.9 proto dhcp metric 1\nroute add default via 198.51.100.9 proto dhcp metric 2", 2},
		"equal metrics":     {"route append default via 192.0.2.9 proto dhcp\nroute append default via 198.51.100.9 proto dhcp", 1},
		"one device":        {"route append default via 192.0.2.9\nroute append default via 192.0.2.8", 1},
		"daemon's first":    {"route append default via 198.51.100.9 proto bgp\nroute append default via 192.0.2.9", 0},
		"multipath first":   {"route append default nexthop via 192.0.2.9 nexthop via 198.51.100.9\nroute append default via 192.0.2.8", 0},
		"other table":       {"route add default via 198.51.100.9 table 1000\nroute add default via 192.0.2.9", 1},
		"other attributes":  {"route add default via 203.0.113.9 dev first onlink src 192.0.2.1 mtu lock 1400 congctl reno", 1},
		"IPv6 gateway":      {"route add 0.0.0.0/0 via inet6 fe80::9 dev first", 1},
		"next-hop object":   {"nexthop add id 7 via 192.0.2.9 dev first\nroute add 0.0.0.0/0 nhid 7", 0},
		"source prefix":     {"route add ::/0 via 2001:db8:1::9 pref high\nroute add ::/0 from 2001:db8:2::/64 via 2001:db8:2::9", 2},
		"expiry":            {"route add ::/0 via 2001:db8:1::9 proto dhcp expires 900", 0},
		"IPv6 equal metrics": {
			"route append 2001:db8:3::/64 dev first\nroute append 2001:db8:3::/64 dev second", 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread() // The thread and its namespace end with the test.
			if _, err := exec.LookPath("ip"); err != nil || unix.Unshare(unix.CLONE_NEWNET) != nil {
				testutil.SkipOutsideCI(t, "the test needs ip, and root for a network namespace")
			}
			runIPCommands(t, deviceCommands+testCase.commands)
			before := describeRoutes(t)
			for _, deviceName := range []string{"first", "second", "first", "second"} {
				testutil.RequireSuccess(t, raiseInitialWindows(testutil.RequireValue(netlink.LinkByName(deviceName))))
			}
			const setting = " initcwnd 32"
			if after := describeRoutes(t); strings.ReplaceAll(after, setting, "") != before || strings.Count(after, setting) != testCase.expectedTunedCount {
				t.Errorf("expected the same routes, %d with%s\nbefore:\n%safter:\n%s", testCase.expectedTunedCount, setting, before, after)
			}
		})
	}
}
