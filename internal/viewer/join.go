package viewer

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// otherNodeCopy (100 ms) and otherRegionCopy (about 500 ms) are the first copies
	// of a request that also go to another node and to other regions. Each node that
	// answers counts a placement, so earlier copies go to one node only.
	otherNodeCopy   = 3
	otherRegionCopy = 6
	// failoverRegionCopy (175 ms) replaces otherRegionCopy after an edge has failed, which may have failed with its region.
	failoverRegionCopy = 4
	// ticketReuseCopy (about 1.3 s) is when a viewer whose edge has failed stops waiting for steering.
	ticketReuseCopy = 8
	// regionsPerCopy bounds the other regions that one copy goes to.
	regionsPerCopy = 3
	// minRetryDelay keeps a server that says "retry at once" from causing a busy loop.
	minRetryDelay = 100 * time.Millisecond
	// stayRetryDelay separates the requests of a viewer whose edge asks it to leave, while steering knows no better one.
	stayRetryDelay = time.Second
	// deniedRetryDelay separates joins whose token is denied.
	deniedRetryDelay = 5 * time.Second
	// initialRoundTrip stands in until the first reply measures the round-trip time.
	initialRoundTrip = 100 * time.Millisecond
)

var joinErrors = map[wire.JoinStatus]error{
	wire.JoinInvalidToken:  auth.ErrInvalidToken,
	wire.JoinExpiredToken:  auth.ErrExpiredToken,
	wire.JoinChannelDenied: auth.ErrChannelDenied,
}

// search is the state of all attempts to find the next edge.
type search struct {
	// retryTime ends phaseWaiting.
	retryTime time.Duration
	// unreachableTime is when EventUnreachable is due, or NoDeadline.
	unreachableTime time.Duration
	// region is the index of the steering region that is asked first.
	region int
	// failureCount is the number of consecutive tickets that no edge accepted.
	// unansweredCount counts those among them that no edge answered.
	failureCount, unansweredCount int
	// startTime is when the first attempt began, if hasStarted.
	startTime  time.Duration
	hasStarted bool
	excluded   []wire.EdgeID
	wasRefused bool
}

// attempt is the request for one ticket, and then the use of that ticket.
type attempt struct {
	id     wire.SessionID
	reason wire.JoinReason
	timer  retransmitTimer

	startTime time.Duration
	request   *auth.Join
	padding   padding
	// node selects the node within each region, modulo the region's node count.
	node          int
	overloadCount int

	handshake
}

func (s *search) excludeEdge(edge wire.EdgeID) {
	if !slices.Contains(s.excluded, edge) {
		s.excluded = append(s.excluded[max(0, len(s.excluded)+1-wire.MaxExcludedEdgeCount):], edge)
	}
}

func (v *Viewer) releaseAttempt() {
	if v.attempt != nil {
		v.host.ReleaseSessionID(v.attempt.id)
		v.attempt = nil
	}
}

// getJoinReason derives from the viewer's state why it needs a ticket.
func (v *Viewer) getJoinReason() wire.JoinReason {
	switch {
	case v.isPreparing:
		return wire.ReasonPrepare
	case v.getEdgeState() == edgeAnswering:
		reason, _ := v.getMoveReason()
		return reason
	case v.lastEdge == 0:
		return wire.ReasonJoin
	default:
		return wire.ReasonFailover
	}
}

func (v *Viewer) startJoin(now time.Duration) {
	id, reason := v.host.AcquireSessionID(), v.getJoinReason()
	v.random.Seed(uint64(id), 0)
	v.attempt = &attempt{id: id, reason: reason, startTime: now, node: int(v.random.Uint64() >> 40)}
	if v.session != nil && (reason == wire.ReasonFailover || reason == wire.ReasonLeave) && !v.search.wasRefused {
		v.search.excludeEdge(v.lastEdge)
	}
	if v.getEdgeState() != edgeAnswering && v.search.unreachableTime == NoDeadline {
		v.search.unreachableTime = now + unreachableTimeout
	}
	if !v.search.hasStarted {
		v.search.startTime, v.search.hasStarted = now, true
	}
	request := wire.JoinRequest{
		Session: id, Channel: v.config.Channel, NetworkHint: v.config.NetworkHint, RegionHint: v.config.RegionHint,
		Bitrate: v.config.MaxBitrate, Excluded: v.search.excluded,
		Reason: reason, CurrentEdge: v.lastEdge, CurrentBitrate: v.playhead.bitrate, WaitTime: now - v.search.startTime,
	}
	if reason != wire.ReasonJoin {
		// A first join has no hint of its own, so that steering can place it by its address.
		request.RegionHint = cmp.Or(request.RegionHint, v.chosenRegionName)
	}
	v.requestFirstPart(now, &request)
	var err error
	if v.attempt.request, err = auth.NewJoin(v.token.credential, request); err != nil {
		v.failPlayback(now, err)
		return
	}
	v.attempt.timer.dueTime = now
	v.continueJoin(now)
}

