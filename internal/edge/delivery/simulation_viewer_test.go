package delivery

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

var (
	fiberLinks = &netem.LinkClass{
		Bandwidth: netem.Range[float64]{Min: 50e6, Max: 300e6}, RTT: newMillisecondRange(5, 20),
		Jitter: time.Millisecond, QueueDepth: 30 * time.Millisecond,
	}
	broadbandLinks = &netem.LinkClass{
		Bandwidth: netem.Range[float64]{Min: 8e6, Max: 50e6}, RTT: newMillisecondRange(15, 40),
		Jitter: 3 * time.Millisecond, Loss: netem.Range[float64]{Max: 0.005}, QueueDepth: 100 * time.Millisecond,
	}
	mobileLinks = &netem.LinkClass{
		Bandwidth: netem.Range[float64]{Min: 3e6, Max: 20e6}, RTT: newMillisecondRange(30, 80),
		Jitter: 10 * time.Millisecond, Loss: netem.Range[float64]{Min: 0.015, Max: 0.075}, QueueDepth: 200 * time.Millisecond,
		BurstTimeFraction: 0.005, MeanBurstDuration: 20 * time.Millisecond, MeanBandwidthChangeInterval: 30 * time.Second,
	}
)

func newMillisecondRange(low, high int) netem.Range[time.Duration] {
	return netem.Range[time.Duration]{Min: time.Duration(low) * time.Millisecond, Max: time.Duration(high) * time.Millisecond}
}

// newFixedLink returns links with one bandwidth and loss, 40 ms RTT and a 100 ms queue.
func newFixedLink(bandwidth, loss float64) *netem.LinkClass {
	return &netem.LinkClass{
		Bandwidth: netem.NewConstant(bandwidth), Loss: netem.NewConstant(loss), RTT: newMillisecondRange(40, 40),
		Jitter: 2 * time.Millisecond, QueueDepth: 100 * time.Millisecond,
	}
}

// packetQueue is a link that several viewers share.
type packetQueue interface {
	Enqueue(now time.Duration, length int) (departure time.Duration, isAccepted bool)
}

// dropTailQueue is a packetQueue of any depth.
type dropTailQueue struct{ netem.Link }

func newDropTailQueue(bandwidth float64, depth time.Duration) *dropTailQueue {
	return &dropTailQueue{netem.NewLink(&netem.LinkClass{Bandwidth: netem.NewConstant(bandwidth), QueueDepth: depth}, 1, 0)}
}

func (q *dropTailQueue) Enqueue(now time.Duration, length int) (time.Duration, bool) {
	return q.SendDownstream(now, length)
}

// testViewer hosts a playout.Viewer behind an emulated link.
type testViewer struct {
	*playout.Viewer
	simulation *simulation
	address    netip.AddrPort
	network    uint32
	link       netem.Link
	// sharedLink, if set, precedes link.
	sharedLink packetQueue
	wakeTime   time.Duration
	joinTime   time.Duration
	// joinFloor is the least join time that the link allows.
	joinFloor time.Duration
	events    []playout.Event
	// referenceBitrates holds, for each segment event, the highest rendition within 85% of the link's goodput.
	referenceBitrates []int64
	verifiedBytes     int
	// filterDownstream and filterUpstream, if set, may change a datagram, or drop it by returning false.
	filterDownstream, filterUpstream func(datagram []byte) bool
}

// addViewer schedules a join at offset after simulationStart. Viewers with equal classes share a client network.
func (s *simulation) addViewer(offset time.Duration, class *netem.LinkClass, options ...func(*playout.Config)) *testViewer {
	index := len(s.viewers) + 1
	if s.prefixCount > 0 {
		index += (1 + index%s.prefixCount) << 8
	}
	v := &testViewer{
		simulation: s, address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}), 5000),
		network: uint32(class.Bandwidth.Min / 1e3), joinTime: simulationStart + offset, wakeTime: playout.NoDeadline,
		link: netem.NewLink(class, s.random.Uint64(), simulationStart+offset),
	}
	lowestBits := float64(s.channel.bitrates[0]) * testSegmentDuration.Seconds()
	v.joinFloor = 2*(v.link.GetRTT()+v.link.GetJitter()) + scaleDuration(time.Second, lowestBits/v.link.GetBandwidth()/(1-v.link.GetLoss()))
	viewerConfig := playout.Config{Token: s.token, Selection: playout.Selection{Channel: testChannelName}, Steering: [][]playout.PeerID{{steeringPeer}}}
	for _, option := range options {
		option(&viewerConfig)
	}
	v.Viewer = testutil.RequireValue(playout.NewViewer(viewerConfig, v))
	s.viewers[v.address] = v
	s.scheduleAt(v.joinTime, func() {
		v.Start(s.now)
		v.armTimer()
	})
	return v
}

