package lossylinks

import (
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
)

const (
	// Offsets in an IPv4 header.
	protocolOffset, sourceOffset, destinationOffset = 9, 12, 16
	ecnOffset, checksumOffset, ecnMask              = 1, 10, 3
	ipv4HeaderLength                                = 20
	// lateThreshold is the delay beyond the model's at which a packet counts as late.
	lateThreshold = 2 * time.Millisecond
	// forwardInterval is the resolution of packet times. Waking for each packet
	// instead costs so much in a virtual machine that packets are later.
	forwardInterval = 200 * time.Microsecond
	// meanBurstDuration is the mean length of a burst of loss.
	meanBurstDuration = 50 * time.Millisecond
	// maxClientCount is the number of addresses in an emulator's /16.
	maxClientCount = 1<<16 - 2
)

// emulator gives each client address of one /16 its own link of one class.
type emulator struct {
	index  int
	class  netem.LinkClass
	seed   uint64
	prefix netip.Prefix
	// serverDevice and clientDevice are the descriptors of the TUN devices.
	serverDevice, clientDevice int

	links    map[netip.Addr]*netem.Link
	inFlight packetHeap
	// discipline is nil, unless all clients share the first link.
	discipline netem.Discipline
	usesECN    bool

	// tcpBytes and udpBytes count the IP bytes delivered to clients, and droppedBytes the rest.
	tcpBytes, udpBytes, droppedBytes atomic.Int64
	packetCount, lateCount           atomic.Int64
}

type packet struct {
	arrival time.Duration
	device  int
	data    []byte
}

type packetHeap []packet

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].arrival < h[j].arrival }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(value any)    { *h = append(*h, value.(packet)) }
func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// newEmulator routes 10.index.0.0/16 through new TUN devices. TCP connections
// to those addresses use congestionControl. The caller must close the emulator.
func newEmulator(pair *testbed.Pair, index int, settings cell, seed uint64) (*emulator, error) {
	class := netem.LinkClass{
		Bandwidth: netem.NewConstant(settings.bandwidth), RTT: netem.NewConstant(settings.roundTrip),
		Loss: netem.NewConstant(settings.loss), QueueDepth: settings.queueDepth,
		BurstTimeFraction: settings.burstTimeFraction, MeanBurstDuration: meanBurstDuration,
	}
	features := ""
	if settings.usesECN {
		features = " features ecn"
	}
	e := &emulator{
		index: index, class: class, seed: seed + uint64(index)<<32, prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index)}), 16),
		links: map[netip.Addr]*netem.Link{}, discipline: settings.newDiscipline(seed), usesECN: settings.usesECN,
	}
	device, table := fmt.Sprintf("tun%d", index), 1000+index
	var serverError, clientError error
	e.serverDevice, serverError = openDevice(&pair.Server, device,
		fmt.Sprintf("route add %s dev %s congctl %s", e.prefix, device, settings.congestionControl)+features)
	e.clientDevice, clientError = openDevice(&pair.Client, device,
		fmt.Sprintf("route add local %s dev %s", e.prefix, device),
		fmt.Sprintf("address add %s dev %s", e.getAddress(0), device),
		fmt.Sprintf("route add default dev %s table %d", device, table)+features,
		fmt.Sprintf("rule add from %s table %d", e.prefix, table),
		// A socket without a bound address uses the first link of the newest emulator.
		fmt.Sprintf("route replace %s dev %s src %s", pair.Server.Address, device, e.getAddress(0))+features)
	if err := errors.Join(serverError, clientError); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

// openDevice creates a TUN device, and runs the ip commands that configure it.
func openDevice(namespace *testbed.Namespace, name string, commands ...string) (int, error) {
	descriptor := -1
	err := namespace.Enter(func() error {
		request, err := unix.NewIfreq(name)
		if err != nil {
			return err
		}
		if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		return unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	})
	if err != nil {
		return descriptor, fmt.Errorf("create TUN device %s: %w", name, err)
	}
	// The long queue leaves all dropping to the model.
	for _, command := range slices.Insert(commands, 0, "link set "+name+" txqueuelen 20000 up") {
		if err := namespace.Run("ip", strings.Fields(command)...); err != nil {
			return descriptor, err
		}
	}
	return descriptor, nil
}

