package admission

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/owners"
)

// Transport is the protocol by which a session receives media.
type Transport uint8

// A tunnelled or WebTransport viewer counts as TransportUDP, whose datagrams it carries.
const (
	TransportUDP Transport = iota
	TransportHLS
	transportCount
)

const (
	// protectedSessionCount is how many sessions a subject keeps on a full edge: one household's screens.
	protectedSessionCount = 4
	// protectedAnonymousFraction of the sessions is what a token without a subject keeps. A backend
	// mints such tokens alike for all viewers of one second, and those must not displace each other.
	protectedAnonymousFraction = 0.125
	// joinMoveHold lets the edge measure a new viewer's demand before it may ask the viewer to move.
	joinMoveHold = 4 * time.Second
	// RebalanceMoveHold keeps two rebalancing moves of a viewer 30 s apart, allowing for the attach and for clock error.
	RebalanceMoveHold = 33 * time.Second
	// BusyLinkFraction is the share of a link above which a rendition would not survive the cold estimates of a new edge.
	BusyLinkFraction = 0.6
	// rebalanceMargin of the capacity absorbs the error in a rebalanced viewer's demand, and the joins that follow it.
	rebalanceMargin = 0.02
)

// Viewer is what a ticket says of a session's viewer, and its transport.
type Viewer struct {
	ID         wire.SessionID
	Subject    string
	Network    uint32
	Prefix     netip.Prefix
	HomeRegion wire.RegionID
	// EarliestMoveTime is when the viewer may first be asked to move for a better edge.
	EarliestMoveTime time.Time
	// IsRebalanced is set if the viewer has a working edge, which it leaves only for its whole demand.
	IsRebalanced bool
	Transport    Transport
	// ticketTime ranks the viewer for eviction. The time of admission would not, because an HLS player starts at steering.
	ticketTime time.Time
	// endTime is when the session ends. RenewSession changes it, maxSessions, countedSubject and renewalSubject.
	endTime     time.Time
	maxSessions int32
	// countedSubject is that of the token that has set maxSessions.
	countedSubject string
	// priorPlayTime is that of the ticket.
	priorPlayTime time.Duration
	// renewalSubject is that of the latest token if it differs from Subject, as it does without a "sub" claim.
	renewalSubject string
	// pathways holds the edges that the ticket lists.
	pathways []wire.EdgeID
}

// NewViewer describes the holder of ticket, who arrives at now. That is the edge's clock, which can differ from that of ticket.IssuedAt.
func NewViewer(ticket *auth.Ticket, transport Transport, now time.Time) Viewer {
	isRebalanced, moveHold := ticket.Reason == wire.ReasonRebalance, joinMoveHold
	if isRebalanced {
		moveHold = RebalanceMoveHold
	}
	return Viewer{
		ID: ticket.Session, Subject: ticket.Subject, Network: ticket.Network, Prefix: getAddressPrefix(ticket.Address), HomeRegion: ticket.HomeRegion,
		EarliestMoveTime: now.Add(moveHold), IsRebalanced: isRebalanced, Transport: transport,
		ticketTime: ticket.IssuedAt, endTime: ticket.GetSessionEndTime(), maxSessions: int32(ticket.MaxSessions), priorPlayTime: ticket.PriorPlayTime,
		countedSubject: ticket.Subject, pathways: ticket.Candidates,
	}
}

// Session is one admitted viewer, on any transport. Viewer does not change.
// The Ledger owns its slot and its rates, and may take them from any goroutine. A transport owns all other state
// of the viewer, and must not assume that a Load includes the session.
type Session struct {
	Viewer
	// IsReplay changes only in SetReplay.
	IsReplay bool
	// IsLinkBusy is set by the transport while the viewer's rendition, or the next higher one, takes most of its link, or is the highest of a lossy link.
	IsLinkBusy atomic.Bool
	// IsImmovable is set by the transport if no other edge can continue the session.
	IsImmovable atomic.Bool

	// The Ledger's mutex guards the fields of this group.
	floor, demand, grant           float64
	joinFloor                      float64
	rendition                      uint8
	isMeasured, isReleased, isIdle bool
	// isVacant is set while the session counts in no total of Load, and not for its subject.
	isVacant bool
	// keptRendition is the lowest that Grant returns to a viewer that has just been rebalanced, and otherwise 0.
	keptRendition uint8
	// admissionTime is a value of the Ledger's elapsedTime.
	admissionTime   time.Duration
	admissionNumber uint64
	index           int
	subjectEntry    owners.Entry[*Session]
	// pausedEntry is valid while isPaused is set.
	pausedEntry owners.Entry[*Session]
	isPaused    bool

	// activityMutex guards activity.
	activityMutex sync.Mutex
	activity      activity

	// The Ledger's observationMutex guards path.
	path sessionPath
	// prefixState does not change.
	prefixState *prefixState
	bypassesCut atomic.Bool
	eviction    atomic.Uint32
	fullGrant   fullGrant
	// hasRequestedMedia changes only under the Ledger's mutex.
	hasRequestedMedia atomic.Bool
	// moveCondition is the wouldGain of a pending request of RequestMoves, or nil.
	moveCondition atomic.Pointer[func(*Session) bool]
}

