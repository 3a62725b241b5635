package lan

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const holderQueryInterval = 5 * time.Millisecond

// HolderReply is a machine's answer to the ARP request with a number. Two for one request and address show two holders.
type HolderReply struct {
	Address         netip.Addr
	RequestNumber   uint32
	HardwareAddress string
}

// WatchHolders asks the namespace's bridge for each IPv4 address of addresses every holderQueryInterval, until ctx ends.
func (n *Namespace) WatchHolders(ctx context.Context, addresses []netip.Addr, handleReply func(HolderReply)) error {
	const arpLength, senderOffset, addressOffset, targetOffset = 28, 8, 14, 18
	header, numberPrefix := []byte{0, 1, 8, 0, 6, 4, 0}, []byte{2, 1}
	broadcast := unix.SockaddrLinklayer{Protocol: binary.NativeEndian.Uint16([]byte{8, 6}), Halen: 6, Addr: [8]byte{255, 255, 255, 255, 255, 255}}
	var descriptor int
	if err := n.CallInside(func() error {
		bridge, err := netlink.LinkByName(InterfaceName)
		if err == nil {
			broadcast.Ifindex, err = bridge.Attrs().Index, netlink.SetPromiscOn(bridge)
		}
		if err == nil {
			descriptor, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		}
		return err
	}); err != nil {
		return err
	}
	socket := os.NewFile(uintptr(descriptor), "arp")
	if err := unix.Bind(descriptor, &broadcast); err != nil {
		return errors.Join(err, socket.Close())
	}
	go func() {
		defer socket.Close()
		for number := uint32(0); wait.Sleep(ctx, holderQueryInterval) == nil; number++ {
			for _, address := range addresses {
				// The sender's IP address 0.0.0.0 changes no cache, and the reply repeats its hardware address, which is the request's number.
				request := slices.Concat(header, []byte{1}, binary.BigEndian.AppendUint32(numberPrefix, number), make([]byte, 10), address.AsSlice())
				_ = unix.Sendto(descriptor, request, 0, &broadcast) // The lack of replies shows a failure.
			}
		}
	}()
	for reply := make([]byte, arpLength); ; {
		if _, err := socket.Read(reply); errors.Is(err, os.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		if number, isProbe := bytes.CutPrefix(reply[targetOffset:], numberPrefix); isProbe && reply[len(header)] == 2 {
			sender := net.HardwareAddr(reply[senderOffset:addressOffset]).String()
			handleReply(HolderReply{netip.AddrFrom4([4]byte(reply[addressOffset:])), binary.BigEndian.Uint32(number), sender})
		}
	}
}
