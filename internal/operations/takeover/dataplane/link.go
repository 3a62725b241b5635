// Package dataplane makes a Linux kernel hold, fence and forward service addresses. It decides nothing.
package dataplane

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

const (
	loopbackIndex = 1
	// neighborHopLimit is the only hop limit that neighbour discovery accepts, and overrideFlag replaces a cached address (RFC 4861).
	neighborHopLimit, overrideFlag = 255, 0x20
)

// HardwareAddress is an Ethernet address.
type HardwareAddress = [6]byte

// Link is the network interface on which viewers reach the service addresses.
type Link struct {
	Index           int
	Name            string
	HardwareAddress HardwareAddress
	// Subnets holds the interface's addresses with their prefix lengths.
	Subnets []netip.Prefix
}

// ListLinks returns the machine's Ethernet interfaces.
func ListLinks() (links []Link, err error) {
	devices, err := net.Interfaces()
	for _, device := range devices {
		if len(device.HardwareAddr) != len(HardwareAddress{}) {
			continue
		}
		link := Link{Index: device.Index, Name: device.Name, HardwareAddress: HardwareAddress(device.HardwareAddr)}
		addresses, listErr := device.Addrs()
		for _, address := range addresses {
			if subnet, err := netip.ParsePrefix(address.String()); err == nil {
				link.Subnets = append(link.Subnets, subnet)
			}
		}
		links, err = append(links, link), errors.Join(err, listErr)
	}
	return links, err
}

// CheckCapabilities returns an error unless the process may use this package.
func CheckCapabilities() error {
	const required = 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_RAW
	var sets [2]unix.CapUserData
	if unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) != nil || sets[0].Effective&required != required {
		return errors.New("the process lacks CAP_NET_ADMIN or CAP_NET_RAW")
	}
	return nil
}

// HasCarrier asks through socket, which may be any. Unlike netlink, that takes no lock that other programs can hold for long.
func (l *Link) HasCarrier(socket syscall.RawConn) (hasCarrier bool) {
	request, _ := unix.NewIfreq(l.Name)           // The name is the kernel's.
	_ = socket.Control(func(descriptor uintptr) { // A closed socket gives false.
		// The call is raw for the reason of package rawsocket. An Ifreq is the kernel's struct ifreq.
		_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCGIFFLAGS, uintptr(unsafe.Pointer(request)))
		hasCarrier = errno == 0 && request.Uint16()&unix.IFF_RUNNING != 0
	})
	return hasCarrier
}

// setAddress adds address to an interface, or deletes it. It is deprecated, so that the kernel chooses it as the source of no other traffic.
func setAddress(linkIndex int, address netip.Addr, isPresent bool) (err error) {
	device := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: linkIndex}}
	entry := &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice()), Flags: unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE, ValidLft: math.MaxInt32}
	if linkIndex == loopbackIndex {
		entry.Scope = unix.RT_SCOPE_HOST // See ignoreARPForHostScope.
	}
	if isPresent {
		err = netlink.AddrReplace(device, entry)
	} else if err = netlink.AddrDel(device, entry); errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.ENODEV) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("configure %s on interface %d: %w", address, linkIndex, err)
	}
	return nil
}

// ignoreARPForHostScope makes the link answer no ARP request for an address that is only on the loopback interface. Only the holder then
// answers, even while another program has flushed the rules. Any arp_ignore other than 0 has that effect already, and so stays.
func (l *Link) ignoreARPForHostScope() {
	const pathFormat, ignoresHostScope = "/proc/sys/net/ipv4/conf/%s/arp_ignore", "3"
	for _, name := range []string{"all", l.Name} {
		if value, _ := os.ReadFile(fmt.Sprintf(pathFormat, name)); string(value) != "0\n" {
			return
		}
	}
	_ = os.WriteFile(fmt.Sprintf(pathFormat, l.Name), []byte(ignoresHostScope), 0) // In a container it can be read-only, and the rules still fence the address.
}

// Announce tells the link's other machines that address is on this one.
func (l *Link) Announce(address netip.Addr) error {
	if address.Is6() {
		return l.sendNeighborAdvertisement(address)
	}
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(descriptor)
	// A gratuitous ARP request (RFC 5227): Ethernet, IPv4, their lengths, the operation, the sender and the target.
	packet := slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, arpRequest}, l.HardwareAddress[:], address.AsSlice(), make([]byte, 6), address.AsSlice())
	destination := l.newSocketAddress(unix.ETH_P_ARP)
	destination.Halen, destination.Addr = 6, [8]byte{255, 255, 255, 255, 255, 255}
	return os.NewSyscallError("sendto", unix.Sendto(descriptor, packet, 0, destination))
}

func (l *Link) sendNeighborAdvertisement(address netip.Addr) error {
	socket, err := icmp.ListenPacket("ip6:ipv6-icmp", address.String())
	if err != nil {
		return err
	}
	defer socket.Close()
	// The flags, the target, and the option with its link-layer address. The kernel computes the checksum.
	body := slices.Concat([]byte{overrideFlag, 0, 0, 0}, address.AsSlice(), []byte{2, 1}, l.HardwareAddress[:])
	packet, _ := (&icmp.Message{Type: ipv6.ICMPTypeNeighborAdvertisement, Body: &icmp.RawBody{Data: body}}).Marshal(nil) // The type is valid.
	_, err = socket.IPv6PacketConn().WriteTo(packet, &ipv6.ControlMessage{HopLimit: neighborHopLimit, IfIndex: l.Index}, &net.IPAddr{IP: net.IPv6linklocalallnodes})
	return err
}

func (l *Link) newSocketAddress(etherType uint16) *unix.SockaddrLinklayer {
	return &unix.SockaddrLinklayer{Protocol: binary.NativeEndian.Uint16(encodeUint16(etherType)), Ifindex: l.Index}
}
