package takeover

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
)

const lookupTimeout = 5 * time.Second

// CheckMachine returns the reason for which this machine cannot run entry with its service addresses, or nil.
func CheckMachine(ctx context.Context, deployment *config.Config, entry config.Node) error {
	if !entry.HasServiceAddress() {
		return nil
	}
	// An outage of DNS delays only this node, whose agent repeats the checks, and not the machine's others.
	_, err := findLink(ctx, deployment, entry)
	if lookupErr, isLookup := errors.AsType[*net.DNSError](err); err != nil && (!isLookup || lookupErr.IsNotFound) {
		return err
	}
	return dataplane.CheckKernel()
}

// findLink returns the interface of the service addresses of entry, after the checks of CheckMachine.
func findLink(ctx context.Context, deployment *config.Config, entry config.Node) (*dataplane.Link, error) {
	if err := dataplane.CheckCapabilities(); err != nil {
		return nil, fmt.Errorf("service_addresses: %w; under systemd, copy /usr/share/spillway/service-addresses.conf to /etc/systemd/system/spillway.service.d/", err)
	}
	if command := deployment.Takeover.Command; len(command) > 0 {
		if _, err := exec.LookPath(command[0]); err != nil {
			return nil, fmt.Errorf("takeover.command: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	listenAddresses, err := dualstack.Resolve(ctx, entry.ViewerListenAddress)
	if err != nil {
		return nil, fmt.Errorf("viewer_listen_address: %w", err)
	}
	if !slices.Equal(listenAddresses, listSocketAddresses(entry)) {
		return nil, fmt.Errorf("viewer_address, or viewer_listen_address behind a NAT, must resolve to exactly the service_addresses %v, but %s resolves to %v",
			entry.ServiceAddresses.List(), entry.ViewerListenAddress, listenAddresses)
	}
	links, err := dataplane.ListLinks()
	if err != nil {
		return nil, fmt.Errorf("list the interfaces: %w", err)
	}
	var addresses []netip.Addr
	for _, node := range append([]config.Node{entry}, listVoters(deployment, entry.Region)...) {
		if node.Role == entry.Role {
			addresses = append(addresses, node.ServiceAddresses.List()...)
		}
	}
	return selectLink(links, deployment.Takeover.Interface, addresses)
}

// selectLink returns the link with interfaceName or, if that is empty, the one whose subnets contain all of addresses.
func selectLink(links []dataplane.Link, interfaceName string, addresses []netip.Addr) (*dataplane.Link, error) {
	candidates := slices.DeleteFunc(slices.Clone(links), func(link dataplane.Link) bool { return interfaceName != "" && link.Name != interfaceName })
	if len(candidates) == 0 && interfaceName != "" {
		return nil, fmt.Errorf("takeover.interface must be an Ethernet interface of this machine, got %q", interfaceName)
	}
	for _, address := range addresses {
		for _, link := range links {
			// A service address has the longest prefix.
			if slices.ContainsFunc(link.Subnets, func(subnet netip.Prefix) bool { return subnet.Addr() == address && !subnet.IsSingleIP() }) {
				return nil, fmt.Errorf("service address %s is a permanent address of %s; it must be one that no machine is configured with", address, link.Name)
			}
			if slices.ContainsFunc(link.Subnets, func(subnet netip.Prefix) bool { return isNetworkOrBroadcast(subnet, address) }) {
				return nil, fmt.Errorf("service address %s is the network or broadcast address of a subnet of %s", address, link.Name)
			}
		}
		candidates = slices.DeleteFunc(candidates, func(link dataplane.Link) bool {
			return interfaceName == "" && !slices.ContainsFunc(link.Subnets, func(subnet netip.Prefix) bool { return subnet.Contains(address) && !subnet.IsSingleIP() })
		})
		if len(candidates) == 0 {
			return nil, fmt.Errorf("service address %s is outside the subnets of this machine's viewer interface; correct it, or set takeover.interface", address)
		}
	}
	return &candidates[0], nil
}

// isNetworkOrBroadcast is false for IPv6, and for the prefix lengths 31 and 32, which have neither.
func isNetworkOrBroadcast(subnet netip.Prefix, address netip.Addr) bool {
	return address.Is4() && subnet.Bits() < address.BitLen()-1 && subnet.Contains(address) && (!subnet.Contains(address.Prev()) || !subnet.Contains(address.Next()))
}
