package dataplane

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

const (
	// servingChain returns while the machine serves the address, and holdingChain accepts while it holds it.
	servingChain, holdingChain                 = "serving", "holding"
	ingressChain, egressChain                  = "ingress", "egress"
	inboundChain, outboundChain, neighborChain = "inbound", "outbound", "neighbor"
	forwardingChain, pathMTUChain, mirrorChain = "forwarding", "path_mtu", "mirror"
	openingInboundChain, openingMirrorChain    = "openings_inbound", "openings_mirror"
	backlogChain                               = "backlog_resets"
	closeChain, openingResetChain              = "closes", "openings_resets"

	// mirrorEtherType is for local use (IEEE 802). No IP stack takes a frame with it, so a machine that routes does not pass it on.
	mirrorEtherType = 0x88b5
	// maxCopyRate, per second, keeps a flood of forged packets from being amplified further.
	maxCopyRate = 20_000
	// maxNewConnectionCount bounds the connections that a returning owner tells from the earlier ones.
	maxNewConnectionCount = 1 << 20
	// newConnectionLifetime after its last packet exceeds every timeout of a connection.
	newConnectionLifetime = 2 * time.Minute
	// OpeningLifetime bounds the time after a SYN-ACK for which a connection's packets are copied, and maxOpeningCount the number of such connections.
	OpeningLifetime, maxOpeningCount = 6 * time.Second, 1 << 16
	// openingReplicaCount lets a handshake continue after one further death. Each replica costs the server a ClientHello's length.
	openingReplicaCount = 2
)

func (b *Binding) addRule(chain string, statements ...statement) {
	b.batch.AddRule(&nftables.Rule{Table: b.table, Chain: &nftables.Chain{Name: chain}, Exprs: slices.Concat(statements...)})
}

func (b *Binding) flushChains(names ...string) {
	for _, name := range names {
		b.batch.FlushChain(&nftables.Chain{Table: b.table, Name: name})
	}
}

// addFence replaces the table with one that drops the address's TCP, ARP and neighbour discovery. Only the owner receives its UDP.
func (b *Binding) addFence() {
	b.batch.DelTable(b.batch.AddTable(b.table))
	b.batch.AddTable(b.table)
	for _, name := range []string{
		servingChain, holdingChain, inboundChain, outboundChain, neighborChain, forwardingChain, pathMTUChain, mirrorChain,
		orphanInboundChain, orphanOutboundChain, openingInboundChain, openingMirrorChain, openingResetChain, backlogChain, closeChain,
	} {
		b.batch.AddChain(&nftables.Chain{Table: b.table, Name: name})
	}
	for name, hook := range map[string]*nftables.ChainHook{ingressChain: nftables.ChainHookIngress, egressChain: nftables.ChainHookEgress} {
		b.batch.AddChain(&nftables.Chain{Table: b.table, Name: name, Device: b.link.Name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityMangle})
	}
	address, family := b.address.Addr().AsSlice(), getFamily(b.address.Addr())
	isInbound := slices.Concat(matchEtherType(family.etherType), family.destination.matchValue(address...), matchMetadata(expr.MetaKeyPKTTYPE, unix.PACKET_HOST))
	isOutbound := slices.Concat(matchEtherType(family.etherType), family.source.matchValue(address...))
	isTCP, isICMP, drop := matchProtocol(unix.IPPROTO_TCP), matchProtocol(family.icmpProtocol), applyVerdict(expr.VerdictDrop)
	b.addRule(servingChain, drop)

	b.addRule(ingressChain, isInbound, jumpToChain(inboundChain))
	b.addRule(inboundChain, isTCP, jumpToChain(servingChain))
	b.addRule(inboundChain, isTCP, jumpToChain(openingInboundChain))
	b.addRule(inboundChain, isTCP, jumpToChain(forwardingChain))
	b.addRule(inboundChain, isTCP, jumpToChain(orphanInboundChain))
	b.addRule(inboundChain, isICMP, icmpTypeAndCode.matchValue(family.packetTooBig...), limitRate(maxCopyRate), jumpToChain(pathMTUChain))
	if !b.isOwner {
		b.addRule(inboundChain, matchProtocol(unix.IPPROTO_UDP), drop)
	}

	b.addRule(egressChain, isTCP, isOutbound, etherType.matchValue(encodeUint16(family.etherType)...), jumpToChain(outboundChain))
	b.addRule(outboundChain, jumpToChain(servingChain))
	// A refusal has sequence number 0, and would stop a player that reconnects between the supervisor's death and the takeover.
	b.addRule(outboundChain, sourcePort.matchValue(encodeUint16(b.address.Port())...), matchTCPFlag(tcprepair.FlagRST), tcpSequence.matchValue(0, 0, 0, 0), drop)
	for _, flag := range []byte{tcprepair.FlagFIN, tcprepair.FlagRST} {
		b.addRule(outboundChain, matchTCPFlag(flag), matchMetadata(expr.MetaKeyPRIORITY, encodeUint32(tcprepair.WithheldClosePriority)...), jumpToChain(closeChain))
	}
	b.addCloseRule(false)
	b.addRule(outboundChain, matchTCPFlag(tcprepair.FlagSYN), limitRate(maxCopyRate), jumpToChain(mirrorChain))
	b.addRule(outboundChain, jumpToChain(orphanOutboundChain))

	b.addRule(neighborChain, jumpToChain(holdingChain))
	if family == &familyIPv4 {
		b.addRule(egressChain, matchEtherType(unix.ETH_P_ARP), arpSender.matchValue(address...), jumpToChain(neighborChain))
		// The kernel asks for the gateway with the source address of the waiting packet, and needs the answer.
		b.addRule(neighborChain, arpOperation.matchValue(arpRequest), arpSender.setValue(b.link.findOwnIPv4().AsSlice()), applyVerdict(expr.VerdictAccept))
	} else {
		b.addRule(egressChain, isICMP, icmpType.matchValue(byte(ipv6.ICMPTypeNeighborAdvertisement)), neighborTarget.matchValue(address...), jumpToChain(neighborChain))
		b.addRule(egressChain, isICMP, icmpType.matchValue(byte(ipv6.ICMPTypeNeighborSolicitation)), isOutbound, jumpToChain(neighborChain))
	}
	b.addRule(neighborChain, drop)
}

