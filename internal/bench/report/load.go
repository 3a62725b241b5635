package report

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// A region gives a sample of max_load_ratio only above these levels, below
// which the ratio measures the granularity of single viewers.
const (
	minSampledUtilization    = 0.1
	minSampledViewersPerEdge = 100
)

func (b *builder) computeReferenceFactors() []float64 {
	references := b.all.ReferenceChanges.ComputeLevels()
	factors := make([]float64, len(references))
	for tick, reference := range references {
		var capacity float64
		for edge := range b.plan.EdgeCount {
			capacity += b.run.GetRealCapacity(edge, history.GetTickTime(tick))
		}
		factors[tick] = min(1, UsableShare*capacity/float64(max(1, reference)))
	}
	return factors
}

// computeBitrateRatio returns nil if viewers had no working edge at some time. That time has no reference, so the ratio would omit their freeze.
func (b *builder) computeBitrateRatio(played, references history.Series, start, end time.Duration) *float64 {
	for tick := history.GetNextTick(start); tick < min(history.GetNextTick(end), len(b.referenceFactors)); tick++ {
		if references[tick] > 0 && b.referenceFactors[tick] == 0 {
			return nil
		}
	}
	return b.divideByLimitedReferences(played, references, start, end)
}

func (b *builder) divideByLimitedReferences(played, references history.Series, start, end time.Duration) *float64 {
	var playedSum, referenceSum float64
	for tick := history.GetNextTick(start); tick < min(history.GetNextTick(end), len(b.referenceFactors)); tick++ {
		playedSum += float64(played[tick])
		referenceSum += float64(references[tick]) * b.referenceFactors[tick]
	}
	return computeRatio(playedSum, referenceSum)
}

// computeCapacityRatio returns the share of the references that fits the edges' capacity.
func (b *builder) computeCapacityRatio(start, end time.Duration) *float64 {
	references := b.all.ReferenceChanges.ComputeLevels()
	if demandRatio := b.divideByLimitedReferences(references, references, start, end); demandRatio != nil {
		return computeRatio(1, *demandRatio)
	}
	return nil
}

func (b *builder) findMaxLoadRatio(start, end time.Duration) *float64 {
	if ratio := findMax(b.loadRatios, start, end); ratio > 0 {
		return new(roundSignificant(ratio))
	}
	return nil
}

// regionLoad sums the working edges of one region at one tick.
type regionLoad struct {
	edgeCount, viewerCount int64
	references, capacity   float64
	maxUtilization         float64
}

func (b *builder) computeLoadRatios() []float64 {
	ratios := make([]float64, len(b.referenceFactors))
	for region := range b.plan.Regions {
		loads := make([]regionLoad, len(ratios))
		for _, edge := range b.plan.ListNodes(scenario.RoleEdge, region) {
			b.addEdgeLoad(edge, loads)
		}
		for tick, load := range loads {
			utilization := load.references / load.capacity
			if utilization > minSampledUtilization && load.viewerCount >= minSampledViewersPerEdge*load.edgeCount {
				ratios[tick] = max(ratios[tick], load.maxUtilization/utilization)
			}
		}
	}
	return ratios
}

func (b *builder) addEdgeLoad(edge int, loads []regionLoad) {
	load := history.EdgeLoad{ViewerChanges: make(history.Series, len(loads)), ReferenceChanges: make(history.Series, len(loads))}
	if observed := b.result.Edges[edge]; observed != nil {
		load.Add(observed)
	}
	viewerCounts, references := load.ViewerChanges.ComputeLevels(), load.ReferenceChanges.ComputeLevels()
	capacity := float64(b.plan.Nodes[edge].Capacity)
	for tick := range loads {
		if !b.run.GetConditions(edge, history.GetTickTime(tick)).IsWorking {
			continue
		}
		region := &loads[tick]
		region.edgeCount++
		region.viewerCount += viewerCounts[tick]
		region.references += float64(references[tick])
		region.capacity += capacity
		region.maxUtilization = max(region.maxUtilization, float64(references[tick])/capacity)
	}
}