// GetEviction returns why the Ledger has closed the session, or 0. The transport must
// check it before it sends media, and then tell the viewer.
func (s *Session) GetEviction() wire.RefusalReason { return wire.RefusalReason(s.eviction.Load()) }

// GetDemand returns the wire rate that the viewer's link carries. Only the Ledger's callbacks may call it.
func (s *Session) GetDemand() float64 { return s.demand }

// TakeMoveRequest reports whether RequestMoves has chosen s since the previous call, and s would still gain from a move.
func (l *Ledger) TakeMoveRequest(s *Session) bool {
	if s.moveCondition.Load() == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wouldGain := s.moveCondition.Swap(nil)
	return wouldGain != nil && (*wouldGain)(s)
}

// EvictExpired closes the sessions that have outlived their tokens or are revoked at now, and reports whether there were any.
func (l *Ledger) EvictExpired(now time.Time) (hasEvicted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Backwards, because an eviction moves the last session.
	for _, s := range slices.Backward(l.sessions) {
		if !now.Before(s.endTime) {
			l.evictSession(s, wire.RefusalExpired)
			hasEvicted = true
		} else if l.IsRevoked(s.Subject, now) || s.renewalSubject != "" && l.IsRevoked(s.renewalSubject, now) {
			l.evictSession(s, wire.DenialRevoked.GetRefusalReason())
			hasEvicted = true
		}
	}
	return hasEvicted
}

// Open admits a viewer, or returns nil. While the edge has room it refuses no subject. When it
// is full, the subject with the most sessions yields one to a subject with fewer.
func (l *Ledger) Open(request Request) *Session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bypassesCut := !request.IsRebalanced && !request.Replay && request.Floor < l.getBypassRoom() && l.load.ViewerCount < l.load.MaxViewers && l.prefixes.canBypassCut(request.Prefix)
	if !bypassesCut && (l.isBacklogged(&request) || request.IsRebalanced && !l.canGrantDemand(&request) || !l.makeRoom(&request)) {
		return nil
	}
	if joinBits := joinBufferSegments * request.SegmentDuration.Seconds() * request.Floor; joinBits > 0 && !bypassesCut {
		l.joins.recordJoin(request.Subject, joinBits, l.backlogBits)
		l.addBacklog(joinBits)
	}
	l.admittedCount++
	s := &Session{
		Viewer: request.Viewer, IsReplay: request.Replay, joinFloor: request.Floor,
		floor: request.Floor, demand: max(request.Demand, request.Floor), grant: request.Floor,
		admissionNumber: l.admittedCount, admissionTime: l.elapsedTime, index: len(l.sessions),
	}
	if request.IsRebalanced {
		s.grant, s.rendition, s.keptRendition = s.demand, request.Rendition, request.Rendition
	}
	s.prefixState = l.prefixes.getState(s.Prefix, s.admissionNumber)
	if s.bypassesCut.Store(bypassesCut); bypassesCut && !s.prefixState.isOnTrial && !s.prefixState.isSpared() {
		s.prefixState.isOnTrial = true
		l.prefixes.trialCount++
	}
	l.accountSession(s, 1)
	s.subjectEntry = l.subjects.Add(s.Subject, s)
	l.sessions = append(l.sessions, s)
	return s
}

// makeRoom evicts the sessions that give way to request. If that would not suffice, it evicts none and returns false.
func (l *Ledger) makeRoom(request *Request) bool {
	if l.hasRoom(request) {
		return true
	}
	s := l.findYieldingSession(request)
	if s == nil {
		return false
	}
	// The next session is chosen as if s had left.
	wasPaused := s.isPaused
	l.setPaused(s, false)
	l.accountSession(s, -1)
	l.subjects.Remove(s.subjectEntry)
	hasRoom := l.makeRoom(request)
	s.subjectEntry = l.subjects.Add(s.Subject, s)
	l.accountSession(s, 1)
	l.setPaused(s, wasPaused)
	if hasRoom {
		l.evictSession(s, wire.RefusalFull)
	}
	return hasRoom
}

// findYieldingSession returns the session that gives way to request on a full edge, or nil. Paused sessions go first.
func (l *Ledger) findYieldingSession(request *Request) *Session {
	largest := l.subjects.GetLargest()
	if request.Replay || largest == nil || largest.GetCount() <= max(l.subjects.GetCount(request.Subject)+1, protectedSessionCount) {
		return nil
	}
	isYieldable := l.countYieldable(largest) > 0
	if paused := l.pausedSubjects.GetGroup(largest.Owner); paused != nil && isYieldable {
		return paused.GetOldest()
	}
	// A token without a subject stands for many viewers only as far as they have played.
	if newest := largest.GetNewest(); (isYieldable || !newest.isMeasured) && auth.CanDisplacePlayingSession(request.Subject, largest.Owner) {
		return newest
	}
	return nil
}

// EvictMovable closes the sessions without IsImmovable, and returns their number.
func (l *Ledger) EvictMovable(reason wire.RefusalReason) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sessions := slices.DeleteFunc(slices.Clone(l.sessions), func(s *Session) bool { return s.IsImmovable.Load() })
	for _, s := range sessions {
		l.evictSession(s, reason)
	}
	return len(sessions)
}

