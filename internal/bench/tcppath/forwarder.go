package tcppath

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Dropped is the arrival time of a packet that the model drops.
const Dropped = time.Duration(math.MaxInt64)

const (
	// These shifts make a slot 524 µs to 2.1 ms long. Consecutive packets that arrive in one slot
	// reach the receiver as one frame, as a network card's interrupt moderation would make them.
	minSlotShift, maxSlotShift = 19, 21
	// maxReadCount bounds the frames that are read from a device between two deliveries.
	maxReadCount = 256
	slabLength   = 1 << 20
)

// Train is consecutive packets of one connection that were sent together.
type Train struct {
	// ViewerIndex is the argument of Forwarder.Dial.
	ViewerIndex  int
	Server       netip.AddrPort
	IsDownstream bool
	SentAt       time.Duration
	// MarkedEdge is negative except in the SYN-ACK of a sender that uses GetMarkingTTL.
	MarkedEdge int
	// Lengths holds the IP length of each packet.
	Lengths []int
	// Arrivals has the same length, and is initially Dropped.
	Arrivals []time.Duration
}

// Config describes a Forwarder. It calls the functions from the goroutine of Run.
type Config struct {
	// MachineIndex and Index select the viewers' addresses.
	MachineIndex, Index int
	// Start is the time from which SentAt and Arrivals count.
	Start time.Time
	// ScheduleTrain sets the arrival times of the packets that are not dropped.
	ScheduleTrain func(*Train)
	// RecordLag receives, for each slot, how much later than planned its packets were delivered.
	RecordLag func(time.Duration)
	// Relays holds the address of ServeRelay on each machine with nodes.
	Relays map[netip.Addr]netip.AddrPort
	// TunesServers gives the servers' device the settings of `spillway tune`.
	TunesServers bool
	// SlotDuration is rounded up to a power of two from 524 µs to 2.1 ms. A longer slot saves CPU time, and adds half of its length to each delay.
	SlotDuration time.Duration
}

// Stats counts packets, and the frames that the emulation itself dropped.
type Stats struct{ PacketCount, DropCount int64 }

// Forwarder carries the packets of up to AddressCount viewers on one thread.
type Forwarder struct {
	config       Config
	prefix       netip.Prefix
	viewers      *namespace
	serverDevice *device
	// streams has nil for a server address of this kernel, and remoteFrames what all the others receive.
	streams      map[netip.Addr]*stream
	remoteFrames chan frame

	// deliveries is keyed by slot. nextSlot is the first that has not been delivered.
	deliveries map[int64][]delivery
	nextSlot   int64
	slotShift  int
	spareLists [][]delivery
	// slab receives the next frames. One in freeSlabs holds none that is in flight.
	slab      *slab
	freeSlabs []*slab

	train       Train
	scratch     []byte
	packetCount int64
	dropCount   atomic.Int64
}

// slab holds frames one after another, so that reading one needs neither an allocation nor a copy.
type slab struct {
	data          []byte
	deliveryCount int
}

// delivery is count packets of frame, from the one with firstIndex.
type delivery struct {
	frame             frame
	slab              *slab
	firstIndex, count int
	isDownstream      bool
}

// NewForwarder needs CAP_SYS_ADMIN and CAP_NET_ADMIN. The caller must call Close.
func NewForwarder(config Config) (*Forwarder, error) {
	if config.MachineIndex >= maxMachineCount || config.Index >= MaxForwarderCount {
		return nil, fmt.Errorf("MachineIndex and Index must be below %d and %d, got %d and %d", maxMachineCount, MaxForwarderCount, config.MachineIndex, config.Index)
	}
	f := &Forwarder{
		config: config, prefix: getPrefix(config.MachineIndex, config.Index), slab: &slab{data: make([]byte, 0, slabLength)},
		streams: make(map[netip.Addr]*stream), remoteFrames: make(chan frame, deviceQueueLength),
		deliveries: make(map[int64][]delivery), scratch: make([]byte, maxFrameLength),
		slotShift: min(max(bits.Len64(uint64(config.SlotDuration)), minSlotShift), maxSlotShift),
	}
	var err error
	if f.viewers, err = openNamespace(f.prefix); err != nil {
		return nil, err
	}
	if f.serverDevice, err = openServerDevice(f.prefix, config.TunesServers); err != nil {
		return nil, errors.Join(err, f.viewers.close())
	}
	return f, nil
}

