package congestion

import "time"

// See journal/queue-management.md for these values.
const (
	// A flow below starvedShare of the link that loses more than starvedLoss is starved.
	starvedShare, starvedLoss = 0.3, 0.025
	// starvationTime exceeds a segment's duration, within which viewers that crowd a link let its queue drain.
	// It doubles, at most maxStarvationShift times, after each claim that fails.
	starvationTime, maxStarvationShift = 2500 * time.Millisecond, 6
	// contendedShare is the floor that a starved flow claims. The claim fails at a loss of maxContendedLoss.
	contendedShare, maxContendedLoss = 0.45, 0.40
	// contentionLifetime is the time with little loss after which the competitor counts as gone.
	contentionLifetime = 20 * time.Second
)

// contentionDetector recognizes a competitor that keeps the queue full and ignores loss, as BBR does. Viewers that crowd
// one link end their loss by yielding. Yielding to this competitor only hands it the link.
type contentionDetector struct {
	// deadline is when isContended ends or, if it is not 0, when the starvation will have lasted long enough.
	deadline     time.Duration
	lost, sent   float32
	isContended  bool
	failureCount uint8
}

// addReport takes the flow's rate as a share of the link.
func (d *contentionDetector) addReport(observed *report, share Rate) {
	decay := floorLossMemory / float32(floorLossMemory+max(observed.sentCount, minReportCount))
	d.lost, d.sent = d.lost*decay+float32(observed.lostCount), d.sent*decay+float32(observed.sentCount)
	switch {
	case d.isContended && d.lost > maxContendedLoss*d.sent:
		*d = contentionDetector{failureCount: min(d.failureCount+2, maxStarvationShift)}
	case d.isContended && d.lost > starvedLoss*d.sent:
		d.deadline = observed.now + contentionLifetime
	case d.isContended:
		if observed.now >= d.deadline {
			*d = contentionDetector{}
		}
	case share > starvedShare || observed.queueDelay <= aqmQueueThreshold:
		*d = contentionDetector{failureCount: d.failureCount}
	case d.deadline == 0:
		d.deadline = observed.now + starvationTime<<d.failureCount
	case observed.now >= d.deadline && d.lost > starvedLoss*d.sent:
		d.isContended, d.deadline, d.lost, d.sent = true, observed.now+contentionLifetime, 0, floorLossMemory
	}
}

// getUsefulFraction returns the part of a claimed rate that remains after the drops that randomLoss does not include.
func (d *contentionDetector) getUsefulFraction(randomLoss float64) Rate {
	if !d.isContended {
		return 1
	}
	return Rate(min((1-float64(d.lost/d.sent))/(1-randomLoss), 1))
}
