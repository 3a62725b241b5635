package viewer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// otherNodeAttempt (100 ms) and otherRegionAttempt (about 500 ms) are the first
	// copies of a join that also go to another node and to other regions. Each node
	// that answers counts a placement, so earlier copies go to one node only.
	otherNodeAttempt   = 3
	otherRegionAttempt = 6
	// ticketReuseAttempt (about 1.3 s) is when a viewer without an edge stops waiting for steering.
	ticketReuseAttempt = 8
	// regionsPerAttempt bounds the other regions that one copy goes to.
	regionsPerAttempt = 3
	// minRetryDelay keeps a server that says "retry at once" from causing a busy loop.
	minRetryDelay = 100 * time.Millisecond
	// deniedRetryDelay separates joins whose token is denied while the current edge still serves.
	deniedRetryDelay = 5 * time.Second
	// maxRoundTrip caps an estimate that includes the wait for a lost or unanswered request. It allows for a satellite link.
	maxRoundTrip = 700 * time.Millisecond
)

var joinErrors = map[wire.JoinStatus]error{
	wire.JoinInvalidToken:  auth.ErrInvalidToken,
	wire.JoinExpiredToken:  auth.ErrExpiredToken,
	wire.JoinChannelDenied: auth.ErrChannelDenied,
}

// joinExchange is a request for a ticket that has no answer yet.
type joinExchange struct {
	request   *auth.Join
	id        wire.SessionID
	startTime time.Duration
	timer     retransmitTimer
	// node selects the node within each region, modulo the region's node count.
	node          int
	overloadCount int
}

// search is the state of the attempts to find an edge. It is reset when one admits the viewer.
type search struct {
	// retryTime is when the next join starts, or NoDeadline.
	retryTime time.Duration
	// unreachableTime is when EventUnreachable is due, or NoDeadline.
	unreachableTime time.Duration
	// region is the index of the steering region that is asked first.
	region int
	// failureCount is the number of consecutive tickets that no edge accepted.
	failureCount int
	excluded     []wire.EdgeID
	wasRefused   bool
}

func (s *search) excludeEdge(edge wire.EdgeID) {
	if !slices.Contains(s.excluded, edge) {
		s.excluded = append(s.excluded[max(0, len(s.excluded)+1-wire.MaxExcludedEdgeCount):], edge)
	}
}

func (v *Viewer) isSearching() bool {
	return v.join != nil || v.pending != nil || v.search.retryTime != NoDeadline
}

// endSearch abandons any join or attach in progress.
func (v *Viewer) endSearch() {
	v.endJoin()
	v.releaseConnection(&v.pending)
	v.search = search{retryTime: NoDeadline, unreachableTime: NoDeadline, region: max(0, v.homeRegion)}
}

func (v *Viewer) endJoin() {
	if v.join != nil {
		v.host.ReleaseSessionID(v.join.id)
		v.join = nil
	}
}

func (v *Viewer) startJoin(now time.Duration) {
	id := v.host.AcquireSessionID()
	v.random.Seed(uint64(id), 0)
	v.join = &joinExchange{id: id, startTime: now, node: int(v.random.Uint64() >> 40)}
	v.search.retryTime = NoDeadline
	if v.active != nil && (v.active.isMoveRequested || !v.hasAnsweringEdge()) && !v.search.wasRefused {
		v.search.excludeEdge(v.active.edge.ID)
	}
	if !v.hasAnsweringEdge() && v.search.unreachableTime == NoDeadline {
		v.search.unreachableTime = now + unreachableTimeout
	}
	request, err := auth.NewJoin(v.credential, wire.JoinRequest{
		Session: id, Channel: v.config.Channel, NetworkHint: v.config.NetworkHint, RegionHint: v.config.RegionHint,
		Bitrate: v.config.MaxBitrate, Excluded: v.search.excluded,
	})
	if err != nil {
		v.failPlayback(now, err)
		return
	}
	v.join.request = request
	v.sendJoin(now)
}

