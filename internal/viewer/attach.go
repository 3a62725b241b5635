package viewer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// hedgeMargin is the silence beyond 1.25 round trips after which the next candidate
	// is asked too. Four copies of the request have then gone unanswered.
	hedgeMargin = 120 * time.Millisecond
	// lastCandidateFactor lengthens the wait after the last candidate, when the
	// only remaining step is a new ticket.
	lastCandidateFactor = 3
	// maxCookieLength bounds the memory that a challenge can take.
	maxCookieLength = 128
)

// handshake is the state of a connection until an edge admits it.
type handshake struct {
	timer retransmitTimer
	// askedCount is the number of candidates that have been sent the request.
	askedCount int
	// hedgeTime is when the next candidate is asked, or the ticket abandoned.
	hedgeTime  time.Duration
	cookies    [wire.MaxCandidateCount][]byte
	hasRefused [wire.MaxCandidateCount]bool
	// retryAfter is the shortest delay among the refusals.
	retryAfter time.Duration
}

func (t *ticket) findCandidate(address netip.AddrPort) int {
	return slices.IndexFunc(t.candidates, func(candidate wire.Candidate) bool { return candidate.Address == address })
}

func (c *connection) getAttachDeadline() time.Duration {
	if c.isHeld {
		return NoDeadline
	}
	return min(c.handshake.timer.dueTime, c.handshake.hedgeTime)
}

// continueAttach sends what is due: the first request, a copy, or a request to the next candidate.
func (v *Viewer) continueAttach(now time.Duration) {
	pending := v.pending
	if pending.isHeld {
		return
	}
	state := pending.handshake
	if state.askedCount == 0 || now >= state.hedgeTime {
		if state.askedCount == len(pending.ticket.candidates) {
			v.abandonTicket(now)
			return
		}
		state.askedCount++
		state.timer = retransmitTimer{dueTime: now}
		state.hedgeTime = now + v.getHedgeDelay()
		if state.askedCount == len(pending.ticket.candidates) {
			state.hedgeTime = now + lastCandidateFactor*v.getHedgeDelay()
		}
	}
	if now < state.timer.dueTime {
		return
	}
	for index, candidate := range pending.ticket.candidates[:state.askedCount] {
		if !state.hasRefused[index] && pending.acceptsAddress(candidate.Address) {
			v.sendAttach(now, index)
		}
	}
	state.timer.advanceDeadline(now, &v.random)
}

func (v *Viewer) getHedgeDelay() time.Duration { return v.roundTrip*5/4 + hedgeMargin }

func (v *Viewer) sendAttach(now time.Duration, candidate int) {
	pending := v.pending
	attach := wire.Attach{
		Ticket: pending.ticket.sealed, Cookie: pending.handshake.cookies[candidate],
		Replay: v.player.isReplay, Sequence: v.player.nextSequence,
		Deadline: v.player.getBufferedDuration(now), MaxBitrate: v.config.MaxBitrate,
	}
	pending.isReplay = pending.isReplay || attach.Replay
	if attach.Replay && attach.Sequence == 0 {
		attach.Offset = v.config.ReplayOffset
	}
	memory := acquireScratch()
	defer memory.release()
	v.host.SendDatagram(pending.ticket.candidates[candidate].Address, pending.sealer.Seal(memory.datagram[:0], pending.id, &attach))
}

// selectCandidate commits to the candidate whose symbols arrive first. Its
// announcement may be lost, so the request is repeated on a fresh schedule.
func (v *Viewer) selectCandidate(now time.Duration, candidate int) {
	pending := v.pending
	pending.edge = pending.ticket.candidates[candidate]
	state := pending.handshake
	state.askedCount = len(pending.ticket.candidates)
	state.hedgeTime = now + lastCandidateFactor*v.getHedgeDelay()
	state.timer = retransmitTimer{}
	state.timer.advanceDeadline(now, &v.random)
}

func (v *Viewer) handleAttachChallenge(now time.Duration, candidate int, cookie []byte) {
	state := v.pending.handshake
	if len(cookie) > maxCookieLength {
		return
	}
	isFirst := state.cookies[candidate] == nil
	state.cookies[candidate] = slices.Clone(cookie)
	if isFirst {
		state.hedgeTime = max(state.hedgeTime, now+v.getHedgeDelay())
		state.timer = retransmitTimer{dueTime: now}
		v.continueAttach(now)
	}
}

func (v *Viewer) handleAttachRefusal(now time.Duration, candidate int, refusal *wire.Refusal) {
	state := v.pending.handshake
	switch {
	case state.hasRefused[candidate]:
		return
	case refusal.Reason == wire.RefusalOutsideWindow:
		v.failPlayback(now, ErrOutsideWindow)
		return
	case !slices.Contains(state.hasRefused[:], true) || refusal.RetryAfter < state.retryAfter:
		state.retryAfter = refusal.RetryAfter
	}
	state.hasRefused[candidate] = true
	if candidate == state.askedCount-1 || v.pending.edge.Address.IsValid() {
		state.hedgeTime = now
		v.continueAttach(now)
	}
}

// abandonTicket ends a handshake that no candidate accepted. Steering's view can
// be 2 s old, so the first failure is followed by a new ticket at once.
func (v *Viewer) abandonTicket(now time.Duration) {
	state, wasSelected := v.pending.handshake, v.pending.edge.Address.IsValid()
	v.search.failureCount++
	if slices.Contains(state.hasRefused[:], true) && v.search.failureCount > 1 {
		v.waitForRetry(now, state.retryAfter)
		return
	}
	for index, candidate := range v.pending.ticket.candidates {
		if !state.hasRefused[index] && (!wasSelected || v.pending.edge.ID == candidate.ID) {
			v.search.excludeEdge(candidate.ID)
		}
	}
	v.releaseConnection(&v.pending)
	v.startJoin(now)
}

// establishConnection makes the pending connection the active one, after the first sealed answer of candidate.
func (v *Viewer) establishConnection(now time.Duration, candidate int, noncePrefix uint64) {
	next := v.pending
	next.edge, next.edgeNoncePrefix, next.handshake = next.ticket.candidates[candidate], noncePrefix, nil
	v.closeActive(now)
	v.active, v.pending = next, nil
	v.holdSkips(now)
	v.endSearch()
	v.emitEvent(now, Event{Kind: EventAttached})
}
