package loadgen

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
)

func TestRehearsalMeasuresLagAgainstOtherViewers(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int64{4400 * time.Millisecond: 0, 4600 * time.Millisecond: 1} {
		script := historytest.NewScript(t)
		script.Start(0, 15)
		lagging := script.Start(0, 3)
		for sequence := uint64(4); sequence <= 10; sequence++ {
			lagging.Deliver(historytest.GetSaveTime(sequence)+historytest.DeliveryDelay+delay, sequence)
		}
		run := history.NewRun(script.Scenario.WithExternalNodes([]int{1, 1}))
		observer := newObserver(run, nil)
		for _, viewer := range script.Viewers {
			var observed observedViewer
			for _, event := range viewer.Events {
				observer.observeEvent(&observed, event)
			}
		}
		if count := checker.Finish(run, []*checker.Checker{observer.checker}, nil).Counts[checker.LiveLag]; count != expectedCount {
			t.Errorf("a delay of %v gives %d violations of live_lag, expected %d", delay, count, expectedCount)
		}
	}
}