// addCloseRule replaces the rule for the packets of tcprepair.SetCloseWithheld.
func (b *Binding) addCloseRule(passesCloses bool) {
	if b.flushChains(closeChain); !passesCloses {
		b.addRule(closeChain, applyVerdict(expr.VerdictDrop))
	}
}

func (l *Link) findOwnIPv4() netip.Addr {
	for _, subnet := range l.Subnets {
		if subnet.Addr().Is4() && !subnet.IsSingleIP() {
			return subnet.Addr()
		}
	}
	return netip.IPv4Unspecified()
}

// addForwarding replaces the rules that pass each bucket's packets to its server, which replies directly.
func (b *Binding) addForwarding(state *State) error {
	family, ownAddress := getFamily(b.address.Addr()), b.link.HardwareAddress[:]
	b.flushChains(forwardingChain, pathMTUChain)
	b.batch.FlushSet(b.servers)
	var elements []nftables.SetElement
	for bucket, server := range state.Servers {
		if server == (HardwareAddress{}) {
			continue
		}
		elements = append(elements, nftables.SetElement{Key: encodeUint32(uint32(bucket)), Val: server[:]})
		if state.IsHolder && !slices.Contains(state.Servers[:bucket], server) {
			b.addRule(pathMTUChain, ethernetDestination.setValue(server[:]), ethernetSource.setValue(ownAddress), b.sendCopy())
		}
	}
	if len(elements) == 0 {
		return nil
	}
	if state.IsReturning {
		loadClient := loadAddressAndPort(family.source, sourcePort)
		recordClient := changeSet(b.newConnections, unix.NFT_DYNSET_OP_UPDATE)
		b.addRule(forwardingChain, matchTCPFlag(tcprepair.FlagSYN), loadClient, recordClient)
		b.addRule(forwardingChain, loadClient, lookUpValue(b.newConnections), recordClient, applyVerdict(expr.VerdictAccept))
	}
	// A former holder still gets packets until the announcement. It only drops them: its kernel would reset them, and forwarding could loop.
	var forward statement
	if state.IsHolder {
		forward = slices.Concat(ethernetDestination.storeFrom(valueRegister), ethernetSource.setValue(ownAddress), b.sendCopy())
	}
	// The port is not hashed, because all connections of a viewer must reach the edge that has admitted it.
	b.addRule(forwardingChain, hashField(family.source), lookUpValue(b.servers), forward, applyVerdict(expr.VerdictDrop))
	return b.batch.SetAddElements(b.servers, elements)
}

