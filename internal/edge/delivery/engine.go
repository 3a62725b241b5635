package delivery

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// NoDeadline is the result of GetDeadline when no session exists.
	NoDeadline time.Duration = math.MaxInt64
	// maxBurstsPerAdvance keeps the time that the caller passed accurate, and joins from waiting behind a backlog.
	maxBurstsPerAdvance = 32
	// A wake-up costs as much as several bursts, so an engine is run only every
	// longTick, except for shortTickPeriod after a join, and between the bursts into a shallow queue.
	// See journal/edge-send-path.md.
	shortTick, longTick = 2 * time.Millisecond, 8 * time.Millisecond
	shortTickPeriod     = time.Second
)

// Output receives an Engine's datagrams. *udp.Sender implements it.
type Output interface {
	// Add sends a copy of datagram.
	Add(destination netip.AddrPort, datagram []byte)
	// Begin starts a message that is cut into datagrams of segmentSize bytes.
	// Reserve adds scratch space to it, and AppendShared data that does not change while owner is reachable.
	Begin(destination netip.AddrPort, segmentSize int)
	Reserve(length int) []byte
	AppendShared(data []byte, owner any)
	// SetECNCapable applies to the message that Begin has started.
	SetECNCapable()
}

// Engine serves a share of an edge's sessions. It is not safe for concurrent use.
type Engine struct {
	shared        *Shared
	output        Output
	sessions      map[wire.SessionID]*session
	channels      map[string]*channelState
	timers        timerWheel
	ready         readyQueue
	fetchWaiters  waitList
	guard         replayGuard
	denials       map[wire.SessionID]sentDenial
	admittedCount uint64
	shortTickEnd  time.Duration
	starvation    starvationMeter
	prefetchBatch []*session

	// Messages are reused, so that the datagram paths do not allocate.
	attach       wire.Attach
	feedback     wire.Feedback
	announcement wire.Announcement
	status       wire.Status
	buffer       [wire.MaxDatagramSize]byte
}

// NewEngine returns an Engine without sessions.
func NewEngine(shared *Shared, output Output) *Engine {
	return &Engine{
		shared: shared, output: output, guard: newReplayGuard(),
		sessions: map[wire.SessionID]*session{}, channels: map[string]*channelState{},
	}
}

// HandleDatagram processes a datagram from a viewer, which it may modify.
func (e *Engine) HandleDatagram(now time.Duration, from netip.AddrPort, datagram []byte) {
	header, err := wire.ParseHeader(datagram)
	s := e.sessions[header.Session]
	switch {
	case err != nil:
	case header.Type == wire.TypeFeedback && s != nil:
		err = e.handleFeedback(now, s, from, datagram)
	case header.Type == wire.TypeFeedback:
		// A viewer repeats its Close, and reports to an edge that has restarted.
		e.repeatDenial(now, header.Session, from, len(datagram))
	case header.Type == wire.TypeAttach && s != nil:
		err = e.handleRepeatedAttach(now, s, from, datagram)
	case header.Type == wire.TypeAttach:
		err = e.handleAttach(now, header.Session, from, datagram)
	default:
		err = wire.ErrMalformed
	}
	if err != nil {
		e.shared.Counters.InvalidDatagrams.Add(1)
	}
}

// HandleEntry wakes the sessions that wait for the next entry of channel.
func (e *Engine) HandleEntry(now time.Duration, channel string) {
	if state := e.channels[channel]; state != nil {
		e.wakeAll(now, &state.waiting)
		e.pushEarlySave(now, state)
	}
}

// HandleFetch wakes the sessions that wait for an older entry or for an encoding.
func (e *Engine) HandleFetch(now time.Duration) { e.wakeAll(now, &e.fetchWaiters) }

func (e *Engine) wakeAll(now time.Duration, list *waitList) {
	// Backwards, because a session that still has to wait joins the end of the list.
	for _, s := range slices.Backward(*list) {
		s.stopWaiting()
		s.fetchRetryTime = now
		e.scheduleSession(now, s)
	}
}

// Advance sends what is due at now, in order of priority and within the edge's
// budget. It may leave work for the next call, which GetDeadline then reports.
func (e *Engine) Advance(now time.Duration) {
	e.timers.expireSessions(now, &e.ready)
	for range maxBurstsPerAdvance {
		if len(e.ready) == 0 || e.shared.Pacer.GetSendTime() > now {
			break
		}
		e.serveSession(now, e.ready[0].session)
	}
	var dueTime time.Duration
	if len(e.ready) > 0 {
		dueTime = max(now, e.shared.Pacer.GetSendTime()) + e.shared.Pacer.WakeInterval
	}
	e.starvation.recordStep(now, dueTime)
}

// GetDeadline returns when Advance is next due.
func (e *Engine) GetDeadline() time.Duration {
	if len(e.ready) > 0 {
		return e.shared.Pacer.GetSendTime()
	}
	if tick, isFound := e.timers.findFirstTick(); isFound {
		return time.Duration(tick) * wheelResolution
	}
	return NoDeadline
}

// GetTickInterval returns how long a busy caller may let datagrams and deadlines collect.
func (e *Engine) GetTickInterval(now time.Duration) time.Duration {
	if now < e.shortTickEnd {
		return shortTick
	}
	return longTick
}

// BroadcastStatus tells every viewer of a change in Shared.IsLeaving or IsFenced without waiting for its next transfer.
func (e *Engine) BroadcastStatus(now time.Duration) {
	for _, s := range e.sessions {
		e.sendStatus(now, s)
	}
}

// EndEvictedSessions tells the viewers that the ledger has evicted, without waiting until they are next served.
func (e *Engine) EndEvictedSessions(now time.Duration) {
	for _, s := range e.sessions {
		e.endIfEvicted(now, s)
	}
}

func (e *Engine) endIfEvicted(now time.Duration, s *session) bool {
	reason := s.admission.GetEviction()
	if reason != 0 {
		e.endSession(now, s, reason)
	}
	return reason != 0
}

// EndAllSessions ends every session with a refusal.
func (e *Engine) EndAllSessions(now time.Duration, reason wire.RefusalReason) {
	for _, s := range e.sessions {
		e.endSession(now, s, reason)
	}
}

// ResetTimeline ends every session and discards the channels, because the origin's sequence numbers have started again.
func (e *Engine) ResetTimeline(now time.Duration) {
	e.EndAllSessions(now, wire.RefusalOutsideWindow)
	clear(e.channels)
}

// endSession closes s and tells the viewer why.
func (e *Engine) endSession(now time.Duration, s *session, reason wire.RefusalReason) {
	e.shared.Counters.Refusals[reason].Add(1)
	// The session is gone before a lost refusal could be requested again, so it is sent twice.
	for range 2 {
		e.sendUnsolicited(now, s.address, s.sealer.Seal(e.buffer[:0], s.id, newRefusal(reason, s.id)))
	}
	if reason.GetDenial() != 0 {
		e.storeDenial(s, s.sealer.Seal(e.buffer[:0], s.id, newRefusal(reason, s.id)))
	}
	e.closeSession(now, s, reason.String())
}

func (e *Engine) closeSession(now time.Duration, s *session, endReason string) {
	s.unschedule()
	s.stopWaiting()
	delete(e.sessions, s.id)
	e.shared.Ledger.Close(s.admission)
	s.playback.Close(now, endReason)
	e.guard.recordUse(now, s.id, 0)
}
