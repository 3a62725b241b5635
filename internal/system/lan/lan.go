// Package lan builds an Ethernet link of network namespaces, on which service addresses can move. It needs CAP_SYS_ADMIN and CAP_NET_ADMIN.
package lan

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/process"
)

// InterfaceName is the name of the link's interface in each machine, and of the first link's bridge in the router.
const InterfaceName = "lan0"

// bridgeHardwareAddress is fixed, because a bridge would otherwise change it with each port.
var bridgeHardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}

// Namespace is a network namespace without a name, which ends with its last process and its last handle.
type Namespace struct{ handle netns.NsHandle }

// callOnOwnThread lets function change its thread, which no other goroutine uses afterwards.
func callOnOwnThread(function func() error) error {
	result := make(chan error)
	process.RunOnOwnThread(func() { result <- function() })
	return <-result
}

// NewNamespace returns a namespace whose loopback device is up. The caller must call Close.
func NewNamespace() (*Namespace, error) {
	n := &Namespace{netns.None()}
	if err := callOnOwnThread(func() (err error) {
		if n.handle, err = netns.New(); err != nil {
			return err
		}
		return netlink.LinkSetUp(newDevice("lo"))
	}); err != nil {
		_ = n.Close() // It may have no handle.
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	return n, nil
}

// OpenOwnNamespace returns the namespace of this process. The caller must call Close.
func OpenOwnNamespace() (*Namespace, error) {
	handle, err := netns.Get()
	return &Namespace{handle}, err
}

// MoveThread moves the calling thread into the namespace. It must be locked to its goroutine.
func (n *Namespace) MoveThread() error { return netns.Set(n.handle) }

// CallInside calls function in the namespace. Its sockets and processes stay there; its goroutines are outside.
func (n *Namespace) CallInside(function func() error) error {
	return callOnOwnThread(func() error {
		if err := n.MoveThread(); err != nil {
			return err
		}
		return function()
	})
}

// WriteSettings sets kernel parameters, whose keys are paths below /proc/sys/net.
func (n *Namespace) WriteSettings(values map[string]string) error {
	return n.CallInside(func() (err error) {
		for key, value := range values {
			err = errors.Join(err, os.WriteFile("/proc/sys/net/"+key, []byte(value), 0))
		}
		return err
	})
}

// Close releases the handle.
func (n *Namespace) Close() error { return n.handle.Close() }

func newDevice(name string) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}}
}

// configureInterface brings a device up in the namespace, with addresses and a default route through each of gateways.
func (n *Namespace) configureInterface(name string, addresses, gateways []netip.Prefix) error {
	return n.CallInside(func() error {
		device := newDevice(name)
		err := netlink.LinkSetUp(device)
		for _, address := range addresses {
			err = errors.Join(err, netlink.AddrAdd(device, &netlink.Addr{IPNet: convertPrefix(address), Flags: unix.IFA_F_NODAD}))
		}
		for _, gateway := range gateways {
			err = errors.Join(err, netlink.RouteAdd(&netlink.Route{Gw: gateway.Addr().AsSlice()}))
		}
		return err
	})
}

// Network is a bridge in a router's namespace.
type Network struct {
	router     *Namespace
	bridgeName string
	gateways   []netip.Prefix
	machines   []*Machine
}

// Machine is a namespace with a port of the bridge.
type Machine struct {
	*Namespace
	network  *Network
	portName string
}

// NewNetwork gives router a bridge with bridgeName and the addresses of gateways. The caller must call Close.
func NewNetwork(router *Namespace, bridgeName string, gateways ...netip.Prefix) (*Network, error) {
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: bridgeName, HardwareAddr: bridgeHardwareAddress}}
	if err := router.CallInside(func() error { return netlink.LinkAdd(bridge) }); err != nil {
		return nil, fmt.Errorf("create a bridge: %w", err)
	}
	settings := map[string]string{"ipv4/ip_forward": "1"}
	if slices.ContainsFunc(gateways, func(gateway netip.Prefix) bool { return gateway.Addr().Is6() }) {
		settings["ipv6/conf/all/forwarding"] = "1"
	}
	return &Network{router: router, bridgeName: bridgeName, gateways: gateways},
		errors.Join(router.WriteSettings(settings), router.configureInterface(bridgeName, gateways, nil))
}

// AddMachine returns a new machine with addresses, which must be in the subnets of all gateways.
func (n *Network) AddMachine(addresses ...netip.Prefix) (*Machine, error) {
	namespace, err := NewNamespace()
	if err != nil {
		return nil, err
	}
	m := &Machine{namespace, n, fmt.Sprint(n.bridgeName, "p", len(n.machines))}
	n.machines = append(n.machines, m)
	return m, m.AddInterface(addresses...)
}

// AddInterface connects a machine that lacks InterfaceName to the bridge.
func (m *Machine) AddInterface(addresses ...netip.Prefix) error {
	n := m.network
	if err := n.router.CallInside(func() error {
		port := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: m.portName}, PeerName: InterfaceName, PeerNamespace: netlink.NsFd(m.handle)}
		return errors.Join(netlink.LinkAdd(port), netlink.LinkSetMaster(port, newDevice(n.bridgeName)), netlink.LinkSetUp(port))
	}); err != nil {
		return fmt.Errorf("create a veth pair: %w", err)
	}
	return m.configureInterface(InterfaceName, addresses, n.gateways)
}

// Close releases the machines.
func (n *Network) Close() (err error) {
	for _, m := range n.machines {
		err = errors.Join(err, m.Close())
	}
	return err
}

// RouteThroughGateway makes the machine, whose IPv4 address is address, send everything to the router, and neither use ARP for the other.
// By default, all namespaces of a host together can have only 1,024 entries from ARP.
func (m *Machine) RouteThroughGateway(address netip.Addr) error {
	var device netlink.Link
	addNeighbor := func(name string, neighbor netip.Addr, hardwareAddress net.HardwareAddr) (err error) {
		if device, err = netlink.LinkByName(name); err != nil {
			return err
		}
		return netlink.NeighSet(&netlink.Neigh{LinkIndex: device.Attrs().Index, State: netlink.NUD_PERMANENT, IP: neighbor.AsSlice(), HardwareAddr: hardwareAddress})
	}
	gateway := m.network.gateways[0]
	if err := m.CallInside(func() error {
		if err := addNeighbor(InterfaceName, gateway.Addr(), bridgeHardwareAddress); err != nil {
			return err
		}
		return netlink.RouteReplace(&netlink.Route{
			LinkIndex: device.Attrs().Index, Dst: convertPrefix(gateway.Masked()), Gw: gateway.Addr().AsSlice(), Src: address.AsSlice(), Flags: int(netlink.FLAG_ONLINK),
		})
	}); err != nil {
		return err
	}
	return m.network.router.CallInside(func() error { return addNeighbor(m.network.bridgeName, address, device.Attrs().HardwareAddr) })
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}

// SetConnected adds the machine's port to the bridge, or removes it. The machine keeps its carrier, and so cannot tell.
func (m *Machine) SetConnected(isConnected bool) error {
	return m.network.router.CallInside(func() error {
		if isConnected {
			return netlink.LinkSetMaster(newDevice(m.portName), newDevice(m.network.bridgeName))
		}
		return netlink.LinkSetNoMaster(newDevice(m.portName))
	})
}
