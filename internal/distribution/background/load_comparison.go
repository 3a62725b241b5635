package background

import "math"

const (
	// minLoadedSampleCount transfers must agree, because loss varies the duration of one several times over.
	minLoadedSampleCount = 4
	// baseDecay and loadedDecay are the weights that the earlier samples keep at each new one.
	baseDecay, loadedDecay = 0.85, 0.95
	// maxSlowdown is the most by which concurrency may lengthen a transfer on a link that does not count as full.
	maxSlowdown = 2
	// A transfer of over collapseFactor target durations, at under 1/collapseFactor² of the base rate, is evidence by itself.
	collapseFactor = 3
)

// transferMean holds exponentially weighted sums, so a long transfer counts for more than a short one.
type transferMean struct {
	seconds, length, backgroundCount, weight float64
	sampleCount                              int
}

func (m *transferMean) addTransfer(t *Transfer, decay float64) {
	m.seconds = decay*m.seconds + max(t.Duration, durationResolution).Seconds()
	m.length = decay*m.length + float64(t.Length)
	m.backgroundCount = decay*m.backgroundCount + float64(t.BackgroundCount)
	m.weight = decay*m.weight + 1
	m.sampleCount++
}

func (m *transferMean) getRate() float64  { return m.length / m.seconds }
func (m *transferMean) getCount() float64 { return m.backgroundCount / m.weight }

// loadComparison tells a full link from a path that limits each connection. It compares the background
// transfers that ran at baseCount, the lowest concurrency so far, with those that ran at a higher one.
type loadComparison struct {
	baseCount    int
	base, loaded transferMean
}

// recordTransfer requires a complete background transfer.
func (c *loadComparison) recordTransfer(t *Transfer) {
	if c.baseCount == 0 || t.BackgroundCount <= c.baseCount {
		c.baseCount = t.BackgroundCount
		c.base.addTransfer(t, baseDecay)
	} else {
		c.loaded.addTransfer(t, loadedDecay)
	}
}

// isLinkFull reports whether concurrency has lowered the rate of each transfer. On a full link the slowdown
// equals the ratio of the counts, and otherwise it is 1. The threshold is their geometric mean.
func (c *loadComparison) isLinkFull(t *Transfer) bool {
	if t.Duration > collapseFactor*t.getTargetDuration() && collapseFactor*collapseFactor*float64(t.ReceivedLength) < c.base.getRate()*t.Duration.Seconds() {
		return true
	}
	return c.loaded.sampleCount >= minLoadedSampleCount &&
		c.base.getRate()/c.loaded.getRate() > min(math.Sqrt(max(c.loaded.getCount()/c.base.getCount(), maxSlowdown)), maxSlowdown)
}

// getNextCount returns the concurrency to try after t, while the link is not full.
func (c *loadComparison) getNextCount(t *Transfer) int {
	if c.loaded.sampleCount < minLoadedSampleCount {
		return 2 * c.baseCount
	}
	return 2 * t.BackgroundCount
}
