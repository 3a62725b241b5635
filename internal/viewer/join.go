package viewer

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// minHedgeDelay is how long a request goes to one node only, if the round trip is shorter or unknown. Each node
	// that answers counts a placement. See journal/join-hedging.md.
	minHedgeDelay = 75 * time.Millisecond
	// The copies after that delay are numbered anew. From rotationCopy on, each goes to other nodes than the one before.
	rotationCopy = 3
	// ticketReuseCopy (about 0.9 s) is when a viewer that has an edge stops waiting for steering.
	ticketReuseCopy = 7
	// minRetryDelay keeps a server that says "retry at once" from causing a busy loop.
	minRetryDelay = 100 * time.Millisecond
	// stayRetryDelay separates the requests of a viewer whose edge asks it to leave, while steering knows no better one.
	stayRetryDelay = time.Second
	// deniedRetryDelay separates joins whose token is denied.
	deniedRetryDelay = 5 * time.Second
	// denialHoldDuration is how long an authenticated reply can overrule wire.JoinInvalidToken, which any observer can forge.
	denialHoldDuration = 750 * time.Millisecond
)

var joinErrors = map[wire.JoinStatus]error{
	wire.JoinInvalidToken:  auth.ErrInvalidToken,
	wire.JoinExpiredToken:  auth.ErrExpiredToken,
	wire.JoinChannelDenied: auth.ErrChannelDenied,
}

// search is the state of all attempts to find the next edge.
type search struct {
	// reason is why a viewer without a session searches. The zero value is wire.ReasonJoin.
	reason wire.JoinReason
	// retryTime ends phaseWaiting.
	retryTime time.Duration
	// unreachableTime is when EventUnreachable is due, or NoDeadline.
	unreachableTime time.Duration
	// region is the index of the steering region that is asked first.
	region int
	// failureCount is the number of consecutive tickets that no edge accepted.
	// unansweredCount counts those among them that no edge answered.
	failureCount, unansweredCount int
	// startTime is when the first attempt began.
	startTime  time.Duration
	excluded   []wire.EdgeID
	wasRefused bool
	// isChannelUnknown describes the latest refusal.
	isChannelUnknown bool
	// hasAnswer is set by the first reply of a steering node or a candidate.
	hasAnswer bool
	// closed is the session that Select or an outage has ended, or nil. The search holds its ID. With keepsEdge, its edge is asked before steering.
	closed    *session
	keepsEdge bool
}

// attempt is the request for one ticket, and then the use of that ticket.
type attempt struct {
	id     wire.SessionID
	reason wire.JoinReason
	timer  retransmitTimer
	// hedgeTime is when the request goes to other nodes or the next candidate, or the ticket is abandoned.
	hedgeTime time.Duration

	startTime time.Duration
	// request is for the home region, and remoteRequest for the others.
	request, remoteRequest *auth.Join
	padding                padding
	// node selects the node within each region, modulo the region's node count.
	node          int
	overloadCount int
	// denialTime is when a reply with wire.JoinInvalidToken takes effect, or NoDeadline.
	denialTime time.Duration
	// closed is the session whose ticket the attempt uses again, or nil. Its messages can still arrive.
	closed *session

	handshake
}

func (s *search) excludeEdge(edge wire.EdgeID) {
	if !slices.Contains(s.excluded, edge) {
		s.excluded = append(s.excluded[max(0, len(s.excluded)+1-wire.MaxExcludedEdgeCount):], edge)
	}
}

func (v *Viewer) releaseAttempt() {
	if v.attempt != nil && !v.isTicketReused() {
		v.host.ReleaseSessionID(v.attempt.id)
	}
	v.attempt = nil
}

// getJoinReason derives from the viewer's state why it needs a ticket.
func (v *Viewer) getJoinReason() wire.JoinReason {
	switch {
	case !v.needsFailover():
		reason, _ := v.getMoveReason()
		return reason
	case v.session == nil:
		return v.search.reason
	default:
		return wire.ReasonFailover
	}
}

