package checker_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// Each history breaks the promise of kind.
func TestCheckerReportsEveryBrokenPromise(t *testing.T) {
	for name, test := range map[string]struct {
		kind  checker.Kind
		build func(*historytest.Script)
	}{
		"bench-excuses-hls-stalls": {checker.SilentStall, func(s *historytest.Script) {
			viewer := s.Start(0, 3)
			viewer.Events[0].Profile.IsHLS = true
			viewer.Leave(20 * second)
		}},
		"bench-excuses-late-bystander-move": {checker.Failover, func(s *historytest.Script) {
			s.AddFault(killAt(4*second), 3)
			viewer := s.Start(1, 4)
			viewer.Attach(10*second, 2)
			viewer.Leave(0)
		}},
		"bench-averages-egress-over-4s": {checker.Capacity, func(s *historytest.Script) {
			const rate = 1.5e9 // The capacity is 1e9.
			s.Trailer.SentBytes[0] = history.NewSeries(s.Scenario.Duration)
			for tick := range int(2 * second / history.TickInterval) {
				s.Trailer.SentBytes[0][100+tick] = int64(rate * history.TickInterval.Seconds() / 8)
			}
		}},
	} {
		script := historytest.NewScript(t)
		test.build(script)
		result := testutil.RequireValue(checker.CheckHistory(bytes.NewReader(script.Encode(t))))
		testutil.ExpectFailure(t, name, func() error {
			if result.Counts[test.kind] == 0 {
				return fmt.Errorf("violations are %v, expected one of %v", result.Counts, test.kind)
			}
			return nil
		})
	}
}
