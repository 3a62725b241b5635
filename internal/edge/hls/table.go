package hls

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// sessionKey has the fields of a ticket that steering keeps when it extends the ticket for a renewed token.
type sessionKey struct {
	id                wire.SessionID
	channel           string
	issuedAtUnixMilli int64
}

func newSessionKey(ticket *auth.Ticket) sessionKey {
	return sessionKey{ticket.Session, ticket.Channel, ticket.IssuedAt.UnixMilli()}
}

// sessionTable finds sessions by their tickets. The ledger's viewer limit bounds it,
// apart from evicted and idle sessions, which stay for the length of a live playlist.
type sessionTable struct {
	mutex         sync.RWMutex
	sessions      map[sessionKey]*session
	pausedReplays pausedReplayTable
	// refusalTimes has at most maxMoveCount elements.
	refusalTimes map[wire.SessionID]refusalPeriod
	// admissions has an element after a session was added or refused.
	admissions chan struct{}
	// clearTime is that of the latest closeAllSessions.
	clearTime time.Time
}

// findSession returns the admitted session of key, or nil, and marks it as active.
func (t *sessionTable) findSession(key sessionKey, now time.Time) *session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if s := t.sessions[key]; s != nil && s.recordRequest(now) {
		return s
	}
	return nil
}

// getSession returns the session of key, which can be idle or evicted, or nil.
func (t *sessionTable) getSession(key sessionKey) *session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.sessions[key]
}

// getMaxPlayhead returns replayClock.maxPlayhead of the session of key, also after its removal, or 0.
func (t *sessionTable) getMaxPlayhead(key sessionKey) time.Duration {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if s := t.sessions[key]; s != nil {
		return s.replayClock.getMaxPlayhead()
	}
	return t.pausedReplays.getMaxPlayhead(key)
}

// keepMaxPlayhead raises what a later session of key inherits to position.
func (t *sessionTable) keepMaxPlayhead(key sessionKey, position time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position > t.pausedReplays.getMaxPlayhead(key) {
		t.pausedReplays.setMaxPlayhead(key, position)
	}
}

// admitSession admits the evicted or idle session of key again, or else created. It returns
// nil if the edge is full. Concurrent requests with one ticket are admitted once.
func (t *sessionTable) admitSession(key sessionKey, created *session, newest *media.Entry, isReplay bool, now time.Time) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.sessions[key]
	if s == nil {
		s = created
		s.mayHaveJoined = s.ticket.IssuedAt.Before(t.clearTime)
		s.replayClock.raiseMaxPlayhead(t.pausedReplays.getMaxPlayhead(key))
	} else if s.recordRequest(now) {
		return s
	}
	s.renewAdmission(&created.ticket)
	select {
	case t.admissions <- struct{}{}:
	default:
	}
	if !s.openAdmission(now, newest, isReplay) {
		t.recordRefusal(key.id, now)
		return nil
	}
	t.sessions[key] = s
	delete(t.refusalTimes, key.id)
	return s
}

func (t *sessionTable) closeIdleSessions(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.sessions, func(key sessionKey, s *session) bool {
		if !s.closeIfIdle(now) {
			return false
		}
		if position := s.replayClock.getMaxPlayhead(); position != 0 {
			t.pausedReplays.setMaxPlayhead(key, position)
		}
		return true
	})
}

// releaseSession frees the slot of the session of key, unless one of its requests is being answered.
func (t *sessionTable) releaseSession(key sessionKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.sessions[key]; s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !s.isIdle && s.activeRequestCount == 0 {
			s.closeAdmission()
		}
	}
}

func (t *sessionTable) closeAllSessions() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sessions {
		s.mutex.Lock()
		if !s.isIdle {
			s.closeAdmission()
		}
		s.mutex.Unlock()
	}
	clear(t.sessions)
	t.clearTime = time.Now()
}

func (t *sessionTable) isEmpty() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.sessions) == 0 && len(t.refusalTimes) == 0
}

func (t *sessionTable) listSessions() []*session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]*session, 0, len(t.sessions)), maps.Values(t.sessions))
}

// IsAdmitted reports whether ticketText has a session that was not evicted. It does not keep the session alive.
func (h *Handler) IsAdmitted(ticketText string) bool {
	ticket, err := h.openTicket(ticketText)
	if err != nil {
		return false
	}
	s := h.sessions.getSession(newSessionKey(&ticket))
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.admission.GetEviction() == 0
}

// CloseSessions ends the sessions of an edge that has stopped serving, so that each has a record.
func (h *Handler) CloseSessions() {
	h.options.Ledger.Evict(1, wire.RefusalUnavailable)
	h.sessions.closeAllSessions()
}
