package viewerhttp

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// At a deep cut, the kernel holds seconds of the new capacity, which no pacer of the edge can delay. See journal/bottlenecks.md.
const (
	// A connection has an excess if it holds over excessWriteCount writes of the current length, or anything while the edge is overcommitted.
	excessWriteCount = 4
	// The excess gets what the paced senders leave of the pacer's rate, and at least minDrainFraction of the capacity.
	minDrainFraction = 0.25
)

// measureExcess returns the bytes from before a cut that the kernel has yet to send on connection, or 0.
func (m *Meter) measureExcess(connection *viewerConnection, info *unix.TCPInfo, isOvercommitted bool) int {
	length := int(info.Notsent_bytes) + int(info.Lost)*int(info.Snd_mss)
	if !isOvercommitted && length <= excessWriteCount*m.GetMaxWriteLength() || connection.bypassesCut.Load() || m.options.Pacer.DiscountBytes(length) == length {
		return 0
	}
	return length
}

// excessDrain measures the rate of the paced senders. It is safe for concurrent use.
type excessDrain struct {
	mutex         sync.Mutex
	sampleTime    time.Duration
	chargedLength int64
}

// computeRate returns the rate in bit/s for all connections' excess. It calls chargeKernelBytes, whose charges are not those of a paced sender.
// Nor are those for the addedLength bytes that have been written behind an excess.
func (d *excessDrain) computeRate(now time.Duration, pacer *pacing.Pacer, addedLength int, chargeKernelBytes func()) float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	pacedRate := 8 * float64(pacer.GetChargedByteCount()-d.chargedLength-int64(addedLength)) / max(now-d.sampleTime, reconcileInterval).Seconds()
	chargeKernelBytes()
	d.sampleTime, d.chargedLength = now, pacer.GetChargedByteCount()
	return max(pacing.PacedFraction*pacer.GetCapacity()-max(pacedRate, 0), minDrainFraction*pacer.GetCapacity())
}
