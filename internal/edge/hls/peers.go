package hls

import (
	"context"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// StatusPath is the versioned path at which an edge serves its Status to other edges, as JSON.
const StatusPath = "/v1/hls-status"

const (
	// An edge asks another for its Status once per peerPollInterval, however many viewers depend on the answer.
	peerPollInterval = 400 * time.Millisecond
	peerPollTimeout  = 750 * time.Millisecond
	// peerIdleTimeout ends the polls of an edge that no viewer has named.
	peerIdleTimeout = 10 * time.Second
	maxPeerCount    = 4096
	// maxMoveCount bounds Status.Moves. The sessions are listed in random order, so the others follow in later polls.
	maxMoveCount = 4096
)

// Status tells the edges that serve steering manifests which of this edge's viewers should move.
type Status struct {
	// Reason applies to all viewers, unless it is wire.ReasonJoin.
	Reason wire.JoinReason         `json:"reason,omitempty"`
	Moves  map[wire.SessionID]Move `json:"moves,omitempty"`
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

// GetStatus returns the answer for StatusPath. The caller must not modify it.
func (h *Handler) GetStatus() Status {
	if h.options.Edge.ShouldViewersMove() {
		return Status{Reason: wire.ReasonLeave}
	}
	return Status{Moves: *h.moves.Load()}
}

func (h *Handler) collectMoves(now time.Time) {
	moves := map[wire.SessionID]Move{}
	for _, s := range h.sessions.listSessions() {
		if move, shouldMove := s.findMove(now); shouldMove && len(moves) < maxMoveCount {
			moves[s.ticket.Session] = move
		}
	}
	h.moves.Store(&moves)
}

// peerTable follows the Status of the edges that this edge's steering manifests name.
type peerTable struct {
	// fetchStatus returns an error if the edge does not answer.
	fetchStatus func(ctx context.Context, id wire.EdgeID) (Status, error)
	// isLeaving reports the state of this edge, which the waiting requests must notice too.
	isLeaving func() bool

	mutex sync.Mutex
	peers map[wire.EdgeID]*peer
}

type peer struct {
	// status is nil until the first poll ends. changed is closed and replaced after a poll that may move a viewer.
	status      *Status
	changed     chan struct{}
	lastUseTime time.Time
}

// watchPeer returns the latest Status of the edge with id, or nil, and a channel that is closed when it should be read again.
// The polls end with ctx, which must outlive the request.
func (t *peerTable) watchPeer(ctx context.Context, id wire.EdgeID) (*Status, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	if p == nil {
		if len(t.peers) >= maxPeerCount {
			return &Status{}, nil
		}
		p = &peer{changed: make(chan struct{})}
		t.peers[id] = p
		go t.pollPeer(ctx, id, p)
	}
	p.lastUseTime = time.Now()
	return p.status, p.changed
}

func (t *peerTable) pollPeer(ctx context.Context, id wire.EdgeID, p *peer) {
	ticker := time.NewTicker(peerPollInterval)
	defer ticker.Stop()
	for {
		startTime := time.Now()
		pollContext, cancel := context.WithTimeout(ctx, peerPollTimeout)
		status, err := t.fetchStatus(pollContext, id)
		cancel()
		if err != nil && time.Since(startTime) > 2*peerPollTimeout {
			// This process was suspended, which says nothing of the peer.
			continue
		} else if err != nil {
			status = Status{Reason: wire.ReasonFailover}
		}
		if !t.storeStatus(id, p, &status) {
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// storeStatus returns false if p is no longer used.
func (t *peerTable) storeStatus(id wire.EdgeID, p *peer, status *Status) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.status == nil || status.Reason != wire.ReasonJoin || len(status.Moves) > 0 || t.isLeaving() {
		close(p.changed)
		p.changed = make(chan struct{})
	}
	p.status = status
	if time.Since(p.lastUseTime) > peerIdleTimeout {
		delete(t.peers, id)
		return false
	}
	return true
}
