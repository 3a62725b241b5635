package viewer

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// hedgeMargin is the silence beyond 1.25 round trips after which the next candidate
	// is asked too. Four copies of the request have then gone unanswered.
	hedgeMargin = 120 * time.Millisecond
	// lastCandidateFactor lengthens the wait after the last candidate, when the
	// only remaining step is a new ticket.
	lastCandidateFactor = 3
	// That wait doubles with each ticket that no edge has answered, up to maxHedgeShift times.
	maxHedgeShift = 3
	// immediateRetryCount tickets that the edges refuse are each followed by a new one at once.
	immediateRetryCount = 2
	// assumedLinkRate, in bit/s, starts a delayed replay, which leaves the edge time to lower the rendition on a slower link.
	assumedLinkRate = 50_000_000
	// reliableTicketReuseDelay outlasts the second in which TCP repeats a lost connection request to steering.
	reliableTicketReuseDelay = 1400 * time.Millisecond
	// maxCookieLength bounds the memory that a challenge can take.
	maxCookieLength = 128
)

// ticket is the content of an accepted join reply.
type ticket struct {
	sealed []byte
	secret [auth.SecretSize]byte
	// candidates are the edges that an attempt asks. A reused ticket has only some of issuedCandidates.
	candidates, issuedCandidates []candidate
	// tokenExpiryTime is that of the token for which the ticket was issued.
	tokenExpiryTime time.Time
	// renewal is the value of wire.Attach.Renewal.
	renewal []byte
}

type candidate struct {
	id   wire.EdgeID
	peer PeerID
}

func (v *Viewer) resolveTicket(result *auth.JoinResult) ticket {
	candidates := make([]candidate, len(result.Candidates))
	for index := range candidates {
		candidates[index] = candidate{id: result.Candidates[index].ID, peer: v.host.ResolveEdge(&result.Candidates[index])}
	}
	return ticket{sealed: result.Ticket, secret: result.Secret, candidates: candidates, issuedCandidates: candidates, tokenExpiryTime: v.token.credential.GetExpiryTime()}
}

func (t *ticket) findCandidate(peer PeerID) int {
	return slices.IndexFunc(t.candidates, func(c candidate) bool { return c.peer == peer })
}

// handshake is the state of an attempt from its ticket until an edge admits the viewer.
type handshake struct {
	ticket ticket
	sealer wire.Sealer
	// steeringNoncePrefix is that of the Announcement in the join reply, which an observer could present as an edge's.
	steeringNoncePrefix uint64
	// askedCount is the number of candidates that have been sent the request.
	askedCount int
	cookies    [wire.MaxCandidateCount][]byte
	hasRefused [wire.MaxCandidateCount]bool
	// retryAfter is the shortest delay among the refusals.
	retryAfter time.Duration
	// isChannelUnknown is set if a candidate has no segment of the channel.
	isChannelUnknown bool
	// log holds the symbols that logPeer, the first candidate to send any, sends before its Announcement arrives.
	log     *linkmeter.Log
	logPeer PeerID
	// isReplay says that a candidate may have admitted the session as a replay, which it sheds first.
	isReplay bool
}

func (a *attempt) beginHandshake(ticket ticket) {
	a.request, a.remoteRequest, a.hedgeTime, a.handshake = nil, nil, immediately, handshake{ticket: ticket, sealer: wire.NewSealer(ticket.secret, auth.DrawNoncePrefix())}
}

// continueAttach sends what is due: the first request, a copy, or a request to the next candidate.
func (v *Viewer) continueAttach(now time.Duration) {
	a := v.attempt
	if a.askedCount == 0 || now >= a.hedgeTime {
		if a.askedCount == len(a.ticket.candidates) {
			v.abandonTicket(now)
			return
		}
		a.askedCount++
		if v.search.failureCount == 0 && !v.isTicketReused() { // Each edge of the first ticket may answer, also with a challenge.
			v.search.unreachableTime = max(v.search.unreachableTime, now+v.getHedgeDelay()+v.roundTrip)
		}
		a.timer, a.hedgeTime = v.newRetransmitTimer(now), now+v.getHedgeDelay()
		// An edge that has no time to answer must not get more copies than it can discard.
		a.timer.raiseMinInterval(min(v.search.unansweredCount, maxHedgeShift))
		if a.askedCount == len(a.ticket.candidates) {
			a.hedgeTime = now + lastCandidateFactor*v.getHedgeDelay()<<min(v.search.unansweredCount, maxHedgeShift)
		}
	}
	if now < a.timer.dueTime {
		return
	}
	if v.isTicketReused() {
		v.probeFailedEdge(now)
	}
	for index := range a.askedCount {
		if !a.hasRefused[index] {
			v.sendAttach(now, index)
		}
	}
	v.scheduleCopy(now)
}

func (v *Viewer) getHedgeDelay() time.Duration { return v.roundTrip*5/4 + hedgeMargin }

