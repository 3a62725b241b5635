package congestion

import "math"

// See journal/sharing-with-tcp.md for these values.
const (
	// maxFloorShare of the link rate is too little to build a queue, so a queue that stands at this rate is another flow's.
	maxFloorShare = 0.45
	// minFloorShare lets the share recover soon after a long overload.
	minFloorShare = 0.04
	// floorLossLimit is the loss, beyond the link's random loss, above which the share falls.
	// Viewers that crowd one link lose about this much.
	floorLossLimit = 0.03
	// maxToleratedRandomLoss bounds that random loss, whose estimate slowly absorbs a persistent overflow.
	maxToleratedRandomLoss = 0.08
	// floorLossMemory is the number of symbols over which the loss is averaged.
	floorLossMemory = 600
	// Each report multiplies the share by floorDecrease, or adds floorIncrease.
	floorDecrease, floorIncrease = 0.94, 0.005
)

// rateFloor is the share of the link that a flow keeps in a standing queue. TCP
// fills the queue whatever this flow does, so yielding to delay alone would starve
// it. The share follows loss instead, and falls when too many flows claim it.
type rateFloor struct {
	share, lost, sent float32
}

func newRateFloor() rateFloor { return rateFloor{share: maxFloorShare} }

// updateFloor records a report from a standing queue. It returns true if the report has
// losses and the recent ones exceed what random loss explains, so that the queue is full.
func (f *rateFloor) updateFloor(sentCount, lostCount int, randomLoss float64) bool {
	decay := floorLossMemory / float32(floorLossMemory+max(sentCount, minReportCount))
	f.lost, f.sent = f.lost*decay+float32(lostCount), f.sent*decay+float32(sentCount)
	if limit := float32(floorLossLimit + min(randomLoss, maxToleratedRandomLoss)); f.lost <= limit*f.sent {
		f.share = min(f.share+floorIncrease, maxFloorShare)
	} else if float32(lostCount) > limit*float32(sentCount) {
		f.share = max(f.share*floorDecrease, minFloorShare)
	}
	expected := randomLoss * float64(f.sent)
	return lostCount > 0 && float64(f.lost) > expected+1+3*math.Sqrt(expected)
}
