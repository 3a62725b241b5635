package admission

import (
	"math"
	"time"
)

// journal/cpu-headroom.md and journal/overload.md explain these values.
const (
	// A viewer keeps reserveFraction of its fixed work as bit rate above its floor, because giving that up would free little CPU time.
	reserveFraction = 1.0 / 6
	// trustedSaving is the part of the work above the reserve on which admission counts before renditions have given it up.
	trustedSaving = 2.0 / 3
	// A joining viewer costs joinCostFactor times as much as a playing one in its first segment
	// interval. Steering fills the reported room at once, so only that part of the room is offered.
	joinCostFactor = 4
	// minWorkCapacity keeps CPU time that viewers do not cause from closing the edge.
	minWorkCapacity = 20e6

	// TargetUtilization leaves time for joins, and to catch up after a delay.
	TargetUtilization = 0.9
	// admissionSlack gives most of that time to viewers that have a ticket, or that have played and lost their slot.
	admissionSlack = 1.08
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
	// A window can understate the capacity by the factor maxMeasurementError, as it does with a garbage collection.
	maxMeasurementError = 1.5
	// An edge sheds viewers once they have missed maxDeficit, which is before they fail over and multiply its load.
	// Their retries take time too, so each round lowers the expected number by sheddingFactor.
	maxDeficit, sheddingFactor = time.Second, 0.8
	// A queue of requests counts as maxDeficit after maxRequestQueueDuration, unless the lasting work fits. HLS viewers get their
	// media in real time until it is a second long, and then abandon requests, which halves the edge's throughput.
	maxRequestQueueDuration = 3 * time.Second
	// No viewer is shed while all together need less than minSheddingShare of the capacity.
	minSheddingShare = 0.5
	// The burst of a failover ends within maxBurstDuration, and its backlog within maxRecoveryDuration.
	maxBurstDuration, maxRecoveryDuration = 6 * time.Second, 15 * time.Second
	// An edge offers no room once new connections have waited over maxConnectionDelay for minSaturatedDuration. Between their
	// handshakes it can look idle, and it would have to admit, and then shed, all the viewers that steering has started meanwhile.
	maxConnectionDelay = time.Second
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
	// HasRequestQueue says that it included their HTTP requests, throughout.
	HasRequestQueue bool
	// FollowsPause is set while the edge listens for its viewers after a long pause.
	FollowsPause bool
	// HasTakeover is set if the edge and its supervisor were taking over connections of another machine. That is no work of any viewer.
	HasTakeover bool
	// ConnectionDelay is the longest wait of a viewer's first connections for their handshake.
	ConnectionDelay time.Duration
	// DueTime is the media time that all viewers have played, and DeliveredTime what they have received.
	DueTime, DeliveredTime time.Duration
	SentBytes              float64
	HTTP                   HTTPCounts
	// HLSViewerCount of the ViewerCount admitted viewers use HLS.
	ViewerCount, HLSViewerCount int
}

func (s *ProcessorSample) getHLSFraction() float64 {
	return float64(s.HLSViewerCount) / float64(max(s.ViewerCount, 1))
}

// ProcessorEstimator finds the capacity and the number of viewers that the edge's CPU allows.
type ProcessorEstimator struct {
	window   []ProcessorSample
	requests requestModel
	shortage shortageDetector
	// availableCores is below CoreCount if a quota or other processes have kept a saturated edge from using them all.
	availableCores float64
	// timeSinceBehind is 0 while the edge is behind. deficit is the media time that a mean viewer has missed in the present backlog.
	timeSinceBehind, deficit time.Duration
	// shortageDuration is the saturated time since availableCores last equalled CoreCount.
	shortageDuration time.Duration
	// measuredCapacity is the work at TargetUtilization, extrapolated from the window. workCapacity follows it, slowly when it rises.
	measuredCapacity, workCapacity float64
	// workPerCore is from the latest window without saturation. Shedding starts from it, because a backlog wastes CPU time.
	// keptFraction of what it allows is kept.
	workPerCore, keptFraction float64
	// meanWork and meanUsedCores are moving averages, which a burst or a garbage collection hardly changes.
	meanWork, meanUsedCores float64
	// behindDuration is how long the edge has been behind, and behindCapacity the mean of measuredCapacity in that time.
	behindDuration time.Duration
	behindCapacity float64
	// meanRate is the window's bit rate per viewer.
	meanRate, utilization float64
	// maxViewers and offeredCount hold while the edge is behind, because joins that steering has started lower the estimate.
	maxViewers, offeredCount float64
	// requestQueueDuration rises while requests queue, and otherwise falls.
	requestQueueDuration time.Duration
	// connectionQueueDuration is how long ConnectionDelay has exceeded maxConnectionDelay.
	connectionQueueDuration time.Duration
	// hasJoinBacklog is set while a join would wait for work that utilization may not show.
	hasJoinBacklog bool
}