// sendJoin sends one copy of the request, to more nodes the longer it has gone unanswered.
func (v *Viewer) sendJoin(now time.Duration) {
	join, regionCount := v.join, len(v.config.Steering)
	attempt := join.timer.attempt
	v.sendJoinTo(v.search.region, join.node)
	if nodeCount := len(v.config.Steering[v.search.region]); attempt >= otherNodeAttempt && nodeCount > 1 {
		v.sendJoinTo(v.search.region, join.node+1+attempt%(nodeCount-1))
	}
	otherCount := 0
	if v.homeRegion < 0 && attempt%otherNodeAttempt == 0 {
		otherCount = regionCount - 1
	} else if attempt >= otherRegionAttempt {
		otherCount = min(regionCount-1, regionsPerAttempt)
	}
	for index := range otherCount {
		distance := 1 + (max(0, attempt-otherRegionAttempt)*regionsPerAttempt+index)%(regionCount-1)
		v.sendJoinTo((v.search.region+distance)%regionCount, join.node+attempt)
	}
	join.timer.advanceDeadline(now, &v.random)
}

func (v *Viewer) getSteeringNode(region, node int) netip.AddrPort {
	nodes := v.config.Steering[region]
	return nodes[node%len(nodes)]
}

func (v *Viewer) sendJoinTo(region, node int) {
	v.host.SendDatagram(v.getSteeringNode(region, node), v.join.request.AppendCopy(nil, 0, 0))
}

func (v *Viewer) handleJoinReply(now time.Duration, from netip.AddrPort, datagram []byte) {
	region := slices.IndexFunc(v.config.Steering, func(nodes []netip.AddrPort) bool { return slices.Contains(nodes, from) })
	if region < 0 {
		return
	}
	result, err := v.join.request.OpenReply(datagram)
	if err != nil {
		return
	}
	if result.Status == wire.JoinOverloaded && v.tryNextNode(from) {
		return
	}
	v.search.region = region
	if v.homeRegion < 0 {
		v.homeRegion = region
	}
	v.roundTrip = min(v.roundTrip, now-v.join.startTime)
	switch {
	case result.Status == wire.JoinAccepted:
		if v.search.failureCount == 0 {
			v.search.unreachableTime = max(v.search.unreachableTime, now+2*v.roundTrip)
		}
		v.join = nil // The connection takes over the session ID.
		v.pending = newConnection(result.Session, ticket{sealed: result.Ticket, secret: result.Secret, candidates: result.Candidates})
		v.pending.isHeld = v.active != nil && !v.active.isMoveRequested && !v.active.hasFailed() && !v.hasAnsweringEdge()
		v.continueAttach(now)
	case result.Status.IsRetryable():
		v.waitForRetry(now, result.RetryAfter)
	case v.hasAnsweringEdge():
		v.waitForRetry(now, deniedRetryDelay)
	default:
		v.failPlayback(now, joinErrors[result.Status])
	}
}

// tryNextNode handles an overloaded steering node. It returns false once every node of the region has refused.
func (v *Viewer) tryNextNode(from netip.AddrPort) bool {
	join := v.join
	if from != v.getSteeringNode(v.search.region, join.node) {
		return true
	}
	join.overloadCount++
	if join.overloadCount >= len(v.config.Steering[v.search.region]) {
		return false
	}
	join.node++
	v.sendJoinTo(v.search.region, join.node)
	return true
}

// waitForRetry ends the current attempt after a refusal. Excluded edges may have
// recovered by the next one, and may be the only ones with room.
func (v *Viewer) waitForRetry(now, delay time.Duration) {
	v.endJoin()
	v.releaseConnection(&v.pending)
	v.search.retryTime, v.search.unreachableTime = now+max(delay, minRetryDelay), NoDeadline
	v.search.excluded, v.search.wasRefused = nil, true
	if !v.hasAnsweringEdge() {
		v.reportRefusal(now)
	}
}

func (v *Viewer) reportRefusal(now time.Duration) {
	v.player.emitEvent(now, Event{Kind: EventRetryAfter, Duration: v.search.retryTime - now})
}
