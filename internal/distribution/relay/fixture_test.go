package relay_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	channel = "final"
	// viewerMargin is the delay after saving from which a late segment stalls a viewer.
	viewerMargin = 1500 * time.Millisecond
)

var (
	bitrates     = []int64{40_000, 100_000, 250_000, 500_000, 800_000}
	replicaNames = []string{"origin-0", "origin-1", "origin-2"}
	nearShields  = []string{"shield-0", "shield-1", "shield-2"}
	allShields   = append([]string{"shield-remote"}, nearShields...)
)

// fixture is three replicas of one source, a region's three shields, one shield of another region, and edges.
// It runs inside testing/synctest, so every duration is exact.
type fixture struct {
	t       *testing.T
	source  *feedtest.Source
	network *feedtest.Network
	cache   config.CacheSettings
	group   sync.WaitGroup
	// findPeerURL is the option of relays that start later.
	findPeerURL func(name string) string

	relays         map[string]*relay.Relay
	killFuncs      map[string]func()
	stopHeartbeats context.CancelFunc
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{
		t: t, network: feedtest.NewNetwork(t), cache: config.NewDefault().Shield.Cache,
		relays: make(map[string]*relay.Relay), killFuncs: make(map[string]func()),
	}
	t.Cleanup(f.group.Wait)
	f.startOrigin(feedtest.NewSource())
	return f
}

// startRegion returns a fixture with its shields and one edge connected.
func startRegion(t *testing.T) (*fixture, *relay.Relay) {
	f := newFixture(t)
	f.startShields()
	return f, f.startEdge("edge")
}

func (f *fixture) startOrigin(source *feedtest.Source) {
	f.source = source
	for _, name := range replicaNames {
		f.serveSource(name, source)
	}
	f.startHeartbeats()
}

func (f *fixture) startHeartbeats() {
	ctx, cancel := context.WithCancel(f.t.Context())
	f.stopHeartbeats = cancel
	source := f.source
	f.group.Go(func() { source.SendHeartbeats(ctx) })
}

func (f *fixture) serveSource(name string, source feed.Source) {
	f.serveHandler(name, feed.NewHandler(source, prometheus.NewRegistry()))
}

// serveHandler replaces the server of name.
func (f *fixture) serveHandler(name string, handler http.Handler) {
	if kill := f.killFuncs[name]; kill != nil {
		kill()
	}
	f.killFuncs[name] = f.network.Serve(name, handler)
}

func (f *fixture) startShields() {
	for _, name := range allShields {
		f.serveSource(name, f.startRelay(name, true, listUpstreams(relay.TierFar, replicaNames...)))
	}
}

func (f *fixture) startEdge(name string) *relay.Relay {
	upstreams := append(listUpstreams(relay.TierFallback, "shield-remote"), listUpstreams(relay.TierNear, nearShields...)...)
	return f.startRelay(name, false, upstreams)
}

func (f *fixture) startRelay(name string, isShield bool, upstreams []relay.Upstream) *relay.Relay {
	started := relay.New(relay.Options{
		Name: name, Upstreams: upstreams, FollowsAll: isShield, FetchUpcoming: isShield, Cache: f.cache, FindPeerURL: f.findPeerURL,
		HTTPClient: f.network.NewClient(name), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	f.relays[name] = started
	f.group.Go(func() { started.Run(f.t.Context()) })
	started.GetWindow().WaitUntilConfirmed(f.t.Context())
	return started
}

func listUpstreams(tier relay.Tier, names ...string) []relay.Upstream {
	var upstreams []relay.Upstream
	for _, name := range names {
		upstreams = append(upstreams, relay.Upstream{Name: name, URL: "http://" + name, Tier: tier})
	}
	return upstreams
}

func (f *fixture) setLinks(clients, servers []string, link feedtest.Link) {
	for _, client := range clients {
		for _, server := range servers {
			f.network.SetLink(client, server, link)
		}
	}
}

func (f *fixture) appendEntries(count int) []*media.Entry {
	entries := make([]*media.Entry, count)
	for index := range entries {
		entries[index] = f.source.AppendRandom(channel, bitrates...)
	}
	time.Sleep(time.Millisecond)
	return entries
}

// deliverEntry saves the next entry, and returns the time until edge has its correct bytes in all renditions.
func (f *fixture) deliverEntry(edge *relay.Relay) time.Duration {
	f.t.Helper()
	saved := f.source.AppendRandom(channel, bitrates...)
	var group sync.WaitGroup
	for index := range bitrates {
		group.Go(func() {
			if err := f.fetchAndCompare(edge, saved, index, relay.Live); err != nil {
				f.t.Errorf("sequence %d, rendition %d: %v", saved.Sequence, index, err)
			}
		})
	}
	group.Wait()
	return time.Since(saved.SavedAt)
}

func (f *fixture) fetchAndCompare(edge *relay.Relay, saved *media.Entry, renditionIndex int, priority feed.Priority) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	entry, err := edge.GetEntry(ctx, saved.Channel, saved.Sequence)
	if err != nil {
		return err
	}
	segment, err := edge.GetSegment(ctx, entry, renditionIndex, priority)
	if err == nil && !bytes.Equal(segment, f.source.GetSegment(saved.Renditions[renditionIndex].Digest)) {
		return fmt.Errorf("the %d bytes differ from the origin's", len(segment))
	}
	return err
}

func (f *fixture) getFetchCount(entry *media.Entry, renditionIndex int) int {
	return f.source.GetFetchCount(entry.Renditions[renditionIndex].Digest)
}