// NewProcessorEstimator returns an estimator that sets no limit at first.
func NewProcessorEstimator() *ProcessorEstimator {
	return &ProcessorEstimator{availableCores: math.MaxFloat32, workCapacity: math.MaxFloat32, maxViewers: math.MaxFloat32}
}

// Update takes the sample of the last interval. During a takeover, the estimate from before it holds.
func (e *ProcessorEstimator) Update(sample ProcessorSample) {
	if e.connectionQueueDuration += sample.Interval; sample.ConnectionDelay <= maxConnectionDelay || sample.FollowsPause {
		e.connectionQueueDuration = 0
	}
	e.hasJoinBacklog = e.connectionQueueDuration >= minSaturatedDuration || sample.HasTakeover && sample.SaturatedTime > 0
	if sample.HasTakeover && len(e.window) > 0 {
		return
	}
	sum, saturatedProcessTime := e.addSample(sample)
	seconds, servedTime := max(sum.Interval, windowDuration/2).Seconds(), sum.DeliveredTime
	isBriefShortage := e.updateDeficit(sample)
	e.requests.addSample(&sample)
	if sample.HasRequestQueue && !sample.FollowsPause && !isBriefShortage {
		e.requestQueueDuration = min(e.requestQueueDuration+sample.Interval, maxRequestQueueDuration)
	} else if e.requestQueueDuration > 0 || sample.SaturatedTime == 0 {
		e.requestQueueDuration = max(e.requestQueueDuration-sample.Interval, 0)
	}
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

	work := (8*sum.SentBytes + viewerWork*(1-sample.getHLSFraction())*servedTime.Seconds() + sum.HTTP.getWork()) / seconds
	e.measuredCapacity = TargetUtilization * work / e.utilization
	gain := min(sample.Interval.Seconds()/averagingTime.Seconds(), 1)
	e.meanWork, e.meanUsedCores = e.meanWork+gain*(work-e.meanWork), e.meanUsedCores+gain*(e.utilization*e.availableCores-e.meanUsedCores)
	if e.behindDuration += sample.Interval; isBehind {
		e.behindCapacity += sample.Interval.Seconds() / min(max(e.behindDuration, 1), averagingTime/2).Seconds() * (e.measuredCapacity - e.behindCapacity)
	} else {
		e.behindDuration, e.behindCapacity = 0, 0
	}
	if sum.SaturatedTime == 0 {
		e.workPerCore, e.keptFraction, e.shortage.usualCores = max(work/usedCores, e.getMeanWorkPerCore()), 1, usedCores
	}
	// A backlog is sent in larger batches, which cost less than the usual load.
	if e.utilization <= TargetUtilization {
		rise := max(e.measuredCapacity-e.workCapacity, (minUtilization/e.utilization-1)*e.workCapacity, 0)
		e.workCapacity = min(e.workCapacity+riseGain*rise, math.MaxFloat32)
	}
	if e.utilization >= minUtilization {
		e.workCapacity = min(e.workCapacity, max(e.measuredCapacity, minWorkCapacity))
	}
	e.meanRate = 8 * sum.SentBytes / max(servedTime.Seconds(), 1)
}

func (e *ProcessorEstimator) getMeanWorkPerCore() float64 {
	return e.meanWork / max(e.meanUsedCores, math.SmallestNonzeroFloat32)
}

// updateDeficit counts only TargetUtilization of what is delivered, because an edge that just keeps up never clears its backlog.
func (e *ProcessorEstimator) updateDeficit(sample ProcessorSample) (isBriefShortage bool) {
	var missedTime time.Duration
	if sample.HasBacklog && !sample.FollowsPause {
		missedFraction := (float64(sample.DueTime) - TargetUtilization*float64(sample.DeliveredTime)) / float64(max(sample.DueTime, sample.Interval))
		missedTime = time.Duration(missedFraction * float64(sample.Interval))
	}
	isBriefShortage, missedTime = e.shortage.addSample(&sample, missedTime)
	switch {
	case sample.FollowsPause:
		e.deficit = -maxDeficit // The backlog of a pause says nothing about the number of viewers.
	case !sample.HasBacklog:
		e.deficit -= e.deficit / (windowDuration / ObservationInterval)
	default:
		e.deficit = max(e.deficit+missedTime, -maxDeficit)
	}
	return isBriefShortage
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
			HTTP: sum.HTTP.addCounts(sample.HTTP),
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
	return e.timeSinceBehind == 0 && max(e.workCapacity, e.measuredCapacity) > minWorkCapacity
}

// Limits is what an edge may serve.
type Limits struct {
	Capacity   float64
	MaxViewers int
	// OfferedViewers is the limit that steering is told. It is lower, so that the edge can
	// admit the viewers that steering has already started, also after its estimate has fallen.
	OfferedViewers int
	// ReservedSlotCount further slots are offered only to viewers that have played.
	ReservedSlotCount int
	// IsSaturated is set while the CPU has no time for joins, not even in the place of viewers that leave.
	// IsFull is set if that is not the effect of a burst, after which further viewers would fit.
	IsSaturated, IsFull bool
}

