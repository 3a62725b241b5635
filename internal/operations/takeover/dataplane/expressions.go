package dataplane

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
)

// field is a part of a packet.
type field struct {
	base           expr.PayloadBase
	offset, length uint32
}

var (
	ethernetHeader      = field{expr.PayloadBaseLLHeader, 0, 14}
	ethernetDestination = field{expr.PayloadBaseLLHeader, 0, 6}
	ethernetSource      = field{expr.PayloadBaseLLHeader, 6, 6}
	etherType           = field{expr.PayloadBaseLLHeader, 12, 2}
	arpOperation        = field{expr.PayloadBaseNetworkHeader, 7, 1}
	arpSender           = field{expr.PayloadBaseNetworkHeader, 14, 4}
	sourcePort          = field{expr.PayloadBaseTransportHeader, 0, 2}
	destinationPort     = field{expr.PayloadBaseTransportHeader, 2, 2}
	tcpSequence         = field{expr.PayloadBaseTransportHeader, 4, 4}
	tcpFlags            = field{expr.PayloadBaseTransportHeader, 13, 1}
	icmpType            = field{expr.PayloadBaseTransportHeader, 0, 1}
	icmpTypeAndCode     = field{expr.PayloadBaseTransportHeader, 0, 2}
	neighborTarget      = field{expr.PayloadBaseTransportHeader, 8, 16}
)

const (
	arpRequest = 1
	// valueRegister is the operand of every expression. The first 4 of its 16 bytes are also unix.NFT_REG32_00.
	valueRegister, savedRegister = unix.NFT_REG_1, unix.NFT_REG_3
)

// family holds what differs between IPv4 and IPv6.
type family struct {
	etherType           uint16
	source, destination field
	addressType         nftables.SetDatatype
	icmpProtocol        byte
	// packetTooBig is the ICMP type and code of path MTU discovery.
	packetTooBig []byte
}

var (
	familyIPv4 = family{
		unix.ETH_P_IP, field{expr.PayloadBaseNetworkHeader, 12, 4}, field{expr.PayloadBaseNetworkHeader, 16, 4}, nftables.TypeIPAddr, unix.IPPROTO_ICMP, []byte{3, 4},
	}
	familyIPv6 = family{
		unix.ETH_P_IPV6, field{expr.PayloadBaseNetworkHeader, 8, 16}, field{expr.PayloadBaseNetworkHeader, 24, 16}, nftables.TypeIP6Addr, unix.IPPROTO_ICMPV6, []byte{2, 0},
	}
)

func getFamily(address netip.Addr) *family {
	if address.Is4() {
		return &familyIPv4
	}
	return &familyIPv6
}

// statement is a part of an nftables rule.
type statement = []expr.Any

// getBytes returns the field within the header of its base.
func (f field) getBytes(header []byte) []byte { return header[f.offset:][:f.length] }

func (f field) loadInto(register uint32) statement {
	return statement{&expr.Payload{DestRegister: register, Base: f.base, Offset: f.offset, Len: f.length}}
}

func (f field) storeFrom(register uint32) statement {
	return statement{&expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: register, Base: f.base, Offset: f.offset, Len: f.length}}
}

func (f field) matchValue(value ...byte) statement {
	return append(f.loadInto(valueRegister), &expr.Cmp{Register: valueRegister, Data: value})
}

func (f field) setValue(value []byte) statement {
	return slices.Concat(loadValue(value), f.storeFrom(valueRegister))
}

func loadValue(value []byte) statement {
	return statement{&expr.Immediate{Register: valueRegister, Data: value}}
}

func matchMetadata(key expr.MetaKey, value ...byte) statement {
	return statement{&expr.Meta{Key: key, Register: valueRegister}, &expr.Cmp{Register: valueRegister, Data: value}}
}

func matchEtherType(value uint16) statement {
	return matchMetadata(expr.MetaKeyPROTOCOL, encodeUint16(value)...)
}

func matchProtocol(protocol byte) statement { return matchMetadata(expr.MetaKeyL4PROTO, protocol) }

func matchTCPFlag(flag byte) statement { return matchMaskedTCPFlags(flag, flag) }

func matchMaskedTCPFlags(mask, flags byte) statement {
	return append(tcpFlags.loadInto(valueRegister),
		&expr.Bitwise{SourceRegister: valueRegister, DestRegister: valueRegister, Len: 1, Mask: []byte{mask}, Xor: []byte{0}},
		&expr.Cmp{Register: valueRegister, Data: []byte{flags}})
}

// lookUpValue matches if set has the key in valueRegister, and replaces that with the value of a map.
func lookUpValue(set *nftables.Set) statement {
	return statement{&expr.Lookup{SourceRegister: valueRegister, SetName: set.Name, SetID: set.ID, DestRegister: valueRegister, IsDestRegSet: set.IsMap}}
}

// changeSet applies operation to the key in valueRegister.
func changeSet(set *nftables.Set, operation uint32) statement {
	return statement{&expr.Dynset{SrcRegKey: valueRegister, SetName: set.Name, SetID: set.ID, Operation: operation}}
}

func hashField(f field) statement {
	return append(f.loadInto(valueRegister), &expr.Hash{SourceRegister: valueRegister, DestRegister: valueRegister, Length: f.length, Modulus: lease.BucketCount, Seed: 1})
}

func limitRate(packetsPerSecond uint32) statement {
	return statement{&expr.Limit{Type: expr.LimitTypePkts, Rate: uint64(packetsPerSecond), Unit: expr.LimitTimeSecond, Burst: packetsPerSecond}}
}

func sendCopy(link *Link) statement {
	return append(loadValue(encodeUint32(uint32(link.Index))), &expr.Dup{RegDev: valueRegister, IsRegDevSet: true})
}

func applyVerdict(kind expr.VerdictKind) statement { return statement{&expr.Verdict{Kind: kind}} }

func jumpToChain(name string) statement {
	return statement{&expr.Verdict{Kind: expr.VerdictJump, Chain: name}}
}

// encodeUint16 uses the network's byte order, and encodeUint32 the machine's.
func encodeUint16(value uint16) []byte { return binary.BigEndian.AppendUint16(nil, value) }
func encodeUint32(value uint32) []byte { return binary.NativeEndian.AppendUint32(nil, value) }
