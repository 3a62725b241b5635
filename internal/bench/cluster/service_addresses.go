package cluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

// The edge with index i has the address 198.18.1.i and the service address 198.18.2.i. RFC 2544 reserves them for benchmarks.
const machineOctet, serviceOctet = 1, 2

var gateway = netip.MustParsePrefix("198.18.0.1/16")

func getLinkAddress(thirdOctet byte, edge int) netip.Addr {
	octets := gateway.Addr().As4()
	octets[2], octets[3] = thirdOctet, byte(edge)
	return netip.AddrFrom4(octets)
}

// selectHosts returns the hosts of a node's mutual TLS and viewer address.
func (c *Cluster) selectHosts(node int) (host, viewerHost netip.Addr) {
	host = c.options.Hosts[c.Layout.NodeMachines[node]]
	switch role := c.scenario.Nodes[node].Role; {
	case c.options.HasServiceAddresses && role == scenario.RoleEdge:
		return getLinkAddress(machineOctet, node), getLinkAddress(serviceOctet, node)
	case c.options.HasServiceAddresses && role == scenario.RoleSteering:
		// Each host has one vote.
		octets := host.As4()
		binary.BigEndian.PutUint16(octets[2:], binary.BigEndian.Uint16(octets[2:])+uint16(1+node))
		return netip.AddrFrom4(octets), host
	default:
		return host, host
	}
}

func (c *Cluster) listServiceAddresses(edge int) []netip.Addr {
	if !c.options.HasServiceAddresses {
		return nil
	}
	return []netip.Addr{c.ViewerAddresses[edge].Addr()}
}

// CheckServiceAddresses returns the reason for which s cannot run with Options.HasServiceAddresses, or nil.
func CheckServiceAddresses(s *scenario.Scenario) error {
	if s.EdgeCount > tcppath.MaxMarkedEdgeCount {
		return fmt.Errorf("a run with service addresses can have at most %d edges, got %d", tcppath.MaxMarkedEdgeCount, s.EdgeCount)
	}
	return dataplane.CheckKernel()
}

// createMachines gives each edge a network namespace. This process's namespace is their router, and keeps the other nodes and the viewers.
func (c *Cluster) createMachines() (err error) {
	if !c.options.HasServiceAddresses {
		return nil
	}
	if err := CheckServiceAddresses(c.scenario); err != nil {
		return err
	}
	if c.router, err = lan.OpenOwnNamespace(); err != nil {
		return err
	}
	if c.network, err = lan.NewNetwork(c.router, gateway); err != nil {
		return err
	}
	settings := map[string]string{"ipv4/conf/all/route_localnet": "1", "ipv4/ip_forward_update_priority": "0"}
	err = errors.Join(c.router.WriteSettings(settings), preventSecondDuplication())
	for _, edge := range c.listMembers(scenario.RoleEdge) {
		if err != nil {
			break
		}
		if edge.machine, err = c.network.AddMachine(netip.PrefixFrom(c.Addresses[edge.index].Addr(), gateway.Bits())); err == nil {
			settings["ipv4/ip_default_ttl"] = strconv.Itoa(tcppath.GetMarkingTTL(edge.index))
			err = errors.Join(edge.machine.WriteSettings(settings), edge.machine.CallInside(c.configureMachine))
		}
	}
	return err
}

// configureMachine runs in an edge's namespace. The other nodes and the native viewers have loopback addresses of the router.
func (c *Cluster) configureMachine() error {
	loopback, loopbackErr := netlink.LinkByName("lo")
	device, deviceErr := netlink.LinkByName(lan.InterfaceName)
	address, addressErr := netlink.ParseAddr("127.0.0.1/8")
	if err := errors.Join(loopbackErr, deviceErr, addressErr); err != nil {
		return err
	}
	if !c.options.HasDefaultTCP {
		_ = tcptuning.TuneDevice(device, nil) // The generator meets the same error on its own device, and reports it.
	}
	return netlink.AddrDel(loopback, address)
}

// preventSecondDuplication marks the machines' packets as copies, because the router's tuning would send each SYN-ACK twice again.
func preventSecondDuplication() error {
	var batch nftables.Conn
	chain := batch.AddChain(&nftables.Chain{
		Name: "mark", Table: batch.AddTable(&nftables.Table{Family: nftables.TableFamilyNetdev, Name: "spillway-bench"}), Device: lan.InterfaceName,
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFilter,
	})
	batch.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: []expr.Any{
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, tcptuning.DuplicatePriority+1)},
		&expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: 1},
	}})
	return batch.Flush()
}

// isSupervised reports whether the member's child is `spillway cluster`, and the node a child of that.
func (m *member) isSupervised() bool {
	return m.cluster.options.HasServiceAddresses && m.cluster.ViewerAddresses[m.index].IsValid()
}

// listProcessIDsLocked returns the member's processes. The last is the node, unless its supervisor has not started it yet.
func (m *member) listProcessIDsLocked() []int {
	if m.isSupervised() && m.nodeProcess == nil {
		processes, _ := procfs.AllProcs() // The next call tries again.
		for _, candidate := range processes {
			if status, _ := candidate.Stat(); status.PPID == m.child.GetID() {
				m.nodeProcess, _ = os.FindProcess(candidate.PID) // It cannot fail on Unix.
			}
		}
	}
	if m.nodeProcess == nil {
		return []int{m.child.GetID()}
	}
	return []int{m.child.GetID(), m.nodeProcess.Pid}
}
