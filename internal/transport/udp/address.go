package udp

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketAddress holds a struct sockaddr_in or a struct sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

// Field offsets in socketAddress.
const (
	portOffset = 2
	ipv4Offset = 4
	ipv6Offset = 8
)

// encodeAddress stores address and returns the length of the structure. An IPv6 socket
// gets IPv4 addresses in mapped form. Zones are not supported.
func (a *socketAddress) encodeAddress(address netip.AddrPort, isIPv6Socket bool) uint32 {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[portOffset:], address.Port())
	if ip := address.Addr().Unmap(); ip.Is4() && !isIPv6Socket {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[ipv4Offset:]) = ip.As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[ipv6Offset:]) = address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

// decodeAddress returns the stored address, with IPv4 never in mapped form.
func (a *socketAddress) decodeAddress() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[portOffset:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[ipv4Offset:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[ipv6Offset:])).Unmap(), port)
}

// sourceControl is an IP_PKTINFO or IPV6_PKTINFO control message. The zero value is none.
type sourceControl struct {
	unix.Cmsghdr
	info [unix.SizeofInet6Pktinfo]byte
}

// localAddressOffset is the position of ipi_spec_dst in a struct in_pktinfo. A struct in6_pktinfo begins with its address.
const localAddressOffset = 4

// encodeSource selects address as the source of a message, and leaves the interface to the routing table.
func (c *sourceControl) encodeSource(address netip.Addr, isIPv6Socket bool) {
	if isIPv6Socket {
		c.Level, c.Type, *(*[16]byte)(c.info[:]) = unix.SOL_IPV6, unix.IPV6_PKTINFO, address.As16()
		c.SetLen(unix.CmsgLen(unix.SizeofInet6Pktinfo))
	} else {
		c.Level, c.Type, *(*[4]byte)(c.info[localAddressOffset:]) = unix.SOL_IP, unix.IP_PKTINFO, address.As4()
		c.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
	}
}
