package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Advance acts on the time and on earlier calls. It returns the time at which it must be called again.
func (p *Participant) Advance(now time.Duration) time.Duration {
	if p.id != p.owner && now > p.voter.holder.expiry+memoryDuration {
		p.voter.claim = Claim{}
	}
	expectsReplies := p.id == p.owner || p.phase == KindProbe && now >= p.firstRound+RenewalInterval
	if expectsReplies && !p.reachesQuorum(now) || now > p.dueTime+RenewalInterval {
		p.isolationTime = now
	}
	p.updatePhase(now)
	for p.phase != 0 && now >= p.nextSendTime {
		p.nextSendTime = now + retryInterval
		if p.phase == KindRenew || p.phase == KindProbe && now < p.voter.holder.expiry-RenewalInterval {
			p.nextSendTime = now + RenewalInterval
		}
		if p.phase == KindRenew {
			p.updateMembership(now)
			p.updateServers(now)
		}
		p.sendClaim(now, p.phase)
		p.updatePhase(now)
	}
	p.dueTime = p.computeDueTime(now)
	return p.dueTime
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
		if !p.isCandidate() || now < p.computeStartTime() {
			p.phase = 0
		} else if p.findQuorumRound() >= max(p.firstRound, now-acquisitionTimeout) && p.hasAllOffers(now) && (p.id == p.owner || now >= p.isolationTime+recoveryDelay) {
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
		isReturnDue := p.id != p.owner && p.claim.Candidates[0].ID != 0 && now >= max(p.nextSendTime, p.firstRound+minTakeoverDuration)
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
	p.membershipRound = p.firstRound
}

func (p *Participant) release(now time.Duration) {
	p.sendClaim(now, KindRelease)
	p.phase = 0
}

func (p *Participant) sendClaim(now time.Duration, kind Kind) {
	p.lastRound = max(now, p.lastRound+1)
	message := Message{Header: Header{Kind: kind, Owner: p.owner, Sender: p.id, Incarnation: p.incarnation, Round: p.lastRound}, Claim: p.claim}
	members := slices.Concat(p.claim.Membership.Current.ListMembers(), p.claim.Membership.Next.ListMembers(), p.configuredGroup.ListMembers())
	slices.Sort(members)
	members = slices.Compact(members)
	maps.DeleteFunc(p.peers, func(id ID, _ *peer) bool { return !slices.Contains(members, id) })
	for _, id := range members {
		p.peers[id] = new(p.getPeer(id))
	}
	p.HandleMessage(now, &message)
	p.outbox = append(p.outbox, Envelope{slices.DeleteFunc(members, func(id ID) bool { return id == p.id }), message})
}

func (p *Participant) getPeer(id ID) peer {
	if known := p.peers[id]; known != nil {
		return *known
	}
	return peer{answeredRound: never, grantedRound: never, readyRound: never}
}

// inheritClaim never takes the owner back to an earlier membership, which a successor may still have used.
func (p *Participant) inheritClaim() Claim {
	claim := p.voter.claim
	claim.Membership = cmp.Or(p.publishedMembership, claim.Membership, Membership{Current: p.configuredGroup})
	return claim
}

func (p *Participant) isCandidate() bool {
	return p.health.IsRunning && (p.id == p.owner || p.health.IsReady && slices.Contains(p.voter.claim.Membership.Current.listSuccessors(), p.id))
}

// computeStartTime returns when the participant may probe. The owner always may, because that shows whether it could return.
func (p *Participant) computeStartTime() time.Duration {
	if p.id == p.owner {
		return never
	}
	candidates := p.listCandidates()
	rank := slices.Index(candidates, p.id)
	if rank < 0 {
		rank = len(candidates) + max(0, slices.Index(p.voter.claim.Membership.Current.ListMembers(), p.id))
	}
	return max(p.voter.promise.expiry, p.voter.holder.expiry) + time.Duration(rank)*rankDelay
}

// hasAllOffers briefly delays a takeover until every successor has stated its headroom.
func (p *Participant) hasAllOffers(now time.Duration) bool {
	return now >= p.firstRound+RenewalInterval || !slices.ContainsFunc(p.listCandidates(), func(id ID) bool { return p.getPeer(id).answeredRound < p.firstRound })
}

// findQuorumRound returns the newest round such that a quorum has granted it or a later one.
func (p *Participant) findQuorumRound() time.Duration {
	membership, quorumRound := p.claim.Membership, never
	if p.phase == KindRenew && p.id == p.owner {
		// Every rival needs a quorum of the current group too, so a next group that has failed fences nobody.
		membership.Next = Group{}
	}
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
	return p.getPeer(p.owner).RequestsReturn && p.hasAnswered(now, p.owner)
}

// updateMembership changes the group in two steps, as Raft's joint consensus does. It begins only once the new group answers.
func (p *Participant) updateMembership(now time.Duration) {
	next := Membership{Current: p.claim.Membership.Current}
	switch {
	case p.id != p.owner:
		return
	case next.Current == p.configuredGroup:
	case p.claim.Membership.Next == p.configuredGroup && p.claim.Membership.hasQuorum(p.newGrantTest(max(p.membershipRound+maxMessageDelay, p.expiry-Duration))):
		// The present lease also rests on the promises of the new group alone.
		next.Current = p.configuredGroup
	case p.configuredGroup.hasQuorum(p.newGrantTest(now - Duration)):
		next.Next = p.configuredGroup
	}
	if next != p.claim.Membership {
		p.claim.Membership, p.membershipRound = next, max(now, p.lastRound+1)
	}
	p.publishedMembership = next
}

// updateServers moves the buckets of servers that have failed, and no others.
func (p *Participant) updateServers(now time.Duration) {
	clear(p.claim.Candidates[:])
	if p.id == p.owner || p.isReturnRequested(now) {
		p.claim.Candidates[0] = Server{p.owner, p.getPeer(p.owner).Health.HardwareAddress}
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
		if isReachable && successor.Health.IsRunning && now-successor.readyRound < gracePeriod && (p.id != p.owner || successor.Health.HasViewers) {
			offers = append(offers, offer{server, int(successor.Health.Headroom)})
		}
	}
	if p.id == p.owner || len(offers) > 0 {
		p.claim.Assignment = p.claim.Assignment.reassign(offers, p.id != p.owner)
	}
}
