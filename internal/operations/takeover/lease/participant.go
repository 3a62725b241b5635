package lease

import (
	"math"
	"slices"
	"time"
)

const (
	// Duration is the length of a lease. With promiseDuration it lets a takeover precede a SYN's first retransmission, after 1 s.
	Duration = 750 * time.Millisecond
	// FenceTolerance is how long after Duty.Expiry the kernel may still pass a packet.
	FenceTolerance = 40 * time.Millisecond
	// promiseDuration covers Duration and FenceTolerance on clocks whose rates differ by 7%.
	promiseDuration = 850 * time.Millisecond
	// RenewalInterval is the time between a holder's claims, and retryInterval between those of any other claimant.
	RenewalInterval = 100 * time.Millisecond
	retryInterval   = 25 * time.Millisecond
	// idleRenewalInterval replaces RenewalInterval while nothing changes and no message is lost. A pause of 500 ms still fences nobody.
	idleRenewalInterval = 250 * time.Millisecond
	// fastRetryDuration outlasts the first claims of all successors. Probes then slow to RenewalInterval.
	fastRetryDuration = 3 * time.Second
	// ownerPriorityDelay lets an owner's next probe precede a successor's acquisition after a fault of the whole link.
	ownerPriorityDelay = retryInterval * 3 / 2
	// rankDelay separates the first claims of two successors. An acquisition that takes acquisitionTimeout has split the votes.
	rankDelay          = 150 * time.Millisecond
	acquisitionTimeout = 200 * time.Millisecond
	// returnDelay is how long an owner must have reached a quorum before it asks for its address.
	returnDelay = time.Second
	// minTakeoverDuration lets the players refill their buffers before a return, and damps a link that flaps.
	minTakeoverDuration = 10 * time.Second
	// recoveryDelay after its own pause or isolation, a successor leaves the address to an owner that has shared the fault.
	recoveryDelay = 400 * time.Millisecond
	// gracePeriod is how long a server keeps its buckets while its process restarts, or while the address changes its holder.
	gracePeriod = 2 * time.Second
	// startupDelay is how long a restarted successor that has heard no holder waits for an owner that is starting too.
	startupDelay = 10 * time.Second

	never = time.Duration(math.MinInt64 / 2)
)

// Duty is what a participant's machine must do for an address.
type Duty struct {
	// Holder is 0 if no holder is known. A machine that is the holder answers ARP and neighbour discovery.
	Holder ID
	// IsServing allows TCP connections on the address. It and the holding end at Expiry, which the kernel must enforce.
	IsServing bool
	Expiry    time.Duration
	// Assignment says where the holder forwards packets. If IsReturning, it applies only to connections from before the return.
	Assignment  Assignment
	IsReturning bool
	// HasSuccessor is set if this machine is the holder, and the others that answer could take the address from it.
	HasSuccessor bool
	// CanFailOver is set if the address is known to stay served without this machine. On the holder it equals HasSuccessor.
	CanFailOver bool
	// SuccessorHeadroom is the sum of Health.Headroom over the holder's successors. If successors are draining too, it is an equal part, or what they leave if that is more.
	SuccessorHeadroom int
	// HasRemoteViewers is set if this machine is the holder, and another states Health.HasViewers.
	HasRemoteViewers bool
}

// Participant is one node's state for one address. It is not safe for concurrent use.
//
// After HandleMessage or Advance, the caller applies GetDuty to the kernel, and only then sends TakeMessages.
type Participant struct {
	claimant
	health Health
	// ownership is empty except on an owner.
	ownership  Ownership
	voter      voter
	savedState DurableState
	outbox     []Envelope
	// returnRequest is the latest from another node.
	returnRequest                              record
	startTime, surveyStartTime, nextSurveyTime time.Duration

	// phase is the kind of the claims that the participant sends, or 0. Their rounds begin at firstRound.
	phase                 Kind
	claim                 Claim
	firstRound, lastRound time.Duration
	nextSendTime, expiry  time.Duration
	// isolationTime is when the participant last was paused, or could not reach a quorum. dueTime is the last result of Advance.
	isolationTime, dueTime time.Duration
	// refusalTime is when its probes last lacked a quorum.
	refusalTime time.Duration
	peers       map[ID]*peer
}

// peer is what a voter has replied to the participant's claims.
type peer struct {
	Reply
	// The rounds are the newest that the voter has answered, granted, and answered while ready.
	answeredRound, grantedRound, readyRound time.Duration
}

// NewParticipant returns the state of node self for one address. incarnation is a random number other than 0.
// All times are on one monotonic clock, and no earlier Participant of this node and address may have run after startTime.
func NewParticipant(self ID, incarnation uint64, startTime time.Duration, savedState DurableState) *Participant {
	return &Participant{
		claimant: claimant{self, incarnation}, savedState: savedState, lastRound: never, peers: map[ID]*peer{},
		startTime: startTime, isolationTime: startTime, surveyStartTime: startTime,
		voter: voter{DurableState: savedState, promise: record{expiry: startTime + promiseDuration}, holder: record{expiry: never}},
	}
}

