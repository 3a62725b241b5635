package relay_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// A reset ends all sessions of an edge. Here both logs give the newest sequence number to the same segment, so none is needed.
func TestRestoreAfterAWipeResetsNoTimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		restored, wiped := f.source, feedtest.NewSource()
		newest := f.appendEntries(5)[4]
		wiped.GetWindow().Apply(feed.Update{Status: feed.Status{TimelineID: 7, Position: 1}, Records: []feed.Record{{Entry: newest, SavedTime: time.Now()}}})
		followOrigin := func(source *feedtest.Source) {
			f.stopHeartbeats()
			f.startOrigin(source)
			time.Sleep(5 * time.Second)
			if id, expectedID := edge.GetStatus().TimelineID, source.GetWindow().GetStatus().TimelineID; id != expectedID {
				t.Fatalf("the edge follows timeline %d, expected %d", id, expectedID)
			}
		}
		followOrigin(wiped)
		var resetCount atomic.Int64
		edge.SetResetHandler(func() { resetCount.Add(1) })
		followOrigin(restored)
		testutil.ExpectFailure(t, "restore-after-wipe-ends-sessions", `^got [1-3] resets`, func() error {
			if count := resetCount.Load(); count > 0 {
				return fmt.Errorf("got %d resets, expected none", count)
			}
			return nil
		})
	})
}