func (v *Viewer) startJoin(now time.Duration) {
	id, reason := v.host.AcquireSessionID(), v.getJoinReason()
	v.random.Seed(uint64(id), 0)
	v.attempt = &attempt{id: id, reason: reason, startTime: now, denialTime: NoDeadline, node: int(v.random.Uint64() >> 40)}
	if v.session != nil && (reason == wire.ReasonFailover || reason == wire.ReasonLeave) && !v.search.wasRefused {
		v.search.excludeEdge(v.lastEdge)
	}
	if v.needsFailover() && v.search.unreachableTime == NoDeadline {
		v.search.unreachableTime = now + v.getUnreachableTimeout()
	}
	request := wire.JoinRequest{
		Session: id, Channel: v.config.Channel, NetworkHint: v.config.NetworkHint, RegionHint: v.config.RegionHint,
		Bitrate: v.config.MaxBitrate, Excluded: v.search.excluded, AcceptsEdgeState: true,
		Reason: reason, CurrentEdge: v.lastEdge, CurrentBitrate: v.playhead.bitrate, WaitTime: now - v.search.startTime,
	}
	if reason != wire.ReasonJoin {
		// A first join has no hint of its own, so that steering can place it by its address.
		request.RegionHint = cmp.Or(request.RegionHint, v.chosenRegionName)
		if limits, _ := v.token.credential.GetLimits(); limits.MaxSessions > 0 { // Steering reports a malformed claim.
			request.AddressProof = v.proof.ticket
		}
	}
	v.requestFirstPart(now, &request)
	a := v.attempt
	var err, remoteErr error
	a.request, err = auth.NewJoin(v.token.credential, request)
	if reason == wire.ReasonJoin && v.homeRegion >= 0 {
		request.Reason = wire.ReasonFailover // Another region would otherwise place the viewer in the one that has not answered.
	}
	a.remoteRequest, remoteErr = auth.NewJoin(v.token.credential, request)
	if err = cmp.Or(err, remoteErr); err != nil {
		v.failPlayback(now, err)
		return
	}
	a.timer = v.newRetransmitTimer(now)
	a.hedgeTime = now + max(v.getJoinHedgeDelay(), a.timer.minInterval)
	if v.isReliablePath || v.config.ProvesAddress {
		a.hedgeTime += v.getJoinHedgeDelay() // The request may wait for a handshake, and each other node costs one.
	}
	v.continueJoin(now)
}

func (v *Viewer) getJoinHedgeDelay() time.Duration { return max(minHedgeDelay, v.roundTrip*5/4) }

// continueJoin sends the next copy of the request. Once the answer is overdue, each copy goes to another node and to one other region.
func (v *Viewer) continueJoin(now time.Duration) {
	a, regionCount := v.attempt, len(v.config.Steering)
	if a.padding.passedCount > 0 { // A node's reply can be queued behind its symbols.
		a.hedgeTime = max(a.hedgeTime, a.startTime+v.getJoinHedgeDelay()+hedgeMargin)
	}
	if now >= a.hedgeTime {
		a.timer, a.hedgeTime = v.newRetransmitTimer(now), NoDeadline
	}
	isDue, isHedged := now >= a.timer.dueTime, a.hedgeTime == NoDeadline
	if isDue && !isHedged || now >= a.padding.getDeadline() {
		v.sendJoin(now, v.search.region, a.node, a.padding.takeCopy(now))
	}
	if !isDue || isHedged && a.timer.copyCount >= ticketReuseCopy && a.denialTime == NoDeadline && (v.cancelRebalance(now) || v.reuseTicket(now) || v.reopenSession(now)) {
		return
	}
	v.probeFailedEdge(now)
	turn, otherCount := a.node+max(1, a.timer.copyCount+2-rotationCopy), 0
	if isHedged {
		v.sendJoin(now, v.search.region, turn, 0)
	}
	if v.homeRegion < 0 && a.timer.copyCount == 0 {
		otherCount = regionCount - 1
	} else if isHedged && a.reason != wire.ReasonRebalance {
		otherCount = min(1, regionCount-1)
	}
	for index := range otherCount {
		// Starting from a random region spreads the viewers of a failed one over all others.
		distance := 1 + (turn+index)%(regionCount-1)
		v.sendJoin(now, (v.search.region+distance)%regionCount, turn/(regionCount-1), 0)
	}
	v.scheduleCopy(now)
}

func (v *Viewer) getSteeringNode(region, node int) PeerID {
	nodes := v.config.Steering[region]
	return nodes[node%len(nodes)]
}

func (v *Viewer) getRequest(region int) *auth.Join {
	if region == v.homeRegion {
		return v.attempt.request
	}
	return v.attempt.remoteRequest
}

func (v *Viewer) sendJoin(now time.Duration, region, node, size int) {
	memory := acquireScratch()
	defer memory.release()
	v.host.SendDatagram(v.getSteeringNode(region, node), v.getRequest(region).AppendCopy(memory.datagram[:0], wire.NewTimestamp(now), size))
}

