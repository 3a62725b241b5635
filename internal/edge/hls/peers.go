package hls

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// StatusPath is the versioned path at which an edge serves its Status to other edges, as JSON.
const StatusPath = "/v1/hls-status"

const (
	// An edge asks another for its Status once per peerPollInterval, however many viewers depend on the answer.
	peerPollInterval = 400 * time.Millisecond
	peerPollTimeout  = 750 * time.Millisecond
	// peerIdleTimeout ends the polls of an edge that no viewer has named.
	peerIdleTimeout = 10 * time.Second
	// maxMoveCount bounds Status.Arrivals and Moves. The sessions are listed in random order, so the other moves follow in later polls.
	maxMoveCount = 4096
	// arrivalLifetime after its join, a viewer has left the start pathway, and its arrival on the primary edge has been checked.
	arrivalLifetime = 12 * time.Second
	// fullLoadFraction of its limits is how full an edge may be to take over a viewer without asking steering.
	fullLoadFraction = 0.9
	// maxUnconfirmedCount polls in a row may end with ErrUnconfirmedSilence before the peer counts as silent.
	maxUnconfirmedCount = 2
	// All failed edges together are polled once per recheckInterval, so up to two are polled as often as working ones.
	recheckInterval = peerPollInterval / 2
	// A failure moves no viewer once it is failureLifetime old, because the edge may have returned. It is polled first.
	// The players of a failed edge are all back within refusedTTL. See journal/dead-peer-polling.md.
	failureLifetime = refusedTTL + time.Second
)

// ErrUnconfirmedSilence is the error of Edge.FetchStatus if no other edge has answered either, so that this edge's own link may have failed.
var ErrUnconfirmedSilence = errors.New("neither the edge nor a witness has answered")

// Status tells the edges that serve steering manifests which of this edge's viewers should move.
type Status struct {
	// Reason applies to all viewers, unless it is wire.ReasonJoin.
	Reason wire.JoinReason         `json:"reason,omitempty"`
	Moves  map[wire.SessionID]Move `json:"moves,omitempty"`
	IsFull bool                    `json:"full,omitempty"`
	// FreeSlotCount and FreeFloor, in bits per second, are the room for pinned players.
	FreeSlotCount int     `json:"free_slots,omitempty"`
	FreeFloor     float64 `json:"free_floor,omitempty"`
	// Arrivals holds the sessions that joined within arrivalLifetime, in ascending order. It is nil if they are unknown or too many.
	Arrivals []wire.SessionID `json:"arrivals,omitzero"`
	// ArrivalsSince is the exclusive lower bound of Ticket.IssuedAt in Arrivals, in Unix milliseconds. It follows this edge's
	// wall clock, which can differ from the reader's.
	ArrivalsSince int64 `json:"arrivals_since,omitempty"`
	// HasManyManifests is set while the edge holds as many manifest requests as it has viewer slots.
	HasManyManifests bool `json:"many_manifests,omitempty"`
	// HasInvalidCertificate is set while players that verify viewer.crt cannot connect.
	HasInvalidCertificate bool `json:"invalid_certificate,omitempty"`
	// HasServiceAddress is set if other edges take over this one's viewers when it fails.
	HasServiceAddress bool `json:"service_address,omitempty"`
}

// Move is the reason for one viewer's move, and the bitrate that it plays.
type Move struct {
	Reason  wire.JoinReason `json:"reason"`
	Bitrate int64           `json:"bitrate,omitempty"`
}

func (s *Status) findMove(id wire.SessionID) (Move, bool) {
	if s.Reason != wire.ReasonJoin {
		return Move{Reason: s.Reason}, true
	}
	move, isFound := s.Moves[id]
	return move, isFound
}

// canServe reports whether the edge works, and has neither lost nor refused the session with id.
func (s *Status) canServe(id wire.SessionID) bool {
	move, shouldMove := s.findMove(id)
	return !shouldMove || move.Reason == wire.ReasonRebalance
}

func (s *Status) lacksArrival(ticket *auth.Ticket) bool {
	_, isFound := slices.BinarySearch(s.Arrivals, ticket.Session)
	return s.Arrivals != nil && !isFound && ticket.IssuedAt.UnixMilli() > s.ArrivalsSince
}

