package viewerhttp

import (
	"cmp"
	"math"
	"net/http"
	"time"

	"golang.org/x/sys/unix"
)

// minStallDuration without an acknowledgement, beyond two round trips, takes about five losses in a row on a working path.
const minStallDuration = 800 * time.Millisecond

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
	// IsStalled is set while the peer acknowledges nothing of what is in flight.
	IsStalled bool
}

// PathObserver receives a measurement every 50 ms while a connection sends. It is called concurrently.
type PathObserver interface {
	ObservePath(measurement PathMeasurement)
	// GetMaxPacingRate returns the limit for the connection in bit/s, or 0 for none.
	GetMaxPacingRate() float64
}

// SetPathObserver replaces the observer of the request's connection.
func (m *Meter) SetPathObserver(request *http.Request, observer PathObserver) {
	connection := getConnection(request)
	connection.path.mutex.Lock()
	defer connection.path.mutex.Unlock()
	connection.path.observer = observer
	connection.applyMaxPacingRate()
}

// applyMaxPacingRate passes the observer's limit to the kernel. The caller holds c.path.mutex.
func (c *viewerConnection) applyMaxPacingRate() {
	byteRate := 0
	if c.path.observer != nil {
		byteRate = int(min(c.path.observer.GetMaxPacingRate()/8, math.MaxInt32))
	}
	if byteRate == c.path.maxPacingRate {
		return
	}
	c.path.maxPacingRate = byteRate
	// The kernel reads -1 as no limit. Only a closed socket fails.
	_ = c.socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, cmp.Or(byteRate, -1))
	})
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
	path.acknowledgedLength, path.retransmittedLength, path.deliveredCount = acknowledgedLength, info.Bytes_retrans, info.Delivered
	path.observer.ObservePath(measurement)
	c.applyMaxPacingRate()
}
