package relay_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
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

var blocked = feedtest.Link{IsBlocked: true}

// corruptSource serves segments of the right length and the wrong content.
type corruptSource struct{ feed.Source }

func (corruptSource) OpenSegment(_ context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(make([]byte, request.Length))), nil
}

// emptySource has the timeline but none of the segments.
type emptySource struct{ feed.Source }

func (emptySource) OpenSegment(context.Context, feed.SegmentRequest) (io.ReadCloser, error) {
	return nil, feed.ErrUnavailable
}

// hungSource has a current timeline, but never opens a segment.
type hungSource struct{ feed.Source }

func (hungSource) OpenSegment(ctx context.Context, _ feed.SegmentRequest) (io.ReadCloser, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// stuckShield never opens a segment, but keeps telling its clients to wait.
type stuckShield struct{ hungSource }

func (stuckShield) ExpectsSegment(feed.SegmentRequest) bool { return true }

// delayedSource sends progress responses for delay, less 1 ms per sequence number, before each segment.
type delayedSource struct {
	feed.Source
	delay time.Duration
}

func (delayedSource) ExpectsSegment(feed.SegmentRequest) bool { return true }

func (s delayedSource) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	segment, err := s.Source.OpenSegment(ctx, request)
	select {
	case <-time.After(s.delay - time.Duration(request.Sequence)*time.Millisecond):
	case <-ctx.Done():
	}
	return segment, err
}

// faults act on the shield or replica with the given index. None heals.
var faults = map[string]func(f *fixture, index int){
	"shield killed":   func(f *fixture, index int) { f.killFuncs[nearShields[index]]() },
	"shield paused":   func(f *fixture, index int) { f.network.SetLink("edge", nearShields[index], blocked) },
	"shield isolated": func(f *fixture, index int) { f.setLinks(nearShields[index:index+1], replicaNames, blocked) },
	"shield slow": func(f *fixture, index int) {
		f.network.SetLink("edge", nearShields[index], feedtest.Link{ChunkDelay: 200 * time.Millisecond})
	},
	"shield corrupt": func(f *fixture, index int) {
		f.serveSource(nearShields[index], corruptSource{f.relays[nearShields[index]]})
	},
	"shield stuck": func(f *fixture, index int) {
		f.serveSource(nearShields[index], stuckShield{hungSource{f.relays[nearShields[index]]}})
	},
	"region paused":   func(f *fixture, _ int) { f.setLinks([]string{"edge"}, nearShields, blocked) },
	"region isolated": func(f *fixture, _ int) { f.setLinks(nearShields, replicaNames, blocked) },
	"replica killed":  func(f *fixture, index int) { f.killFuncs[replicaNames[index]]() },
	"replica paused":  func(f *fixture, index int) { f.setLinks(nearShields, replicaNames[index:index+1], blocked) },
	"replica corrupt": func(f *fixture, index int) { f.serveSource(replicaNames[index], corruptSource{f.source}) },
	"replica empty":   func(f *fixture, index int) { f.serveSource(replicaNames[index], emptySource{f.source}) },
	"replica hung":    func(f *fixture, index int) { f.serveSource(replicaNames[index], hungSource{f.source}) },
}

func TestFaultDelaysNoSegmentBeyondViewerMargin(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			var worstDelay time.Duration
			for index := range nearShields {
				for _, leadTime := range []time.Duration{0, 400 * time.Millisecond} {
					synctest.Test(t, func(t *testing.T) {
						f, edge := startRegion(t)
						f.deliverEntry(edge)
						time.Sleep(feedtest.SegmentDuration + time.Millisecond)
						injectFault(f, index)
						time.Sleep(leadTime)
						for range 3 {
							delay := f.deliverEntry(edge)
							worstDelay = max(worstDelay, delay)
							time.Sleep(feedtest.SegmentDuration - delay)
						}
					})
				}
			}
			t.Logf("%s: worst delay %v", name, worstDelay)
			if worstDelay >= viewerMargin {
				t.Errorf("worst delay is %v, expected less than %v", worstDelay, viewerMargin)
			}
		})
	}
}

