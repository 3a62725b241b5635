package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// queueTarget is what a flow keeps in a congested queue. Flows with equal targets share equally.
	queueTarget ByteCount = 40e3
	// convergenceTime is the time in which a flow corrects its share of the queue. It must exceed the feedback delay.
	convergenceTime = 300 * time.Millisecond
	// One report corrects the delivery rate by at most these fractions.
	maxDecrease, maxIncrease = 0.4, 0.1
	// A standing queue also lowers the rate below the link's, down to congestedLinkFraction. On a slow
	// link, where queueTarget would fill the queue, that drains the queue or leaves room for other flows.
	congestedLinkFraction = 0.72
	// dropRateFactor is the most that remains of the rate after a round trip with drops.
	dropRateFactor = 0.9
	// maxLimitFactor keeps the limit near the link rate, so that it soon binds if that estimate jumps.
	maxLimitFactor = 1.5
	// The limit grows by these factors per report: before the first congestion, and after it.
	startupGrowth, steadyGrowth = 2, 1.06
	// cautiousGrowth applies from the rate after the last drop to dropMargin times that,
	// because a policer's bucket hides the excess for many reports.
	cautiousGrowth, dropMargin = 1.008, 1.15
	// meanLimitWeight averages the limit over about a second of reports.
	meanLimitWeight = 0.06
)

// signal is what one report says about the bottleneck's queue.
type signal uint8

const (
	signalClear signal = iota
	// signalStale means that the reported packets were sent before the response to the latest drop.
	signalStale
	// signalQueue is a standing queue.
	signalQueue
	// signalDrop is a queue that drops or marks packets.
	signalDrop
	// signalExplainedDrop follows a fall of the link rate, which has already lowered the pacing rate.
	signalExplainedDrop
)

// limitInput is the state of the path after one report.
type limitInput struct {
	now, queueDelay                    time.Duration
	pacingRate, deliveryRate, linkRate Rate
	// floor is the rate to which the limit returns in a standing queue.
	floor Rate
	// claim is a rate that the limit takes at once.
	claim Rate
}

// rateLimit is the rate that a flow's share of the bottleneck allows.
type rateLimit struct {
	current, mean Rate
	// dropRate is the limit that the response to the latest drop set, at dropTime.
	dropRate     Rate
	dropTime     time.Duration
	hasCongested bool
}

// followsDrop reports whether a burst sent at sendTime reflects the response to the latest drop.
func (l *rateLimit) followsDrop(sendTime time.Duration) bool {
	return sendTime >= l.dropTime-wire.TimestampUnit
}

func (l *rateLimit) applySignal(observed signal, input *limitInput) {
	previous := l.current
	switch observed {
	case signalStale:
	case signalExplainedDrop:
		l.dropTime = input.now
	case signalDrop:
		l.current = max(min(input.deliveryRate, dropRateFactor*input.pacingRate), input.pacingRate/2)
		l.dropRate, l.dropTime, l.hasCongested = l.current, input.now, true
	case signalQueue:
		l.current, l.hasCongested = computeQueuedRate(input), true
	case signalClear:
		l.current *= l.getGrowth()
		if input.now-l.dropTime > recentDelayWindow {
			// A delay that has ended without a drop, such as a pause of the viewer, leaves no lasting limit.
			l.current = max(l.current, min(l.mean, congestedLinkFraction*input.linkRate))
		}
	}
	l.current = max(l.current, min(input.floor, steadyGrowth*previous), input.claim)
	l.current = max(min(l.current, maxLimitFactor*input.linkRate), MinRate)
	l.mean += (l.current - l.mean) * meanLimitWeight
}

func (l *rateLimit) getGrowth() Rate {
	switch {
	case !l.hasCongested:
		return startupGrowth
	case l.current >= l.dropRate && l.current < dropMargin*l.dropRate:
		return cautiousGrowth
	default:
		return steadyGrowth
	}
}

// computeQueuedRate corrects the delivery rate towards queueTarget.
func computeQueuedRate(input *limitInput) Rate {
	delivered := input.deliveryRate
	correction := NewRate(queueTarget-delivered.GetByteCount(input.queueDelay), convergenceTime)
	ceiling := Rate(max(linkFraction-input.queueDelay.Seconds()/convergenceTime.Seconds(), congestedLinkFraction)) * input.linkRate
	return min(delivered+min(max(correction, -maxDecrease*delivered), maxIncrease*delivered), ceiling)
}
