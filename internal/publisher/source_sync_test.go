package publisher

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSlowSyncOfTheSourcePostponesTheIdleRecord(t *testing.T) {
	t.Parallel()
	const syncDelay = segmentDuration + 100*time.Millisecond
	for name, testCase := range map[string]struct {
		syncDuration time.Duration
		// hasStandbySegment means that another session submits one during the sync.
		hasStandbySegment bool
		expected          time.Duration
	}{
		"fast sync":                 {slowSyncDuration, false, getIdleTimeout(segmentDuration)},
		"slow sync":                 {4 * time.Second, false, 8 * time.Second},
		"sync that blocks only one": {4 * time.Second, true, getIdleTimeout(segmentDuration)},
		"hung sync":                 {time.Hour, false, maxSyncPostponement},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := testutil.RequireValue(Open(Options{SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
				defer p.Close()
				submitSegment := func(session uint64) {
					submission := newLiveSubmission("a0")
					submission.Session = session
					testutil.RequireValue(p.Submit(t.Context(), submission))
				}
				startTime := time.Now()
				submitSegment(1)
				time.Sleep(syncDelay)
				defer time.AfterFunc(testCase.syncDuration, p.BeginSourceSync("match")).Stop()
				if time.Sleep(700 * time.Millisecond); testCase.hasStandbySegment {
					submitSegment(2)
				}
				time.Sleep(time.Minute)
				var delay time.Duration
				p.inspectChannel("match", func(queue *channelQueue) {
					for _, stored := range queue.records {
						if stored.isIdle && stored.Session == 1 {
							delay = stored.SubmitTime.Sub(startTime).Round(100 * time.Millisecond)
						}
					}
				})
				if delay != testCase.expected {
					t.Errorf("the session was idle after %v, expected %v", delay, testCase.expected)
				}
			})
		})
	}
}
