package background

import (
	"testing"
	"time"
)

// runTransfers keeps limit busy for a minute, and returns its final count. A transfer beside count others takes getDuration(count).
func runTransfers(limit *Limit, now *time.Time, roundTrip time.Duration, getDuration func(count int) time.Duration) int {
	for endTime := now.Add(time.Minute); now.Before(endTime); {
		count := limit.GetCount()
		*now = now.Add(getDuration(count) / time.Duration(count))
		limit.RecordTransfer(*now, Transfer{Duration: getDuration(count), ReceivedLength: 1, Length: 1, BackgroundCount: count, RoundTrip: roundTrip})
	}
	return limit.GetCount()
}

func TestLimitFollowsTheLink(t *testing.T) {
	limit, now := NewLimit(32), time.Unix(0, 0)
	for _, test := range []struct {
		name                       string
		roundTrip, fixedDuration   time.Duration
		durationPerConcurrentCount time.Duration
		expectedCount              int
	}{
		{"a fast link", 0, 0, 2 * time.Millisecond, 32},
		{"a link that four transfers fill", 0, 0, 100 * time.Millisecond, 4},
		{"a link that one transfer fills", 0, 0, time.Second, 1},
		{"a path that limits each connection", 0, 300 * time.Millisecond, 2 * time.Millisecond, 32},
		{"a link that one transfer fills again", 0, 0, time.Second, 1},
		{"a long path with room", 150 * time.Millisecond, 550 * time.Millisecond, 2 * time.Millisecond, 32},
	} {
		getDuration := func(count int) time.Duration {
			return test.fixedDuration + time.Duration(count)*test.durationPerConcurrentCount
		}
		// A probe may be in progress.
		if count := runTransfers(limit, &now, test.roundTrip, getDuration); count != test.expectedCount && count != test.expectedCount+1 {
			t.Errorf("%s: the limit is %d, expected %d", test.name, count, test.expectedCount)
		}
	}
}

func TestSlowLiveTransferLowersTheLimitOnlyBesideBackgroundTransfers(t *testing.T) {
	for backgroundCount, expectedCount := range map[int]int{0: initialCount, initialCount: 1} {
		limit, now := NewLimit(32), time.Unix(0, 0)
		limit.RecordTransfer(now, Transfer{Duration: 500 * time.Millisecond, ReceivedLength: 1, Length: 10, BackgroundCount: backgroundCount})
		// A small segment is fast at any limit.
		limit.RecordTransfer(now.Add(2*time.Second), Transfer{Duration: time.Millisecond, ReceivedLength: 1, Length: 1, BackgroundCount: backgroundCount})
		if count := limit.GetCount(); count != expectedCount {
			t.Errorf("with backgroundCount %d the limit is %d, expected %d", backgroundCount, count, expectedCount)
		}
	}
}

func TestRoundTripEstimateIgnoresAQueue(t *testing.T) {
	var estimate RoundTripEstimate
	for index, sample := range []time.Duration{240 * time.Millisecond, 80 * time.Millisecond, 280 * time.Millisecond} {
		estimate.RecordSample(time.Unix(int64(30*index), 0), sample)
	}
	if roundTrip := estimate.GetRoundTrip(); roundTrip != 90*time.Millisecond {
		t.Errorf("the round trip is %v, expected 90ms", roundTrip)
	}
}