// IsTuned reports whether Config.TunesServers has taken full effect.
func (f *Forwarder) IsTuned() bool { return f.serverDevice.isTuned }

// Dial connects the viewer with an index below AddressCount to server. It is safe for concurrent use.
func (f *Forwarder) Dial(ctx context.Context, viewerIndex int, server netip.AddrPort) (net.Conn, error) {
	return f.viewers.dial(ctx, addToAddress(f.prefix.Addr(), 1+viewerIndex), server)
}

// CallInNamespace calls function on a thread in the viewers' namespace. A process that this thread starts is viewer 0.
func (f *Forwarder) CallInNamespace(function func() error) error {
	return f.viewers.callInside(function)
}

// Run forwards packets until ctx is done. It sleeps in the kernel, because Go's timers have steps of 1 ms.
func (f *Forwarder) Run(ctx context.Context) {
	f.nextSlot = int64(f.getTime() >> f.slotShift)
	for ctx.Err() == nil {
		f.deliverDuePackets(ctx)
		isDrained := f.readFrames(f.viewers.device, false)
		isDrained = f.readFrames(f.serverDevice, true) && isDrained
		for range len(f.remoteFrames) {
			f.scheduleFrame(<-f.remoteFrames, nil, true)
		}
		if delay := time.Duration(f.nextSlot<<f.slotShift) - f.getTime(); isDrained && delay > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // An interrupted sleep is only shorter.
		}
	}
}

// Close deletes the devices. Run must have returned.
func (f *Forwarder) Close() (Stats, error) {
	var viewerDropCount int64
	viewerErr := f.viewers.callInside(func() (err error) {
		viewerDropCount, err = f.viewers.device.countDrops()
		return err
	})
	serverDropCount, serverErr := f.serverDevice.countDrops()
	stats := Stats{PacketCount: f.packetCount, DropCount: f.dropCount.Load() + viewerDropCount + serverDropCount}
	return stats, errors.Join(viewerErr, serverErr, f.viewers.close(), f.serverDevice.close())
}

func (f *Forwarder) getTime() time.Duration { return time.Since(f.config.Start) }

func (f *Forwarder) readFrames(source *device, isDownstream bool) (isDrained bool) {
	for range maxReadCount {
		if cap(f.slab.data)-len(f.slab.data) < maxFrameLength {
			f.replaceSlab()
		}
		offset := len(f.slab.data)
		length, err := unix.Read(source.descriptor, f.slab.data[offset:cap(f.slab.data)])
		if err != nil {
			return true
		}
		f.slab.data = f.slab.data[:offset+length]
		f.scheduleFrame(f.slab.data[offset:], f.slab, isDownstream)
	}
	return false
}

func (f *Forwarder) replaceSlab() {
	if last := len(f.freeSlabs) - 1; f.slab.deliveryCount > 0 && last >= 0 {
		f.slab, f.freeSlabs = f.freeSlabs[last], f.freeSlabs[:last]
	} else if f.slab.deliveryCount > 0 {
		f.slab = &slab{data: make([]byte, 0, slabLength)}
	}
	f.slab.data = f.slab.data[:0]
}

