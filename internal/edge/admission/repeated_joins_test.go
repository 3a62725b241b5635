package admission

import (
	"strconv"
	"testing"
	"time"
)

// joinAndLeave reports whether subject was admitted.
func joinAndLeave(ledger *Ledger, subject string) bool {
	s := ledger.Open(Request{Viewer: Viewer{Subject: subject}, Floor: wireRates[0], SegmentDuration: 2 * time.Second})
	if s != nil {
		ledger.Close(s)
	}
	return s != nil
}

func TestRepeatedJoinsOfOneSubjectLeaveRoomForAnotherViewer(t *testing.T) {
	for _, subject := range []string{"account-1", "token:1"} {
		ledger := NewLedger(100e6, 1000)
		for index := range 200 {
			for range 100 {
				joinAndLeave(ledger, subject)
			}
			if !joinAndLeave(ledger, strconv.Itoa(index)) {
				t.Fatalf("beside %s, viewer %d is refused by an empty edge", subject, index)
			}
			ledger.AdvanceTime(100 * time.Millisecond)
		}
	}
}

func TestRepeatedJoinsRaiseTheBacklogLimitByAtMostHalf(t *testing.T) {
	const capacity = 100e6
	for repeatCount, expectedSeconds := range map[int]float64{0: 1, 1000: 1.5} {
		ledger := NewLedger(capacity, 1000)
		for index := range repeatCount + 1000 {
			joinAndLeave(ledger, strconv.Itoa(max(index-repeatCount, 0)))
		}
		if seconds := ledger.backlogBits / capacity; seconds < expectedSeconds || seconds > expectedSeconds+0.05 {
			t.Errorf("after %d repeated joins, the backlog reached %.2f s, expected %v", repeatCount, seconds, expectedSeconds)
		}
		for range 10 {
			ledger.AdvanceTime(joinCountHalfLife)
		}
		if count := len(ledger.joins.counts); count > 0 {
			t.Errorf("an idle ledger holds the join counts of %d subjects", count)
		}
	}
}
