package relay_test

import (
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

func TestSlowLinkIsDetectedAlthoughItMakesTheTimelineStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The only shield's confirmation has a constant age that passes a health check.
		const confirmInterval, confirmationAge = 10 * time.Millisecond, 400 * time.Millisecond
		f := newFixture(t)
		f.stopHeartbeats()
		f.group.Go(func() {
			for wait.Sleep(t.Context(), confirmInterval) == nil {
				f.source.GetWindow().Confirm(time.Now().Add(-confirmationAge))
			}
		})
		f.serveSource(nearShields[0], f.source)
		edge := f.startEdge("edge")
		time.Sleep(3 * time.Second)
		// The entry restarts the heartbeats' period. The transfer then becomes slow 210 ms after a heartbeat that was queued for 200 ms.
		entry := f.appendEntries(1)[0]
		time.Sleep(feed.HeartbeatInterval + 10*time.Millisecond)
		f.network.SetLink("edge", nearShields[0], feedtest.Link{ChunkDelay: 200 * time.Millisecond})
		edge.PrefetchSegment(entry, len(bitrates)-1)
		if time.Sleep(viewerMargin); !edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is false on a slow link, expected true")
		}
	})
}

// proxyTimeline passes the timeline streams of shield over a separate link, and returns the function that sets its state.
func (f *fixture) proxyTimeline(shield string) (setLink func(feedtest.Link)) {
	backend, handler := shield+"-timeline", feed.NewHandler(f.relays[shield], prometheus.NewRegistry())
	f.serveHandler(backend, handler)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: backend})
	proxy.Transport, proxy.ErrorLog = f.network.NewClient(shield).Transport, slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle(feed.PathPrefix+"timeline", proxy)
	f.serveHandler(shield, mux)
	return func(link feedtest.Link) { f.network.SetLink(shield, backend, link) }
}

func TestLossOfOriginWithDelayedHeartbeatsIsNotDetectedAsSlowFetches(t *testing.T) {
	// Each heartbeat is 50 ms later than the previous one, so the delay at the outage ranges up to 2 s.
	for queueDuration := time.Duration(0); queueDuration <= 10*time.Second; queueDuration += 1100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.startShields()
			var linkSetters []func(feedtest.Link)
			for _, shield := range allShields {
				linkSetters = append(linkSetters, f.proxyTimeline(shield))
			}
			edge, entry := f.startEdge("edge"), f.appendEntries(1)[0]
			for _, setLink := range linkSetters {
				setLink(feedtest.Link{ChunkDelay: feed.HeartbeatInterval + 50*time.Millisecond})
			}
			time.Sleep(queueDuration)
			f.setLinks(allShields, replicaNames, blocked)
			for index := range bitrates {
				edge.PrefetchSegment(entry, index)
			}
			if time.Sleep(5 * time.Second); edge.HasSlowFetches(time.Now()) {
				t.Errorf("HasSlowFetches is true with queueDuration %v, expected false", queueDuration)
			}
		})
	}
}

// The heartbeat that would resolve a pending transfer is lost with its feed, and those of the next feed are too late to tell.
func TestSlowLinkIsDetectedAlthoughTheFeedIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startShields()
		setTimelineLink := f.proxyTimeline(nearShields[0])
		edge := f.startRelay("edge", false, listUpstreams(relay.TierNear, nearShields[0]))
		time.Sleep(3 * time.Second)
		entry := f.appendEntries(1)[0]
		setTimelineLink(blocked)
		f.network.SetLink("edge", nearShields[0], feedtest.Link{ChunkDelay: 250 * time.Millisecond})
		edge.PrefetchSegment(entry, len(bitrates)-1)
		if time.Sleep(time.Second); edge.HasSlowFetches(time.Now()) {
			t.Fatal("HasSlowFetches is true while the timeline is stale, expected false")
		}
		setTimelineLink(feedtest.Link{})
		if time.Sleep(4 * time.Second); !edge.HasSlowFetches(time.Now()) {
			t.Error("HasSlowFetches is false after a transfer of over 3 s over a slow link, expected true")
		}
	})
}
