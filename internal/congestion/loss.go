package congestion

import "math"

const (
	// MaxLoss bounds the loss that repair is sized for, and with it the effect of a false report.
	MaxLoss = 0.3
	// lossMemory is the number of symbols over which the loss is averaged.
	lossMemory = 1500
	// priorLossWeight makes the client network's loss worth this many symbols.
	priorLossWeight = 30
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

// update records one report and returns true on overflow, whose drops it excludes
// from the loss. lostCount is negative when reordered symbols have arrived.
func (f *lossFilter) update(sentCount, lostCount, tailDeficit int, isQueueStanding bool) bool {
	sent, lost := float64(sentCount), float64(lostCount)
	decay := lossMemory / (lossMemory + sent)
	randomLost := lost
	if isQueueStanding {
		// A full queue can drop whole bursts, which leaves no deficit.
		randomLost = min(lost, 1+2*f.getLoss()*sent)
	}
	f.lost, f.sent = f.lost*decay+randomLost, f.sent*decay+sent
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
