package congestion

import (
	"math"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
)

const (
	// pairDecay is the weight that earlier pairs of arrivals keep at each report.
	pairDecay = 0.9
	// evidenceDecay is the weight that earlier evidence keeps at each report with a loss inside a burst.
	evidenceDecay = 0.97
	// evidenceThreshold is in standard deviations. Seven reports reach it on a path without jitter.
	evidenceThreshold = 2.5
)

// lossPositionFilter finds out whether packets are lost before or after the bottleneck. A packet that a radio loses has
// used the link, and leaves a pause between its neighbors. One that a queue drops leaves none.
type lossPositionFilter struct {
	// These decaying sums give the time between adjacent arrivals, and the fraction of packets that are missing inside bursts.
	adjacentCount, adjacentDuration, separatedCount, missingCount float32
	// Each missing packet adds 1 to evidence if it left no pause, and -1 if it did.
	evidence, squaredEvidence float32
}

// addMeasurement ignores a path that reorders packets, because a late one leaves no pause either.
func (f *lossPositionFilter) addMeasurement(measurement *linkmeter.Measurement, reorderDistance float32) {
	if reorderDistance > 0.1 {
		*f = lossPositionFilter{}
		return
	}
	separated := measurement.Separated
	missingCount := float32(separated.Distance - separated.Count)
	f.adjacentCount = f.adjacentCount*pairDecay + float32(measurement.Adjacent.Count)
	f.adjacentDuration = f.adjacentDuration*pairDecay + float32(measurement.Adjacent.Duration)
	f.separatedCount, f.missingCount = f.separatedCount*pairDecay+float32(separated.Count), f.missingCount*pairDecay+missingCount
	if missingCount == 0 || f.adjacentDuration < 1 {
		return
	}
	pauseCount := float32(separated.Duration)*f.adjacentCount/f.adjacentDuration - float32(separated.Count)
	evidence := 1 - 2*pauseCount/missingCount
	f.evidence = f.evidence*evidenceDecay + evidence
	f.squaredEvidence = f.squaredEvidence*evidenceDecay*evidenceDecay + evidence*evidence
}

func (f *lossPositionFilter) isBeforeBottleneck() bool {
	return f.evidence > evidenceThreshold*float32(math.Sqrt(float64(f.squaredEvidence)))
}

// getPassedFraction returns the fraction of a burst that used the link.
func (f *lossPositionFilter) getPassedFraction() float64 {
	if !f.isBeforeBottleneck() {
		return 1
	}
	arrivedCount := f.adjacentCount + f.separatedCount
	return float64(max(arrivedCount, 1) / (max(arrivedCount, 1) + f.missingCount))
}