// A viewer must hear of an early save within 500 ms. After an outage of the origin, the search for another shield has backed off to 4 s.
func TestHungShieldDelaysNoEntry(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second} {
		for _, name := range nearShields {
			synctest.Test(t, func(t *testing.T) {
				f, edge := startRegion(t)
				f.appendEntries(1)
				f.stopHeartbeats()
				time.Sleep(outage)
				f.startHeartbeats()
				time.Sleep(time.Millisecond)
				f.network.SetLink("edge", name, blocked)
				for range 5 {
					sequence := f.appendEntries(1)[0].Sequence
					if _, isKnown := edge.GetWindow().FindRecord(channel, sequence); !isKnown {
						t.Errorf("%s hung after an outage of %v: the edge lacks entry %d", name, outage, sequence)
					}
					time.Sleep(feedtest.SegmentDuration)
				}
			})
		}
	}
}

// An edge whose timeline is stale for loadreport.IsolationAge sends its viewers away.
func TestTimelineStaysCurrentWhileTheOnlyShieldHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startShields()
		edge := f.startRelay("edge", false, append(listUpstreams(relay.TierFallback, "shield-remote"), listUpstreams(relay.TierNear, "shield-0")...))
		time.Sleep(time.Second)
		f.network.SetLink("edge", "shield-0", blocked)
		for range 50 {
			time.Sleep(50 * time.Millisecond)
			if age := time.Since(edge.GetStatus().ConfirmedTime); age > feed.StaleAge {
				t.Fatalf("heartbeat age is %v, expected at most %v", age, feed.StaleAge)
			}
		}
	})
}

func TestRegionReturnsToOneFetchAfterFaultHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		f.setLinks([]string{"edge"}, nearShields, blocked)
		f.appendEntries(1)
		time.Sleep(5 * time.Second)
		f.deliverEntry(edge)
		f.setLinks([]string{"edge"}, nearShields, feedtest.Link{})
		time.Sleep(5 * time.Second)

		if suspects := edge.GetReport().SuspectUpstreams; len(suspects) > 0 {
			t.Errorf("suspect upstreams are %v, expected none", suspects)
		}
		f.network.SetLink("edge", "shield-remote", blocked)
		if delay := f.deliverEntry(edge); delay > 0 {
			t.Errorf("delay without the other region's shield is %v, expected 0", delay)
		}
	})
}

func TestSlowOriginPathCausesNoHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		f.setLinks(nearShields, replicaNames, feedtest.Link{ChunkDelay: 40 * time.Millisecond})
		entry := f.appendEntries(1)[0]
		time.Sleep(time.Second)
		startTime := time.Now()
		topIndex := len(bitrates) - 1
		if err := f.fetchAndCompare(edge, entry, topIndex, relay.Live); err != nil {
			t.Fatal(err)
		}
		if elapsed := time.Since(startTime); elapsed < 5*feed.ProgressInterval {
			t.Fatalf("the fetch took %v, too short to test progress responses", elapsed)
		}
		if count := f.getFetchCount(entry, topIndex); count != 1 {
			t.Errorf("origin fetch count is %d, expected 1", count)
		}
	})
}

// Every upstream is equally slow here, so a hedge only adds an origin fetch.
func TestLostHedgePostponesHedgesUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, name := range replicaNames {
			f.serveSource(name, delayedSource{f.source, 1200 * time.Millisecond})
		}
		shield := f.startRelay("shield", true, listUpstreams(relay.TierFar, replicaNames...))
		for _, step := range []struct {
			pause         time.Duration
			expectedCount int
		}{{0, 2}, {time.Second, 1}, {time.Second, 1}, {time.Minute, 2}} {
			time.Sleep(step.pause)
			entry := f.appendEntries(1)[0]
			if err := f.fetchAndCompare(shield, entry, 0, relay.Live); err != nil {
				t.Fatal(err)
			}
			if count := f.getFetchCount(entry, 0); count != step.expectedCount {
				t.Errorf("sequence %d: origin fetch count is %d, expected %d", entry.Sequence, count, step.expectedCount)
			}
		}
	})
}

func TestOriginWithoutQuorumMakesEdgeStaleWithoutFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		entry := f.appendEntries(1)[0]
		f.stopHeartbeats()
		time.Sleep(10 * time.Second)
		if report := edge.GetReport(); !report.IsStale || len(report.SuspectUpstreams) > 0 {
			t.Errorf("report is %+v, expected a stale timeline and no suspect", report)
		}
		if err := f.fetchAndCompare(edge, entry, 0, relay.Live); err != nil {
			t.Errorf("saved segment during the outage: %v", err)
		}
		f.startHeartbeats()
		time.Sleep(time.Millisecond)
		if edge.GetReport().IsStale {
			t.Error("the timeline is still stale after a confirmation")
		}
	})
}

