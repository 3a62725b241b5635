package cluster

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

const (
	// Each region has a subnet of 198.18.0.0/15, which RFC 2544 reserves for benchmarks.
	firstLinkAddress = 198<<24 | 18<<16
	// reservedAddressCount is a subnet's own address and its gateway's. Each machine then has two: its own, and its service address.
	reservedAddressCount = 2
	// maxMachineCount leaves some of the host's 1,024 ARP entries to other programs.
	maxMachineCount         = 800
	maxStartingMachineCount = 48
	// bridgePrefix leaves room for a region and a port in a device name of 15 bytes.
	bridgePrefix = "swlan"
)

func listMachineNodes(s *scenario.Scenario, region int) []int {
	return slices.Concat(s.ListNodes(scenario.RoleEdge, region), s.ListNodes(scenario.RoleSteering, region))
}

// countHostBits returns the size of every region's subnet.
func countHostBits(s *scenario.Scenario) (bitCount int) {
	for region := range s.Regions {
		bitCount = max(bitCount, bits.Len(uint(reservedAddressCount+2*len(listMachineNodes(s, region)))))
	}
	return bitCount
}

func getLinkPrefix(hostBitCount, region, offset int) netip.Prefix {
	address, _ := netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, uint32(firstLinkAddress+region<<hostBitCount+offset)))
	return netip.PrefixFrom(address, address.BitLen()-hostBitCount)
}

// assignServiceAddresses gives each local edge and steering node its addresses on a link. Without NAT, they replace its host.
func (c *Cluster) assignServiceAddresses() {
	hostBitCount := countHostBits(c.scenario)
	for region := range c.scenario.Regions {
		// Other machines' nodes vote on an address too, so it is unique in the region.
		for index, node := range listMachineNodes(c.scenario, region) {
			m := c.members[node]
			if m == nil {
				continue
			}
			if m.machineAddress = getLinkPrefix(hostBitCount, region, reservedAddressCount+2*index).Addr(); !c.hasNAT() {
				c.Addresses[m.index] = netip.AddrPortFrom(m.machineAddress, c.Addresses[m.index].Port())
				c.ViewerAddresses[m.index] = netip.AddrPortFrom(m.getServiceAddress(), c.ViewerAddresses[m.index].Port())
			}
		}
	}
}

func (m *member) getServiceAddress() netip.Addr { return m.machineAddress.Next() }

// describeViewerNode returns the configuration of a steering node, which an edge has too. Another machine's has no service address here.
func (c *Cluster) describeViewerNode(node int) config.SteeringNode {
	address, viewerAddress := c.Addresses[node], c.ViewerAddresses[node]
	entry := config.SteeringNode{Name: c.scenario.Nodes[node].Name, Address: address.String(), ViewerAddress: viewerAddress.String()}
	if m := c.members[node]; m != nil && m.machineAddress.IsValid() {
		if entry.ServiceAddresses = []netip.Addr{m.getServiceAddress()}; c.hasNAT() {
			entry.ListenAddress = netip.AddrPortFrom(m.machineAddress, address.Port()).String()
			entry.ViewerListenAddress = netip.AddrPortFrom(m.getServiceAddress(), viewerAddress.Port()).String()
		}
	}
	return entry
}

// CheckServiceAddresses returns the reason for which s cannot run on machineCount machines with Options.HasServiceAddresses, or nil.
func CheckServiceAddresses(s *scenario.Scenario, machineCount int) error {
	for region := range s.Regions {
		if count := len(s.ListNodes(scenario.RoleEdge, region)); count > tcppath.EdgeMarkCount {
			return fmt.Errorf("a region with service addresses can have at most %d edges, got %d", tcppath.EdgeMarkCount, count)
		}
	}
	if count := len(listMachineNodes(s, scenario.Any)); count > maxMachineCount*machineCount {
		return fmt.Errorf("a run with service addresses can have at most %d edges and steering nodes on a machine, got %d", maxMachineCount, count/machineCount)
	}
	return dataplane.CheckKernel()
}

// createMachines gives each edge and steering node a network namespace, and each region a link.
// This process's namespace is their router, and keeps the other nodes and the viewers.
func (c *Cluster) createMachines() (err error) {
	if !c.options.HasServiceAddresses || len(c.LocalNodes) == 0 {
		return nil
	}
	if err := CheckServiceAddresses(c.scenario, len(c.options.Hosts)); err != nil {
		return err
	}
	if c.router, err = lan.OpenOwnNamespace(); err != nil {
		return err
	}
	err = c.router.WriteSettings(map[string]string{
		"ipv4/conf/all/route_localnet": "1", "ipv4/ip_forward_update_priority": "0", "ipv4/conf/all/send_redirects": "0", "ipv4/conf/default/send_redirects": "0",
	})
	for region, hostBitCount := 0, countHostBits(c.scenario); region < len(c.scenario.Regions) && err == nil; region++ {
		err = c.createLink(region, getLinkPrefix(hostBitCount, region, 1))
	}
	if err == nil && c.hasNAT() {
		return c.configureNAT()
	}
	// A real switch passes no frame through the router's IP hooks. The setting is missing unless br_netfilter is loaded.
	_ = c.router.WriteSettings(map[string]string{"bridge/bridge-nf-call-iptables": "0"})
	return err
}