func (v *Viewer) handleJoinReply(now time.Duration, from PeerID, datagram []byte) {
	region := slices.IndexFunc(v.config.Steering, func(nodes []PeerID) bool { return slices.Contains(nodes, from) })
	if region < 0 {
		return
	}
	result, err := v.getRequest(region).OpenReply(datagram)
	if err != nil || result.Status == wire.JoinOverloaded && v.tryNextNode(now, from) {
		return
	}
	if v.returnAfterOutage(now) {
		return
	}
	if result.Status == wire.JoinInvalidToken && now < v.token.expiryTime {
		v.attempt.denialTime = min(v.attempt.denialTime, now+denialHoldDuration)
		return
	}
	if v.isReliablePath && region != v.homeRegion || !v.detectLinkOutage(now) || !v.isReliablePath {
		// The latest sample replaces the estimate, because the viewer's path can have changed since the one before.
		v.roundTrip = min(time.Duration(wire.NewTimestamp(now)-result.EchoTime)*wire.TimestampUnit, now-v.attempt.startTime)
	}
	v.search.region = region
	if v.homeRegion < 0 {
		v.homeRegion = region
		if v.config.RegionHint == "" && region < len(v.config.RegionNames) && len(v.config.RegionNames[region]) <= wire.MaxHintLength {
			v.chosenRegionName = v.config.RegionNames[region]
		}
	}
	switch {
	case result.Status == wire.JoinAccepted:
		v.acceptTicket(now, &result)
	case result.Status.IsRetryable() && v.reopenSession(now):
	case result.Status.IsRetryable():
		v.waitForRetry(now, result.RetryAfter)
	default:
		v.handleDenial(now, result.Status)
	}
}

func (v *Viewer) handleDenial(now time.Duration, status wire.JoinStatus) {
	switch {
	case status.GetDenial() != 0 && !v.isEdgeAnswering():
		v.failPlayback(now, status.GetDenial())
	// Steering calls an expired token invalid once its key is retired.
	case (status == wire.JoinExpiredToken || now >= v.token.expiryTime) && v.requestToken(now), v.isEdgeAnswering():
		v.waitForRetry(now, deniedRetryDelay)
	default:
		_, claimErr := v.token.credential.GetLimits() // The reply has no room to name a malformed claim.
		v.failPlayback(now, cmp.Or(claimErr, joinErrors[status]))
	}
}

func (v *Viewer) acceptTicket(now time.Duration, result *auth.JoinResult) {
	v.proof = addressProof{ticket: result.Ticket, expiryTime: now + auth.AddressProofLifetime - v.roundTrip}
	v.token.setLifetime(now, result.TokenLifetime)
	switch {
	case v.isPreparing():
		v.setPhase(now, phaseStopped)
		v.emitEvent(now, Event{Kind: EventPrepared})
	case len(result.Candidates) > 0:
		if s := v.session; s != nil && result.IsEdgeDown && !v.isEdgeAnswering() && !s.isOverloaded {
			s.missCount, s.silentMissCount = failedMissCount, failedMissCount // Steering's probe replaces the confirming ones.
		} else if s != nil && !v.search.wasRefused {
			s.missCount = min(s.missCount, failedMissCount-confirmingMissCount)
		}
		v.attempt.beginHandshake(v.resolveTicket(result))
		v.acceptFirstPart(now, result.FirstPart)
		if v.session != nil && v.needsFailover() && !v.hasEdgeFailed() {
			v.setPhase(now, phaseHolding)
		} else {
			v.setPhase(now, phaseAttaching)
		}
	default:
		v.waitForRetry(now, stayRetryDelay)
	}
}

// tryNextNode handles an overloaded steering node. It returns false once every node of the region has refused.
func (v *Viewer) tryNextNode(now time.Duration, from PeerID) bool {
	a := v.attempt
	if from != v.getSteeringNode(v.search.region, a.node) {
		return true
	}
	a.overloadCount++
	if a.overloadCount >= len(v.config.Steering[v.search.region]) {
		return false
	}
	a.node, a.padding = a.node+1, padding{}
	v.sendJoin(now, v.search.region, a.node, 0)
	return true
}

// waitForRetry ends the current attempt after a refusal. Excluded edges may have
// recovered by the next one, and may be the only ones with room.
func (v *Viewer) waitForRetry(now, delay time.Duration) {
	if v.cancelRebalance(now) {
		return
	}
	v.search.retryTime, v.search.unreachableTime = now+max(delay, minRetryDelay), NoDeadline
	v.search.excluded, v.search.wasRefused, v.search.isChannelUnknown = nil, true, v.attempt.isChannelUnknown
	v.setPhase(now, phaseWaiting)
	v.reportRefusal(now)
}

func (v *Viewer) reportRefusal(now time.Duration) {
	event := Event{Kind: EventRetryAfter, Duration: v.search.retryTime - now, IsChannelUnknown: v.search.isChannelUnknown}
	if now >= v.token.expiryTime {
		event.Err = auth.ErrExpiredToken
	}
	if !v.isEdgeAnswering() {
		v.playhead.emitEvent(now, event)
	}
}
