package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// The calling process's namespace routes between the nodes, and holds the viewers.
// RFC 2544 reserves 198.18.0.0/15 for tests.
const (
	// ViewerAddress is the default source address of the calling process.
	ViewerAddress = "198.19.0.1"
	// LossyViewerAddress has the delay of mobileDelay, and loses lossyViewerPercent of its packets in each direction.
	LossyViewerAddress = "198.19.0.2"
	// LossyUserID is a user whose sockets to the nodes have LossyViewerAddress, for a program that cannot choose its source address.
	LossyUserID = 65534

	translatedViewerAddress = "198.19.0.3"
	viewerPrefix            = "198.19.0.0/24"
	testPrefix              = "198.18.0.0/15"
	nodeAddressFormat       = "198.18.0.%d"

	lossyViewerPercent = 5
	lossyUserTable     = 3
	namespaceDirectory = "/run/netns"

	enableInterfaceCommands = "link set eth0 up\nroute add default via " + ViewerAddress
)

// filterCount numbers the nftables tables, so that overlapping filters are removed independently.
var filterCount atomic.Int64

func createRouter() error {
	return runSteps(
		func() error { return mountMemory(namespaceDirectory) },
		func() error { return writeIPSetting("ip_forward", "1") },
		func() error { return enableARPReplies(exec.Command) },
		func() error {
			return runBatch(exec.Command, "link set lo up", "address add "+ViewerAddress+" dev lo", "address add "+LossyViewerAddress+" dev lo")
		},
		startDelayLines,
		func() error {
			_, delayErr := mobileDelay.delayAddresses(LossyViewerAddress)
			_, lossErr := addFilter(exec.Command, "iifname "+mobileDelay.name+formatLoss(lossyViewerPercent))
			return errors.Join(delayErr, lossErr, runBatch(exec.Command,
				fmt.Sprintf("route add %s dev %s src %s table %d", testPrefix, mobileDelay.name, LossyViewerAddress, lossyUserTable),
				fmt.Sprintf("rule add priority %d uidrange %[2]d-%[2]d lookup %d", delayPriority, LossyUserID, lossyUserTable)))
		})
}

// writeIPSetting changes an IPv4 setting of the router's namespace.
func writeIPSetting(name, value string) error {
	return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0)
}

// enableARPReplies resets a setting that a namespace inherits from the host, and that leaves peer addresses unresolved.
func enableARPReplies(newCommand commandFactory) error {
	return runCommand(newCommand("sh", "-c", "echo 0 >/proc/sys/net/ipv4/conf/all/arp_ignore"))
}

// MeasureEgress returns the number of bytes that the router has received from the node, with their headers.
func (n *Node) MeasureEgress() (int64, error) {
	n.egress.Lock()
	defer n.egress.Unlock()
	if n.egress.isInterfaceDeleted {
		return n.egress.earlierByteCount, nil
	}
	byteCount, err := n.readEgressCounter()
	return n.egress.earlierByteCount + byteCount, err
}

func (n *Node) readEgressCounter() (int64, error) {
	counters, err := os.ReadFile("/proc/net/dev")
	if err != nil {
		return 0, err
	}
	_, row, _ := strings.Cut(string(counters), n.Name+":")
	var byteCount int64
	_, err = fmt.Sscan(row, &byteCount)
	return byteCount, err
}

func mountMemory(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.NewSyscallError("mount "+directory, syscall.Mount("tmpfs", directory, "tmpfs", 0, ""))
}

// commandFactory returns a command that runs in one network namespace.
type commandFactory func(program string, arguments ...string) *exec.Cmd

// newCommand uses nsenter, because `ip netns exec` would copy the mounts and keep a detached disk in use.
func (n *Node) newCommand(program string, arguments ...string) *exec.Cmd {
	return exec.Command("nsenter", slices.Concat([]string{"--net=" + namespaceDirectory + "/" + n.Name, program}, arguments)...)
}

func (n *Node) connectToRouter() error {
	return runSteps(
		func() error { return runBatch(exec.Command, "netns add "+n.Name) },
		func() error { return enableARPReplies(n.newCommand) },
		n.createInterface)
}

func (n *Node) createInterface() error {
	hardwareAddress := fmt.Sprintf(hardwareAddressFormat, slices.Index(n.sandbox.nodes, n))
	err := runBatch(exec.Command, append([]string{
		fmt.Sprintf("link add %[1]s type veth peer name eth0 address %[2]s netns %[1]s", n.Name, hardwareAddress),
		"link set " + n.Name + " up",
	}, n.listRouterCommands()...)...)
	if err != nil {
		return err
	}
	return runBatch(n.newCommand, "link set lo up", fmt.Sprintf("address add %s peer %s dev eth0", n.Host, ViewerAddress), enableInterfaceCommands)
}

func runBatch(newCommand commandFactory, lines ...string) error {
	command := newCommand("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	return runCommand(command)
}

// addFilter drops the arriving packets that satisfy match. A filter on output would report an error to the sender.
func addFilter(newCommand commandFactory, match string) (undoFunc, error) {
	return addTable(newCommand, "ip", fmt.Sprintf("chain arrivals { type filter hook prerouting priority 0; %s drop; };", match))
}

// translateViewerAddress acts as a NAT that has replaced its mappings of the datagrams from ViewerAddress.
func translateViewerAddress() (undoFunc, error) {
	return addTable(exec.Command, "ip", fmt.Sprintf(
		"chain departures { type filter hook postrouting priority 0; ip saddr %[1]s ip protocol udp ip saddr set %[2]s; }; "+
			"chain arrivals { type filter hook prerouting priority 0; ip daddr %[1]s ip protocol udp drop; ip daddr %[2]s ip daddr set %[1]s; };",
		ViewerAddress, translatedViewerAddress))
}

func addTable(newCommand commandFactory, family, chains string) (undoFunc, error) {
	table := fmt.Sprintf("%s filter%d", family, filterCount.Add(1))
	rules := fmt.Sprintf("table %s { %s }", table, chains)
	remove := func() error { return runCommand(newCommand("nft", "delete table "+table)) }
	return remove, runCommand(newCommand("nft", rules))
}

func formatLoss(percent int) string { return fmt.Sprintf(" numgen random mod 100 < %d", percent) }

// dropInbound drops packets from peers, a list of addresses or prefixes, that satisfy condition.
func (n *Node) dropInbound(peers, condition string) (undoFunc, error) {
	return addFilter(n.newCommand, fmt.Sprintf("iifname eth0 ip saddr { %s }%s", peers, condition))
}

// dropOutbound filters at the router's end of the link, which may be a port of a bridge.
func (n *Node) dropOutbound(peers, condition string) (undoFunc, error) {
	return addTable(exec.Command, "netdev",
		fmt.Sprintf("chain arrivals { type filter hook ingress device %q priority 0; ip daddr { %s }%s drop; };", n.Name, peers, condition))
}

func (n *Node) dropBothWays(peers, condition string) (undoFunc, error) {
	undoInbound, inboundErr := n.dropInbound(peers, condition)
	undoOutbound, outboundErr := n.dropOutbound(peers, condition)
	return func() error { return runSteps(undoInbound, undoOutbound) }, errors.Join(inboundErr, outboundErr)
}
