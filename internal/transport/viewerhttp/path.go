package viewerhttp

import (
	"cmp"
	"math"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
)

// minStallDuration without an acknowledgement, beyond two round trips, takes about five losses in a row on a working path.
const minStallDuration = 800 * time.Millisecond

// bbrDrainGain is the lowest ratio of BBR's pacing rate to its estimate.
const bbrDrainGain = 0.35

// minBacklogLossCount lost packets take the path long enough to count as unsent data.
const minBacklogLossCount = 10

// PathMeasurement is what the kernel has learned of a connection's path since the previous measurement.
type PathMeasurement struct {
	// Lengths are IP bytes, and PacketLength is that of a full packet.
	AcknowledgedLength, RetransmittedLength, PacketLength int
	// SpuriousLength is the part of RetransmittedLength that the peer's duplicate reports (DSACK) show to be no loss.
	SpuriousLength int
	// UnchargedLength is the part of RetransmittedLength that the Meter does not charge.
	UnchargedLength int
	// RTT is smoothed, and MinRTT the lowest of the last minutes.
	RTT, MinRTT time.Duration
	// DeliveryRate is the kernel's latest sample, in bit/s.
	DeliveryRate float64
	// BacklogDuration is the time since the previous measurement if data has waited for the path throughout, and otherwise 0.
	BacklogDuration time.Duration
	// IsStalled is set while the peer acknowledges nothing of what is in flight.
	IsStalled bool
}

// PathObserver receives a measurement every 50 ms while a connection sends. It is called concurrently.
type PathObserver interface {
	ObservePath(measurement PathMeasurement)
	GetPathLimits() PathLimits
}

// PathLimits controls a connection's sending. Rates are in bit/s.
type PathLimits struct {
	// MaxRate is 0 for no limit. Below MinRate, the kernel has forgotten what the path carries.
	MinRate, MaxRate float64
	// BypassesCut is set if the path avoids the bottleneck to which the pacer's rate has been cut.
	BypassesCut bool
}

// SetPathObserver replaces the observer of the request's connection.
func (m *Meter) SetPathObserver(request *http.Request, observer PathObserver) {
	connection := getConnection(request)
	connection.path.mutex.Lock()
	defer connection.path.mutex.Unlock()
	connection.path.observer = observer
	limits, rate := connection.applyLimits(), connection.path.pacingRate
	connection.path.needsRestart = rate > 0 && rate < limits.MinRate
}

// restartIfNeeded precedes a write of several bursts. The kernel sends a shorter one, such as a playlist, at once at any pacing rate.
func (c *viewerConnection) restartIfNeeded() {
	c.path.mutex.Lock()
	defer c.path.mutex.Unlock()
	if c.path.needsRestart {
		c.restartCongestionControl()
	}
}

// GetPathObserver returns the latest argument of SetPathObserver for the connection of request, or nil.
func GetPathObserver(request *http.Request) PathObserver {
	connection := getConnection(request)
	connection.path.mutex.Lock()
	defer connection.path.mutex.Unlock()
	return connection.path.observer
}