// A power loss closes no connection, so the streams that were open before it stay silent.
func TestShieldsReconnectSoonAfterPowerLossOfOrigin(t *testing.T) {
	const maxDelay = 150 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var current atomic.Value
		current.Store(feed.NewHandler(f.source, prometheus.NewRegistry()))
		for _, name := range replicaNames {
			f.serveHandler(name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { current.Load().(http.Handler).ServeHTTP(w, r) }))
		}
		f.startShields()
		f.stopHeartbeats()
		time.Sleep(20 * time.Second)

		f.source = feedtest.NewSource()
		current.Store(feed.NewHandler(f.source, prometheus.NewRegistry()))
		f.startHeartbeats()
		time.Sleep(maxDelay)
		for _, name := range allShields {
			if f.relays[name].GetReport().IsStale {
				t.Errorf("%s is stale %v after the origin has returned", name, maxDelay)
			}
		}
	})
}

// Each connection costs both ends a TLS handshake. If slowness caused many, an overloaded region would never recover.
func TestSlowRegionCausesFewNewConnections(t *testing.T) {
	const roundCount = 30
	for _, chunkDelay := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 1200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f, edge := startRegion(t)
			f.deliverEntry(edge)
			initialCount := f.network.GetDialCount()
			f.setLinks([]string{"edge"}, allShields, feedtest.Link{ChunkDelay: chunkDelay})
			for range roundCount {
				entry := f.source.AppendRandom(channel, 1000, 2000, 3000, 4000, 5000)
				for index := range entry.Renditions {
					edge.PrefetchSegment(entry, index)
				}
				time.Sleep(feedtest.SegmentDuration)
			}
			dialCount := f.network.GetDialCount() - initialCount
			t.Logf("delay %v: %d new connections", chunkDelay, dialCount)
			if fetchCount := roundCount * len(bitrates); dialCount > fetchCount/2 {
				t.Errorf("delay %v: %d fetches opened %d connections, expected at most half as many", chunkDelay, fetchCount, dialCount)
			}
			f.setLinks([]string{"edge"}, allShields, feedtest.Link{})
			time.Sleep(10 * time.Second)
			if delay := f.deliverEntry(edge); delay > 0 {
				t.Errorf("delay after the overload is %v, expected 0", delay)
			}
		})
	}
}

func TestTotalOutageFailsAllWaitersAndIsNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		entry := f.appendEntries(1)[0]
		f.setLinks([]string{"edge"}, allShields, blocked)
		const waiterCount = 20
		results := make(chan error)
		for range waiterCount {
			go func() {
				_, err := edge.GetSegment(context.Background(), entry, 0, relay.Live)
				results <- err
			}()
		}
		for range waiterCount {
			if err := <-results; err == nil || feed.IsDefinite(err) {
				t.Errorf("error is %v, expected an indefinite one", err)
			}
		}
		f.setLinks([]string{"edge"}, allShields, feedtest.Link{})
		if err := f.fetchAndCompare(edge, entry, 0, relay.Live); err != nil {
			t.Errorf("after the outage: %v", err)
		}
	})
}

func TestEdgeFollowsNewTimelineAfterAllReplicasAreWiped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		f.appendEntries(5)
		f.stopHeartbeats()
		replacement := feedtest.NewSource()
		replacement.GetWindow().Apply(feed.Update{Status: feed.Status{TimelineID: 7}})

		// One empty replica, which no quorum confirms, must not erase the timeline.
		f.serveSource(replicaNames[0], replacement)
		time.Sleep(3 * time.Second)
		if count := len(edge.ListRecent(channel)); count != 5 {
			t.Fatalf("the edge has %d entries, expected 5", count)
		}

		f.startOrigin(replacement)
		entry := f.appendEntries(1)[0]
		time.Sleep(3 * time.Second)
		recent := edge.ListRecent(channel)
		if len(recent) != 1 || recent[0].Renditions[0].Digest != entry.Renditions[0].Digest {
			t.Errorf("recent entries are %v, expected only %v", recent, entry)
		}
	})
}

func TestSetUpstreamsMovesStreamAndFetches(t *testing.T) {
	for _, name := range nearShields {
		t.Run(fmt.Sprint("only ", name), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, edge := startRegion(t)
				edge.SetUpstreams(listUpstreams(relay.TierNear, name))
				time.Sleep(5 * time.Second)
				f.setLinks([]string{"edge"}, nearShields, blocked)
				f.network.SetLink("edge", name, feedtest.Link{})
				if delay := f.deliverEntry(edge); delay > 0 {
					t.Errorf("delay is %v, expected 0", delay)
				}
			})
		})
	}
}
