package relay

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/background"
	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// Priorities of GetSegment.
const (
	Live   = feed.Live
	Replay = feed.Replay
)

// maintenanceInterval is the period of health checks of suspect upstreams, and of freeing expired values.
const maintenanceInterval = time.Second

// Options configures a Relay.
type Options struct {
	// Name is this node's name. It spreads the nodes of one tier over their upstreams.
	Name      string
	Upstreams []Upstream
	// FollowsAll opens a feed from every replica or parent region instead of two upstreams.
	// The earliest copy of each entry wins, and a failure delays nothing.
	FollowsAll bool
	// FetchUpcoming requests the next segment of each fetched rendition from a distant upstream before it is saved.
	FetchUpcoming bool
	// FindPeerURL, if not nil, lets shields refer this node and the other edges of its region
	// to each other. It returns the Upstream.URL of such an edge, or "" for an unknown name.
	FindPeerURL func(name string) string
	Cache       config.CacheSettings
	HTTPClient  *http.Client
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Relay is safe for concurrent use. It implements feed.Source.
type Relay struct {
	options    Options
	window     *feed.Window
	upstreams  atomic.Pointer[[]*upstream]
	metrics    *metrics
	levelGuard feed.LevelGuard
	// abandonment ends the streams from the parents.
	abandonment wait.Signal

	// lifetime ends shared loads when Run returns.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// applyMutex orders updates from several streams and their callbacks, and guards this group.
	applyMutex  sync.Mutex
	subscribers []func(*media.Entry)
	onReset     func()
	// earlierTimelineIDs is only appended to, because replies share it.
	earlierTimelineIDs []uint64

	liveSegments   *cache.Cache[media.Digest, []byte]
	replaySegments *cache.Cache[media.Digest, []byte]
	lookups        *cache.Cache[lookupKey, []*media.Entry]
	transfers      *cache.Cache[media.Digest, *transfer]
	referrals      referrals
	lookupLimiter  *feed.ReplayLimiter
	// replayLimiter has as many slots as replayLimit allows. replayTransferCount also counts hedges.
	replayLimiter       *feed.ReplayLimiter
	replayLimit         *background.Limit
	replayTransferCount atomic.Int32
	// receivingReplaySurplus is the number of those transfers whose bytes are arriving, minus those whose upstream says that it waits.
	receivingReplaySurplus atomic.Int32
	// lowestWaiterCount replays of a lowest rendition wait for a slot.
	lowestWaiterCount atomic.Int32
	replayCeiling     bitrateCeiling
	// hedgeBudget is shared by live fetches and lookups. Replay has its own, so that it cannot use up theirs.
	hedgeBudget, replayHedgeBudget *rate.Limiter
	// overdueLiveCount is the number of live fetches that have run for livePolicy.slowTimeout.
	overdueLiveCount atomic.Int32
	// stallTime is that of the latest recordStalledFetch that counted or of the latest starved replay, or nil.
	stallTime atomic.Pointer[time.Time]
}

// New returns a Relay that is empty until Run has connected it.
func New(options Options) *Relay {
	settings := options.Cache
	r := &Relay{
		options:           options,
		window:            feed.NewWindow(),
		liveSegments:      newSegmentCache(int64(settings.LiveSize), settings.LiveLifetime, settings.MergeMisses),
		replaySegments:    newSegmentCache(int64(settings.ReplaySize), settings.ReplayLifetime, settings.MergeMisses),
		lookups:           newLookupCache(),
		transfers:         newTransferCache(),
		referrals:         referrals{abandonedTimes: make(map[string]time.Time)},
		hedgeBudget:       rate.NewLimiter(hedgeRate, hedgeBurst),
		replayHedgeBudget: rate.NewLimiter(hedgeRate, hedgeBurst),
		replayLimiter:     feed.NewReplayLimiter(settings.MaxReplayFetches),
		replayLimit:       background.NewLimit(settings.MaxReplayFetches),
		lookupLimiter:     feed.NewReplayLimiter(maxConcurrentLookups),
	}
	r.lifetime, r.endLifetime = context.WithCancel(context.Background())
	r.replayLimiter.SetSlotCount(r.replayLimit.GetCount())
	r.metrics = newMetrics(r)
	r.SetUpstreams(options.Upstreams)
	return r
}

// Run follows the timeline until ctx is done, and then fails the fetches in progress.
func (r *Relay) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	defer r.endLifetime()
	for _, follower := range r.createFollowers() {
		group.Go(func() { follower.followTimeline(ctx) })
	}
	if r.options.FollowsAll {
		group.Go(func() { r.watchParents(ctx) })
	}
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		for _, upstream := range r.getUpstreams() {
			if upstream.needsHealthCheck(time.Now()) {
				upstream.startHealthCheck()
			}
		}
		r.probeSlowUpstreams(ctx, &group)
		r.liveSegments.RemoveExpired()
		r.replaySegments.RemoveExpired()
		r.lookups.RemoveExpired()
		r.transfers.RemoveExpired()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// Subscribe calls onEntry for every later entry and revision, one call at a
// time and in sequence order within a channel. That includes the entries that a
// new or interrupted Relay catches up on. onEntry must not block.
func (r *Relay) Subscribe(onEntry func(*media.Entry)) {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	r.subscribers = append(r.subscribers, onEntry)
}

// SetResetHandler calls onReset when another timeline replaces the mirrored one, which follows
// a wipe of all replicas, or a loss of entries whose numbers the origin has used again.
// It precedes the new timeline's entries, and must not block.
func (r *Relay) SetResetHandler(onReset func()) {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	r.onReset = onReset
}

// GetWindow returns the mirror of the timeline.
func (r *Relay) GetWindow() *feed.Window { return r.window }

// GetStatus returns the timeline position and the time of its last confirmation by a quorum.
func (r *Relay) GetStatus() feed.Status { return r.window.GetStatus() }

// ListRecent returns an immutable snapshot of the newest entries of channel in
// ascending order, or nil if this node knows of none. It does not block.
func (r *Relay) ListRecent(channel string) []*media.Entry { return r.window.ListRecent(channel) }

// GetSavedTime returns the local monotonic time at which the origin saved entry,
// plus the network delay since. For an entry that ListRecent no longer returns,
// it is the origin's wall clock.
func (r *Relay) GetSavedTime(entry *media.Entry) time.Time {
	if record, ok := r.window.FindRecord(entry.Channel, entry.Sequence); ok {
		return record.SavedTime
	}
	return entry.SavedAt
}
