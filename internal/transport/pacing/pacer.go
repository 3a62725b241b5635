// Package pacing limits the rate of the bytes that a node sends to viewers, over any transport.
package pacing

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// PacedFraction of capacity is the long-run limit. The rest absorbs pacerCredit and one burst per sender.
	PacedFraction = 0.98
	// pacerCredit is how much unused time a sender may make up. It exceeds the
	// timer granularity, and stays well below a typical uplink queue.
	pacerCredit = 11 * time.Millisecond
	// maxBurstDuration bounds one burst, as time at the paced rate.
	maxBurstDuration = 10 * time.Millisecond
)

// Pacer limits all bytes that an edge sends to viewers: source, repair,
// retransmission, control and HTTP. Times are readings of one monotonic clock.
// It is safe for concurrent use.
type Pacer struct {
	nanosecondsPerByte         atomic.Uint64 // bits of a float64
	freeFraction               atomic.Uint64 // the same
	sendTime, chargedByteCount atomic.Int64
	// WakeInterval is the time for which senders sleep at least. The credit exceeds it by an eighth, for late wake-ups.
	// Set it before the first use.
	WakeInterval time.Duration
}

// NewPacer returns a Pacer for capacity.
func NewPacer(capacity float64) *Pacer {
	pacer := &Pacer{}
	pacer.SetCapacity(capacity)
	pacer.sendTime.Store(math.MinInt64)
	return pacer
}

// SetCapacity changes the rate for later charges.
func (p *Pacer) SetCapacity(capacity float64) {
	p.nanosecondsPerByte.Store(math.Float64bits(8 * float64(time.Second) / (PacedFraction * capacity)))
}

// SetCut is SetCapacity for the capacity of a bottleneck that is narrower than the configured one.
func (p *Pacer) SetCut(capacity, configured float64) {
	p.SetCapacity(capacity)
	p.freeFraction.Store(math.Float64bits(1 - capacity/max(configured, capacity)))
}

// DiscountBytes returns the charge for byteCount bytes that do not pass the bottleneck of SetCut. They take their time at the configured capacity.
func (p *Pacer) DiscountBytes(byteCount int) int {
	return byteCount - int(float64(byteCount)*math.Float64frombits(p.freeFraction.Load()))
}

// GetCapacity returns the capacity of the last SetCapacity, up to a rounding error.
func (p *Pacer) GetCapacity() float64 {
	return 8 * float64(time.Second) / (PacedFraction * math.Float64frombits(p.nanosecondsPerByte.Load()))
}

// GetSendTime returns the earliest time at which the next burst may be sent.
func (p *Pacer) GetSendTime() time.Duration { return time.Duration(p.sendTime.Load()) }

// GetMaxBurstSize returns the most bytes that one burst should have.
func (p *Pacer) GetMaxBurstSize() int { return p.getByteCount(maxBurstDuration) }

// GetMaxBurstSizeAt is GetMaxBurstSize, raised to the credit that a WakeInterval has left at now.
// A burst within the credit adds nothing to the uplink's longest queue.
func (p *Pacer) GetMaxBurstSizeAt(now time.Duration) int {
	return p.getByteCount(max(maxBurstDuration, now-max(p.GetSendTime(), now-p.WakeInterval)))
}

func (p *Pacer) getByteCount(duration time.Duration) int {
	return int(float64(duration) / math.Float64frombits(p.nanosecondsPerByte.Load()))
}

// Charge accounts for byteCount bytes, and returns the time from which they fit
// the rate. A caller that has checked GetSendTime sends at once; any other waits until then.
func (p *Pacer) Charge(now time.Duration, byteCount int) time.Duration {
	p.chargedByteCount.Add(int64(byteCount))
	return p.AddDelay(now, time.Duration(float64(byteCount)*math.Float64frombits(p.nanosecondsPerByte.Load())))
}

// GetChargedByteCount returns the sum of all charges.
func (p *Pacer) GetChargedByteCount() int64 { return p.chargedByteCount.Load() }

// AddDelay postpones later bursts by delay, and returns the time at which that delay starts.
func (p *Pacer) AddDelay(now, delay time.Duration) time.Duration {
	for {
		previous := p.sendTime.Load()
		start := max(previous, int64(now-max(pacerCredit, p.WakeInterval*9/8)))
		if p.sendTime.CompareAndSwap(previous, start+int64(delay)) {
			return time.Duration(start)
		}
	}
}
