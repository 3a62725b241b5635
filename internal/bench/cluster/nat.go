package cluster

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Offsets in an IPv4 header, and in a TCP or UDP header.
const sourceOffset, destinationOffset, destinationPortOffset = 12, 16, 2

var (
	natTable    = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "spillway-bench"}
	bridgeTable = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: natTable.Name}
)

// hasNAT reports whether this machine translates its own address to those of its nodes' namespaces. A network
// between machines need not move an address, so in a run on several, each has service addresses of its own.
func (c *Cluster) hasNAT() bool { return c.options.HasServiceAddresses && len(c.options.Hosts) > 1 }

func matchPayload(base expr.PayloadBase, offset uint32, value []byte) []expr.Any {
	return []expr.Any{&expr.Payload{DestRegister: 1, Base: base, Offset: offset, Len: uint32(len(value))}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value}}
}

func translateAddress(kind expr.NATType, address netip.Addr) []expr.Any {
	return []expr.Any{&expr.Immediate{Register: 1, Data: address.AsSlice()}, &expr.NAT{Type: kind, Family: unix.NFPROTO_IPV4, RegAddrMin: 1}}
}

// configureNAT maps the two ports of each local node to its namespace, and gives the namespaces' own connections this machine's address.
func (c *Cluster) configureNAT() error {
	var batch nftables.Conn
	batch.DelTable(batch.AddTable(natTable)) // A run that was killed has left its rules.
	batch.AddTable(natTable)
	addChain := func(name string, hook *nftables.ChainHook, priority *nftables.ChainPriority) *nftables.Chain {
		return batch.AddChain(&nftables.Chain{Name: name, Table: natTable, Type: nftables.ChainTypeNAT, Hooknum: hook, Priority: priority})
	}
	addRule := func(chain *nftables.Chain, parts ...[]expr.Any) {
		batch.AddRule(&nftables.Rule{Table: natTable, Chain: chain, Exprs: slices.Concat(parts...)})
	}
	inbound := []*nftables.Chain{
		addChain("prerouting", nftables.ChainHookPrerouting, nftables.ChainPriorityNATDest), addChain("output", nftables.ChainHookOutput, nftables.ChainPriorityNATDest),
	}
	outbound, host := addChain("postrouting", nftables.ChainHookPostrouting, nftables.ChainPriorityNATSource), c.GetHost()
	for _, m := range c.selectMembers(c.LocalNodes) {
		if !m.machineAddress.IsValid() {
			continue
		}
		for port, address := range map[uint16]netip.Addr{c.Addresses[m.index].Port(): m.machineAddress, c.ViewerAddresses[m.index].Port(): m.getServiceAddress()} {
			for _, chain := range inbound {
				addRule(chain, matchPayload(expr.PayloadBaseNetworkHeader, destinationOffset, host.AsSlice()),
					matchPayload(expr.PayloadBaseTransportHeader, destinationPortOffset, binary.BigEndian.AppendUint16(nil, port)), translateAddress(expr.NATTypeDestNAT, address))
			}
			addRule(outbound, matchPayload(expr.PayloadBaseNetworkHeader, sourceOffset, address.AsSlice()), translateAddress(expr.NATTypeSourceNAT, host))
		}
		// One batch for hundreds of nodes would overflow the socket with its acknowledgements.
		if err := batch.Flush(); err != nil {
			return err
		}
	}
	// A successor's probes are outside the tracked window. A frame that a holder forwards is already translated.
	_ = c.router.WriteSettings(map[string]string{"bridge/bridge-nf-call-iptables": "0"}) // A kernel without it filters no bridge.
	return c.router.WriteSettings(map[string]string{"netfilter/nf_conntrack_tcp_be_liberal": "1", "netfilter/nf_conntrack_tcp_ignore_invalid_rst": "1"})
}

func removeTables() error {
	var batch nftables.Conn
	batch.DelTable(batch.AddTable(bridgeTable))
	batch.DelTable(batch.AddTable(natTable))
	return batch.Flush()
}
