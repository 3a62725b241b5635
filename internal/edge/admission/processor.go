package admission

import (
	"math"
	"time"
)

// The cost of serving viewers is modelled as one rate, the work: the bit rate that is sent, plus
// viewerWork for each viewer. journal/cpu-headroom.md gives the measurements.
const (
	// viewerWork, in bit/s, costs as much CPU as a viewer's feedback, announcements and partial bursts. Too low
	// a value admits viewers that lower renditions do not make room for; too high a one only admits them later.
	viewerWork = 600e3
	// renditionReserve, in bit/s per viewer, is not given up to admit more viewers, because it is a small part of their cost.
	renditionReserve = 100e3
	// trustedSaving is the part of the work above the reserve on which admission counts before renditions have given it up.
	trustedSaving = 2.0 / 3
	// A joining viewer costs joinCostFactor times as much as a playing one in its first segment
	// interval. Steering fills the reported room at once, so only that part of the room is offered.
	joinCostFactor = 3
	// minWorkCapacity is far below any core's. It keeps CPU time that viewers do not cause from closing the edge.
	minWorkCapacity = 200e6

	// targetUtilization leaves time for joins, and to catch up after a delay.
	targetUtilization = 0.85
	// admissionSlack lets the viewers that already have tickets use most of that time.
	admissionSlack = 1.12
	// Below minUtilization, wake-ups are too much of the cost for an estimate. The last one then grows by idleGrowth per observation.
	minUtilization, idleGrowth = 0.5, 1.05
	// Above busyUtilization the estimate rises by at most busyGrowth per observation. Viewers that are
	// admitted stay, so the limit must follow a core's slower seconds rather than its fastest.
	busyUtilization, busyGrowth = 0.7, 1.002
	// utilizationLength observations cover a segment interval, within which the load is uneven.
	utilizationLength = 10
	// An edge that has been above saturatedUtilization for shedDelay, in which refusals
	// and lower renditions have had their effect and a backlog has cleared, gives up shedFraction of its viewers at a time.
	saturatedUtilization, shedDelay, shedFraction = 0.97, 10 * time.Second, 0.05
)

// ProcessorSample is the use of the CPU in one observation interval.
type ProcessorSample struct {
	Interval time.Duration
	// BusyTime is the part of Interval in which the scarcest processor had work.
	BusyTime  time.Duration
	SentBytes float64
}

// ProcessorEstimator finds the capacity and the number of viewers that the
// edge's CPU allows, from its utilization at the present load. The zero value sets no limit.
type ProcessorEstimator struct {
	// window holds the latest samples, newest first.
	window [utilizationLength]struct{ seconds, busySeconds, viewerSeconds, sentBits float64 }
	// workCapacity is the work at targetUtilization, or 0 before the first estimate.
	workCapacity float64
	// meanRate is the bit rate per viewer at which workCapacity was measured.
	meanRate, utilization float64
	saturatedDuration     time.Duration
}

// Update takes the sample of the last interval, at whose end the edge has viewerCount viewers.
func (e *ProcessorEstimator) Update(sample ProcessorSample, viewerCount int) {
	// A longer interval means that the process was suspended, which says nothing of its speed.
	if sample.Interval > 4*ObservationInterval {
		e.saturatedDuration = 0
		return
	}
	copy(e.window[1:], e.window[:])
	newest := &e.window[0]
	newest.seconds, newest.busySeconds = sample.Interval.Seconds(), min(sample.BusyTime, sample.Interval).Seconds()
	newest.viewerSeconds, newest.sentBits = float64(viewerCount)*newest.seconds, 8*sample.SentBytes
	var seconds, busySeconds, viewerSeconds, sentBits float64
	for _, entry := range e.window {
		seconds, busySeconds = seconds+entry.seconds, busySeconds+entry.busySeconds
		viewerSeconds, sentBits = viewerSeconds+entry.viewerSeconds, sentBits+entry.sentBits
	}
	e.utilization = busySeconds / max(seconds, utilizationLength*ObservationInterval.Seconds()/2)
	if e.utilization >= minUtilization {
		estimate := max(targetUtilization*(sentBits+viewerWork*viewerSeconds)/busySeconds, minWorkCapacity)
		if e.utilization >= busyUtilization && e.workCapacity > 0 {
			estimate = min(estimate, e.workCapacity*busyGrowth)
		}
		e.workCapacity = estimate
		e.meanRate = sentBits / max(viewerSeconds, 1)
	} else {
		e.workCapacity = min(e.workCapacity*idleGrowth, math.MaxFloat32)
	}
	e.saturatedDuration += sample.Interval
	if e.utilization < saturatedUtilization {
		e.saturatedDuration = 0
	}
}

// GetUtilization returns the busy fraction of the latest segment interval.
func (e *ProcessorEstimator) GetUtilization() float64 { return e.utilization }

// Limits is what an edge may serve.
type Limits struct {
	Capacity   float64
	MaxViewers int
	// OfferedViewers is the limit that steering is told. It is lower, so that the edge can
	// admit the viewers that steering has already started, also after its estimate has fallen.
	OfferedViewers int
}

// LimitLoad lowers capacity and maxViewers to what the CPU allows at load.
// The result covers the floors of the present viewers, unless the CPU has stayed saturated.
func (e *ProcessorEstimator) LimitLoad(load Load, capacity float64, maxViewers int) Limits {
	if e.workCapacity == 0 || load.ViewerCount == 0 {
		return Limits{Capacity: capacity, MaxViewers: maxViewers, OfferedViewers: maxViewers}
	}
	viewerCount := float64(load.ViewerCount)
	meanFloor := load.Floor / viewerCount
	meanReserve := min((load.Demand-load.Floor)/viewerCount, renditionReserve)
	meanExcess := max(e.meanRate-meanFloor-meanReserve, 0)
	viewerLimit := e.workCapacity / (viewerWork + meanFloor + meanReserve + (1-trustedSaving)*meanExcess)
	offeredCount := viewerCount + max(viewerLimit-viewerCount, 0)/joinCostFactor
	admittedCount := max(admissionSlack*viewerLimit, viewerCount)
	if e.saturatedDuration >= shedDelay {
		admittedCount = max(viewerLimit, (1-shedFraction)*viewerCount)
	}
	rateLimit := max(e.workCapacity-viewerWork*viewerCount, load.Floor+max(meanReserve*viewerCount, (admissionSlack-1)*load.Floor))
	return Limits{
		Capacity:       min(capacity, rateLimit/grantFraction),
		MaxViewers:     int(math.Ceil(min(float64(maxViewers), admittedCount))),
		OfferedViewers: int(math.Ceil(min(float64(maxViewers), admittedCount, offeredCount))),
	}
}
