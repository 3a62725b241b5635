package relay_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
)

func TestEdgeDropsEntriesWhoseNumbersTheOriginUsesAgain(t *testing.T) {
	for _, lostCount := range []int{1, 5, 2 * feed.WindowLength} {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startRegion(t)
			var resetCount atomic.Int32
			edge.SetResetHandler(func() { resetCount.Add(1) })
			replacement := *f.appendEntries(1 + lostCount)[1]
			time.Sleep(5 * time.Second)
			replacement.SavedAt = time.Now()
			window := f.source.GetWindow()
			update := feed.Update{Status: window.GetStatus(), Records: []feed.Record{{Entry: &replacement, SavedTime: time.Now()}}}
			update.Position++
			window.RestartReplacedChannels(update)
			window.Apply(update)
			time.Sleep(3 * time.Second)
			if recent := edge.ListRecent(channel); resetCount.Load() != 1 || len(recent) != 1 || !recent[0].SavedAt.Equal(replacement.SavedAt) {
				t.Errorf("after %d lost entries: expected 1 reset and only the new entry, got %d and %d entries", lostCount, resetCount.Load(), len(recent))
			}
		})
	}
}
