package supervisor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
)

const (
	// lookupTimeout applies to all lookups of one list together.
	lookupTimeout        = 5 * time.Second
	maxConcurrentLookups = 32
)

// NodeList is the nodes that a machine runs.
type NodeList struct {
	Local []config.Node
	// Unresolved nodes may be local or not. LookupError is the error of one of them.
	Unresolved  []config.Node
	LookupError error
	// Unmatched holds the other configured nodes if a selector, or the machine's addresses, match no node. If one of them
	// is running, the cause is not a removal but a renamed region or an interface that is down, so the reload is refused.
	Unmatched []config.Node
}

// ListLocalNodes finds the nodes whose address resolves to loopback or to an interface of this machine.
func ListLocalNodes(ctx context.Context, nodes []config.Node) (list NodeList, err error) {
	localAddresses, err := listInterfaceAddresses()
	if err != nil {
		return list, fmt.Errorf("list the addresses of this machine: %w", err)
	}
	isLocal := func(address netip.Addr) bool {
		return address.IsLoopback() || slices.Contains(localAddresses, address.Unmap())
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, errs := make([][]netip.Addr, len(nodes)), make([]error, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentLookups)
	// In a fixed order, the same names would miss the timeout at every attempt.
	for _, index := range rand.Perm(len(nodes)) {
		group.Go(func() error {
			if addresses[index], errs[index] = net.DefaultResolver.LookupNetIP(ctx, "ip", nodes[index].GetHost()); errs[index] != nil {
				return fmt.Errorf("node %q: %w", nodes[index].Name, errs[index])
			}
			return nil
		})
	}
	list.LookupError = group.Wait()
	for index, node := range nodes {
		if errs[index] != nil {
			list.Unresolved = append(list.Unresolved, node)
		} else if slices.ContainsFunc(addresses[index], isLocal) {
			list.Local = append(list.Local, node)
		}
	}
	return list, nil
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
