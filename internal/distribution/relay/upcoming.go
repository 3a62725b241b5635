package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// maxUpcomingCount bounds the connections and the memory of the upcoming fetches from one upstream.
	maxUpcomingCount = 64
	// upcomingLifetime ends an upcoming fetch that no request has claimed, and frees its segment.
	upcomingLifetime = feed.UpcomingTimeout + 5*time.Second
)

// upcomingFetch is a request that was sent before its segment was saved, which saves a round trip (journal/distant-origin.md).
type upcomingFetch struct {
	cancel context.CancelFunc
	// onProgress is nil until a request claims the fetch.
	onProgress atomic.Pointer[func(feed.Progress)]
	// segment and digest are set when done is closed. segment is nil after a failure.
	done    chan struct{}
	segment []byte
	digest  media.Digest
}

// upcomingFetches holds the unclaimed fetches from one upstream.
type upcomingFetches struct {
	mutex   sync.Mutex
	fetches map[feed.SegmentID]*upcomingFetch
}

// startUpcoming asks a distant upstream for the segment that follows fetched, unless that one's entry is already known.
// After a hedge that would be a second copy, which slows the first on a narrow link and so causes the next hedge.
// A parent is not asked: it forwards a segment while it arrives, and its own fetch overlaps the round trip.
func (r *Relay) startUpcoming(u *upstream, fetched feed.SegmentRequest) {
	if !r.options.FetchUpcoming || u.ClientLevel > 0 || fetched.Priority != Live || fetched.IsHedge || !u.isDistant() || u.prefersRanges.Load() {
		return
	}
	id := feed.SegmentID{Channel: fetched.Channel, Sequence: fetched.Sequence + 1, Index: fetched.Index}
	u.upcoming.mutex.Lock()
	defer u.upcoming.mutex.Unlock()
	if getLastSequence(r.ListRecent(id.Channel)) >= id.Sequence || u.upcoming.fetches[id] != nil || len(u.upcoming.fetches) >= maxUpcomingCount {
		return
	}
	ctx, cancel := context.WithTimeout(u.lifetime, upcomingLifetime)
	fetch := &upcomingFetch{cancel: cancel, done: make(chan struct{})}
	u.upcoming.fetches[id] = fetch
	go func() {
		// After an error the claimant sends an ordinary request, whose result decides on the upstream's health.
		fetch.segment, fetch.digest, _ = u.client.FetchUpcoming(ctx, id, fetched.Bitrate, fetch.reportProgress)
		close(fetch.done)
		<-ctx.Done()
		u.upcoming.removeFetch(id)
	}()
}

func (f *upcomingFetch) reportProgress(progress feed.Progress) {
	if onProgress := f.onProgress.Load(); onProgress != nil {
		(*onProgress)(progress)
	}
}

func (u *upcomingFetches) removeFetch(id feed.SegmentID) *upcomingFetch {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	defer delete(u.fetches, id)
	return u.fetches[id]
}

// claimSegment waits for the upcoming fetch of request. It returns nil if there is none, or if that does not yield request.Digest.
func (u *upcomingFetches) claimSegment(ctx context.Context, request feed.SegmentRequest, onProgress func(feed.Progress)) []byte {
	fetch := u.removeFetch(request.SegmentID)
	if fetch == nil {
		return nil
	}
	defer fetch.cancel()
	fetch.onProgress.Store(&onProgress)
	select {
	case <-fetch.done:
		if fetch.digest == request.Digest {
			return fetch.segment
		}
	case <-ctx.Done():
	}
	return nil
}