// GetStatus returns the answer for StatusPath. The caller must not modify it.
func (h *Handler) GetStatus() Status {
	if h.options.Edge.ShouldViewersMove() {
		return Status{Reason: wire.ReasonLeave}
	}
	status, load := *h.sessionStatus.Load(), h.options.Ledger.GetLoad()
	status.HasManyManifests = h.manifestCount.Load() >= int64(load.MaxViewers)
	status.IsFull = max(float64(load.ViewerCount)/float64(load.MaxViewers), load.Floor/load.FloorCapacity) >= fullLoadFraction
	status.FreeSlotCount, status.FreeFloor = load.MaxViewers-load.ViewerCount, maxPinnedFloorFraction*load.FloorCapacity-load.Floor
	return status
}

func (h *Handler) updateSessionStatus(now time.Time) {
	status := &Status{Moves: map[wire.SessionID]Move{}, Arrivals: []wire.SessionID{}, ArrivalsSince: now.Add(-arrivalLifetime).UnixMilli()}
	sessions := h.sessions.listSessions()
	isSilenceShared := detectSharedSilence(now, sessions)
	for _, s := range sessions {
		if move, shouldMove := s.findMove(now, isSilenceShared); shouldMove && len(status.Moves) < maxMoveCount {
			status.Moves[s.ticket.Session] = move
		}
		if s.ticket.IssuedAt.UnixMilli() > status.ArrivalsSince {
			status.Arrivals = append(status.Arrivals, s.ticket.Session)
		}
	}
	for _, id := range h.sessions.listRefusals(now) {
		if _, isListed := status.Moves[id]; !isListed && len(status.Moves) < maxMoveCount {
			status.Moves[id] = Move{Reason: wire.ReasonLeave}
		}
	}
	if slices.Sort(status.Arrivals); len(status.Arrivals) > maxMoveCount {
		status.Arrivals = nil
	}
	h.sessionStatus.Store(status)
}

// peerTable follows the Status of the edges that this edge's steering manifests name.
// The deployment bounds it, because tickets and routes are authenticated.
type peerTable struct {
	// fetchStatus returns an error if the edge does not answer.
	fetchStatus func(ctx context.Context, id wire.EdgeID) (Status, error)
	// lifetime ends the polls.
	lifetime context.Context

	mutex sync.Mutex
	peers map[wire.EdgeID]*peer
	// recheckSlot is held for recheckInterval from the start of each poll of a failed edge. It is nil until the first.
	recheckSlot chan struct{}
}

// polledStatus is the result of a poll. pollTime is its start, rounded down to a multiple of peerPollInterval.
type polledStatus struct {
	Status
	pollTime time.Time
}

// getSilenceTime returns the time after which an edge must have answered to replace this one. It is zero unless this one is silent.
func (s *polledStatus) getSilenceTime() time.Time {
	if s.Reason == wire.ReasonFailover {
		return s.pollTime
	}
	return time.Time{}
}

// isFailedOrAfter reports whether s, which may be nil, is a failure or from a poll that began after pollTime.
func (s *polledStatus) isFailedOrAfter(pollTime time.Time) bool {
	return s != nil && (s.pollTime.After(pollTime) || s.Reason == wire.ReasonFailover)
}

type peer struct {
	// status is nil until the first poll ends. changed is closed and replaced after each poll.
	status      *polledStatus
	changed     chan struct{}
	lastUseTime time.Time
	// statusTime is the end of the last poll. A value in pollRequests starts the next one of a failed edge without recheckSlot.
	statusTime   time.Time
	pollRequests chan struct{}
	waiters      []*statusWaiter
}

// statusWaiter is a call of waitForRelevantStatus.
type statusWaiter struct {
	// isRelevant is nil once the call has been cancelled.
	isRelevant func(*polledStatus) bool
	statuses   chan *polledStatus
}

// watchPeer returns the latest status of the edge with id, or nil, and a channel that is closed when there is another.
func (t *peerTable) watchPeer(id wire.EdgeID) (*polledStatus, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.usePeer(id)
	return p.status, p.changed
}

// usePeer starts or continues the polls of the edge with id. The caller holds t.mutex.
func (t *peerTable) usePeer(id wire.EdgeID) *peer {
	p := t.peers[id]
	if p == nil {
		p = &peer{changed: make(chan struct{}), pollRequests: make(chan struct{}, 1)}
		t.peers[id] = p
		go t.pollPeer(id, p)
	}
	p.lastUseTime = time.Now()
	return p
}

