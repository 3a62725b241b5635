package sandbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The priorities of the router's rules. A packet that leaves a delay line is delivered, so none is delayed twice.
const (
	delayedLocalPriority = 10
	delayedMainPriority  = 11
	delayPriority        = 20
	localPriority        = 30
)

// maxPacketLength is the MTU of a TUN device.
const maxPacketLength = 1500

// delayLine is a TUN device that returns each packet to the router after a random delay, which also reorders packets.
// It replaces netem, which some kernels lack.
type delayLine struct {
	name string
	// table is the number of a routing table whose only route is through the device.
	table              int
	minDelay, maxDelay time.Duration
}

var (
	// mobileDelay gives LossyViewerAddress a round trip of 60 to 80 ms.
	mobileDelay = delayLine{name: "mobile", table: 1, minDelay: 30 * time.Millisecond, maxDelay: 40 * time.Millisecond}
	// faultDelay adds 80 to 160 ms to the round trips of a node, as an intercontinental route would.
	faultDelay = delayLine{name: "detour", table: 2, minDelay: 40 * time.Millisecond, maxDelay: 80 * time.Millisecond}
)

// startDelayLines lets routing rules take precedence over local delivery, and creates the devices.
// They last until the process exits.
func startDelayLines() error {
	return runSteps(
		// A delayed packet of a viewer arrives with a local source address, and on a device that has no route back.
		func() error { return writeIPSetting("conf/all/accept_local", "1") },
		func() error { return writeIPSetting("conf/all/rp_filter", "0") },
		func() error { return writeIPSetting("conf/default/rp_filter", "0") },
		// The kernel does not forward a packet that it has already matched to a TCP socket.
		func() error { return writeIPSetting("ip_early_demux", "0") },
		func() error {
			return runBatch(exec.Command, fmt.Sprintf("rule add priority %d lookup local", localPriority), "rule delete priority 0")
		},
		mobileDelay.start, faultDelay.start)
}

func (l delayLine) start() error {
	device, err := openTUNDevice(l.name)
	if err != nil {
		return fmt.Errorf("create TUN device %s: %w", l.name, err)
	}
	go l.forwardPackets(device)
	return runBatch(exec.Command,
		"link set "+l.name+" up",
		fmt.Sprintf("route add default dev %s src %s table %d", l.name, ViewerAddress, l.table),
		fmt.Sprintf("rule add priority %d iif %s lookup local", delayedLocalPriority, l.name),
		fmt.Sprintf("rule add priority %d iif %s lookup main", delayedMainPriority, l.name))
}

func openTUNDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open(tunControlPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

func (l delayLine) forwardPackets(device *os.File) {
	buffer := make([]byte, maxPacketLength)
	for {
		length, err := device.Read(buffer)
		if err != nil {
			panic(fmt.Errorf("delay line %s: %w", l.name, err))
		}
		packet := slices.Clone(buffer[:length])
		// A failed write is a lost packet.
		time.AfterFunc(l.minDelay+rand.N(l.maxDelay-l.minDelay), func() { _, _ = device.Write(packet) })
	}
}

// delayAddresses routes the packets from and to addresses through the line.
func (l delayLine) delayAddresses(addresses ...string) (undoFunc, error) {
	changeRules := func(action string) error {
		var commands []string
		for _, address := range addresses {
			commands = append(commands,
				fmt.Sprintf("rule %s priority %d from %s lookup %d", action, delayPriority, address, l.table),
				fmt.Sprintf("rule %s priority %d to %s lookup %d", action, delayPriority, address, l.table))
		}
		return runBatch(exec.Command, commands...)
	}
	return func() error { return changeRules("delete") }, changeRules("add")
}
