package relay_test

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// startDistantRegion returns a region whose edge has fetched rendition 1 of the first entry.
func startDistantRegion(t *testing.T, link feedtest.Link) (*fixture, *relay.Relay) {
	f := newFixture(t)
	f.setLinks(allShields, replicaNames, link)
	f.startShields()
	edge := f.startEdge("edge")
	entry := f.appendEntries(1)[0]
	time.Sleep(time.Second)
	testutil.RequireSuccess(t, f.fetchAndCompare(edge, entry, 1, relay.Live))
	time.Sleep(time.Second)
	return f, edge
}

func TestDistantShieldFetchesOneSegmentAhead(t *testing.T) {
	for link, expectedCount := range map[feedtest.Link]int{distant: 1, {}: 0} {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startDistantRegion(t, link)
			entries := f.appendEntries(2)
			time.Sleep(time.Second)
			counts := [3]int{f.getFetchCount(entries[0], 1), f.getFetchCount(entries[0], 0), f.getFetchCount(entries[1], 1)}
			if expected := [3]int{expectedCount}; counts != expected {
				t.Errorf("%+v: fetch counts of the next segment, another rendition and a later segment are %v, expected %v", link, counts, expected)
			}
			startTime := time.Now()
			testutil.RequireSuccess(t, f.fetchAndCompare(edge, entries[0], 1, relay.Live))
			if elapsed, count := time.Since(startTime), f.getFetchCount(entries[0], 1); elapsed > 0 || count != 1 {
				t.Errorf("%+v: the next segment took %v and %d origin fetches, expected 0 and 1", link, elapsed, count)
			}
		})
	}
}

func TestUnusableUpcomingFetchFallsBackToAnOrdinaryRequest(t *testing.T) {
	for name, saveEntry := range map[string]func(*fixture) *media.Entry{
		"timeout": func(f *fixture) *media.Entry {
			time.Sleep(feed.UpcomingTimeout)
			return f.appendEntries(1)[0]
		},
		"late segment": func(f *fixture) *media.Entry {
			entry := f.source.Append(*f.source.GetWindow().ListRecent(channel)[0], []byte("first"), nil)
			time.Sleep(time.Second)
			return f.source.AddLateSegment(entry, 1, []byte("late"))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startDistantRegion(t, distant)
			entry := saveEntry(f)
			segment, err := edge.GetSegment(t.Context(), entry, 1, relay.Live)
			if err != nil || !bytes.Equal(segment, f.source.GetSegment(entry.Renditions[1].Digest)) || f.getFetchCount(entry, 1) != 1 {
				t.Errorf("%s: got %d bytes, error %v and %d origin fetches, expected the segment from one", name, len(segment), err, f.getFetchCount(entry, 1))
			}
			for _, shield := range nearShields {
				if suspects := f.relays[shield].GetReport().SuspectUpstreams; len(suspects) > 0 {
					t.Errorf("%s: %s suspects %v, expected none", name, shield, suspects)
				}
			}
		})
	}
}

func TestUpcomingFetchLeavesFaultyReplica(t *testing.T) {
	for _, name := range []string{"replica killed", "replica paused"} {
		for index := range replicaNames {
			synctest.Test(t, func(t *testing.T) {
				f, edge := startDistantRegion(t, distant)
				faults[name](f, index)
				if delay := f.deliverEntry(edge); delay >= viewerMargin {
					t.Errorf("%s, index %d: delay is %v, expected less than %v", name, index, delay, viewerMargin)
				}
			})
		}
	}
}

func TestHedgeStartsNoUpcomingFetch(t *testing.T) {
	for _, name := range nearShields {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startDistantRegion(t, distant)
			f.network.SetLink("edge", name, blocked)
			testutil.RequireSuccess(t, f.fetchAndCompare(edge, f.appendEntries(1)[0], 1, relay.Live))
			f.network.SetLink("edge", name, feedtest.Link{})
			time.Sleep(feedtest.SegmentDuration)
			entry := f.appendEntries(1)[0]
			testutil.RequireSuccess(t, f.fetchAndCompare(edge, entry, 1, relay.Live))
			if count := f.getFetchCount(entry, 1); count != 1 {
				t.Errorf("after a pause of %s: origin fetch count is %d, expected 1", name, count)
			}
		})
	}
}

func TestCorruptUpcomingSegmentIsNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var corruptCount atomic.Int32
		corrupt, mux := feed.NewHandler(corruptSource{f.source}, prometheus.NewRegistry()), http.NewServeMux()
		mux.Handle(feed.PathPrefix, feed.NewHandler(f.source, prometheus.NewRegistry()))
		mux.HandleFunc(feed.PathPrefix+"upcoming", func(writer http.ResponseWriter, request *http.Request) {
			corruptCount.Add(1)
			corrupt.ServeHTTP(writer, request)
		})
		for _, name := range replicaNames {
			f.serveHandler(name, mux)
		}
		shield := f.startShieldBehind(distant)
		first := f.appendEntries(1)[0]
		testutil.RequireSuccess(t, f.fetchAndCompare(shield, first, 0, relay.Live))
		entry := f.appendEntries(1)[0]
		if err := f.fetchAndCompare(shield, entry, 0, relay.Live); err != nil || corruptCount.Load() == 0 {
			t.Errorf("got error %v after %d corrupt responses, expected none after at least 1", err, corruptCount.Load())
		}
	})
}
