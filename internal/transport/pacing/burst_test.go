package pacing

import (
	"slices"
	"testing"
	"time"
)

// testPath paces 1,000 packets of 1,000 bytes in each second, so that a burst has one packet for each millisecond.
type testPath struct {
	sizer BurstSizer
	state TCPState
}

func newTestPath() *testPath {
	return &testPath{state: TCPState{PacingRate: 1e6, PayloadLength: 1000}}
}

// sendSamples returns the packets per burst of each of count writes of one sample, which lose the fraction that getLoss returns.
func (p *testPath) sendSamples(count, maxLength int, getLoss func(packetCount int) float64) (packetCounts []int) {
	for range count {
		packetCount := p.sizer.ChooseLength(p.state, maxLength) / p.state.PayloadLength
		packetCounts = append(packetCounts, packetCount)
		p.state.WrittenLength += burstSampleLength
		p.state.AcknowledgedLength += burstSampleLength
		p.state.DeliveredCount += burstSampleLength / 1000
		p.state.LostCount += uint32(getLoss(packetCount) * burstSampleLength / 1000)
	}
	return packetCounts
}

func TestBurstsFollowThePathsLoss(t *testing.T) {
	newQueue := func(capacity int) func(int) float64 {
		return func(packetCount int) float64 { return max(0, 1-float64(capacity)/float64(packetCount)) }
	}
	newRandomLoss := func(loss float64) func(int) float64 { return func(int) float64 { return loss } }
	for name, test := range map[string]struct {
		maxLength int
		getLoss   func(int) float64
		expected  []int
	}{
		"clean":                 {1e6, newRandomLoss(0.005), []int{2, 8, 16, 32, 32, 32, 32}},
		"queue of 20 ms":        {1e6, newQueue(20), []int{2, 8, 16, 32, 16, 16, 16}},
		"queue of 5 ms":         {1e6, newQueue(5), []int{2, 8, 4, 4, 4, 4, 4}},
		"queue of 3 ms":         {1e6, newQueue(3), []int{2, 8, 4, 2, 4, 2, 4}},
		"moderate random loss":  {1e6, newRandomLoss(0.03), []int{2, 2, 2, 2, 2, 2, 2}},
		"heavy random loss":     {1e6, newRandomLoss(0.08), []int{2, 2, 2, 2, 2, 2, 2}},
		"narrow uplink":         {12_500, newRandomLoss(0), []int{2, 8, 12, 12, 12, 12, 12}},
		"the kernel's own size": {0, newRandomLoss(0), []int{2, 2, 2, 2, 2, 2, 2}},
	} {
		if actual := newTestPath().sendSamples(len(test.expected), test.maxLength, test.getLoss); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the bursts have %v packets, expected %v", name, actual, test.expected)
		}
	}
}

func TestBurstsOfALossyPathFitItsQueue(t *testing.T) {
	for _, test := range []struct {
		queueDelay time.Duration
		maxLength  int
		expected   []int
	}{
		{4 * time.Millisecond, 1e6, []int{2, 2, 2}},
		{24 * time.Millisecond, 1e6, []int{2, 12, 12}},
		{24 * time.Millisecond, 5000, []int{2, 5, 5}},
		{time.Second, 1e6, []int{2, 32, 32}},
	} {
		path := newTestPath()
		path.state.QueueDelay = test.queueDelay
		if actual := path.sendSamples(len(test.expected), test.maxLength, func(int) float64 { return 0.05 }); !slices.Equal(actual, test.expected) {
			t.Errorf("with QueueDelay %s and maxLength %d, the bursts have %v packets, expected %v", test.queueDelay, test.maxLength, actual, test.expected)
		}
	}
}

func TestBurstsShrinkWhenACleanPathBecomesLossy(t *testing.T) {
	path := newTestPath()
	path.state.DeliveredCount, path.sizer.sampleStart.DeliveredCount = 1<<32-500, 1<<32-500 // The counter wraps.
	path.sendSamples(4, 1e6, func(int) float64 { return 0 })
	if actual, expected := path.sendSamples(6, 1e6, func(int) float64 { return 0.2 }), []int{32, 16, 8, 4, 2, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the bursts have %v packets, expected %v", actual, expected)
	}
}

func TestBurstsGrowOnlyAfterTheirOwnBytesAreAcknowledged(t *testing.T) {
	path := newTestPath()
	path.state.WrittenLength = 5 * burstSampleLength // The kernel holds this much throughout.
	if actual, expected := path.sendSamples(8, 1e6, func(int) float64 { return 0 }), []int{2, 8, 8, 8, 8, 8, 8, 16}; !slices.Equal(actual, expected) {
		t.Errorf("the bursts have %v packets, expected %v", actual, expected)
	}
}

func TestBurstIsNeverBelowTheKernelsDefault(t *testing.T) {
	if length := new(BurstSizer).ChooseLength(TCPState{PacingRate: 1024 * 20_500, PayloadLength: 1000}, 0); length != 20_000 {
		t.Errorf("the burst has %d bytes, expected 20000", length)
	}
}
