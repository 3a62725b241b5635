package relay_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
)

func TestShieldAvoidsSlowReplicaThatPassesHealthChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.serveSource(replicaNames[0], delayedSource{f.source, 3 * time.Second})
		shield := f.startRelay("shield", true, listUpstreams(relay.TierFar, replicaNames...))
		for index := range 12 {
			if delay := f.deliverEntry(shield); delay > viewerMargin || delay > 0 && index >= 2 {
				t.Errorf("entry %d was delayed by %v", index, delay)
			}
			time.Sleep(feedtest.SegmentDuration)
		}
	})
}