// waitForCurrentStatus is waitForStatus for a decision that a past failure would make wrong: it repeats a poll that failed over failureLifetime ago.
func (t *peerTable) waitForCurrentStatus(ctx context.Context, id wire.EdgeID) *polledStatus {
	if changed := t.requestPoll(id); changed != nil {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return t.waitForStatus(ctx, id, time.Time{})
}

// requestPoll returns nil unless the failure of the edge with id is outdated, and otherwise a channel that the next poll closes.
func (t *peerTable) requestPoll(id wire.EdgeID) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	if p == nil || p.status == nil || p.status.Reason != wire.ReasonFailover || time.Since(p.statusTime) < failureLifetime {
		return nil
	}
	if p.lastUseTime = time.Now(); len(p.pollRequests) == 0 {
		p.pollRequests <- struct{}{}
	}
	return p.changed
}

// waitForRecheck returns when the failed edge of p may be polled again. Waiters get recheckSlot in their order of arrival.
func (t *peerTable) waitForRecheck(p *peer) {
	t.mutex.Lock()
	if t.recheckSlot == nil {
		t.recheckSlot = make(chan struct{}, 1)
	}
	slot := t.recheckSlot
	t.mutex.Unlock()
	select {
	case slot <- struct{}{}:
		time.AfterFunc(recheckInterval, func() { <-slot })
	case <-p.pollRequests:
	case <-t.lifetime.Done():
	}
}

// waitForStatus waits for a poll that began after pollTime, unless the latest one has failed. The status is empty if ctx ends before.
func (t *peerTable) waitForStatus(ctx context.Context, id wire.EdgeID, pollTime time.Time) *polledStatus {
	for {
		status, changed := t.watchPeer(id)
		if status.isFailedOrAfter(pollTime) {
			return status
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return &polledStatus{}
		}
	}
}

// waitForRelevantStatus is waitForStatus, but it may skip polls for which isRelevant is false. That runs under t.mutex.
func (t *peerTable) waitForRelevantStatus(ctx context.Context, id wire.EdgeID, pollTime time.Time, isRelevant func(*polledStatus) bool) *polledStatus {
	t.mutex.Lock()
	p := t.usePeer(id)
	if status := p.status; status.isFailedOrAfter(pollTime) {
		t.mutex.Unlock()
		return status
	}
	waiter := &statusWaiter{isRelevant, make(chan *polledStatus, 1)}
	p.waiters = append(p.waiters, waiter)
	t.mutex.Unlock()
	select {
	case status := <-waiter.statuses:
		return status
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		waiter.isRelevant = nil
		return &polledStatus{}
	}
}

// wakeWaiters passes p.status to the waiters for which it is relevant, and drops the cancelled ones. The caller holds the table's mutex.
func (p *peer) wakeWaiters() {
	if len(p.waiters) > 0 {
		p.lastUseTime = time.Now()
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter *statusWaiter) bool {
		if waiter.isRelevant != nil && !waiter.isRelevant(p.status) {
			return false
		}
		waiter.statuses <- p.status
		return true
	})
}

func (t *peerTable) pollPeer(id wire.EdgeID, p *peer) {
	var previous Status
	unconfirmedCount := 0
	// The first poll also opens a connection.
	for timeout := 2 * peerPollTimeout; ; timeout = peerPollTimeout {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.lifetime, timeout)
		status, err := t.fetchStatus(ctx, id)
		cancel()
		if err != nil && time.Since(startTime) > timeout+peerPollTimeout {
			// This process was suspended, which says nothing of the peer.
			continue
		}
		if errors.Is(err, ErrUnconfirmedSilence) && unconfirmedCount < maxUnconfirmedCount {
			status = Status{Reason: previous.Reason, IsFull: previous.IsFull}
			unconfirmedCount++
		} else if unconfirmedCount = 0; err != nil {
			status = Status{Reason: wire.ReasonFailover}
		}
		previous = status
		pollTime := startTime.Add(startTime.Truncate(peerPollInterval).Sub(startTime))
		if !t.storeStatus(id, p, &polledStatus{status, pollTime}) {
			return
		}
		// All polls begin together, so that the edges of a silent region time out together.
		if wait.SleepUntil(t.lifetime, pollTime.Add(peerPollInterval)) != nil {
			return
		}
		if status.Reason == wire.ReasonFailover {
			t.waitForRecheck(p)
		}
	}
}

// storeStatus returns false if p is no longer used.
func (t *peerTable) storeStatus(id wire.EdgeID, p *peer, status *polledStatus) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(p.changed)
	p.status, p.statusTime, p.changed = status, time.Now(), make(chan struct{})
	if len(p.pollRequests) > 0 {
		<-p.pollRequests
	}
	if p.wakeWaiters(); time.Since(p.lastUseTime) > peerIdleTimeout {
		delete(t.peers, id)
		return false
	}
	return true
}
