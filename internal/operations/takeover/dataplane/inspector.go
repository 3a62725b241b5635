package dataplane

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
)

// Drift is the part of a Binding that another program has changed. The values appear in the log.
type Drift string

// Each value requires the repairs of the previous ones too.
const (
	DriftNone      Drift = ""
	DriftAddress   Drift = "address"
	DriftRules     Drift = "rules"
	DriftInterface Drift = "interface"
)

// Expectation is what the kernel must have for a Binding. It is immutable, so a comparison delays no renewal.
type Expectation struct {
	link     *Link
	address  netip.Addr
	table    *nftables.Table
	isHolder bool
}

// GetExpectation returns the kernel's state after the latest SetState.
func (b *Binding) GetExpectation() Expectation {
	return Expectation{b.link, b.address.Addr(), b.table, b.state.IsHolder}
}

// Interfaces is a snapshot of the interfaces that Bindings use.
type Interfaces struct {
	Link     *Link
	loopback Link
}

// ReadInterfaces fails while the machine has no Ethernet interface with linkName.
func ReadInterfaces(linkName string) (*Interfaces, error) {
	device, err := netlink.LinkByName(linkName)
	if err != nil {
		return nil, fmt.Errorf("find the interface %s: %w", linkName, err)
	}
	if len(device.Attrs().HardwareAddr) != len(HardwareAddress{}) {
		return nil, fmt.Errorf("the interface %s has no Ethernet address", linkName)
	}
	result := &Interfaces{Link: &Link{Index: device.Attrs().Index, Name: linkName, HardwareAddress: HardwareAddress(device.Attrs().HardwareAddr)}}
	entries, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	for _, entry := range entries {
		subnet, _ := netip.ParsePrefix(entry.IPNet.String()) // The kernel's addresses are valid.
		switch entry.LinkIndex {
		case result.Link.Index:
			result.Link.Subnets = append(result.Link.Subnets, subnet)
		case loopbackIndex:
			result.loopback.Subnets = append(result.loopback.Subnets, subnet)
		}
	}
	return result, err
}

func (l *Link) hasServiceAddress(address netip.Addr) bool {
	return slices.Contains(l.Subnets, netip.PrefixFrom(address, address.BitLen()))
}

// Inspector compares the kernel with Expectations. It is not safe for concurrent use.
type Inspector struct{ connection *nftables.Conn }

// OpenInspector returns an Inspector, which the caller must close.
func OpenInspector() (*Inspector, error) {
	connection, err := nftables.New(nftables.AsLasting())
	return &Inspector{connection}, err
}

// Close releases the netlink socket.
func (i *Inspector) Close() error { return i.connection.CloseLasting() }

// FindDrift compares expected with interfaces, and with the present rules.
func (i *Inspector) FindDrift(interfaces *Interfaces, expected Expectation) (Drift, error) {
	link := interfaces.Link
	if link.Index != expected.link.Index {
		return DriftInterface, nil
	}
	ingress, ingressErr := i.connection.GetRules(expected.table, &nftables.Chain{Name: ingressChain})
	egress, egressErr := i.connection.GetRules(expected.table, &nftables.Chain{Name: egressChain})
	switch err := errors.Join(ingressErr, egressErr); {
	case err != nil:
		return DriftNone, fmt.Errorf("read the nftables table %s: %w", expected.table.Name, err)
	// The rules contain the interface's own addresses.
	case len(ingress) == 0 || len(egress) == 0 || link.HardwareAddress != expected.link.HardwareAddress || link.findOwnIPv4() != expected.link.findOwnIPv4():
		return DriftRules, nil
	case !interfaces.loopback.hasServiceAddress(expected.address) || link.hasServiceAddress(expected.address) != expected.isHolder:
		return DriftAddress, nil
	}
	return DriftNone, nil
}
