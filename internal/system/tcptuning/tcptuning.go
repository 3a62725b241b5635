// Package tcptuning makes the kernel settings that shorten a cold HTTPS join and that no socket option
// offers: a larger initial congestion window, and a second copy of a connection's first packets (journal/hls-join.md).
package tcptuning

import (
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
)

// initialWindow is in packets, which BBR paces. A larger one gains nothing, because a new connection's receive window is 64 kB.
const initialWindow = 32

// TuneHost enables MTU probing, and calls TuneDevice for every device of the network namespace that has a route, except loopback. It needs CAP_NET_ADMIN.
func TuneHost(ports []uint16) (deviceNames []string, err error) {
	devices, err := netlink.LinkList()
	for _, device := range devices {
		routes, listErr := netlink.RouteList(device, netlink.FAMILY_ALL)
		err = errors.Join(err, listErr)
		if len(routes) > 0 && device.Attrs().Flags&net.FlagLoopback == 0 {
			deviceNames, err = append(deviceNames, device.Attrs().Name), errors.Join(err, TuneDevice(device, ports))
		}
	}
	return deviceNames, errors.Join(err, enableMTUProbing())
}

// TuneDevice raises the initial window of the routes through device, and duplicates packets from the
// TCP ports, or from every port if there are none. A second call replaces the settings of the first.
func TuneDevice(device netlink.Link, ports []uint16) error {
	var errs []error
	if err := raiseInitialWindows(device); err != nil {
		errs = append(errs, fmt.Errorf("set initcwnd on the routes of %s: %w", device.Attrs().Name, err))
	}
	if err := installDuplication(device, ports); err != nil {
		errs = append(errs, fmt.Errorf("add an nftables egress chain to %s, which needs Linux 5.16: %w", device.Attrs().Name, err))
	}
	return errors.Join(errs...)
}
