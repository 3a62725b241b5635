package revocation

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// retryInterval separates the requests to an upstream that fails, and the checks for other upstreams.
const retryInterval = time.Second

// minCheckInterval applies at the start, when the node admits viewers and its first upstream is about to answer.
const minCheckInterval = 10 * time.Millisecond

// Follower merges the lists of its upstreams into List. It long-polls each for its recent records, so that neither
// a hung upstream nor a backlog delays a single revocation. It copies a backlog from one upstream at a time.
type Follower struct {
	List
	// ListSubjects, if it is set before Run, returns the subjects whose records must not wait for a backlog.
	ListSubjects func() []string
	client       *http.Client
	logger       *slog.Logger
	// listURLs returns the scheme and address of each current upstream.
	listURLs func() []string
	// answered is notified by each answer to a long poll.
	answered wait.Signal
	// backlogSource is the latest result of findBacklog.
	backlogSource atomic.Pointer[upstream]

	// mutex guards upstreams and their fields.
	mutex     sync.Mutex
	upstreams []*upstream
}

type upstream struct {
	url         string
	stopPolling context.CancelFunc
	// state is from the last answer to a long poll. It is nil before the first, and once the pages have overtaken it.
	state *State
	// cursor follows the records that List has merged.
	cursor    Cursor
	retryTime time.Time
	// hasCaughtUp is set once List has held every record of a state.
	hasCaughtUp bool
}

// NewFollower returns the Follower of a node, and adds it to the node's status and metrics. Run must be called.
func NewFollower(env *node.Environment, listURLs func() []string) *Follower {
	f := &Follower{client: env.HTTPClient, logger: env.Logger, listURLs: listURLs}
	f.hasFingerprints = env.Role == pki.RoleEdge || env.Role == pki.RoleSteering
	env.SetRevocationSource(func() node.RevocationStatus {
		state := f.GetState()
		f.List.mutex.Lock()
		defer f.List.mutex.Unlock()
		return node.RevocationStatus{Version: state.Version, RecordCount: state.RecordCount, ChangeAge: min(time.Since(f.changeTime), pruneInterval)}
	})
	env.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "spillway_revocation_records", Help: "Subjects in this node's revocation list, including undone and recently expired ones."},
		func() float64 { return float64(f.GetState().RecordCount) }))
	return f
}

// Run follows the upstreams and drops expired records, until ctx is cancelled.
func (f *Follower) Run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	startTime, lookupTime := time.Now(), time.Time{}
	for previousCutoff := int64(0); ctx.Err() == nil; {
		answered, now := f.answered.Watch(), time.Now()
		_ = f.Merge(nil, now) // Without records it only compacts, and cannot fail.
		// While the clock was ahead, this node has dropped records that are valid again.
		cutoff := computeRetentionCutoff(now)
		f.updateUpstreams(ctx, &polls, cutoff < previousCutoff)
		previousCutoff = cutoff
		source := f.findBacklog(now)
		if f.backlogSource.Store(source); source != nil {
			if f.ListSubjects != nil && !now.Before(lookupTime) {
				f.lookUpSubjects(ctx, source.url)
				lookupTime = time.Now().Add(lookupInterval)
			}
			f.copyPage(ctx, source)
			continue
		}
		select {
		case <-answered:
		case <-time.After(min(now.Sub(startTime)/4+minCheckInterval, retryInterval)):
		case <-ctx.Done():
		}
	}
}

// HasCaughtUp reports whether List has once held every record of one of the upstreams at urls.
func (f *Follower) HasCaughtUp(urls []string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.upstreams, func(u *upstream) bool { return u.hasCaughtUp && slices.Contains(urls, u.url) })
}

func (f *Follower) updateUpstreams(ctx context.Context, polls *sync.WaitGroup, mustRestart bool) {
	urls := f.listURLs()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.upstreams = slices.DeleteFunc(f.upstreams, func(u *upstream) bool {
		isRemoved := mustRestart || !slices.Contains(urls, u.url)
		if isRemoved {
			u.stopPolling()
		}
		return isRemoved
	})
	for _, url := range urls {
		if !slices.ContainsFunc(f.upstreams, func(u *upstream) bool { return u.url == url }) {
			pollContext, cancel := context.WithCancel(ctx)
			added := &upstream{url: url, stopPolling: cancel}
			f.upstreams = append(f.upstreams, added)
			polls.Go(func() { f.pollUpstream(pollContext, added) })
		}
	}
}

func (f *Follower) pollUpstream(ctx context.Context, u *upstream) {
	for query := ""; ctx.Err() == nil; {
		state := &State{}
		if err := f.fetchRecords(ctx, f.client, u.url+recentPath+query, state); err != nil {
			f.logger.Debug("revocations are unavailable", "upstream", u.url, "error", err)
			query, _ = "", wait.Sleep(ctx, retryInterval)
			continue
		}
		query = fmt.Sprintf("?digest=%d", state.Digest)
		f.mutex.Lock()
		u.state = state
		f.mutex.Unlock()
		f.answered.Notify()
	}
}

// findBacklog returns the upstream with unread records that has failed least recently, or nil.
func (f *Follower) findBacklog(now time.Time) (source *upstream) {
	digest := f.GetState().Digest
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, u := range f.upstreams {
		switch {
		case u.state == nil:
		case u.cursor.LogID == u.state.End.LogID && u.cursor.Offset >= u.state.End.Offset:
			u.hasCaughtUp = true
		case u.state.Digest == digest:
			u.cursor, u.hasCaughtUp = u.state.End, true
		case !now.Before(u.retryTime) && (source == nil || u.retryTime.Before(source.retryTime)):
			source = u
		}
	}
	return source
}

func (f *Follower) copyPage(ctx context.Context, u *upstream) {
	startTime := time.Now()
	next, err := f.fetchPage(ctx, f.client, u.url, u.cursor)
	f.mutex.Lock()
	switch {
	case err != nil:
		u.retryTime = time.Now().Add(retryInterval)
	case next == u.cursor:
		u.state = nil
	default:
		u.cursor = next
	}
	f.mutex.Unlock()
	if err == nil {
		_ = wait.Sleep(ctx, time.Since(startTime)) // A backlog takes at most half of the link's time, and of one core's.
	} else if ctx.Err() == nil {
		f.logger.Warn("cannot copy revocations", "upstream", u.url, "error", err)
	}
}