// scheduleFrame divides received, which is in owner unless that is nil, into runs of packets that arrive in one slot.
func (f *Forwarder) scheduleFrame(received frame, owner *slab, isDownstream bool) {
	if !received.isTCP() {
		return
	}
	viewer, server := received.getSource().Addr().As4(), received.getDestination()
	if isDownstream {
		viewer, server = received.getDestination().Addr().As4(), received.getSource()
	}
	train := &f.train
	train.ViewerIndex = (int(viewer[2])<<8|int(viewer[3]))&(1<<hostBitCount-1) - 1
	train.Server, train.IsDownstream, train.SentAt = server, isDownstream, f.getTime()
	train.MarkedEdge = received.getMarkedEdge()
	train.Lengths, train.Arrivals = received.appendPacketLengths(train.Lengths[:0]), train.Arrivals[:0]
	for range train.Lengths {
		train.Arrivals = append(train.Arrivals, Dropped)
	}
	f.packetCount += int64(len(train.Lengths))
	f.config.ScheduleTrain(train)
	for first, end := 0, 0; first < len(train.Arrivals); first = end {
		slot := f.getSlot(train.Arrivals[first])
		for end < len(train.Arrivals) && f.getSlot(train.Arrivals[end]) == slot {
			end++
		}
		if train.Arrivals[first] != Dropped {
			f.addDelivery(max(slot, f.nextSlot), delivery{received, owner, first, end - first, isDownstream})
		}
	}
}

// getSlot rounds to the nearest slot, because a packet has already waited half of one to be read.
func (f *Forwarder) getSlot(arrival time.Duration) int64 {
	return (int64(arrival>>(f.slotShift-1)) + 1) >> 1
}

func (f *Forwarder) addDelivery(slot int64, added delivery) {
	list := f.deliveries[slot]
	if last := len(f.spareLists) - 1; list == nil && last >= 0 {
		list, f.spareLists = f.spareLists[last], f.spareLists[:last]
	}
	if f.deliveries[slot] = append(list, added); added.slab != nil {
		added.slab.deliveryCount++
	}
}

func (f *Forwarder) deliverDuePackets(ctx context.Context) {
	for lastSlot := int64(f.getTime() >> f.slotShift); f.nextSlot <= lastSlot; f.nextSlot++ {
		list := f.deliveries[f.nextSlot]
		if list == nil {
			continue
		}
		// A slot's packets to the servers arrive together, as in one interrupt of a network card.
		for _, isDownstream := range []bool{false, true} {
			for index := range list {
				if list[index].isDownstream == isDownstream {
					f.deliverPackets(ctx, &list[index])
				}
			}
		}
		f.config.RecordLag(f.getTime() - time.Duration(f.nextSlot<<f.slotShift))
		delete(f.deliveries, f.nextSlot)
		clear(list)
		f.spareLists = append(f.spareLists, list[:0])
	}
}

func (f *Forwarder) deliverPackets(ctx context.Context, due *delivery) {
	packets := due.frame.extractPackets(f.scratch, due.firstIndex, due.count)
	var isSent bool
	if due.isDownstream {
		isSent = writeFrame(f.viewers.device, packets)
	} else if remote := f.getStream(ctx, packets.getDestination().Addr()); remote != nil {
		isSent = remote.sendFrame(packets)
	} else {
		isSent = writeFrame(f.serverDevice, packets)
	}
	if !isSent {
		f.dropCount.Add(1)
	}
	if owner := due.slab; owner != nil {
		if owner.deliveryCount--; owner.deliveryCount == 0 && owner != f.slab {
			f.freeSlabs = append(f.freeSlabs, owner)
		}
	}
}

func writeFrame(destination *device, packets frame) (isSent bool) {
	_, err := unix.Write(destination.descriptor, packets)
	return err == nil
}

// getStream returns nil if host is an address of this kernel, or has no relay.
func (f *Forwarder) getStream(ctx context.Context, host netip.Addr) *stream {
	remote, isKnown := f.streams[host]
	if isKnown {
		return remote
	}
	routes, _ := netlink.RouteGet(host.AsSlice()) // A host without a route is not local.
	if relay, hasRelay := f.config.Relays[host]; hasRelay && (len(routes) == 0 || routes[0].Type != unix.RTN_LOCAL) {
		remote = newStream()
		go remote.connectRepeatedly(ctx, relay, f.prefix, func(received frame) {
			select {
			case f.remoteFrames <- received:
			default:
				f.dropCount.Add(1)
			}
		})
	}
	f.streams[host] = remote
	return remote
}