// LimitLoad lowers capacity and maxViewers to what the CPU allows at load.
// Call it once after each Update. The result covers the floors of the present viewers, unless their buffers have run out.
func (e *ProcessorEstimator) LimitLoad(load Load, capacity float64, maxViewers int) Limits {
	viewerCount, newest := max(float64(load.ViewerCount), 1), &e.window[len(e.window)-1]
	fixedWork, meanFloor, meanDemand := e.requests.getFixedWork(newest.getHLSFraction()), load.Floor/viewerCount, load.Demand/viewerCount
	reserve := reserveFraction * max(fixedWork, viewerWork)
	meanReserve := min(meanDemand-meanFloor, reserve)
	meanExcess := max(min(e.meanRate, meanDemand)-meanFloor-meanReserve, 0)
	workPerViewer := fixedWork + meanFloor + meanReserve + (1-trustedSaving)*meanExcess
	countViewers := func(work float64) float64 { return max(work-e.requests.otherWork, 0) / workPerViewer }
	fittingCount, measuredCount := countViewers(e.workCapacity), countViewers(e.measuredCapacity)
	meanCount := countViewers(TargetUtilization * e.availableCores * e.getMeanWorkPerCore())
	// lastingCount is what fits once a burst has ended.
	lastingCount := max(measuredCount, min(meanCount, maxMeasurementError*measuredCount))
	offeredCount := viewerCount
	if e.utilization <= TargetUtilization && !e.hasJoinBacklog {
		// One slow window lowers fittingCount for many seconds, in which an edge at 60% would refuse joins.
		offeredCount += max(max(fittingCount, min(meanCount, measuredCount))-viewerCount, 0) / joinCostFactor
	}
	hasDeficit := e.deficit >= maxDeficit || e.requestQueueDuration >= maxRequestQueueDuration && lastingCount < viewerCount
	switch {
	case hasDeficit && viewerCount*workPerViewer < minSheddingShare*e.measuredCapacity:
		e.deficit = 0 // Other requests take the CPU time, and shedding would not end the backlog.
	case hasDeficit && lastingCount > admissionSlack*viewerCount && e.behindDuration < maxRecoveryDuration:
		// The lasting work fits, so the backlog is that of a burst, and should end by itself.
		e.deficit = 0
	case hasDeficit:
		e.keptFraction, e.shortageDuration = sheddingFactor*e.keptFraction, maxShortageDuration
		keptCount := max(e.keptFraction*countViewers(TargetUtilization*e.workPerCore*e.availableCores), countViewers(e.behindCapacity))
		// It takes time to tell the viewers that are shed, and their retries are a burst.
		e.maxViewers, e.deficit = max(min(keptCount, TargetUtilization*viewerCount), 1), -maxDeficit
		e.requestQueueDuration = -maxRequestQueueDuration
	case newest.FollowsPause && newest.HasBacklog && e.utilization >= minUtilization:
		// Steering has issued tickets without a report, most of them to viewers that have a session here.
		e.maxViewers = viewerCount
	case e.timeSinceBehind > 0:
		e.maxViewers = max(admissionSlack*max(fittingCount, min(measuredCount, viewerCount)), min(meanCount, lastingCount), viewerCount)
		e.offeredCount = offeredCount
	case e.requestQueueDuration > 0 && e.keptFraction == 1:
		// A slow window at the start of a failover must not keep the moved viewers out until the edge has caught up.
		e.maxViewers = max(e.maxViewers, min(meanCount, measuredCount))
	}
	// While the edge is behind, it admits those that steering has started, and others only as far as the present measurement has room.
	admittedCount := min(e.maxViewers, max(e.offeredCount, admissionSlack*max(fittingCount, lastingCount), viewerCount))

	rateLimit := e.workCapacity - e.requests.otherWork - fixedWork*viewerCount
	if admittedCount <= viewerCount && e.utilization > TargetUtilization {
		rateLimit = 0 // Lower renditions may make shedding unnecessary.
	}
	rateLimit = max(rateLimit, load.Floor+max(reserve*viewerCount, (admissionSlack-1)*load.Floor))
	limits := Limits{Capacity: min(capacity, rateLimit/grantFraction), MaxViewers: int(math.Ceil(min(float64(maxViewers), admittedCount)))}
	limits.OfferedViewers = int(math.Ceil(min(float64(limits.MaxViewers), offeredCount)))
	limits.ReservedSlotCount = min(limits.MaxViewers-limits.OfferedViewers, int((admissionSlack-1)*viewerCount))
	limits.IsSaturated = e.utilization > TargetUtilization
	limits.IsFull = (limits.IsSaturated || newest.SaturatedTime > 0) && (min(lastingCount, admittedCount) <= viewerCount || e.behindDuration > maxBurstDuration)
	limits.IsSaturated = limits.IsSaturated || e.hasJoinBacklog
	return limits
}
