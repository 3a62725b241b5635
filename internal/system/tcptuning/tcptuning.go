// Package tcptuning makes the kernel settings that shorten a cold HTTPS join and that no socket option
// offers: a larger initial congestion window, and a second copy of a connection's first packets (journal/hls-join.md).
package tcptuning

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Knob returns the value that the environment gives a setting under measurement, or else value.
func Knob(name string, value int) int {
	if parsed, err := strconv.Atoi(os.Getenv("SPILLWAY_JOIN_" + name)); err == nil {
		return parsed
	}
	return value
}

// InitialWindow is in packets. BBR paces it over a third of a round trip.
var InitialWindow = Knob("IW", 64)

// TuneHost calls TuneDevice for every device of the network namespace that has a route, except loopback. It needs CAP_NET_ADMIN.
func TuneHost(ports []uint16) (deviceNames []string, err error) {
	devices, err := netlink.LinkList()
	for _, device := range devices {
		routes, listErr := netlink.RouteList(device, netlink.FAMILY_ALL)
		if err = errors.Join(err, listErr); len(routes) > 0 && device.Attrs().Flags&net.FlagLoopback == 0 {
			deviceNames, err = append(deviceNames, device.Attrs().Name), errors.Join(err, TuneDevice(device, ports))
		}
	}
	return deviceNames, err
}

// TuneDevice raises the initial window of the routes through device, and duplicates packets from the
// TCP ports, or from every port if there are none. A second call replaces the settings of the first.
func TuneDevice(device netlink.Link, ports []uint16) error {
	var errs []error
	if err := raiseInitialWindows(device); err != nil {
		errs = append(errs, fmt.Errorf("set initcwnd on the routes of %s: %w", device.Attrs().Name, err))
	}
	if Knob("NFT", 1) == 0 {
		return nil
	}
	if err := installDuplication(device, ports); err != nil {
		errs = append(errs, fmt.Errorf("add an nftables egress chain to %s, which needs Linux 5.16: %w", device.Attrs().Name, err))
	}
	return errors.Join(errs...)
}

// raiseInitialWindows leaves out the routes that the kernel maintains itself, because a changed one would no longer expire.
func raiseInitialWindows(device netlink.Link) error {
	routes, err := netlink.RouteList(device, netlink.FAMILY_ALL)
	for _, route := range routes {
		if route.InitCwnd < InitialWindow && route.Protocol != unix.RTPROT_KERNEL && route.Protocol != unix.RTPROT_RA {
			// The other flags are status, which the kernel rejects in a request.
			route.InitCwnd, route.Flags = InitialWindow, route.Flags&unix.RTNH_F_ONLINK
			err = errors.Join(err, netlink.RouteChange(&route))
		}
	}
	return err
}
