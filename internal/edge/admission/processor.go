package admission

import (
	"math"
	"slices"
	"time"
)

// The cost of serving viewers is modelled as one rate, the work: the bit rate that is sent, plus viewerWork for each viewer.
// Its price in CPU time is measured, and so follows the mix of transports. See journal/cpu-headroom.md and journal/overload.md.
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
	// minWorkCapacity keeps CPU time that viewers do not cause from closing the edge.
	minWorkCapacity = 20e6

	// TargetUtilization leaves time for joins, and to catch up after a delay.
	TargetUtilization = 0.9
	// admissionSlack lets the viewers that already have tickets use most of that time.
	// Their joins lower the estimate, so it holds for promiseLength observations, which cover a load report and a join.
	admissionSlack, promiseLength = 1.08, 20
	// Below minUtilization, wake-ups are too much of the cost for the estimate to fall.
	minUtilization = 0.5
	// riseGain is the part of a higher measurement that the estimate takes per observation. Viewers
	// that are admitted stay, so the limit must follow a core's slower seconds rather than its fastest.
	riseGain = 0.05
	// The memory of a lack of cores, in seconds, is the square of its duration, up to maxShortageDuration.
	// A moment without a processor thus costs no capacity, and a quota is probed slowly.
	maxShortageDuration = 3500 * time.Millisecond
	// windowDuration is a segment interval, within which the load is uneven.
	windowDuration = 2 * time.Second
	// An edge sheds viewers once they have missed maxDeficit, which is before they fail over and multiply its load.
	// A backlog wastes CPU time and so lowers the estimate, so minKeptFraction of them stay in any case.
	maxDeficit, minKeptFraction = time.Second, 0.25
	// An edge that only just keeps up never clears its backlog, and sheds viewers after maxBacklogAge.
	maxBacklogAge = 12 * time.Second
	// An edge is behind if it was saturated for minSaturatedDuration of the window.
	minSaturatedDuration = 500 * time.Millisecond
)

// ProcessorSample is what the edge has used and done in one observation interval.
type ProcessorSample struct {
	Interval  time.Duration
	CoreCount int
	// ProcessTime is the CPU time of the process, and WorkerTime the part of Interval in which its busiest worker had work.
	ProcessTime, WorkerTime time.Duration
	// SaturatedTime is Interval if work has waited for a processor throughout, and otherwise 0.
	SaturatedTime time.Duration
	// HasBacklog says that this included the media of admitted viewers.
	HasBacklog bool
	// DueTime is the media time that all viewers have played, and DeliveredTime what they have received.
	DueTime, DeliveredTime time.Duration
	SentBytes              float64
}

// ProcessorEstimator finds the capacity and the number of viewers that the edge's CPU allows.
type ProcessorEstimator struct {
	window []ProcessorSample
	// availableCores is below CoreCount if a quota or other processes have kept a saturated edge from using them all.
	availableCores float64
	// timeSinceBehind is 0 while the edge is behind. deficit is the media time that a mean viewer has missed in the present backlog.
	timeSinceBehind, backlogAge, deficit time.Duration
	// shortageDuration is the saturated time since availableCores last equalled CoreCount.
	shortageDuration time.Duration
	// workCapacity is the work at TargetUtilization. meanRate is the bit rate per viewer at which it was measured.
	workCapacity, meanRate, utilization float64
	// viewerLimits holds the latest promiseLength limits since viewers were last shed.
	viewerLimits []float64
}

// NewProcessorEstimator returns an estimator that sets no limit at first.
func NewProcessorEstimator() *ProcessorEstimator {
	return &ProcessorEstimator{availableCores: math.MaxFloat32, workCapacity: math.MaxFloat32}
}

// Update takes the sample of the last interval.
func (e *ProcessorEstimator) Update(sample ProcessorSample) {
	sum, saturatedProcessTime := e.addSample(sample)
	seconds, servedTime := max(sum.Interval, windowDuration/2).Seconds(), sum.DeliveredTime
	e.updateBacklog(sample)
	usedCores, isBehind := max(sum.ProcessTime, 1).Seconds()/seconds, sum.SaturatedTime >= minSaturatedDuration
	if isBehind {
		// A process that never idles gets exactly what is available.
		e.availableCores = max(saturatedProcessTime, 1).Seconds() / sum.SaturatedTime.Seconds()
		e.timeSinceBehind, e.shortageDuration = 0, min(e.shortageDuration+sample.SaturatedTime, maxShortageDuration)
	} else {
		e.timeSinceBehind, servedTime = e.timeSinceBehind+sample.Interval, max(servedTime, sum.DueTime)
		memory := math.Pow(1+e.shortageDuration.Seconds(), 2)
		e.availableCores = max(e.availableCores*(1+e.timeSinceBehind.Seconds()*sample.Interval.Seconds()/(memory*memory)), usedCores)
	}
	if e.availableCores >= float64(sample.CoreCount) {
		e.availableCores, e.shortageDuration = float64(sample.CoreCount), 0
	}
	e.utilization = max(usedCores/e.availableCores, sum.WorkerTime.Seconds()/seconds)

	work := (8*sum.SentBytes + viewerWork*servedTime.Seconds()) / seconds
	measured := max(TargetUtilization*work/e.utilization, minWorkCapacity)
	switch {
	case e.shouldShed():
		e.workCapacity = measured
	case e.utilization > TargetUtilization:
		// A backlog is sent in larger batches, which cost less than the usual load.
		e.workCapacity = min(measured, e.workCapacity)
	case e.utilization >= minUtilization:
		e.workCapacity = min(measured, e.workCapacity+riseGain*(measured-e.workCapacity))
	default:
		e.workCapacity = min(max(measured, (1+riseGain*(minUtilization/e.utilization-1))*e.workCapacity), math.MaxFloat32)
	}
	e.meanRate = 8 * sum.SentBytes / max(servedTime.Seconds(), 1)
}

