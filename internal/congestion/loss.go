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
	// recentLost and recentDeficit are the evidence for an overflow.
	recentLost, recentDeficit float64
}

func newLossFilter(priorLoss float64) lossFilter {
	return lossFilter{lost: priorLoss * priorLossWeight, sent: priorLossWeight}
}

func (f *lossFilter) getLoss() float64 { return min(max(f.lost/f.sent, 0), MaxLoss) }

// updateLoss records one report and returns true on overflow, whose drops it excludes
// from the loss. lostCount is negative when reordered symbols have arrived.
func (f *lossFilter) updateLoss(sentCount, lostCount, tailDeficit int, isQueueStanding bool) bool {
	sent, lost := float64(sentCount), float64(lostCount)
	weight := 1.0
	if isQueueStanding {
		weight = standingQueueWeight
	}
	decay := lossMemory / (lossMemory + weight*max(sent, minReportCount))
	f.lost, f.sent = f.lost*decay+weight*lost, f.sent*decay+weight*sent
	decay = overflowMemory / (overflowMemory + sent)
	f.recentLost, f.recentDeficit = f.recentLost*decay+lost, f.recentDeficit*decay+float64(tailDeficit)
	// Under random loss the deficit has mean 0 and variance recentLost.
	if f.recentDeficit <= 2+3*math.Sqrt(max(f.recentLost, 1)) {
		return false
	}
	f.lost = max(f.lost-f.recentDeficit, 0)
	f.recentLost, f.recentDeficit = 0, 0
	return true
}