// addViewers spreads count joins evenly over period.
func (s *simulation) addViewers(count int, period time.Duration, class *netem.LinkClass) []*testViewer {
	viewers := make([]*testViewer, count)
	for index := range viewers {
		viewers[index] = s.addViewer(s.now-simulationStart+period*time.Duration(index)/time.Duration(count), class)
	}
	return viewers
}

// rebindAddress gives the viewer a new public address, as a NAT does.
func (v *testViewer) rebindAddress(address netip.AddrPort) {
	delete(v.simulation.viewers, v.address)
	v.address, v.simulation.viewers[address] = address, v
}

func (v *testViewer) armTimer() {
	if deadline := v.GetDeadline(); deadline < v.wakeTime {
		v.wakeTime = deadline
		v.simulation.scheduleAt(v.simulation.viewerPauses.getResumeTime(deadline), func() {
			if v.wakeTime == deadline {
				v.wakeTime = playout.NoDeadline
				v.HandleTimeout(v.simulation.now)
				v.armTimer()
			}
		})
	}
}

func (v *testViewer) receiveDatagram(sendTime time.Duration, from playout.PeerID, datagram []byte) {
	if v.filterDownstream != nil && !v.filterDownstream(datagram) {
		return
	}
	if arrival, isDelivered := v.link.SendDownstream(sendTime, len(datagram)+wire.IPOverhead); isDelivered {
		v.simulation.scheduleAt(v.simulation.viewerPauses.getResumeTime(arrival), func() {
			v.HandleDatagram(v.simulation.now, from, datagram)
			v.armTimer()
		})
	}
}

func (v *testViewer) SendDatagram(to playout.PeerID, datagram []byte) {
	s, from := v.simulation, v.address
	datagram = bytes.Clone(datagram)
	arrival, isDelivered := v.link.SendUpstream(s.now)
	switch {
	case !isDelivered || v.filterUpstream != nil && !v.filterUpstream(datagram):
	case to == steeringPeer:
		s.scheduleAt(arrival, func() { s.answerJoin(v, datagram) })
	default:
		s.scheduleAt(s.edgePauses.getResumeTime(arrival), func() { s.deliverToEdge(from, datagram) })
	}
}

func (v *testViewer) HandleEvent(event playout.Event) {
	if event.Kind == playout.EventSegment {
		channel := v.simulation.channel
		rendition := channel.segments[event.Sequence-1].Renditions[slices.Index(channel.bitrates, event.Bitrate)]
		if !bytes.Equal(event.Data, channel.contents[rendition.Digest]) {
			v.simulation.Errorf("segment %d differs from the published bytes", event.Sequence)
		}
		reference := channel.bitrates[0]
		for _, bitrate := range channel.bitrates {
			if float64(bitrate) <= 0.85*v.link.GetBandwidth()*(1-v.link.GetLoss()) {
				reference = bitrate
			}
		}
		v.referenceBitrates = append(v.referenceBitrates, reference)
		v.verifiedBytes += len(event.Data)
		event.Data = nil
	}
	v.events = append(v.events, event)
}

func (v *testViewer) ResolveEdge(*wire.Candidate) playout.PeerID { return edgePeer }

func (v *testViewer) AcquireBuffer(length int) []byte { return make([]byte, length) }
func (v *testViewer) ReleaseBuffer([]byte)            {}
func (v *testViewer) ReleaseSessionID(wire.SessionID) {}

func (v *testViewer) AcquireSessionID() wire.SessionID {
	return wire.SessionID(v.simulation.random.Uint64())
}

// listEvents returns the events of kind.
func (v *testViewer) listEvents(kind playout.EventKind) []playout.Event {
	return slices.DeleteFunc(slices.Clone(v.events), func(event playout.Event) bool { return event.Kind != kind })
}