func (v *Viewer) sendAttach(now time.Duration, candidate int) {
	a, memory := v.attempt, acquireScratch()
	defer memory.release()
	attach := &memory.attach
	*attach = wire.Attach{
		Ticket: a.ticket.sealed, Cookie: a.cookies[candidate], IsMove: v.lastEdge != 0 || v.playhead.isStarted && v.search.wasRefused,
		Replay: v.config.IsReplay(), SharesAddress: v.config.SharesAddress, PlaysParts: v.config.PlaysParts, MaxBitrate: v.config.MaxBitrate, Tracks: v.config.Tracks,
		Position: v.getPosition(now), Bitrate: v.playhead.bitrate, Link: v.link, KeepsCodecs: v.config.KeepsCodecs, Renewal: a.ticket.renewal,
		IsDownload: v.config.IsDownload,
	}
	if attach.Cookie == nil {
		attach.Cookie = wire.EncodeInitialCookie(a.ticket.candidates[candidate].id)
	}
	attach.Link.RoundTrip = v.roundTrip
	v.describeHeldSymbols(attach, memory)
	if attach.Replay && attach.NextSequence == 0 {
		attach.Offset, attach.StartTime = v.config.ReplayOffset, v.config.StartTime
	}
	if attach.Replay && attach.Bitrate == 0 && attach.Deadline > 0 {
		attach.Bitrate, attach.Link.Rate = assumedLinkRate, cmp.Or(attach.Link.Rate, assumedLinkRate)
	}
	a.isReplay = a.isReplay || attach.Replay
	v.host.SendDatagram(a.ticket.candidates[candidate].peer, a.sealer.Seal(memory.datagram[:0], a.id, attach))
}

// observeCandidateSymbol postpones the next candidate, because on a slow link the Announcement can be far behind the first symbol.
func (v *Viewer) observeCandidateSymbol(now time.Duration, from PeerID, symbol *wire.Symbol, isTail bool) {
	a := v.attempt
	if a.log == nil {
		a.log, a.logPeer = new(linkmeter.Log), from
	}
	if from == a.logPeer {
		a.log.AddSymbol(now, symbol, isTail)
		a.hedgeTime = max(a.hedgeTime, now+v.getHedgeDelay())
	}
}

func (v *Viewer) handleAttachChallenge(now time.Duration, candidate int, cookie []byte) {
	if v.returnAfterOutage(now) {
		return
	}
	a := v.attempt
	isFirst := a.cookies[candidate] == nil
	a.cookies[candidate] = slices.Clone(cookie)
	if isFirst {
		a.hedgeTime, a.timer = max(a.hedgeTime, now+v.getHedgeDelay()), v.newRetransmitTimer(now)
		v.continueAttach(now)
	}
}

func (v *Viewer) handleAttachRefusal(now time.Duration, candidate int, refusal *wire.Refusal) {
	a := v.attempt
	switch {
	case a.hasRefused[candidate]:
		return
	case getFinalError(refusal.Reason) != nil:
		v.failPlayback(now, getFinalError(refusal.Reason))
		return
	case !slices.Contains(a.hasRefused[:], true) || refusal.RetryAfter < a.retryAfter:
		a.retryAfter = refusal.RetryAfter
	}
	a.hasRefused[candidate], a.isChannelUnknown = true, a.isChannelUnknown || refusal.Reason == wire.RefusalUnknownChannel
	if candidate == a.askedCount-1 {
		a.hedgeTime = now
		v.continueAttach(now)
	}
}

// abandonTicket ends a handshake that no candidate accepted. Steering's view can
// be 2 s old, and only it knows whether other edges have room.
func (v *Viewer) abandonTicket(now time.Duration) {
	a := v.attempt
	v.search.failureCount++
	switch {
	case v.cancelRebalance(now):
		return
	case !slices.Contains(a.hasRefused[:], true):
		v.search.unansweredCount++
		v.restoreFailedSession()
	case v.search.failureCount > immediateRetryCount:
		v.waitForRetry(now, a.retryAfter)
		return
	}
	for index, candidate := range a.ticket.candidates {
		if !a.hasRefused[index] {
			v.search.excludeEdge(candidate.id)
		}
	}
	v.setPhase(now, phaseJoining)
}

// reuseTicket turns to the other candidates of the failed edge's ticket, for when
// no steering node answers. It reports whether there are any.
func (v *Viewer) reuseTicket(now time.Duration) bool {
	failed := v.session
	if !v.hasEdgeFailed() || v.isReliablePath && now < v.attempt.startTime+reliableTicketReuseDelay {
		return false
	}
	spares := slices.DeleteFunc(slices.Clone(failed.ticket.issuedCandidates), func(c candidate) bool { return c == failed.edge })
	if len(spares) == 0 {
		return false
	}
	v.attachWithTicket(now, &attempt{id: failed.id, reason: wire.ReasonFailover}, failed.ticket, spares)
	return true
}

// attachWithTicket replaces the attempt by next, which asks candidates for a session with an earlier ticket.
func (v *Viewer) attachWithTicket(now time.Duration, next *attempt, earlier ticket, candidates []candidate) {
	v.releaseAttempt()
	v.attempt, earlier.candidates = next, candidates
	next.beginHandshake(earlier)
	if v.phase == phaseAttaching { // setPhase takes a first step only in a new phase.
		v.continueAttach(now)
	} else {
		v.setPhase(now, phaseAttaching)
	}
}

// reopenSession returns to the edge that Select has left, after a change of tracks or when steering places the viewer
// nowhere: it cannot know yet that the viewer's own slot is free. It reports whether there is such an edge.
func (v *Viewer) reopenSession(now time.Duration) bool {
	closed := v.search.closed
	if closed == nil {
		return false
	}
	v.search.closed = nil
	v.attachWithTicket(now, &attempt{id: closed.id, reason: wire.ReasonJoin, closed: closed}, closed.ticket, []candidate{closed.edge})
	return true
}
