package wholecore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
)

// steeringPathFormat is the file that selects the cores on which a device's packets are received.
const steeringPathFormat = "/sys/class/net/%s/queues/rx-0/rps_cpus"

// formatCoreMask returns the kernel's hexadecimal form of a set of cores, in groups of 32.
func formatCoreMask(cores []int) string {
	words := make([]string, slices.Max(cores)/32+1)
	for index := range words {
		var word uint32
		for _, core := range cores {
			if core/32 == len(words)-1-index {
				word |= 1 << (core % 32)
			}
		}
		words[index] = fmt.Sprintf("%x", word)
	}
	return strings.Join(words, ",")
}

// steerPackets makes each side receive on its own cores, as with network cards. Otherwise the
// emulator would handle the server's acknowledgements, and the server would receive for the native viewers.
func (b *benchmark) steerPackets() error {
	devices, err := listViewerDevices()
	for _, device := range devices {
		err = errors.Join(err, os.WriteFile(fmt.Sprintf(steeringPathFormat, device.Attrs().Name), []byte(formatCoreMask(b.cores)), 0))
	}
	var allowed unix.CPUSet
	if err = errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return fmt.Errorf("steer received packets to the server's core: %w", err)
	}
	var viewerCores []int
	for core := 0; len(viewerCores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			viewerCores = append(viewerCores, core)
		}
	}
	return b.pair.Client.Run("sh", "-c", fmt.Sprintf("echo %s >"+steeringPathFormat, formatCoreMask(viewerCores), testbed.InterfaceName))
}

// listViewerDevices returns every device of the server's namespace but loopback.
func listViewerDevices() ([]netlink.Link, error) {
	devices, err := netlink.LinkList()
	return slices.DeleteFunc(devices, func(device netlink.Link) bool { return device.Type() != "tuntap" && device.Type() != "veth" }), err
}

// setCongestionControl selects name on the routes to the HLS viewers. A namespace's default can only be one that the host allows to all users.
func setCongestionControl(name string) error {
	devices, err := listViewerDevices()
	for _, device := range devices {
		if device.Type() != "tuntap" {
			continue
		}
		routes, listErr := netlink.RouteList(device, netlink.FAMILY_V4)
		err = errors.Join(err, listErr)
		for _, route := range routes {
			route.Congctl, route.Flags = name, 0
			err = errors.Join(err, netlink.RouteReplace(&route))
		}
	}
	return err
}

// packetCounts counts what the kernel has passed to and taken from the devices. A train of packets with segmentation offload is one.
type packetCounts struct{ sentCount, receivedCount, sentLength float64 }

func countPackets() (counts packetCounts, err error) {
	devices, err := listViewerDevices()
	for _, device := range devices {
		statistics := device.Attrs().Statistics
		counts.sentCount += float64(statistics.TxPackets)
		counts.receivedCount += float64(statistics.RxPackets)
		counts.sentLength += float64(statistics.TxBytes)
	}
	return counts, err
}
