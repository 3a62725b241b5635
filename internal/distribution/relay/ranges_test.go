package relay_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var distant = feedtest.Link{ChunkDelay: 10 * time.Millisecond}

func (f *fixture) startShieldBehind(link feedtest.Link) *relay.Relay {
	f.setLinks([]string{"shield"}, replicaNames, link)
	shield := f.startRelay("shield", true, listUpstreams(relay.TierFar, replicaNames...))
	time.Sleep(time.Second)
	return shield
}

func TestRangesAreUsedOnlyWhereTheyHelpAndCountAsOneFetch(t *testing.T) {
	for name, test := range map[string]struct {
		isRecommended        bool
		link                 feedtest.Link
		priority             feed.Priority
		bitrate              int64
		expectedRequestCount int32
	}{
		"distant":         {true, distant, relay.Live, 400_004, 4},
		"large":           {true, distant, relay.Live, 8_000_000, 8},
		"small":           {true, distant, relay.Live, 100_000, 1},
		"near":            {true, feedtest.Link{}, relay.Live, 400_000, 1},
		"replay":          {true, distant, relay.Replay, 400_000, 1},
		"not recommended": {false, distant, relay.Live, 400_000, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, registry := newFixture(t), prometheus.NewRegistry()
			handler := feed.NewHandler(f.source, registry)
			if test.isRecommended {
				handler = feed.RecommendRanges(handler)
			}
			var requestCount atomic.Int32
			for _, replica := range replicaNames {
				f.serveHandler(replica, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if strings.Contains(request.URL.Path, "segments/") {
						requestCount.Add(1)
					}
					handler.ServeHTTP(writer, request)
				}))
			}
			shield := f.startShieldBehind(test.link)
			entry := f.source.AppendRandom(channel, test.bitrate)
			if err := f.fetchAndCompare(shield, entry, 0, test.priority); err != nil || requestCount.Load() != test.expectedRequestCount {
				t.Errorf("%s: got %d requests and error %v, expected %d and none", name, requestCount.Load(), err, test.expectedRequestCount)
			}
			synctest.Wait()
			served := map[string]float64{}
			for _, family := range testutil.RequireValue(registry.Gather()) {
				served[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
			}
			segmentCount, byteCount := served["spillway_feed_segments_served_total"], served["spillway_feed_segment_bytes_served_total"]
			if length := entry.Renditions[0].Length; segmentCount != 1 || int(byteCount) != length {
				t.Errorf("%s: the origin counts %v segments and %v bytes, expected 1 and %d", name, segmentCount, byteCount, length)
			}
		})
	}
}

func TestRangesLeaveFaultyReplica(t *testing.T) {
	for name, breakSource := range map[string]func(feed.Source) feed.Source{
		"corrupt": func(source feed.Source) feed.Source { return corruptSource{source} },
		"empty":   func(source feed.Source) feed.Source { return emptySource{source} },
		"hung":    func(source feed.Source) feed.Source { return hungSource{source} },
	} {
		for _, faulty := range replicaNames {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				for _, replica := range replicaNames {
					source := feed.Source(f.source)
					if replica == faulty {
						source = breakSource(source)
					}
					f.serveHandler(replica, feed.RecommendRanges(feed.NewHandler(source, prometheus.NewRegistry())))
				}
				if delay := f.deliverEntry(f.startShieldBehind(distant)); delay >= viewerMargin {
					t.Errorf("%s is %s: delay is %v, expected less than %v", faulty, name, delay, viewerMargin)
				}
			})
		}
	}
}

func TestFetchesBeyondTheRangeSlotsUseOneConnectionEach(t *testing.T) {
	const slotCount, fetchCount = 8, 5
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, replica := range replicaNames {
			f.serveHandler(replica, feed.RecommendRanges(feed.NewHandler(hungSource{f.source}, prometheus.NewRegistry())))
		}
		shield := f.startShieldBehind(distant)
		initialCount := f.network.GetDialCount()
		for range fetchCount {
			shield.PrefetchSegment(f.source.AppendRandom(channel, 5_000_000), 0)
		}
		time.Sleep(feed.ProgressInterval)
		if count := f.network.GetDialCount() - initialCount; count < slotCount || count > slotCount+fetchCount {
			t.Errorf("%d fetches opened %d connections, expected %d to %d", fetchCount, count, slotCount, slotCount+fetchCount)
		}
	})
}

func TestRangeCountDoublesWithEachCompletedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, replica := range replicaNames {
			f.serveHandler(replica, feed.RecommendRanges(feed.NewHandler(f.source, prometheus.NewRegistry())))
		}
		shield := f.startShieldBehind(distant)
		for _, expected := range []int{8, 16, 32, 48, 48} {
			entry := f.source.AppendRandom(channel, 5_000_000)
			if err := f.fetchAndCompare(shield, entry, 0, relay.Live); err != nil || f.getFetchCount(entry, 0) != expected {
				t.Errorf("sequence %d: got %d ranges and error %v, expected %d and none", entry.Sequence, f.getFetchCount(entry, 0), err, expected)
			}
		}
	})
}
