package replica

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// maxUrgentFetchCount bounds the fetches that an upload or a reader waits for.
	maxUrgentFetchCount = 64
	// MaxRepairFetchCount bounds all other fetches. 16 segments of 0.8 MB in
	// flight give 180 MB/s over a 70 ms round trip, and leave the disk to live uploads.
	MaxRepairFetchCount = 16
	// After both peers have failed, the retry delay doubles from 100 ms to 6.4 s.
	fetchRetryTicks    = 4
	maxFetchRetryShift = 6
)

type fetchStage uint8

const (
	stageIdle fetchStage = iota
	stageQueued
	stageRunning
	stageRetrying
)

// fetchState is reset whenever its file stops being missing.
type fetchState struct {
	stage    fetchStage
	isUrgent bool
	// isUrgentSlot says which limit a running fetch counts against.
	isUrgentSlot bool
	// notFoundMask has the bit of each peer ID whose last answer was FetchNotFound.
	notFoundMask uint8
	// isPeerSkipped is set once one peer lacks the file while the other is suspended and absent.
	isPeerSkipped bool
	failureCount  uint8
	// sourceID is the peer to ask next, or the one that a running fetch asks.
	sourceID  uint64
	retryTick uint64
}

func (s *fetchState) countNotFound() int { return bits.OnesCount8(s.notFoundMask) }

// fetchQueues order the missing files. An element whose file is in another stage is stale, and is skipped.
type fetchQueues struct {
	// urgent is first in, first out. repairs is last in, first out, because viewers request recent segments.
	urgent, repairs, retries []*file

	urgentCount, repairCount int
	startedCount             int
	copies                   copyTimes
	// repairLimit is 0 until SetRepairLimit.
	repairLimit int
}

// SetRepairLimit sets the number of concurrent fetches that nobody waits for, from 1 to MaxRepairFetchCount. It starts none.
func (r *Replica) SetRepairLimit(count int) { r.files.repairLimit = count }

// CountRepairs returns the number of those fetches that are running.
func (r *Replica) CountRepairs() int { return r.files.repairCount }

// ExpediteFetch moves a missing segment that a reader waits for ahead of all
// repairs. It reports whether the segment is missing and a peer may have it.
func (r *Replica) ExpediteFetch(digest media.Digest) bool {
	f := r.files.byDigest[digest]
	if f == nil || !f.isMissing() || f.isLost() {
		return false
	}
	r.files.expediteFetch(digest, f.fetch.sourceID)
	r.processPendingWork()
	return true
}

// HandleFetchResult reports the end of a Host.FetchFile.
func (r *Replica) HandleFetchResult(digest media.Digest, result FetchResult) {
	f := r.files.byDigest[digest]
	r.files.copies.endCopy(f, r.tick, result)
	if f.fetch.isUrgentSlot {
		r.files.urgentCount--
	} else {
		r.files.repairCount--
	}
	r.files.updateFile(f, func(f *file) {
		f.fetch.stage = stageIdle
		f.isPresent = f.isPresent || result == FetchStored
		if f.isMissing() {
			r.recordFetchFailure(f, result)
		}
	})
	r.processPendingWork()
}

func (r *Replica) recordFetchFailure(f *file, result FetchResult) {
	state := &f.fetch
	other := r.getOtherPeer(state.sourceID)
	if result == FetchNotFound {
		state.notFoundMask |= 1 << state.sourceID
		// The log does not wait for a suspended peer's copy. The fetch is still repeated, and finds that copy when the peer returns.
		if !other.isReachable && other.id == r.getIgnoredID() {
			state.isPeerSkipped = true
		}
	}
	state.sourceID = other.id
	state.failureCount = min(state.failureCount+1, maxFetchRetryShift+2)
	if state.failureCount > 1 {
		state.stage, state.retryTick = stageRetrying, r.tick+fetchRetryTicks<<(state.failureCount-2)
		r.files.retries = append(r.files.retries, f)
	}
}

func (r *Replica) getOtherPeer(peerID uint64) *peer {
	if r.peers[0].id == peerID {
		return r.peers[1]
	}
	return r.peers[0]
}

func (r *Replica) startFetches() {
	if !r.hasReachablePeer() {
		return
	}
	queues := &r.files.fetchQueues
	for len(queues.urgent) > 0 && queues.urgentCount < maxUrgentFetchCount {
		next := queues.urgent[0]
		queues.urgent = queues.urgent[1:]
		r.startFetch(next, true)
	}
	for len(queues.repairs) > 0 && queues.repairCount < cmp.Or(queues.repairLimit, MaxRepairFetchCount) {
		next := queues.repairs[len(queues.repairs)-1]
		queues.repairs = queues.repairs[:len(queues.repairs)-1]
		r.startFetch(next, false)
	}
}

func (r *Replica) startFetch(f *file, isUrgentSlot bool) {
	if f.fetch.stage != stageQueued {
		return
	}
	r.files.startedCount++
	source := r.getPeer(f.fetch.sourceID)
	if source == nil {
		source = r.peers[r.files.startedCount%len(r.peers)]
	}
	if !source.isReachable {
		source = r.getOtherPeer(source.id)
	}
	if isUrgentSlot {
		r.files.urgentCount++
	} else {
		r.files.repairCount++
	}
	f.fetch.stage, f.fetch.isUrgent, f.fetch.isUrgentSlot, f.fetch.sourceID = stageRunning, isUrgentSlot, isUrgentSlot, source.id
	r.files.copies.beginCopy(f, r.tick)
	r.host.FetchFile(source.id, f.segment)
}

// updateFetchStage queues a file that has become missing, and dequeues one that no longer is.
func (t *fileTable) updateFetchStage(f *file) {
	switch {
	case f.fetch.stage == stageRunning:
	case !f.isMissing():
		f.fetch = fetchState{}
	case f.fetch.stage == stageIdle:
		t.queueFetch(f)
	}
}

func (t *fileTable) queueFetch(f *file) {
	f.fetch.stage = stageQueued
	if f.fetch.isUrgent {
		t.urgent = append(t.urgent, f)
	} else {
		t.repairs = append(t.repairs, f)
	}
}

func (t *fileTable) expediteFetch(digest media.Digest, sourceID uint64) {
	f := t.byDigest[digest]
	if !f.isMissing() {
		return
	}
	isQueuedAsUrgent := f.fetch.isUrgent && f.fetch.stage == stageQueued
	f.fetch.isUrgent = true
	if f.fetch.stage != stageRunning && !isQueuedAsUrgent {
		f.fetch.sourceID = sourceID
		t.queueFetch(f)
	}
}

func (t *fileTable) queueDueRetries() { t.queueRetries(t.tick) }

// queueAllRetries ends every retry delay, because a peer has returned.
func (t *fileTable) queueAllRetries() { t.queueRetries(t.tick + fetchRetryTicks<<maxFetchRetryShift) }

func (t *fileTable) queueRetries(dueTick uint64) {
	t.retries = slices.DeleteFunc(t.retries, func(f *file) bool {
		if f.fetch.stage == stageRetrying && f.fetch.retryTick <= dueTick {
			t.queueFetch(f)
		}
		return f.fetch.stage != stageRetrying
	})
}
