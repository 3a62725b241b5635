package admission

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// endedSessionCount verdicts are remembered at least, and twice as many at most. A forgotten ticket plays until its next verdict.
const endedSessionCount = 1 << 15

// minRequestGap separates a request from those that may have waited together with it.
const minRequestGap = time.Second

// sessionKey includes the subject, because a native viewer chooses its session ID.
type sessionKey struct {
	subject string
	id      wire.SessionID
}

// endedSessions holds the sessions that have exceeded their subject's limit, in two generations.
type endedSessions struct{ current, previous map[sessionKey]bool }

func (e *endedSessions) hasKey(key sessionKey) bool { return e.current[key] || e.previous[key] }

func (e *endedSessions) addKey(key sessionKey) {
	if e.current == nil || len(e.current) == endedSessionCount {
		e.current, e.previous = map[sessionKey]bool{}, e.current
	}
	e.current[key] = true
}

// activity is the interval in which a viewer has taken segments without a pause, on the edge's clock. The zero value is none.
type activity struct {
	startTime, endTime time.Duration
	// latestTime is when the edge last handled a request. It is after endTime if that request may have waited.
	latestTime time.Duration
}

// CheckRights returns why the holder of ticket must not play from address, or 0.
func (l *Ledger) CheckRights(now time.Time, ticket *auth.Ticket, address netip.Addr) wire.Denial {
	switch {
	case l.IsRevoked(ticket.Subject, now):
		return wire.DenialRevoked
	case !ticket.ClientPrefixes.AllowsAddress(address):
		return wire.DenialAddress
	case ticket.MaxSessions > 0 && l.HasVerdict(ticket.Subject, ticket.Session):
		return wire.DenialSessionLimit
	}
	return 0
}

// HasVerdict reports whether the session with id has exceeded the limit of subject.
func (l *Ledger) HasVerdict(subject string, id wire.SessionID) bool {
	if !l.hasEndedSessions.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.endedSessions.hasKey(sessionKey{subject, id})
}

// RenewSession gives s the end, the limit and the counted subject of ticket, unless that ends earlier: the token
// that keeps a session open also limits it. In either case, a revocation of the subject of ticket ends s too.
func (l *Ledger) RenewSession(s *Session, ticket *auth.Ticket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if ticket.Subject != s.Subject {
		s.renewalSubject = ticket.Subject
	}
	endTime := ticket.GetSessionEndTime()
	if endTime.Before(s.endTime) {
		return
	}
	if ticket.Subject != s.countedSubject {
		// Activity under the previous token must not overlap the sessions of this one.
		s.activityMutex.Lock()
		s.activity = activity{}
		s.activityMutex.Unlock()
	}
	s.endTime, s.maxSessions, s.countedSubject = endTime, int32(ticket.MaxSessions), ticket.Subject
}

// ListSubjects returns the distinct subjects whose revocation would end a session.
func (l *Ledger) ListSubjects() (subjects []string) {
	l.VisitSessions(func(s *Session) { subjects = append(subjects, s.Subject, s.renewalSubject) })
	slices.Sort(subjects)
	return slices.DeleteFunc(slices.Compact(subjects), func(subject string) bool { return subject == "" })
}

// RecordActivity notes that the viewer of s has taken a segment. A pause begins a new interval.
// A suspended edge or a partition may have delayed the request while its viewer began another session,
// so it extends the interval to at most sessioncount.MinOverlap after the previous one.
func (l *Ledger) RecordActivity(now time.Duration, s *Session, segmentDuration time.Duration) {
	s.activityMutex.Lock()
	defer s.activityMutex.Unlock()
	a := &s.activity
	switch gap := now - a.latestTime; {
	case *a == activity{} || gap > segmentDuration+sessioncount.MinOverlap:
		a.startTime, a.endTime = now, now
	case gap < minRequestGap:
		a.endTime += gap
	default:
		a.endTime = a.latestTime + min(gap, sessioncount.MinOverlap)
	}
	a.latestTime = now
}

func (s *Session) getActivity() activity {
	s.activityMutex.Lock()
	defer s.activityMutex.Unlock()
	return s.activity
}

// AppendSessionRecords appends a record, without its Edge, of each session that can count at now, which is wallTime on the wall clock.
func (l *Ledger) AppendSessionRecords(records []sessioncount.Record, now time.Duration, wallTime time.Time, includesUnlimited bool) []sessioncount.Record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.sessions {
		if s.maxSessions == 0 && !includesUnlimited {
			continue
		}
		if a := s.getActivity(); a.endTime-a.startTime > sessioncount.MinOverlap && now-a.latestTime < sessioncount.RecordLifetime {
			seniority := wallTime.Add(a.startTime - now + s.priorPlayTime).Sub(s.ticketTime)
			records = append(records, sessioncount.Record{
				Subject: s.countedSubject, Session: s.ID, Limit: s.maxSessions, Count: 1, StartTime: a.startTime, ActivityTime: a.endTime,
				Seniority: min(max(seniority, 0), sessioncount.MaxSeniority),
			})
		}
	}
	return records
}

// ApplyVerdicts ends the sessions that verdicts name, and denies their tickets from now on.
// It returns verdicts for the other edges that an evicted viewer would turn to.
func (l *Ledger) ApplyVerdicts(verdicts []sessioncount.Record) (forwarded []sessioncount.Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, verdict := range verdicts {
		l.endedSessions.addKey(sessionKey{strings.Clone(verdict.Subject), verdict.Session})
		l.hasEndedSessions.Store(true)
	}
	// Backwards, because an eviction moves the last session.
	for _, s := range slices.Backward(l.sessions) {
		if s.maxSessions > 0 && (l.endedSessions.hasKey(sessionKey{s.countedSubject, s.ID}) || l.endedSessions.hasKey(sessionKey{s.Subject, s.ID})) {
			l.evictSession(s, wire.DenialSessionLimit.GetRefusalReason())
			// The viewer presents its latest ticket.
			subject := cmp.Or(s.renewalSubject, s.Subject)
			l.endedSessions.addKey(sessionKey{subject, s.ID})
			for _, edge := range s.pathways {
				forwarded = append(forwarded, sessioncount.Record{Subject: subject, Session: s.ID, Edge: edge})
			}
		}
	}
	return forwarded
}
