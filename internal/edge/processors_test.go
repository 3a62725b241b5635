package edge

import (
	"testing"
	"time"
)

func TestWorkersKeepTheirProcessorsOnlyBesideOtherWork(t *testing.T) {
	// The interval is so long that the test's own CPU time has no effect.
	const interval = 100 * time.Hour
	for name, test := range map[string]struct {
		coreCount  int
		workerTime time.Duration
		expected   bool
	}{
		"workers alone": {2, interval * 9 / 10, false},
		"other work":    {2, interval / 2, true},
		"one thread":    {1, interval / 2, false},
	} {
		meter, w := processorMeter{coreCount: test.coreCount, processTime: getProcessTime() - interval}, new(worker)
		w.busyTime.Store(int64(test.workerTime))
		meter.takeSample(interval, []*worker{w}, 0)
		if actual := w.shouldKeepProcessor.Load(); actual != test.expected {
			t.Errorf("%s: shouldKeepProcessor = %t, expected %t", name, actual, test.expected)
		}
	}
}
