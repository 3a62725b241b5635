package checker

import (
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// CheckCapacity counts the times that an edge began to exceed max_viewers, or
// capacity averaged over capacityInterval. loads must hold the sum of all generators.
func CheckCapacity(plan *scenario.Scenario, loads map[int]*history.EdgeLoad) *Result {
	result := &Result{}
	for edge, load := range loads {
		result.markChecked(Capacity)
		node := &plan.Nodes[edge]
		viewerCounts := load.ViewerChanges.ComputeLevels()
		for _, tick := range findLimitCrossings(viewerCounts, int64(node.MaxViewers)) {
			result.addViolations(Capacity, 1, history.GetTickTime(tick), "%s had %d viewers, above max_viewers %d",
				node.Name, viewerCounts[tick], node.MaxViewers)
		}
		rates := computeMeanRates(load.SentBytes)
		for _, tick := range findLimitCrossings(rates, int64(node.Capacity)) {
			result.addViolations(Capacity, 1, history.GetTickTime(tick+1), "%s sent %d bit/s over %s, above capacity %d",
				node.Name, rates[tick], capacityInterval, int64(node.Capacity))
		}
	}
	return result
}

// computeMeanRates returns the bit rate of the capacityInterval that ends with each tick.
func computeMeanRates(sentBytes history.Series) history.Series {
	const tickCount = int(capacityInterval / history.TickInterval)
	totals := sentBytes.ComputeLevels()
	rates := make(history.Series, len(totals))
	for tick, total := range totals {
		if tick >= tickCount {
			total -= totals[tick-tickCount]
		}
		rates[tick] = int64(float64(total) * 8 / capacityInterval.Seconds())
	}
	return rates
}

// findLimitCrossings returns the ticks at which values rise above limit.
func findLimitCrossings(values history.Series, limit int64) []int {
	var ticks []int
	for tick, value := range values {
		if value > limit && (tick == 0 || values[tick-1] <= limit) {
			ticks = append(ticks, tick)
		}
	}
	return ticks
}