// SetHealth takes effect at the next Advance.
func (p *Participant) SetHealth(health Health) { p.health = health }

// TakeMessages returns the messages to send, and forgets them.
func (p *Participant) TakeMessages() (envelopes []Envelope) {
	envelopes, p.outbox = p.outbox, nil
	return envelopes
}

// HandleMessage processes an authenticated message. Advance must follow.
func (p *Participant) HandleMessage(now time.Duration, m *Message) {
	if m.Kind == KindReply {
		p.voter.mergeState(&m.Reply.DurableState)
		p.recordReply(m)
		return
	}
	// Of two owners that would each create a first membership, the one with the lower ID does.
	if m.Kind == KindSurvey && m.Sender < p.id {
		p.surveyStartTime = now
	}
	if m.Claim.RequestsReturn && m.Sender != p.id {
		p.returnRequest.extend(claimant{m.Sender, m.Incarnation}, m.Round, now+Duration)
	}
	isGranted := m.Kind != KindSurvey && p.voter.handleClaim(now, m)
	if m.Kind == KindRelease {
		if p.phase == KindProbe {
			p.nextSendTime = now
		}
		return
	}
	reply := Message{Header: m.Header, Reply: Reply{
		DurableState: p.voter.DurableState, IsGranted: isGranted, IsSaved: p.savedState == p.voter.DurableState, Holder: p.voter.holder.id, Health: p.health,
	}}
	reply.Kind, reply.Sender = KindReply, p.id
	if m.Sender == p.id {
		p.recordReply(&reply)
	} else {
		p.outbox = append(p.outbox, Envelope{[]ID{m.Sender}, reply})
	}
}

func (p *Participant) recordReply(m *Message) {
	sender := p.peers[m.Sender]
	if sender == nil || m.Incarnation != p.incarnation || m.Round < sender.answeredRound {
		return
	}
	sender.Reply, sender.answeredRound = m.Reply, m.Round
	if m.Reply.IsGranted {
		sender.grantedRound = m.Round
	}
	if m.Reply.Health.IsReady {
		sender.readyRound = m.Round
	}
}

// GetDuty returns the duty at the time of the latest Advance.
func (p *Participant) GetDuty(now time.Duration) (duty Duty) {
	holder, claim := p.voter.holder, &p.voter.claim
	if p.phase == KindRenew {
		holder.id, claim = p.id, &p.claim
		duty = Duty{Holder: p.id, IsServing: true, Expiry: p.expiry}
		duty.HasSuccessor = len(p.listCandidates()) > 0 && claim.Membership.hasQuorum(func(id ID) bool { return id != p.id && p.hasAnswered(now, id) })
		duty.CanFailOver = duty.HasSuccessor
		duty.SuccessorHeadroom, duty.HasRemoteViewers = p.summarizeSuccessors(now)
	} else {
		duty.Expiry = holder.expiry + gracePeriod
		duty.IsServing = now < duty.Expiry && claim.Assignment.hasServer(p.id)
		// Of the voters that answer the holder, a claim names only the candidates.
		duty.CanFailOver = duty.IsServing && claim.Membership.hasQuorum(func(id ID) bool {
			return id != p.id && (id == holder.id || slices.Contains(p.listCandidates(), id))
		})
		if now < holder.expiry && holder.id != p.id {
			duty.Holder = holder.id
		}
	}
	duty.Assignment, duty.IsReturning = claim.Assignment, claim.IsOwner && claim.Assignment != Assignment{}
	return duty
}

func (p *Participant) summarizeSuccessors(now time.Duration) (headroom int, hasViewers bool) {
	drainingCount, neededCount := 1, int64(0)
	for _, id := range p.claim.Membership.Current.listSuccessors() {
		if id == p.id || !p.hasAnswered(now, id) {
			continue
		}
		health := p.getPeer(id).Health
		if hasViewers = hasViewers || health.HasViewers; health.IsRunning && health.IsDraining {
			drainingCount, neededCount = drainingCount+1, neededCount+int64(health.LeavingCount)
		} else if health.IsReady {
			headroom += int(health.Headroom)
		}
	}
	return int(max(int64(headroom/drainingCount), int64(headroom)-neededCount)), hasViewers
}

// ListReplicas returns up to count other nodes that should know this node's connections: the holder and its first successors.
func (p *Participant) ListReplicas(count int) (replicas []Server) {
	for _, candidate := range p.voter.claim.Candidates {
		switch candidate.ID {
		case 0, p.id:
		case p.voter.holder.id:
			replicas = slices.Insert(replicas, 0, candidate)
		default:
			replicas = append(replicas, candidate)
		}
	}
	return replicas[:min(len(replicas), count)]
}

// listCandidates returns the members that would take the address from its latest holder, in their order.
func (p *Participant) listCandidates() (candidates []ID) {
	for _, candidate := range p.voter.claim.Candidates {
		if candidate.ID != 0 && candidate.ID != p.voter.holder.id {
			candidates = append(candidates, candidate.ID)
		}
	}
	return candidates
}
