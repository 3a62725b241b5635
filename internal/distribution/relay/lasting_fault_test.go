package relay_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// measureStaleTime returns how long edge needs to get a heartbeat that is sent from now on.
func measureStaleTime(edge *relay.Relay) time.Duration {
	startTime := time.Now()
	for !edge.GetStatus().ConfirmedTime.After(startTime) && time.Since(startTime) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(startTime)
}

func TestEdgeReachesAnotherRegionSoonAfterAnOriginOutage(t *testing.T) {
	// The search interval has jitter, so not every outage ends early in one.
	for outage := 10 * time.Second; outage < time.Minute; outage += time.Second {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, edge := startRegion(t)
				f.stopHeartbeats()
				time.Sleep(outage)
				f.setLinks([]string{"edge"}, nearShields, blocked)
				f.startHeartbeats()
				if staleTime := measureStaleTime(edge); staleTime >= 2*time.Second {
					t.Errorf("the edge needed %v to reach a working shield, expected less than 2s", staleTime)
				}
			})
		})
	}
}

func TestTimelineStaysCurrentWhileARegionsShieldsHang(t *testing.T) {
	var maxAge time.Duration
	// The order in which the two streams search differs between attempts.
	for attempt := 0; attempt < 50 && maxAge < loadreport.IsolationAge; attempt++ {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startRegion(t)
			f.network.SetLink("edge", "shield-remote", feedtest.Link{ChunkDelay: 75 * time.Millisecond})
			time.Sleep(2 * time.Second)
			f.setLinks([]string{"edge"}, nearShields, blocked)
			for range 300 {
				time.Sleep(10 * time.Millisecond)
				maxAge = max(maxAge, time.Since(edge.GetStatus().ConfirmedTime))
			}
		})
	}
	if maxAge >= loadreport.IsolationAge {
		t.Errorf("the heartbeat age reached %v, and viewers leave at %v", maxAge, loadreport.IsolationAge)
	}
}

func TestEdgeWithoutViewersStillDetectsItsSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		f.setLinks([]string{"edge"}, allShields, slowLink)
		if f.deliverEntry(edge); !edge.HasSlowFetches(time.Now()) {
			t.Fatal("HasSlowFetches is false after one entry over a slow link")
		}
		// Once its viewers have left, the edge fetches only the lowest rendition.
		for range 7 {
			edge.PrefetchSegment(f.appendEntries(1)[0], 0)
			time.Sleep(feedtest.SegmentDuration)
		}
		if !edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is false after 14 s, although the link is still slow")
		}
	})
}

func TestShieldThatStaysSlowDoesNotExhaustTheHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		index := len(bitrates) - 1
		f.network.SetLink("edge", nearShields[relay.ComputeSegmentKey(channel, index)%uint64(len(nearShields))], slowLink)
		for range 40 {
			entry := f.appendEntries(1)[0]
			if err := f.fetchAndCompare(edge, entry, index, relay.Live); err != nil || time.Since(entry.SavedAt) > time.Second {
				t.Fatalf("segment %d took %v with the error %v, expected at most 1s", entry.Sequence, time.Since(entry.SavedAt), err)
			}
			time.Sleep(1500 * time.Millisecond)
		}
	})
}

func TestEdgeLeavesShieldsThatStayCutOffAfterAnOriginOutage(t *testing.T) {
	// The search interval has jitter, so not every outage ends early in one.
	for outage := 10 * time.Second; outage < time.Minute; outage += time.Second / 2 {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, edge := startRegion(t)
				f.stopHeartbeats()
				f.setLinks(nearShields, replicaNames, blocked)
				time.Sleep(outage)
				f.startHeartbeats()
				if staleTime := measureStaleTime(edge); staleTime >= 2*time.Second {
					t.Errorf("the edge needed %v to reach a working shield, expected less than 2s", staleTime)
				}
			})
		})
	}
}
