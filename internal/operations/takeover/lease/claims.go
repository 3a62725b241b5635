package lease

import (
	"maps"
	"slices"
	"time"
)

// Advance acts on the time and on earlier calls. It returns the time at which it must be called again.
func (p *Participant) Advance(now time.Duration) time.Duration {
	expectsReplies := p.isOwner() || p.phase == KindProbe && now >= p.firstRound+RenewalInterval
	if expectsReplies && !p.reachesQuorum(now) || now > p.dueTime+RenewalInterval {
		p.isolationTime = now
	}
	p.surveyRegion(now)
	p.updatePhase(now)
	if p.isSettled(now) {
		p.nextSendTime = p.lastRound + idleRenewalInterval
	}
	for p.phase != 0 && now >= p.nextSendTime {
		p.nextSendTime = now + retryInterval
		isUrgent := now >= p.voter.holder.expiry-RenewalInterval && now < max(p.firstRound, p.voter.holder.expiry)+fastRetryDuration
		if p.phase == KindRenew || p.phase == KindProbe && !isUrgent {
			p.nextSendTime = now + RenewalInterval
		}
		if p.phase == KindRenew {
			p.updateMembership(now)
			p.claim.DurableState = p.voter.DurableState
			p.updateServers(now)
		}
		p.sendClaim(now, p.phase)
		p.updatePhase(now)
	}
	p.dueTime = p.computeDueTime(now)
	return p.dueTime
}

// isSettled reports whether the owner serves its address alone, and every live voter of its configured group has granted its last renewal.
func (p *Participant) isSettled(now time.Duration) bool {
	return p.phase == KindRenew && p.lastRound > p.firstRound && p.claim.Membership.Current == p.ownership.Group && p.claim.Assignment == Assignment{} &&
		!slices.ContainsFunc(p.ownership.Group.ListMembers(), func(id ID) bool { return p.hasAnswered(now, id) && p.getPeer(id).grantedRound < p.lastRound })
}

func (p *Participant) computeDueTime(now time.Duration) time.Duration {
	switch startTime := p.computeStartTime(); {
	case p.phase == KindRenew:
		return min(p.nextSendTime, p.expiry)
	case p.phase != 0:
		return p.nextSendTime
	case startTime > now:
		// A wake-up in between reveals a pause.
		return min(startTime, now+Duration/2)
	default:
		return now + RenewalInterval
	}
}

func (p *Participant) updatePhase(now time.Duration) {
	switch p.phase {
	case KindProbe:
		p.claim = p.inheritClaim()
		switch {
		case !p.isCandidate() || now < p.computeStartTime():
			p.phase = 0
		case p.findQuorumRound() < max(p.firstRound, now-acquisitionTimeout):
			p.refusalTime = now
		case p.hasMembership(now) && p.hasAllOffers(now) &&
			(p.isConfiguredOwner() || now >= max(p.isolationTime+recoveryDelay, p.refusalTime+ownerPriorityDelay)):
			p.enterPhase(now, KindAcquire)
		}
	case KindAcquire:
		if round := p.findQuorumRound(); now >= p.firstRound+acquisitionTimeout {
			p.release(now)
		} else if round >= p.firstRound {
			p.expiry = round + Duration
			p.enterPhase(now, KindRenew)
		}
	case KindRenew:
		p.expiry = max(p.expiry, p.findQuorumRound()+Duration)
		// A renewal must have ranked the owner first, or another successor would take the address.
		isReturnDue := p.isReturnRequested(now) && p.claim.Candidates[0].ID == p.returnRequest.id && now >= max(p.nextSendTime, p.firstRound+minTakeoverDuration)
		if now >= p.expiry || !p.health.IsRunning || isReturnDue {
			p.release(now)
		}
	default:
		if p.isCandidate() && now >= p.computeStartTime() {
			p.claim = p.inheritClaim()
			p.enterPhase(now, KindProbe)
		}
	}
}

func (p *Participant) enterPhase(now time.Duration, phase Kind) {
	p.phase, p.firstRound, p.nextSendTime = phase, max(now, p.lastRound+1), now
}

func (p *Participant) release(now time.Duration) {
	p.sendClaim(now, KindRelease)
	p.phase = 0
}

func (p *Participant) sendClaim(now time.Duration, kind Kind) {
	p.lastRound = max(now, p.lastRound+1)
	p.claim.IsOwner = p.isOwner()
	p.claim.RequestsReturn = kind == KindProbe && p.isConfiguredOwner() && p.reachesQuorum(now) && now-p.isolationTime >= returnDelay
	message := Message{Header: Header{Kind: kind, Sender: p.id, Incarnation: p.incarnation, Round: p.lastRound}, Claim: p.claim}
	members := append(p.claim.Membership.ListMembers(), p.ownership.Group.ListMembers()...)
	for _, id := range members {
		if holder := p.getPeer(id).Holder; holder != 0 && p.claim.RequestsReturn {
			members = append(members, holder)
		}
	}
	if p.isReturnRequested(now) {
		members = append(members, p.returnRequest.id)
	}
	slices.Sort(members)
	members = slices.Compact(members)
	maps.DeleteFunc(p.peers, func(id ID, _ *peer) bool { return !slices.Contains(members, id) })
	for _, id := range members {
		if p.peers[id] == nil {
			p.peers[id] = new(silentPeer)
		}
	}
	p.HandleMessage(now, &message)
	p.outbox = append(p.outbox, Envelope{slices.DeleteFunc(members, func(id ID) bool { return id == p.id }), message})
}

