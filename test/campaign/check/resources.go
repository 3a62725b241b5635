package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	// maxGrowthFactor is less than the 1.67 by which steady growth from zero raises the last third over the middle third.
	maxGrowthFactor = 1.2
	// minLifetime lets the replay window and the caches fill in the first third.
	minLifetime = 15 * time.Minute
)

// growthAllowances absorb the variation of small values, such as the connections of a changing audience.
var growthAllowances = map[string]float64{
	record.ResourceMemory: 4 << 20, record.ResourceHeapTarget: 4 << 20, record.ResourceDisk: 1 << 20, record.ResourceGoroutines: 10, record.ResourceDescriptors: 5,
}

// checkResources compares the median of the last third of each long-lived process's samples with that of the middle third.
func (c *checker) checkResources() {
	// The kernel reuses process IDs within a soak.
	type processKey struct {
		node string
		id   int
	}
	samplesByProcess := map[processKey][]record.ResourceSample{}
	for _, sample := range c.run.Samples {
		key := processKey{sample.Node, sample.ProcessID}
		samplesByProcess[key] = append(samplesByProcess[key], sample)
	}
	for _, samples := range samplesByProcess {
		last := samples[len(samples)-1]
		if last.Time-samples[0].Time < minLifetime {
			continue
		}
		third := len(samples) / 3
		for resource := range last.Values {
			c.CaseCounts[Resources]++
			middle, final := computeMedian(samples[third:2*third], resource), computeMedian(samples[2*third:], resource)
			if final > middle*maxGrowthFactor+growthAllowances[resource] {
				c.addViolation(Resources, last.Time, "%s of %s grew from %.0f to %.0f", resource, last.Node, middle, final)
			}
		}
	}
}

func computeMedian(samples []record.ResourceSample, resource string) float64 {
	var values []float64
	for _, sample := range samples {
		values = append(values, sample.Values[resource])
	}
	slices.Sort(values)
	return values[len(values)/2]
}
