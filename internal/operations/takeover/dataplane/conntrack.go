package dataplane

import (
	"encoding/binary"
	"net/netip"
	"os"
	"strings"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// trackedSeconds is an entry's timeout until its first packet.
	trackedSeconds = 30
	// liberalFlags is IP_CT_TCP_FLAG_SACK_PERM and IP_CT_TCP_FLAG_BE_LIBERAL, which the kernel too sets for a connection whose handshake it has not seen.
	liberalFlags = 0x02 | 0x08
)

// HasStrictTracking reports whether the kernel's connection tracking calls a packet invalid unless it has seen the connection's handshake.
func HasStrictTracking() bool {
	value, _ := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_tcp_loose") // It is absent without the module.
	return strings.TrimSpace(string(value)) == "0"
}

// TrackConnections adds the entries that a probe of connections, which are to server, would add without strict tracking. It keeps existing ones.
func TrackConnections(server netip.AddrPort, connections []Connection) error {
	socket, err := nl.Subscribe(unix.NETLINK_NETFILTER)
	if err != nil {
		return err
	}
	defer socket.Close()
	family := uint8(unix.AF_INET6)
	if server.Addr().Is4() {
		family = unix.AF_INET
	}
	// The library's ConntrackFlow has no TCP flags.
	protocolInfo := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_PROTOINFO, nil)
	tcpInfo := protocolInfo.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_PROTOINFO_TCP, nil)
	tcpInfo.AddRtAttr(nl.CTA_PROTOINFO_TCP_STATE, []byte{nl.TCP_CONNTRACK_ESTABLISHED})
	for _, direction := range []int{nl.CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, nl.CTA_PROTOINFO_TCP_FLAGS_REPLY} {
		tcpInfo.AddRtAttr(direction, []byte{liberalFlags, liberalFlags}) // The second byte is the mask.
	}
	for _, connection := range connections {
		request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|nl.IPCTNL_MSG_CT_NEW, unix.NLM_F_CREATE|unix.NLM_F_EXCL)
		request.AddData(&nl.Nfgenmsg{NfgenFamily: family, Version: nl.NFNETLINK_V0})
		request.AddData(encodeTuple(nl.CTA_TUPLE_ORIG, server, connection.Client))
		request.AddData(encodeTuple(nl.CTA_TUPLE_REPLY, connection.Client, server))
		request.AddData(nl.NewRtAttr(nl.CTA_TIMEOUT, binary.BigEndian.AppendUint32(nil, trackedSeconds)))
		request.AddData(protocolInfo)
		// The kernel answers only for an entry that it has, or cannot add. Either concerns one client.
		if err := socket.Send(request); err != nil {
			return os.NewSyscallError("sendto", err)
		}
	}
	return nil
}

func encodeTuple(attributeType int, source, destination netip.AddrPort) *nl.RtAttr {
	sourceType, destinationType := nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	if source.Addr().Is4() {
		sourceType, destinationType = nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	}
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|attributeType, nil)
	addresses, protocol := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil), tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	addresses.AddRtAttr(sourceType, source.Addr().AsSlice())
	addresses.AddRtAttr(destinationType, destination.Addr().AsSlice())
	protocol.AddRtAttr(nl.CTA_PROTO_NUM, []byte{unix.IPPROTO_TCP})
	protocol.AddRtAttr(nl.CTA_PROTO_SRC_PORT, encodeUint16(source.Port()))
	protocol.AddRtAttr(nl.CTA_PROTO_DST_PORT, encodeUint16(destination.Port()))
	return tuple
}
