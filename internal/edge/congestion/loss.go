package congestion

import "math"

const (
	// MaxLoss bounds the loss that repair is sized for, and with it the effect of a false report.
	MaxLoss = 0.3
	// lossMemory is the number of symbols over which the loss is averaged.
	lossMemory = 1500
	// minReportCount is the symbols by which a report ages the average at least, so that a slow link forgets too.
	minReportCount = 25
	// priorLossWeight makes the client network's loss worth this many symbols.
	priorLossWeight = 30
	// standingQueueWeight discounts reports from a standing queue, which can drop whole bursts and leave no deficit.
	standingQueueWeight = 0.1
	// overflowMemory is the number of symbols over which the tail deficit is summed.
	overflowMemory = 400
)

// lossFilter separates random loss from queue overflow. Random loss is as
// likely in either half of a burst; a drop-tail queue or a policer drops the second half.
type lossFilter struct {
	lost, sent float64
	// These decaying sums are the evidence for an overflow.
	recentSent, recentLost, recentDeficit float64
	// includedDeficit is the part of recentDeficit that lost contains.
	includedDeficit float64
}

func newLossFilter(priorLoss float64) lossFilter {
	return lossFilter{lost: priorLoss * priorLossWeight, sent: priorLossWeight}
}

func (f *lossFilter) getLoss() float64 { return min(max(f.lost/f.sent, 0), MaxLoss) }

// addReport records the losses of a report that no overflow explains. lostCount is negative when reordered symbols have arrived.
func (f *lossFilter) addReport(sentCount, lostCount, tailDeficit int, isQueueStanding bool) {
	sent, weight := float64(sentCount), 1.0
	if isQueueStanding {
		weight = standingQueueWeight
	}
	decay := lossMemory / (lossMemory + weight*max(sent, minReportCount))
	f.lost, f.sent = f.lost*decay+weight*float64(lostCount), f.sent*decay+weight*sent
	f.includedDeficit += weight * float64(tailDeficit)
}

// detectOverflow adds a report to the evidence. On overflow it returns the fraction of the recent
// symbols that arrived, and removes the drops of the earlier reports from the loss.
func (f *lossFilter) detectOverflow(sentCount, lostCount, tailDeficit int) (arrivedFraction float64, hasOverflowed bool) {
	decay := overflowMemory / float64(overflowMemory+sentCount)
	f.recentSent, f.recentLost = f.recentSent*decay+float64(sentCount), f.recentLost*decay+float64(lostCount)
	f.recentDeficit, f.includedDeficit = f.recentDeficit*decay+float64(tailDeficit), f.includedDeficit*decay
	arrivedFraction = 1 - f.recentLost/max(f.recentSent, 1)
	// Under random loss the deficit has mean 0 and the binomial variance.
	if f.recentDeficit <= 2+3*math.Sqrt(max(f.recentLost*arrivedFraction, 1)) {
		return 0, false
	}
	*f = lossFilter{lost: max(f.lost-max(f.includedDeficit, 0), 0), sent: f.sent}
	return arrivedFraction, true
}
