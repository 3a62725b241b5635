// Package tcppath passes the TCP connections of emulated viewers through a link model, packet by
// packet, so that the kernel's TCP at both ends meets the model's delay, loss and reordering.
//
//	server socket <-> TUN device <-> [relay between machines] <-> Forwarder <-> TUN device <-> viewer socket
//
// The viewers' sockets are in a network namespace of their own. journal/hls-viewers.md explains the design.
package tcppath

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

// A viewer's address is in the reserved range 240.0.0.0/4, with 10 bits for its machine, 4 for its forwarder and 14 for itself.
const (
	// MaxForwarderCount is the limit for one machine.
	MaxForwarderCount = 1 << 4
	// AddressCount is the number of viewer addresses of one forwarder.
	AddressCount = 1<<hostBitCount - 2

	hostBitCount    = 14
	maxMachineCount = 1<<10 - 1
	// deviceQueueLength leaves all dropping to the model.
	deviceQueueLength = 20_000
)

var viewerRange = netip.MustParsePrefix("240.0.0.0/4")

func getPrefix(machineIndex, forwarderIndex int) netip.Prefix {
	return netip.PrefixFrom(addToAddress(viewerRange.Addr(), (machineIndex*MaxForwarderCount+forwarderIndex)<<hostBitCount), 32-hostBitCount)
}

func addToAddress(address netip.Addr, offset int) netip.Addr {
	octets := address.As4()
	binary.BigEndian.PutUint32(octets[:], binary.BigEndian.Uint32(octets[:])+uint32(offset))
	return netip.AddrFrom4(octets)
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

// device is a TUN device that exchanges frames. It and its routes end when it is closed.
type device struct {
	descriptor int
	// link must be used in the device's network namespace.
	link    netlink.Link
	isTuned bool
}

// openServerDevice opens the device through which servers reach the viewers of prefix. A kernel
// that lacks a setting only makes joins slower, as it does in a deployment, so that is a warning.
func openServerDevice(prefix netip.Prefix, isTuned bool) (*device, error) {
	d, err := openDevice(prefix)
	if err == nil && isTuned {
		tuningErr := tcptuning.TuneDevice(d.link, nil)
		if d.isTuned = tuningErr == nil; !d.isTuned {
			slog.Warn("the nodes lack a kernel setting of spillway tune, so HLS joins are slower", "error", tuningErr)
		}
	}
	return d, err
}

// openDevice creates a device in the calling thread's network namespace, and routes prefix to it.
func openDevice(prefix netip.Prefix) (*device, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	d := &device{descriptor: descriptor}
	if err := d.configure(prefix); err != nil {
		return nil, errors.Join(fmt.Errorf("create a TUN device for %s: %w", prefix, err), d.close())
	}
	return d, nil
}

func (d *device) configure(prefix netip.Prefix) error {
	request, err := unix.NewIfreq("spillway%d")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(d.descriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	if d.link, err = netlink.LinkByName(request.Name()); err != nil {
		return err
	}
	return errors.Join(
		unix.IoctlSetInt(d.descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		// The nodes of a single machine listen on a loopback address.
		os.WriteFile("/proc/sys/net/ipv4/conf/"+request.Name()+"/route_localnet", []byte("1"), 0),
		netlink.LinkSetTxQLen(d.link, deviceQueueLength),
		netlink.LinkSetUp(d.link),
		netlink.RouteAdd(&netlink.Route{LinkIndex: d.link.Attrs().Index, Dst: convertPrefix(prefix), Scope: netlink.SCOPE_LINK}),
	)
}

// countDrops returns the number of frames that found the device's queue full.
func (d *device) countDrops() (int64, error) {
	link, err := netlink.LinkByIndex(d.link.Attrs().Index)
	if err != nil {
		return 0, err
	}
	return int64(link.Attrs().Statistics.TxDropped), nil
}

// removeTuning deletes the nftables table, which would outlive the device.
func (d *device) removeTuning() {
	if d.isTuned {
		_ = tcptuning.RemoveDuplication(d.link) // The next device of that name replaces a table that remains.
	}
}

func (d *device) close() error {
	d.removeTuning()
	return unix.Close(d.descriptor)
}
