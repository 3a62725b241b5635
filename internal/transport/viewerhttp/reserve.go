package viewerhttp

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	// capacityWindow is the period over which the egress must stay within the capacity.
	capacityWindow = 2 * time.Second
	// maxReserveDelay in each window is time that no viewer is granted, so stalled connections cannot stall the others.
	maxReserveDelay = capacityWindow / 10
	// minResumeRate, in bit/s, keeps viewers that stop reading from slowing one that has only lost a few packets.
	minResumeRate = 250e3
)

// burstReserve keeps room in every capacityWindow for the bytes of stalled connections. The kernel
// sends those without the pacer, and all at once if the stalls have one cause. It is safe for concurrent use.
type burstReserve struct {
	mutex sync.Mutex
	// samples is in ascending order of time. Only the first precedes the window.
	samples    []chargeSample
	totalDelay time.Duration
}

// chargeSample says that the pacer has passed byteCount bytes by sendTime, and the reserve has added totalDelay.
type chargeSample struct {
	sendTime, totalDelay time.Duration
	byteCount            int64
}

// reserveBytes delays pacer if stalledLength further bytes would take the latest window above capacity.
func (r *burstReserve) reserveBytes(now time.Duration, pacer *pacing.Pacer, capacity float64, stalledLength int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	byteRate := pacing.PacedFraction * capacity / 8
	// The window ends at the next reconciliation, until which the pacer may be used in full.
	const sampledDuration = capacityWindow - reconcileInterval
	sentLength, recentDelay := r.addSample(chargeSample{max(now, pacer.GetSendTime()), r.totalDelay, pacer.GetChargedByteCount()}, sampledDuration)
	idleSeconds := max(sampledDuration.Seconds()-sentLength/byteRate, 0)
	missingDelay := time.Duration((float64(stalledLength)/byteRate - idleSeconds) * float64(time.Second))
	if delay := min(missingDelay, maxReserveDelay-recentDelay); delay > 0 {
		r.totalDelay += delay
		pacer.AddDelay(now, delay)
	}
}

// addSample returns the bytes and the added delay in the period of duration that ends with newest. It interpolates between samples.
func (r *burstReserve) addSample(newest chargeSample, duration time.Duration) (byteCount float64, delay time.Duration) {
	for len(r.samples) > 0 && r.samples[len(r.samples)-1].sendTime >= newest.sendTime { // A refund moves the send time back.
		r.samples = r.samples[:len(r.samples)-1]
	}
	r.samples = append(r.samples, newest)
	startTime := newest.sendTime - duration
	for len(r.samples) > 1 && r.samples[1].sendTime <= startTime {
		r.samples = r.samples[1:]
	}
	first := r.samples[0]
	byteCount, delay = float64(newest.byteCount-first.byteCount), newest.totalDelay-first.totalDelay
	if first.sendTime < startTime {
		second := r.samples[1]
		byteCount -= float64(second.byteCount-first.byteCount) * float64(startTime-first.sendTime) / float64(second.sendTime-first.sendTime)
		delay -= min(second.totalDelay-first.totalDelay, startTime-first.sendTime)
	}
	return byteCount, delay
}

// computeResumeRate returns the limit in bit/s for a connection that holds stalledLength of totalLength stalled bytes, or 0 if the reserve covers them all.
// Together such connections resume at half the capacity, so each reconciliation can make the other viewers give way.
func computeResumeRate(capacity float64, stalledLength, totalLength int) float64 {
	if stalledLength == 0 || 8*float64(totalLength) <= capacity*maxReserveDelay.Seconds() {
		return 0
	}
	return max(capacity/2*float64(stalledLength)/float64(totalLength), minResumeRate)
}

// resumingConnection is a connection's state at a reconciliation.
type resumingConnection struct {
	*viewerConnection
	stalledLength, excessLength int
	isIdle                      bool
	acknowledgedLength          uint64
}

// limitRate takes a rate in bit/s, or 0 for none. A limit lasts until the stalled bytes have been acknowledged.
func (c resumingConnection) limitRate(rate float64) {
	c.path.mutex.Lock()
	defer c.path.mutex.Unlock()
	if rate > 0 || c.path.resumeRate > 0 && (c.isIdle || c.stalledLength > 0 || c.acknowledgedLength >= c.path.resumeEndLength) {
		c.path.resumeRate, c.path.resumeEndLength = rate, c.acknowledgedLength+uint64(float64(c.stalledLength)/pacing.TLSOverheadFactor)
		c.applyLimits()
	}
}
