package hls

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// sessionTable finds sessions by the text of their tickets. The ledger's viewer limit bounds it,
// apart from evicted and idle sessions, which stay for the length of a live playlist.
type sessionTable struct {
	mutex    sync.RWMutex
	sessions map[string]*session
	// admissions has an element after a session was added.
	admissions chan struct{}
}

// findSession returns the admitted session of ticketText, or nil, and marks it as active.
func (t *sessionTable) findSession(ticketText string, now time.Time) *session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if s := t.sessions[ticketText]; s != nil && s.recordRequest(now) {
		return s
	}
	return nil
}

// admitSession admits the evicted or idle session of ticketText again, or else created. It returns
// nil if the edge is full. Concurrent requests with one ticket are admitted once.
func (t *sessionTable) admitSession(ticketText string, created *session, newest *media.Entry, isReplay bool, now time.Time) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.sessions[ticketText]
	if s == nil {
		s = created
	} else if s.recordRequest(now) {
		return s
	}
	if !s.openAdmission(now, newest, isReplay) {
		return nil
	}
	t.sessions[ticketText] = s
	select {
	case t.admissions <- struct{}{}:
	default:
	}
	return s
}

func (t *sessionTable) closeIdleSessions(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.sessions, func(_ string, s *session) bool { return s.closeIfIdle(now) })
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
}

func (t *sessionTable) isEmpty() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.sessions) == 0
}

func (t *sessionTable) listSessions() []*session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]*session, 0, len(t.sessions)), maps.Values(t.sessions))
}

// IsAdmitted reports whether ticketText has a session that was not evicted. It does not keep the session alive.
func (h *Handler) IsAdmitted(ticketText string) bool {
	t := &h.sessions
	t.mutex.RLock()
	s := t.sessions[ticketText]
	t.mutex.RUnlock()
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
