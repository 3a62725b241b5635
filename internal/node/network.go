package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/tree"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
)

// Network opens the TCP connections between nodes. A benchmark wraps it to add delay and faults.
type Network interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	Listen(ctx context.Context, network, address string) (net.Listener, error)
}

// SystemNetwork is the Network of the operating system.
type SystemNetwork struct{}

// maxRetransmissionTimeout is the kernel's lowest limit. Without one the timeout doubles, and
// a connection stays silent after a partition for up to as long as the partition lasted.
const maxRetransmissionTimeout = time.Second

const congestionControl = "bbr"

// keepAlive closes an idle connection to a dead machine after 25 s, so that few requests are sent into one.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 2}

// nodeHosts keeps nodes reachable while DNS is down. TLS still verifies who has a remembered address.
var nodeHosts dualstack.HostCache

// DialContext implements Network.
func (SystemNetwork) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return nodeHosts.Dial(ctx, &net.Dialer{KeepAliveConfig: keepAlive, Control: setSocketOptions}, network, address)
}

// resolvePeers looks up the nodes that a failover in region can need, so that their first connection does not depend on the resolver.
// It covers region, its parents and the tree.RootCount regions that follow it, without the other regions' edges.
func resolvePeers(deployment *config.Config, region string) {
	nearby := config.Config{Origins: deployment.Origins}
	ownIndex := max(0, slices.IndexFunc(deployment.Regions, func(other config.Region) bool { return other.Name == region }))
	for offset := range min(len(deployment.Regions), 1+tree.RootCount) {
		nearby.Regions = append(nearby.Regions, deployment.Regions[(ownIndex+offset)%len(deployment.Regions)])
	}
	_, parents := tree.FindParents(deployment, region)
	for _, parent := range parents {
		nearby.Regions = append(nearby.Regions, *parent)
	}
	for _, peer := range nearby.ListNodes() {
		if peer.Role != pki.RoleEdge || peer.Region == region {
			_, _ = nodeHosts.ResolveHost(context.Background(), peer.GetHost()) // A dial reports the error.
		}
	}
}

// Listen implements Network.
func (SystemNetwork) Listen(ctx context.Context, _, address string) (net.Listener, error) {
	listenConfig := net.ListenConfig{KeepAliveConfig: keepAlive, Control: setListenerOptions}
	listenConfig.SetMultipathTCP(false) // MPTCP sockets do not support TCP_USER_TIMEOUT.
	return dualstack.ListenTCP(ctx, &listenConfig, address)
}

// HasBBR reports whether the connections of SystemNetwork use BBR.
func HasBBR() bool { return checkCongestionControl(congestionControl) == nil }

// checkCongestionControl returns an error if this process may not select the named algorithm.
func checkCongestionControl(name string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
		return fmt.Errorf("load the module tcp_%s, and add %[1]s to net.ipv4.tcp_allowed_congestion_control: %w", name, err)
	}
	return nil
}

// setListenerOptions adds TCP_DEFER_ACCEPT, for MeasureRoundTrip. A client that sends nothing is still accepted after 1 s.
func setListenerOptions(network, address string, connection syscall.RawConn) error {
	var optionErr error
	controlErr := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
	})
	return errors.Join(controlErr, optionErr, setSocketOptions(network, address, connection))
}

// setSocketOptions makes the kernel close a connection whose peer has neither acknowledged data nor opened its receive
// window for StallTimeout, limits its retransmission backoff, and selects BBR. Accepted sockets inherit these from their listener.
func setSocketOptions(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	controlErr := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(StallTimeout.Milliseconds()))
		// Kernels before 6.15 lack this option, and only recover later.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
		// CUBIC takes random loss for congestion (journal/lossy-edge.md). It remains after an error, which checkCongestionControl reports.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
	})
	return errors.Join(controlErr, optionErr)
}
