// Under testing/synctest, the race detector of Go 1.26 can crash if many timers expire at once.
//go:build !race

package relay_test

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/distribution/tree"
	"github.com/bolero-sports/spillway/internal/media"
)

var regionCountFlag = flag.Int("regions", 64, "number of regions in the tests of the origin's load and of faulty parents")

// treeFixture is regions of one shield each, which has the name of its region.
type treeFixture struct {
	*fixture
	names []string
	// originStreamCount is the number of open timeline streams at all replicas.
	originStreamCount atomic.Int64
}

func listTreeUpstreams(names []string, name string) []relay.Upstream {
	deployment := &config.Config{}
	for _, replica := range replicaNames {
		deployment.Origins = append(deployment.Origins, config.OriginNode{Name: replica, Address: replica})
	}
	for _, region := range names {
		deployment.Regions = append(deployment.Regions, config.Region{Name: region, Shields: []config.ShieldNode{{Name: region, Address: region}}})
	}
	upstreams := relay.ListShieldUpstreams(deployment, name)
	for index := range upstreams {
		upstreams[index].URL = "http://" + upstreams[index].Name
	}
	return upstreams
}

func startTree(t *testing.T, regionCount int) *treeFixture {
	f := &treeFixture{fixture: newFixture(t)}
	handler := feed.NewHandler(f.source, prometheus.NewRegistry())
	for _, name := range replicaNames {
		f.serveHandler(name, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "timeline") {
				f.originStreamCount.Add(1)
				defer f.originStreamCount.Add(-1)
			}
			handler.ServeHTTP(writer, request)
		}))
	}
	for index := range regionCount {
		f.names = append(f.names, fmt.Sprint("site-", index))
	}
	for _, name := range f.names {
		f.startRelay(name, true, listTreeUpstreams(f.names, name))
		f.serveShield(name)
	}
	f.appendEntries(1)
	time.Sleep(time.Second)
	return f
}

func (f *treeFixture) serveShield(name string) {
	f.serveHandler(name, f.relays[name].GuardHandler(feed.NewHandler(f.relays[name], prometheus.NewRegistry()), false))
}

// deliverSegment saves an entry, and returns the time until the shields with names have its lowest rendition, and the origin's copies of it.
func (f *treeFixture) deliverSegment(names []string) (delay time.Duration, copyCount int) {
	saved := f.source.AppendRandom(channel, bitrates...)
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(func() {
			if err := f.fetchAndCompare(f.relays[name], saved, 0, relay.Live); err != nil {
				f.t.Errorf("%s, sequence %d: %v", name, saved.Sequence, err)
			}
		})
	}
	group.Wait()
	return time.Since(saved.SavedAt), f.getFetchCount(saved, 0)
}

// expectDelivery delivers segmentCount segments, 2 s apart.
func (f *treeFixture) expectDelivery(names []string, segmentCount int, maxDelay time.Duration, maxCopyCount int) {
	f.t.Helper()
	for range segmentCount {
		delay, copyCount := f.deliverSegment(names)
		f.t.Logf("%d regions: %v, %d copies and %d timeline streams from the origin", len(names), delay, copyCount, f.originStreamCount.Load())
		if delay > maxDelay || copyCount > maxCopyCount {
			f.t.Errorf("expected at most %v and %d copies", maxDelay, maxCopyCount)
		}
		time.Sleep(2 * time.Second)
	}
}

func (f *treeFixture) expectRootStreams() {
	f.t.Helper()
	if count, expected := int(f.originStreamCount.Load()), tree.RootCount*len(replicaNames); count != expected {
		f.t.Errorf("the origin has %d timeline streams, expected %d", count, expected)
	}
}

func TestOriginServesOnlyTheRoots(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, *regionCountFlag)
		f.expectDelivery(f.names, 1, 0, tree.RootCount)
		f.stopHeartbeats()
		time.Sleep(3 * time.Second)
		f.startHeartbeats()
		time.Sleep(time.Millisecond)
		f.expectDelivery(f.names, 1, 0, tree.RootCount)
		f.expectRootStreams()
	})
}

func TestFaultyParentDelaysOtherRegionsByUnderOneSecond(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(f *treeFixture){
		"killed": func(f *treeFixture) { f.killFuncs[f.names[0]]() },
		"silent": func(f *treeFixture) { f.setLinks(f.names, f.names[:1], feedtest.Link{IsBlocked: true}) },
		"slow egress": func(f *treeFixture) {
			f.setLinks(f.names, f.names[:1], feedtest.Link{ChunkDelay: 280 * time.Millisecond})
		},
		"slow fill": func(f *treeFixture) {
			f.setLinks(f.names[:1], replicaNames, feedtest.Link{ChunkDelay: 240 * time.Millisecond})
		},
		"cut off": func(f *treeFixture) { f.setLinks(f.names[:1], replicaNames, feedtest.Link{IsBlocked: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startTree(t, *regionCountFlag)
				applyFault(f)
				f.expectDelivery(f.names[1:], 4, 700*time.Millisecond, 50)
			})
		})
	}
}