// getAddress returns the address of a client. index must be below maxClientCount.
func (e *emulator) getAddress(index int) netip.Addr {
	octets := e.prefix.Addr().As4()
	octets[2], octets[3] = byte((index+1)>>8), byte(index+1)
	return netip.AddrFrom4(octets)
}

func (e *emulator) close() {
	_, _ = unix.Close(e.serverDevice), unix.Close(e.clientDevice) // One that was never opened is -1.
}

// forwardPackets runs emulators until ctx is done. It sleeps in the kernel,
// because Go's timers would release packets in steps of 1 ms.
func forwardPackets(ctx context.Context, emulators []*emulator) {
	// Real-time priority keeps the processes that a packet wakes from delaying the next
	// packet. The thread ends with the goroutine. Without the priority, more packets count as late.
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	epoch, buffer := time.Now(), make([]byte, netem.MaxPacketLength)
	interval := unix.NsecToTimespec(forwardInterval.Nanoseconds())
	for ctx.Err() == nil {
		for _, e := range emulators {
			for len(e.inFlight) > 0 && e.inFlight[0].arrival <= time.Since(epoch) {
				e.deliverPacket(time.Since(epoch), heap.Pop(&e.inFlight).(packet))
			}
			for _, device := range [...]int{e.serverDevice, e.clientDevice} {
				for length, err := unix.Read(device, buffer); err == nil; length, err = unix.Read(device, buffer) {
					e.acceptPacket(time.Since(epoch), device == e.serverDevice, buffer[:length])
				}
			}
		}
		_ = unix.Nanosleep(&interval, nil) // An interrupted sleep is only shorter.
	}
}

func (e *emulator) acceptPacket(now time.Duration, isDownstream bool, data []byte) {
	if len(data) < ipv4HeaderLength || data[0]>>4 != 4 {
		return
	}
	next := packet{device: e.serverDevice}
	var isDelivered bool
	if isDownstream {
		next.device = e.clientDevice
		link := e.getLink(now, data[destinationOffset:])
		if e.discipline == nil || !e.discipline.ShouldSignal(now, link.GetQueueDelay(now)) || e.usesECN && markCongestion(data) {
			next.arrival, isDelivered = link.SendDownstream(now, len(data))
		}
	} else {
		next.arrival, isDelivered = e.getLink(now, data[sourceOffset:]).SendUpstream(now)
	}
	if isDelivered {
		next.data = slices.Clone(data)
		heap.Push(&e.inFlight, next)
	} else if isDownstream {
		e.droppedBytes.Add(int64(len(data)))
	}
}

// markCongestion sets the ECN field of an IPv4 packet to CE, and returns false if the packet is not ECN-capable.
func markCongestion(packet []byte) bool {
	if packet[ecnOffset]&ecnMask == 0 {
		return false
	}
	// The ones' complement checksum falls by what the header gains.
	sum := uint32(^binary.BigEndian.Uint16(packet[checksumOffset:])) + uint32(ecnMask-packet[ecnOffset]&ecnMask)
	packet[ecnOffset] |= ecnMask
	binary.BigEndian.PutUint16(packet[checksumOffset:], ^uint16(sum+sum>>16))
	return true
}

func (e *emulator) getLink(now time.Duration, addressField []byte) *netem.Link {
	address := netip.AddrFrom4([4]byte(addressField))
	if e.links[address] == nil {
		link := netem.NewLink(&e.class, e.seed+uint64(len(e.links))<<8, now)
		e.links[address] = &link
	}
	return e.links[address]
}

func (e *emulator) deliverPacket(now time.Duration, due packet) {
	_, _ = unix.Write(due.device, due.data) // A failed write is a lost packet.
	e.packetCount.Add(1)
	if now-due.arrival > lateThreshold {
		e.lateCount.Add(1)
	}
	switch {
	case due.device != e.clientDevice:
	case due.data[protocolOffset] == unix.IPPROTO_TCP:
		e.tcpBytes.Add(int64(len(due.data)))
	default:
		e.udpBytes.Add(int64(len(due.data)))
	}
}
