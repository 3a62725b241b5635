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

// encode stores address and returns the length of the structure. An IPv6 socket
// gets IPv4 addresses in mapped form. Zones are not supported.
func (a *socketAddress) encode(address netip.AddrPort, isIPv6Socket bool) uint32 {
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

// decode returns the stored address, with IPv4 never in mapped form.
func (a *socketAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[portOffset:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[ipv4Offset:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[ipv6Offset:])).Unmap(), port)
}
