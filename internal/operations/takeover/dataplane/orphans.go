package dataplane

import (
	"slices"
	"time"

	"github.com/google/nftables/expr"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

const (
	orphanInboundChain, orphanOutboundChain = "orphans_inbound", "orphans_outbound"
	// orphanMark is on the packets that only CaptureOrphans receives.
	orphanMark = 0x53570001
	// maxOrphanCount bounds the connections whose resets are withheld. The kernel resets further ones.
	maxOrphanCount = 1 << 17
	// orphanLifetime after a withheld reset spans the pause between two probes.
	orphanLifetime = 3 * time.Second
	// dynsetDelete is NFT_DYNSET_OP_DELETE.
	dynsetDelete = 2
)

// addOrphanRules replaces the rules for orphans, which are the connections that this kernel would reset because it lacks them.
// Its reset is withheld, and the client's further packets go to CaptureOrphans, until a restored socket sends a packet.
func (b *Binding) addOrphanRules(holdsOrphans bool) {
	b.flushChains(orphanInboundChain, orphanOutboundChain)
	if !holdsOrphans {
		return
	}
	family := getFamily(b.address.Addr())
	loadRecipient := loadAddressAndPort(family.destination, destinationPort)
	b.addRule(orphanOutboundChain, matchMetadata(expr.MetaKeyPRIORITY, encodeUint32(senderPriority)...), applyVerdict(expr.VerdictReturn))
	// The reset of an existing socket also has FlagACK.
	b.addRule(orphanOutboundChain, sourcePort.matchValue(encodeUint16(b.address.Port())...), tcpFlags.matchValue(tcprepair.FlagRST),
		loadRecipient, changeSet(b.orphans, unix.NFT_DYNSET_OP_UPDATE), applyVerdict(expr.VerdictDrop))
	b.addRule(orphanOutboundChain, loadRecipient, changeSet(b.orphans, dynsetDelete))
	// A packet socket receives a packet for another host, and the IP stack drops it. A client that has closed answers a probe without FlagACK.
	for _, flag := range []byte{tcprepair.FlagACK, tcprepair.FlagRST} {
		b.addRule(orphanInboundChain, matchTCPFlag(flag), loadAddressAndPort(family.source, sourcePort), lookUpValue(b.orphans), changeSet(b.orphans, unix.NFT_DYNSET_OP_UPDATE),
			setMetadata(expr.MetaKeyMARK, encodeUint32(orphanMark)...), setMetadata(expr.MetaKeyPKTTYPE, unix.PACKET_OTHERHOST))
	}
}

func loadAddressAndPort(address, port field) statement {
	return slices.Concat(address.loadInto(valueRegister), port.loadInto(unix.NFT_REG32_00+address.length/4))
}

func setMetadata(key expr.MetaKey, value ...byte) statement {
	return append(loadValue(value), &expr.Meta{Key: key, Register: valueRegister, SourceRegister: true})
}

// CaptureOrphans returns the packets that State.HoldsOrphans withholds from the kernel.
func (b *Binding) CaptureOrphans() (*Capture, error) {
	return b.link.capturePort(b.address, requireValue(bpf.LoadExtension{Num: bpf.ExtMark}, bpf.JumpEqual, orphanMark), headersLength)
}
