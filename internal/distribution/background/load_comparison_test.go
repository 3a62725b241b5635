package background

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// path is a link of linkRate on which a connection reaches connectionRate, both in bytes/s. The logarithm of the latter has the standard deviation spread.
type path struct {
	roundTrip                        time.Duration
	linkRate, connectionRate, spread float64
}

// simulatePath keeps limits busy for a minute with segments of 2 MB, which divide the link equally. It returns the mean number of transfers in the last 45 s.
func simulatePath(p path, limits []*Limit, now *time.Time, random *rand.Rand) (meanCount float64) {
	const step, length, stepCount = 10 * time.Millisecond, 2_000_000, 6000
	type flow struct {
		Transfer
		rate float64
	}
	flows := make([][]*flow, len(limits))
	for stepIndex := range stepCount {
		*now = now.Add(step)
		count := 0
		for index, limit := range limits {
			for len(flows[index]) < limit.GetCount() {
				flows[index] = append(flows[index], &flow{Transfer{Length: length, RoundTrip: p.roundTrip}, p.connectionRate * math.Exp(p.spread*random.NormFloat64())})
			}
			count += len(flows[index])
		}
		for index, limit := range limits {
			for _, f := range flows[index] {
				f.Duration, f.BackgroundCount = f.Duration+step, max(f.BackgroundCount, len(flows[index]))
				f.ReceivedLength = min(f.ReceivedLength+int(min(f.rate, p.linkRate/float64(count))*step.Seconds()), length)
				limit.RecordTransfer(*now, f.Transfer)
			}
			flows[index] = slices.DeleteFunc(flows[index], func(f *flow) bool { return f.ReceivedLength == length })
		}
		if stepIndex >= stepCount/4 {
			meanCount += float64(count) / (stepCount * 3 / 4)
		}
	}
	return meanCount
}

func TestLimitFallsOnlyIfConcurrencySlowsTheTransfers(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	clean, lossy, narrow := path{roundTrip, 1e9, 1e7, 0.1}, path{roundTrip, 1e9, 2e6, 0.5}, path{roundTrip, 2e6, 1e7, 0.1}
	for _, test := range []struct {
		name               string
		paths              []path
		nodeCount          int
		minCount, maxCount float64
	}{
		{"a wide path with loss", []path{lossy}, 1, 8, 16},
		{"loss that begins later", []path{clean, lossy}, 1, 8, 16},
		{"a long narrow link", []path{narrow}, 1, 1, 3},
		{"a long link that narrows", []path{clean, narrow}, 1, 1, 3},
		{"a long link that widens", []path{narrow, lossy}, 1, 8, 16},
		{"two nodes behind a long narrow link", []path{narrow, narrow}, 2, 2, 6},
		{"four nodes behind a short link with room for eight transfers", []path{{0, 36e6, 1e9, 0}}, 4, 4, 9},
	} {
		for seed := range uint64(10) {
			var limits []*Limit
			for range test.nodeCount {
				limits = append(limits, NewLimit(16))
			}
			now, random, count := time.Unix(0, 0), rand.New(rand.NewPCG(seed, 0)), 0.0
			for _, p := range test.paths {
				count = simulatePath(p, limits, &now, random)
			}
			if count = math.Round(10*count) / 10; count < test.minCount || count > test.maxCount {
				t.Errorf("%s, seed %d: the mean count is %g, expected %g to %g", test.name, seed, count, test.minCount, test.maxCount)
			}
		}
	}
}