// SetReplay records whether s plays behind the live point, and so is evicted first.
func (l *Ledger) SetReplay(s *Session, isReplay bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s.IsReplay = isReplay
}

// SetPaused records whether s holds its slot without taking media.
func (l *Ledger) SetPaused(s *Session, isPaused bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setPaused(s, isPaused)
}

func (l *Ledger) setPaused(s *Session, isPaused bool) {
	if s.isReleased || s.isPaused == isPaused {
		return
	}
	l.accountSession(s, -1)
	s.isPaused = isPaused
	l.accountSession(s, 1)
	if !s.isVacant {
		l.setPausedIndexed(s, isPaused)
	}
}

// canGrantDemand reports whether the viewer would get its whole demand without lowering another's rendition.
func (l *Ledger) canGrantDemand(request *Request) bool {
	budget := (grantFraction-rebalanceMargin)*l.load.Capacity - l.backlogBits/backlogClearTime.Seconds()
	return l.hasRoom(request) && l.load.Demand+request.Demand <= budget
}

// Close releases the slot and the rates of s, unless an eviction has done so.
func (l *Ledger) Close(s *Session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeSession(s)
}

func (l *Ledger) closeSession(s *Session) {
	if s.isReleased {
		return
	}
	l.setPaused(s, false)
	l.accountSession(s, -1)
	s.isReleased = true
	if !s.isVacant {
		l.countDeparture()
		l.subjects.Remove(s.subjectEntry)
	}
	lastIndex := len(l.sessions) - 1
	last := l.sessions[lastIndex]
	l.sessions[s.index], last.index = last, s.index
	l.sessions[lastIndex], l.sessions = nil, l.sessions[:lastIndex]
}

func (l *Ledger) countDeparture() {
	if l.load.DepartureCount++; !l.isSaturated {
		l.load.TurnoverCount++
	}
}

// EvictSession closes s, whose transport then tells the viewer the reason.
func (l *Ledger) EvictSession(s *Session, reason wire.RefusalReason) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.evictSession(s, reason)
}

func (l *Ledger) evictSession(s *Session, reason wire.RefusalReason) {
	s.eviction.Store(uint32(reason))
	l.evictionCount.Add(1)
	l.closeSession(s)
}

// countYieldable returns how many sessions of group, which may be nil, other subjects can take.
func (l *Ledger) countYieldable(group *owners.Group[*Session]) int {
	if group == nil {
		return 0
	}
	protectedCount := protectedSessionCount
	if auth.IsAnonymousSubject(group.Owner) {
		protectedCount = max(protectedCount, int(protectedAnonymousFraction*float64(l.load.ViewerCount)))
	}
	return max(group.GetCount()-protectedCount, 0)
}

// Evict closes that fraction of all sessions: replay first, then those that a subject must yield,
// then those of congested address prefixes, then the newest.
func (l *Ledger) Evict(fraction float64, reason wire.RefusalReason) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer func(turnoverCount uint64) { l.load.TurnoverCount = turnoverCount }(l.load.TurnoverCount)
	remainingCount := l.load.ViewerCount - int(math.Ceil(min(fraction, 1)*float64(l.load.ViewerCount)))
	for _, s := range l.listInEvictionOrder() {
		for largest := l.subjects.GetLargest(); !s.IsReplay && l.load.ViewerCount > remainingCount && l.countYieldable(largest) > 0; largest = l.subjects.GetLargest() {
			l.evictSession(largest.GetNewest(), reason)
		}
		if l.load.ViewerCount == remainingCount && fraction < 1 {
			return
		}
		l.evictSession(s, reason)
	}
}

func (l *Ledger) listInEvictionOrder() []*Session {
	getRank := func(s *Session) int {
		return slices.Index([]bool{s.IsReplay, s.prefixState.evidence > 0, true}, true)
	}
	return slices.SortedFunc(slices.Values(l.sessions), func(a, b *Session) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), b.ticketTime.Compare(a.ticketTime), cmp.Compare(b.admissionNumber, a.admissionNumber))
	})
}

// RequestMoves asks up to count sessions for which wouldGain and then accept return true to find another edge, and returns
// their number. Successive calls continue where the last one ended, so a viewer that stays is not asked
// again before all others. Neither function may call the Ledger.
func (l *Ledger) RequestMoves(count int, wouldGain, accept func(*Session) bool) (requestedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for visitedCount := 0; visitedCount < len(l.sessions) && requestedCount < count; visitedCount++ {
		l.moveIndex = (l.moveIndex + 1) % len(l.sessions)
		if s := l.sessions[l.moveIndex]; s.moveCondition.Load() == nil && wouldGain(s) && accept(s) {
			s.moveCondition.Store(&wouldGain)
			requestedCount++
		}
	}
	return requestedCount
}

// VisitSessions calls visit, which must not call the Ledger, for each open session.
func (l *Ledger) VisitSessions(visit func(*Session)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.sessions {
		visit(s)
	}
}