// continueJoin sends the next copy of the request, to more nodes the longer it has gone unanswered.
func (v *Viewer) continueJoin(now time.Duration) {
	a, regionCount := v.attempt, len(v.config.Steering)
	copyIndex := a.timer.copyCount
	if copyIndex >= otherRegionCopy && v.cancelRebalance(now) || copyIndex >= ticketReuseCopy && v.reuseTicket(now) {
		return
	}
	v.sendJoin(now, v.search.region, a.node, a.padding.takeCopy(now))
	if now < a.timer.dueTime {
		return
	}
	// A node's reply can be queued behind its symbols, and a second node would send those again.
	isReplyDue := copyIndex == otherNodeCopy && a.padding.passedCount > 0
	if nodeCount := len(v.config.Steering[v.search.region]); copyIndex >= otherNodeCopy && nodeCount > 1 && !isReplyDue {
		v.sendJoin(now, v.search.region, a.node+1+copyIndex%(nodeCount-1), 0)
	}
	otherCount := 0
	if v.homeRegion < 0 && copyIndex%otherNodeCopy == 0 {
		otherCount = regionCount - 1
	} else if copyIndex >= otherRegionCopy || copyIndex >= failoverRegionCopy && a.reason == wire.ReasonFailover {
		otherCount = min(regionCount-1, regionsPerCopy)
	}
	for index := range otherCount {
		// Starting from a random region spreads the viewers of a failed one over all others.
		distance := 1 + (a.node+copyIndex*regionsPerCopy+index)%(regionCount-1)
		v.sendJoin(now, (v.search.region+distance)%regionCount, a.node+copyIndex, 0)
	}
	a.timer.advanceDeadline(now, &v.random)
}

func (v *Viewer) getSteeringNode(region, node int) PeerID {
	nodes := v.config.Steering[region]
	return nodes[node%len(nodes)]
}

func (v *Viewer) sendJoin(now time.Duration, region, node, size int) {
	memory := acquireScratch()
	defer memory.release()
	v.host.SendDatagram(v.getSteeringNode(region, node), v.attempt.request.AppendCopy(memory.datagram[:0], wire.NewTimestamp(now), size))
}

func (v *Viewer) handleJoinReply(now time.Duration, from PeerID, datagram []byte) {
	region := slices.IndexFunc(v.config.Steering, func(nodes []PeerID) bool { return slices.Contains(nodes, from) })
	if region < 0 {
		return
	}
	result, err := v.attempt.request.OpenReply(datagram)
	if err != nil || result.Status == wire.JoinOverloaded && v.tryNextNode(now, from) {
		return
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
	case result.Status.IsRetryable():
		v.waitForRetry(now, result.RetryAfter)
	case result.Status == wire.JoinExpiredToken && v.requestToken(now), v.getEdgeState() == edgeAnswering:
		v.waitForRetry(now, deniedRetryDelay)
	default:
		v.failPlayback(now, joinErrors[result.Status])
	}
}

func (v *Viewer) acceptTicket(now time.Duration, result *auth.JoinResult) {
	// The latest sample replaces the estimate, because the viewer's path can have changed since the one before.
	v.roundTrip = min(time.Duration(wire.NewTimestamp(now)-result.EchoTime)*wire.TimestampUnit, now-v.attempt.startTime)
	v.proof = addressProof{ticket: result.Ticket, expiryTime: now + auth.AddressProofLifetime - v.roundTrip}
	v.token.setLifetime(now, result.TokenLifetime)
	switch {
	case v.isPreparing:
		v.applyTrigger(now, triggerStop)
		v.emitEvent(now, Event{Kind: EventPrepared})
	case len(result.Candidates) > 0:
		if v.search.failureCount == 0 {
			v.search.unreachableTime = max(v.search.unreachableTime, now+2*v.roundTrip)
		}
		v.attempt.beginHandshake(v.resolveTicket(result))
		v.acceptFirstPart(now, result.FirstPart)
		v.applyTrigger(now, triggerTicket)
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
	if v.cancelRebalance(now) || v.cancelSlowMove(now) {
		return
	}
	v.search.retryTime, v.search.unreachableTime = now+max(delay, minRetryDelay), NoDeadline
	v.search.excluded, v.search.wasRefused = nil, true
	v.applyTrigger(now, triggerRefusal)
	if v.getEdgeState() != edgeAnswering {
		v.reportRefusal(now)
	}
}

func (v *Viewer) reportRefusal(now time.Duration) {
	v.playhead.emitEvent(now, Event{Kind: EventRetryAfter, Duration: v.search.retryTime - now})
}
