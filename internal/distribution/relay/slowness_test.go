package relay_test

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// slowLink passes heartbeats in time, and takes over 1 s for each of the two highest renditions.
var slowLink = feedtest.Link{ChunkDelay: 150 * time.Millisecond}

// detectSlowFetches fetches all renditions of 4 new entries, and reports whether edge had slow fetches after any of them.
func (f *fixture) detectSlowFetches(edge *relay.Relay, priority feed.Priority) (isDetected bool) {
	for range 4 {
		entry := f.source.AppendRandom(channel, bitrates...)
		for index := range bitrates {
			// A fault may fail the fetch.
			f.group.Go(func() { _ = f.fetchAndCompare(edge, entry, index, priority) })
		}
		time.Sleep(feedtest.SegmentDuration)
		isDetected = isDetected || edge.HasSlowFetches(time.Now())
	}
	return isDetected
}

func TestSlowLinkIsDetectedUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		f.setLinks([]string{"edge"}, allShields, slowLink)
		f.deliverEntry(edge)
		if !edge.HasSlowFetches(time.Now()) {
			t.Fatal("HasSlowFetches is false after one entry over a slow link")
		}
		f.setLinks([]string{"edge"}, allShields, feedtest.Link{})
		time.Sleep(10 * time.Second)
		if f.detectSlowFetches(edge, relay.Live) {
			t.Error("HasSlowFetches is true 10 s after the link recovered")
		}
	})
}

func TestUpstreamFaultIsNotDetectedAsSlowFetches(t *testing.T) {
	upstreamFaults := maps.Clone(faults)
	upstreamFaults["origin slow"] = func(f *fixture, _ int) { f.setLinks(allShields, replicaNames, slowLink) }
	upstreamFaults["origin hung"] = func(f *fixture, _ int) {
		for _, name := range replicaNames {
			f.serveSource(name, hungSource{f.source})
		}
	}
	for name, injectFault := range upstreamFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, edge := startRegion(t)
				injectFault(f, 0)
				if f.detectSlowFetches(edge, relay.Live) {
					t.Error("HasSlowFetches is true, expected false")
				}
			})
		})
	}
}

func TestLossOfOriginDuringFetchesIsNotDetectedAsSlowFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		entry := f.appendEntries(1)[0]
		f.setLinks(allShields, replicaNames, blocked)
		for index := range bitrates {
			edge.PrefetchSegment(entry, index)
		}
		time.Sleep(5 * time.Second)
		if edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is true, expected false")
		}
	})
}

func TestSlowReplayIsNotDetectedAsSlowFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		f.setLinks([]string{"edge"}, allShields, slowLink)
		if f.detectSlowFetches(edge, relay.Replay) {
			t.Error("HasSlowFetches is true, expected false")
		}
	})
}

func TestStalledFetchFromTheLastShieldIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		for _, name := range allShields {
			if name != nearShields[0] {
				f.killFuncs[name]()
			}
		}
		time.Sleep(3 * time.Second)
		if f.detectSlowFetches(edge, relay.Live) {
			t.Fatal("HasSlowFetches is true while the last shield is fast")
		}
		f.network.SetLink("edge", nearShields[0], feedtest.Link{ChunkDelay: 200 * time.Millisecond})
		if !f.detectSlowFetches(edge, relay.Live) {
			t.Error("HasSlowFetches is false although no shield delivers in time")
		}
	})
}

func TestPauseOfAllNearShieldsIsNotDetectedAsStalledFetches(t *testing.T) {
	// With these delays, the last heartbeat is stale by the time that the fetch counts as stalled.
	for delay := time.Duration(0); delay <= 300*time.Millisecond; delay += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startRegion(t)
			f.setLinks([]string{"edge"}, allShields, feedtest.Link{ChunkDelay: 200 * time.Millisecond})
			entry := f.appendEntries(1)[0]
			for index := range bitrates {
				edge.PrefetchSegment(entry, index)
			}
			time.Sleep(delay)
			f.setLinks([]string{"edge"}, nearShields, blocked)
			if time.Sleep(3 * time.Second); edge.HasStalledFetches(time.Now()) {
				t.Errorf("HasStalledFetches is true although all near shields paused %v into the fetch", delay)
			}
		})
	}
}

// A shield that has lost the origin sends no progress response, and the edge can get a confirmation before the next one.
func TestReturnOfOriginDuringFetchesIsNotDetectedAsSlowFetches(t *testing.T) {
	for _, nearDelay := range []time.Duration{500 * time.Millisecond, time.Second} {
		for fetchAge := 600 * time.Millisecond; fetchAge <= 850*time.Millisecond; fetchAge += 5 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				f, edge := startRegion(t)
				entry := f.appendEntries(1)[0]
				f.setLinks(allShields, replicaNames, blocked)
				time.Sleep(3*time.Second - fetchAge)
				for index := range bitrates {
					edge.PrefetchSegment(entry, index)
				}
				time.Sleep(fetchAge)
				f.setLinks(allShields[len(nearShields):], replicaNames, feedtest.Link{})
				time.Sleep(nearDelay)
				f.setLinks(nearShields, replicaNames, feedtest.Link{})
				if time.Sleep(2 * time.Second); edge.HasSlowFetches(time.Now()) {
					t.Errorf("HasSlowFetches is true with fetchAge %v and nearDelay %v, expected false", fetchAge, nearDelay)
				}
			})
		}
	}
}

func TestTransfersAreReportedWithTheirDurationsAndAges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		findLongest := func(maxAge time.Duration) time.Duration {
			return loadreport.FindLongestTransfer(edge.ListTransfers(time.Now()), "", maxAge)
		}
		f.setLinks(allShields, replicaNames, slowLink)
		if f.deliverEntry(edge); findLongest(time.Minute) >= loadreport.SlowTransferDuration/loadreport.MinSpeedup {
			t.Errorf("got %+v behind a slow origin, expected durations without the wait for it", edge.ListTransfers(time.Now()))
		}
		f.setLinks(allShields, replicaNames, feedtest.Link{})
		f.setLinks([]string{"edge"}, allShields, slowLink)
		edge.PrefetchSegment(f.appendEntries(1)[0], len(bitrates)-1)
		if time.Sleep(800 * time.Millisecond); findLongest(0) < 500*time.Millisecond {
			t.Errorf("got %+v, expected a transfer that has been in progress for over 500 ms", edge.ListTransfers(time.Now()))
		}
		time.Sleep(time.Second)
		f.setLinks([]string{"edge"}, allShields, feedtest.Link{})
		time.Sleep(8 * time.Second)
		if f.deliverEntry(edge); findLongest(5*time.Second) > 100*time.Millisecond || findLongest(15*time.Second) < loadreport.SlowTransferDuration {
			t.Errorf("got %+v, expected a slow transfer with an age of 5 to 15 s, and only fast ones since", edge.ListTransfers(time.Now()))
		}
		if time.Sleep(time.Minute); len(edge.ListTransfers(time.Now())) > 0 {
			t.Errorf("got %+v after an idle minute, expected none", edge.ListTransfers(time.Now()))
		}
	})
}

func TestSlowLinkToTheOnlyShieldIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startShields()
		edge := f.startRelay("edge", false, listUpstreams(relay.TierNear, nearShields[0]))
		if f.detectSlowFetches(edge, relay.Live) {
			t.Fatal("HasSlowFetches is true while the link is fast")
		}
		f.setLinks([]string{"edge"}, allShields, slowLink)
		if f.deliverEntry(edge); !edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is false after one entry over a slow link")
		}
	})
}