// silentPeer is a voter that has never answered. Nothing changes it.
var silentPeer = peer{answeredRound: never, grantedRound: never, readyRound: never}

func (p *Participant) getPeer(id ID) *peer {
	if known := p.peers[id]; known != nil {
		return known
	}
	return &silentPeer
}

func (p *Participant) inheritClaim() Claim {
	claim := p.voter.claim
	if claim.DurableState = p.voter.DurableState; claim.Membership.Current.isEmpty() {
		claim.Membership.Current = p.ownership.Group
	}
	return claim
}

func (p *Participant) isCandidate() bool {
	return p.health.IsRunning && (p.isOwner() || p.health.IsReady && slices.Contains(p.voter.Membership.Current.listSuccessors(), p.id))
}

// computeStartTime returns when the participant may probe. The owner always may, because that shows whether it could return.
func (p *Participant) computeStartTime() time.Duration {
	if p.isConfiguredOwner() {
		return never
	}
	candidates := p.listCandidates()
	rank := slices.Index(candidates, p.id)
	if rank < 0 {
		rank = len(candidates) + max(0, slices.Index(p.voter.Membership.Current.ListMembers(), p.id))
	}
	holderExpiry := p.voter.holder.expiry
	if holderExpiry == never {
		holderExpiry = p.startTime + startupDelay
	}
	return max(p.voter.promise.expiry, holderExpiry) + time.Duration(rank)*rankDelay
}

// hasAllOffers briefly delays a takeover until every successor has stated its headroom.
func (p *Participant) hasAllOffers(now time.Duration) bool {
	return now >= p.firstRound+RenewalInterval || !slices.ContainsFunc(p.listCandidates(), func(id ID) bool { return p.getPeer(id).answeredRound < p.firstRound })
}

// findQuorumRound returns the newest round such that a quorum has granted it or a later one.
func (p *Participant) findQuorumRound() time.Duration {
	membership, quorumRound := &p.claim.Membership, never
	for _, voter := range p.peers {
		if voter.grantedRound > quorumRound && membership.hasQuorum(p.newGrantTest(voter.grantedRound)) {
			quorumRound = voter.grantedRound
		}
	}
	return quorumRound
}

// newGrantTest returns a function that reports whether a voter has granted minRound or a later round.
func (p *Participant) newGrantTest(minRound time.Duration) func(ID) bool {
	return func(id ID) bool { return p.getPeer(id).grantedRound >= minRound }
}

func (p *Participant) hasAnswered(now time.Duration, id ID) bool {
	return now-p.getPeer(id).answeredRound < Duration
}

func (p *Participant) reachesQuorum(now time.Duration) bool {
	return p.phase != 0 && p.health.IsReady && p.claim.Membership.hasQuorum(func(id ID) bool { return p.hasAnswered(now, id) })
}

func (p *Participant) isReturnRequested(now time.Duration) bool {
	return now < p.returnRequest.expiry && !p.isConfiguredOwner()
}

// updateServers moves the buckets of servers that have failed, and no others.
func (p *Participant) updateServers(now time.Duration) {
	clear(p.claim.Candidates[:])
	if id := p.returnRequest.id; p.isReturnRequested(now) {
		p.claim.Candidates[0] = Server{id, p.getPeer(id).Health.HardwareAddress}
	} else if p.isOwner() {
		p.claim.Candidates[0] = Server{p.id, p.health.HardwareAddress}
	}
	var offers []offer
	for index, id := range p.claim.Membership.Current.listSuccessors() {
		successor := p.getPeer(id)
		server := Server{id, successor.Health.HardwareAddress}
		if !p.hasAnswered(now, id) {
			continue
		}
		if successor.Health.IsReady {
			p.claim.Candidates[1+index] = server
		}
		isReachable := id == p.id || successor.Health.HardwareAddress != [6]byte{} && p.health.HardwareAddress != [6]byte{}
		if isReachable && successor.Health.IsRunning && now-successor.readyRound < gracePeriod && (!p.isOwner() || successor.Health.HasViewers) {
			offers = append(offers, offer{server, int(successor.Health.Headroom)})
		}
	}
	if p.isOwner() || len(offers) > 0 {
		p.claim.Assignment = p.claim.Assignment.reassign(offers, !p.isOwner())
	}
}
