package supervisor

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
)

const (
	lookupTimeout        = 5 * time.Second
	maxConcurrentLookups = 32
)

// ListLocalNodes returns the nodes whose address resolves to loopback or to an interface of this machine.
// A failed lookup is an error, because treating it as remote would stop a running node.
func ListLocalNodes(ctx context.Context, nodes []config.Node) ([]config.Node, error) {
	localAddresses, err := listInterfaceAddresses()
	if err != nil {
		return nil, fmt.Errorf("list the addresses of this machine: %w", err)
	}
	isLocal := func(address netip.Addr) bool {
		return address.IsLoopback() || slices.Contains(localAddresses, address.Unmap())
	}
	var localNames sync.Map
	var group errgroup.Group
	group.SetLimit(maxConcurrentLookups)
	for _, node := range nodes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
			defer cancel()
			addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", node.GetHost())
			if err != nil {
				return fmt.Errorf("node %q: %w", node.Name, err)
			}
			if slices.ContainsFunc(addresses, isLocal) {
				localNames.Store(node.Name, true)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node config.Node) bool {
		_, isLocal := localNames.Load(node.Name)
		return !isLocal
	}), nil
}

func listInterfaceAddresses() ([]netip.Addr, error) {
	networks, err := net.InterfaceAddrs()
	var addresses []netip.Addr
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil {
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses, err
}