func (e *ProcessorEstimator) updateBacklog(sample ProcessorSample) {
	switch {
	case e.shouldShed():
		e.backlogAge, e.deficit = 0, -maxDeficit // LimitLoad has shed viewers, and it takes time to tell them.
	case !sample.HasBacklog:
		e.backlogAge, e.deficit = e.backlogAge/2, e.deficit/2
	default:
		missedFraction := float64(sample.DueTime-sample.DeliveredTime) / float64(max(sample.DueTime, sample.Interval))
		e.backlogAge, e.deficit = e.backlogAge+sample.Interval, max(e.deficit+time.Duration(missedFraction*float64(sample.Interval)), -maxDeficit)
	}
}

func (e *ProcessorEstimator) shouldShed() bool {
	return e.deficit >= maxDeficit || e.backlogAge >= maxBacklogAge
}

// addSample returns the sum of the latest windowDuration, and the ProcessTime of its saturated samples.
func (e *ProcessorEstimator) addSample(newest ProcessorSample) (sum ProcessorSample, saturatedProcessTime time.Duration) {
	e.window = append(e.window, newest)
	index := len(e.window)
	for index > 0 && sum.Interval < windowDuration-ObservationInterval/2 {
		index--
		sample := &e.window[index]
		sum = ProcessorSample{
			Interval: sum.Interval + sample.Interval, ProcessTime: sum.ProcessTime + sample.ProcessTime, WorkerTime: sum.WorkerTime + sample.WorkerTime,
			SaturatedTime: sum.SaturatedTime + sample.SaturatedTime, SentBytes: sum.SentBytes + sample.SentBytes,
			DueTime: sum.DueTime + sample.DueTime, DeliveredTime: sum.DeliveredTime + sample.DeliveredTime,
		}
		if sample.SaturatedTime > 0 {
			saturatedProcessTime += sample.ProcessTime
		}
	}
	e.window = e.window[index:]
	return sum, saturatedProcessTime
}

// GetUtilization returns the busy fraction of the available cores, or of the busiest worker if that is higher.
func (e *ProcessorEstimator) GetUtilization() float64 { return min(e.utilization, 1) }

// IsBehind reports whether work has recently queued for the CPU, and shedding viewers
// would end that. Those of an edge with almost no CPU time must leave by themselves.
func (e *ProcessorEstimator) IsBehind() bool {
	return e.timeSinceBehind == 0 && e.workCapacity > minWorkCapacity
}

// Limits is what an edge may serve.
type Limits struct {
	Capacity   float64
	MaxViewers int
	// OfferedViewers is the limit that steering is told. It is lower, so that the edge can
	// admit the viewers that steering has already started, also after its estimate has fallen.
	OfferedViewers int
}

// LimitLoad lowers capacity and maxViewers to what the CPU allows at load.
// Call it once after each Update. The result covers the floors of the present viewers, unless their buffers have run out.
func (e *ProcessorEstimator) LimitLoad(load Load, capacity float64, maxViewers int) Limits {
	viewerCount := max(float64(load.ViewerCount), 1)
	meanFloor := load.Floor / viewerCount
	meanReserve := min((load.Demand-load.Floor)/viewerCount, renditionReserve)
	meanExcess := max(e.meanRate-meanFloor-meanReserve, 0)
	viewerLimit := e.workCapacity / (viewerWork + meanFloor + meanReserve + (1-trustedSaving)*meanExcess)
	offeredCount := viewerCount + max(viewerLimit-viewerCount, 0)/joinCostFactor
	e.viewerLimits = getLatest(append(e.viewerLimits, viewerLimit), promiseLength)
	admittedCount := max(admissionSlack*slices.Max(e.viewerLimits), viewerCount)
	if e.shouldShed() {
		admittedCount, e.viewerLimits = max(min(viewerLimit, TargetUtilization*viewerCount), minKeptFraction*viewerCount), nil
	}
	rateLimit := max(e.workCapacity-viewerWork*viewerCount, load.Floor+max(meanReserve*viewerCount, (admissionSlack-1)*load.Floor))
	if e.backlogAge >= windowDuration || admittedCount <= viewerCount && e.utilization > TargetUtilization {
		rateLimit = admissionSlack * load.Floor // The lowest rendition may make shedding unnecessary.
	}
	return Limits{
		Capacity:       min(capacity, rateLimit/grantFraction),
		MaxViewers:     int(math.Ceil(min(float64(maxViewers), admittedCount))),
		OfferedViewers: int(math.Ceil(min(float64(maxViewers), admittedCount, offeredCount))),
	}
}