// restartCongestionControl returns BBR to its startup. After ten round trips of playlists and audio, its estimate can be
// a hundredth of the link's rate, and it would raise that by a quarter in eight round trips. The caller holds c.path.mutex.
func (c *viewerConnection) restartCongestionControl() {
	c.path.pacingRate, c.path.needsRestart = 0, false
	if c.path.algorithm == "" {
		_ = c.socket.Control(func(descriptor uintptr) { // Only a closed socket fails.
			c.path.algorithm, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
	}
	// Every process may select Reno, and this one has selected BBR before.
	if c.path.algorithm == "bbr" && rawsocket.SetCongestionControl(c.socket, "reno") {
		rawsocket.SetCongestionControl(c.socket, c.path.algorithm)
	}
}

// applyLimits passes the limits of the observer and the Meter to the kernel, and returns them. The caller holds c.path.mutex.
func (c *viewerConnection) applyLimits() (limits PathLimits) {
	if c.path.observer != nil {
		limits = c.path.observer.GetPathLimits()
	}
	if rate := c.path.resumeRate; rate > 0 {
		limits.MinRate, limits.MaxRate = 0, min(cmp.Or(limits.MaxRate, rate), rate)
	}
	c.bypassesCut.Store(limits.BypassesCut)
	if byteRate := int(min(limits.MaxRate/8, math.MaxInt32)); byteRate != c.path.maxPacingRate {
		c.path.maxPacingRate = byteRate
		// The kernel reads -1 as no limit. Only a closed socket fails.
		rawsocket.SetOption(c.socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, cmp.Or(byteRate, -1))
	}
	return limits
}

// reportPath passes the change since its previous call to the connection's observer, if it has one.
func (c *viewerConnection) reportPath(now time.Time, info *unix.TCPInfo, unchargedFraction float64) {
	path := &c.path
	path.mutex.Lock()
	defer path.mutex.Unlock()
	if path.observer == nil || info.Snd_mss == 0 || info.Bytes_retrans < path.retransmittedLength {
		return
	}
	if info.Unacked == 0 {
		path.progressTime = time.Time{}
	} else if info.Delivered != path.deliveredCount || path.progressTime.IsZero() {
		path.progressTime = now
	}
	// Without the selective acknowledgements, a loss would hide what arrives behind it.
	acknowledgedLength := max(info.Bytes_acked+uint64(info.Sacked)*uint64(info.Snd_mss), path.acknowledgedLength)
	packetLength := int(info.Snd_mss) + packetHeaderLength
	measurement := PathMeasurement{
		AcknowledgedLength:  int(acknowledgedLength-path.acknowledgedLength) * packetLength / int(info.Snd_mss),
		RetransmittedLength: int(info.Bytes_retrans-path.retransmittedLength) * packetLength / int(info.Snd_mss),
		PacketLength:        packetLength, DeliveryRate: 8 * float64(info.Delivery_rate),
		RTT: time.Duration(info.Rtt) * time.Microsecond, MinRTT: time.Duration(info.Min_rtt) * time.Microsecond,
	}
	measurement.SpuriousLength = int(math.Round(float64(measurement.RetransmittedLength) * path.retransmissions.takeSpuriousFraction(info)))
	if isMostlySpurious := path.retransmissions.isMostlySpurious(); isMostlySpurious != path.hasKernelTimeout {
		path.hasKernelTimeout = isMostlySpurious
		c.setRetransmissionTimeout(isMostlySpurious)
	}
	measurement.UnchargedLength = int(unchargedFraction * float64(measurement.RetransmittedLength))
	measurement.IsStalled = info.Unacked > 0 && now.Sub(path.progressTime) > minStallDuration+2*measurement.RTT
	// Without packets in flight, unsent data waits for a peer that does not read.
	hasBacklog := info.Unacked > 0 && (info.Notsent_bytes > 0 || info.Lost > minBacklogLossCount)
	if hasBacklog && !path.backlogTime.IsZero() {
		measurement.BacklogDuration = now.Sub(path.backlogTime)
	}
	if path.backlogTime = now; !hasBacklog {
		path.backlogTime = time.Time{}
	}
	path.acknowledgedLength, path.retransmittedLength, path.deliveredCount = acknowledgedLength, info.Bytes_retrans, info.Delivered
	path.pacingRate = 8 * float64(info.Pacing_rate)
	path.observer.ObservePath(measurement)
	if limits := c.applyLimits(); info.Notsent_bytes > 0 && path.pacingRate < bbrDrainGain*limits.MinRate ||
		hasBacklog && limits.MaxRate == 0 && measurement.isPacedBelowOnePacket(path.pacingRate) {
		c.restartCongestionControl()
	}
}

// isPacedBelowOnePacket reports whether a path that delivers gets under one packet per round trip at pacingRate, in bit/s. No window
// is that small. BBR keeps the rate of a policer for 48 rounds, which at that rate outlast the policer by tens of seconds.
func (m *PathMeasurement) isPacedBelowOnePacket(pacingRate float64) bool {
	return m.AcknowledgedLength > 0 && pacingRate*max(m.RTT, reconcileInterval).Seconds() < 8*float64(m.PacketLength)
}