func (b *Binding) sendCopy() statement {
	return append(sendCopy(b.link), &expr.Objref{Type: unix.NFT_OBJECT_COUNTER, Name: b.copies.Name})
}

// addOpeningRules copies a client's packets and their acknowledgments, from its SYN to the server's first write, and withholds the kernel's own resets in that time.
func (b *Binding) addOpeningRules() {
	family := getFamily(b.address.Addr())
	loadRecipient, copyPacket := loadAddressAndPort(family.destination, destinationPort), slices.Concat(limitRate(maxCopyRate), jumpToChain(openingMirrorChain))
	b.addRule(outboundChain, matchTCPFlag(tcprepair.FlagSYN), loadRecipient, changeSet(b.openings, unix.NFT_DYNSET_OP_UPDATE))
	b.addRule(outboundChain, matchTCPFlag(tcprepair.FlagPSH), loadRecipient, changeSet(b.openings, dynsetDelete))
	b.addRule(outboundChain, matchMaskedTCPFlags(tcprepair.FlagSYN|tcprepair.FlagRST|tcprepair.FlagPSH|tcprepair.FlagACK, tcprepair.FlagACK),
		loadRecipient, lookUpValue(b.openings), copyPacket)
	// Only a socket that a process has accepted has a user. The kernel resets the others when a killed supervisor's listener closes,
	// and a successor can continue them.
	b.addRule(outboundChain, matchTCPFlag(tcprepair.FlagRST), loadRecipient, lookUpValue(b.openings), jumpToChain(openingResetChain))
	b.addRule(openingResetChain, statement{&expr.Meta{Key: expr.MetaKeySKUID, Register: valueRegister}}, loadRecipient, changeSet(b.openings, dynsetDelete), applyVerdict(expr.VerdictReturn))
	b.addRule(openingResetChain, jumpToChain(backlogChain))
	// The replicas would take a client's SYN-ACK for the server's.
	b.addRule(openingInboundChain, matchTCPFlag(tcprepair.FlagSYN|tcprepair.FlagACK), applyVerdict(expr.VerdictReturn))
	b.addRule(openingInboundChain, matchTCPFlag(tcprepair.FlagSYN), copyPacket)
	b.addRule(openingInboundChain, loadAddressAndPort(family.source, sourcePort), lookUpValue(b.openings), copyPacket)
}

// addBacklogRule replaces the rule for the resets of connections that no process has accepted.
func (b *Binding) addBacklogRule(withholdsResets bool) {
	if b.flushChains(backlogChain); withholdsResets {
		b.addRule(backlogChain, applyVerdict(expr.VerdictDrop))
	}
}

// addMirrors replaces the rules that copy packets to the replicas. A kernel accepts connections, and acknowledges their first bytes,
// while its supervisor is paused too.
func (b *Binding) addMirrors(replicas []HardwareAddress) {
	b.flushChains(mirrorChain, openingMirrorChain)
	for index, replica := range replicas {
		header := slices.Concat(replica[:], b.link.HardwareAddress[:], encodeUint16(mirrorEtherType))
		mirror := slices.Concat(ethernetHeader.loadInto(savedRegister), ethernetHeader.setValue(header), b.sendCopy(), ethernetHeader.storeFrom(savedRegister))
		if b.addRule(mirrorChain, mirror); index < openingReplicaCount {
			b.addRule(openingMirrorChain, mirror)
		}
	}
}

// CheckKernel returns an error unless the kernel accepts the expressions that only a takeover adds. It leaves no rule behind.
func CheckKernel() error {
	b := Binding{batch: &nftables.Conn{}, table: &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "spillway-check"}}
	b.batch.AddChain(&nftables.Chain{Table: b.batch.AddTable(b.table), Name: forwardingChain})
	b.addRule(forwardingChain, hashField(familyIPv4.source), ethernetSource.setValue(make([]byte, ethernetSource.length)), sendCopy(&Link{}))
	b.batch.DelTable(b.table)
	if err := b.batch.Flush(); err != nil {
		return fmt.Errorf("the kernel refuses an nftables rule that hashes, changes and copies a packet: %w", err)
	}
	return nil
}