func TestLevelsDoNotAddHeartbeatIntervalsToTheConfirmationAge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, tree.RootCount)
		time.Sleep(feed.HeartbeatInterval - 10*time.Millisecond)
		child := f.startRelay("child", true, listTreeUpstreams(append(f.names, "child"), "child"))
		for range 100 {
			time.Sleep(17 * time.Millisecond)
			synctest.Wait()
			if lag := f.relays[f.names[0]].GetStatus().ConfirmedTime.Sub(child.GetStatus().ConfirmedTime); lag >= 50*time.Millisecond {
				t.Fatalf("the confirmation is %v older than the parent's, expected under 50ms", lag)
			}
		}
	})
}

func TestShieldUsesTheOriginWhileItsParentsRefuseShields(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, tree.RootCount+1)
		for _, name := range f.names[:tree.RootCount] {
			f.serveHandler(name, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
		}
		time.Sleep(2 * time.Second)
		f.expectDelivery(f.names, 2, 0, tree.RootCount+1)
		f.serveShield(f.names[1])
		time.Sleep(2 * time.Second)
		f.expectDelivery(f.names, 2, 0, tree.RootCount)
		f.expectRootStreams()
	})
}

func TestShieldUsesTheOriginWhileNoParentHasTheStream(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isSilent bool
		maxDelay time.Duration
	}{"silent": {true, time.Second}, "cut off": {false, 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startTree(t, tree.RootCount+1)
				roots, children := f.names[:tree.RootCount], f.names[tree.RootCount:]
				clients, servers := roots, replicaNames
				if test.isSilent {
					clients, servers = children, roots
				}
				f.setLinks(clients, servers, feedtest.Link{IsBlocked: true})
				saved := f.source.AppendRandom(channel, bitrates...)
				time.Sleep(test.maxDelay)
				if recent := f.relays[children[0]].ListRecent(channel); recent[len(recent)-1].Sequence != saved.Sequence {
					t.Fatalf("the child lacks segment %d after %v", saved.Sequence, test.maxDelay)
				}
				f.expectDelivery(children, 3, 0, 1)
				f.setLinks(clients, servers, feedtest.Link{})
				time.Sleep(15 * time.Second)
				f.expectDelivery(f.names, 2, 0, tree.RootCount)
				f.expectRootStreams()
			})
		})
	}
}

func TestOutageOfTheOriginMovesNoChildToIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, *regionCountFlag)
		f.stopHeartbeats()
		time.Sleep(7 * time.Second)
		f.startHeartbeats()
		for range 20 {
			time.Sleep(250 * time.Millisecond)
			f.expectRootStreams()
		}
	})
}

func TestShieldsWithOppositeConfigurationsFormNoCycle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, 2*tree.RootCount)
		// Ages omit the propagation delay, so a cycle of such links would renew a confirmation forever.
		f.setLinks(f.names, f.names, feedtest.Link{ChunkDelay: 30 * time.Millisecond})
		roots := f.names[:tree.RootCount]
		for _, name := range roots {
			f.relays[name].SetUpstreams(listTreeUpstreams(slices.Concat(f.names[tree.RootCount:], roots), name))
		}
		f.expectDelivery(f.names, 3, time.Second, len(f.names))
		f.stopHeartbeats()
		time.Sleep(2 * time.Second)
		for name, shield := range f.relays {
			if !shield.GetStatus().IsStale(time.Now()) {
				t.Fatalf("%s is not stale 2 s after the last confirmation", name)
			}
		}
	})
}

func TestParentsThatAreBehindDenyNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startTree(t, tree.RootCount+1)
		child := f.relays[f.names[tree.RootCount]]
		if _, err := child.FindEntry(t.Context(), "absent", 0); !errors.Is(err, media.ErrUnknownChannel) {
			t.Errorf("the error is %v, expected the origin's %v", err, media.ErrUnknownChannel)
		}
		f.setLinks(f.names, replicaNames, feedtest.Link{IsBlocked: true})
		saved := f.source.AppendRandom("new", bitrates...)
		_, lookupErr := child.FindEntry(t.Context(), saved.Channel, 0)
		_, fetchErr := child.GetSegment(t.Context(), saved, 0, relay.Live)
		if lookupErr == nil || fetchErr == nil || feed.IsDefinite(lookupErr) || feed.IsDefinite(fetchErr) {
			t.Errorf("the errors are %v and %v, expected indefinite ones", lookupErr, fetchErr)
		}
	})
}