func (c *Cluster) createLink(region int, gateway netip.Prefix) error {
	members := c.selectMembers(listMachineNodes(c.scenario, region))
	if len(members) == 0 {
		return nil
	}
	bridgeName := fmt.Sprint(bridgePrefix, region)
	deleteBridge(bridgeName) // On several machines, a run that was killed has left it.
	network, err := lan.NewNetwork(c.router, bridgeName, gateway)
	if err != nil {
		return err
	}
	c.networks = append(c.networks, network)
	for _, m := range members {
		address, settings := m.machineAddress, map[string]string{"ipv4/conf/all/route_localnet": "1"}
		if m.Role == scenario.RoleEdge {
			settings["ipv4/ip_default_ttl"] = strconv.Itoa(tcppath.GetMarkingTTL(m.index))
		}
		if m.machine, err = network.AddMachine(netip.PrefixFrom(address, gateway.Bits())); err != nil {
			return err
		}
		if err := errors.Join(m.machine.WriteSettings(settings), m.machine.RouteThroughGateway(address), m.machine.CallInside(c.configureMachine)); err != nil {
			return err
		}
	}
	return preventSecondDuplication(bridgeName)
}

// deleteBridge also deletes the bridge's ports, because a closed socket with unsent data keeps a port's namespace alive for minutes.
func deleteBridge(name string) {
	links, _ := netlink.LinkList() // A remaining device fails the next run with its name.
	for _, link := range links {
		if linkName := link.Attrs().Name; linkName == name || strings.HasPrefix(linkName, name+"p") {
			_ = netlink.LinkDel(link) // It may have ended with its namespace.
		}
	}
}

// closeMachines removes what would outlive this process in a run on several machines.
func (c *Cluster) closeMachines() {
	for _, network := range c.networks {
		network.Close()
	}
	if c.router == nil {
		return
	}
	if c.router.Close(); c.hasNAT() {
		for region := range c.scenario.Regions {
			deleteBridge(fmt.Sprint(bridgePrefix, region))
		}
		_ = removeTables() // The next run replaces them.
	}
}

// configureMachine runs in a machine's namespace. The other nodes and the native viewers have loopback addresses of the router.
func (c *Cluster) configureMachine() error {
	loopback, loopbackErr := netlink.LinkByName("lo")
	device, deviceErr := netlink.LinkByName(lan.InterfaceName)
	address, addressErr := netlink.ParseAddr("127.0.0.1/8")
	if err := errors.Join(loopbackErr, deviceErr, addressErr); err != nil {
		return err
	}
	if !c.options.HasDefaultTCP {
		_ = tcptuning.TuneDevice(device, nil) // The generator meets the same error on its own device, and reports it.
		_, _ = c.AllowLargeBursts()
	}
	return netlink.AddrDel(loopback, address)
}

// preventSecondDuplication marks the machines' packets as copies, because the router's tuning would send each SYN-ACK twice again.
func preventSecondDuplication(bridgeName string) error {
	var batch nftables.Conn
	chain := batch.AddChain(&nftables.Chain{
		Name: bridgeName, Table: batch.AddTable(bridgeTable), Device: bridgeName,
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFilter,
	})
	batch.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: []expr.Any{
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, tcptuning.DuplicatePriority+1)},
		&expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: 1},
	}})
	return batch.Flush()
}

// startMachines starts each region's machines together, because they vote on each other's addresses.
func (c *Cluster) startMachines(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(max(1, maxStartingMachineCount/len(listMachineNodes(c.scenario, 0))))
	for region := range c.scenario.Regions {
		group.Go(func() error { return startTogether(ctx, c.selectMembers(listMachineNodes(c.scenario, region))) })
	}
	return group.Wait()
}

// isSupervised reports whether the member's child is `spillway cluster`, and the node a child of that.
func (m *member) isSupervised() bool {
	return m.machineAddress.IsValid()
}

// listProcessIDsLocked returns the member's processes. The last is the node, unless its supervisor has not started it yet.
func (m *member) listProcessIDsLocked() []int {
	if m.isSupervised() && m.nodeProcess == nil {
		// The node's ID is usually just above its supervisor's, and a search of all processes for each would take minutes.
		processes, _ := procfs.AllProcs() // The next call tries again.
		slices.SortFunc(processes, func(a, b procfs.Proc) int {
			return cmp.Compare(uint(a.PID-m.child.GetID()), uint(b.PID-m.child.GetID()))
		})
		for _, candidate := range processes {
			if status, _ := candidate.Stat(); status.PPID == m.child.GetID() {
				m.nodeProcess, _ = os.FindProcess(candidate.PID) // It cannot fail on Unix.
				break
			}
		}
	}
	if m.nodeProcess == nil {
		return []int{m.child.GetID()}
	}
	return []int{m.child.GetID(), m.nodeProcess.Pid}
}
