package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	ownerID ID = 1
	// maxClockError is the largest relative error of a machine's clock rate.
	maxClockError = 0.03
)

// machine runs one participant. Its kernel keeps the address until kernelExpiry, whatever becomes of the process.
type machine struct {
	id          ID
	participant *Participant
	health      Health
	clockRate   float64
	// All times are the simulator's.
	bootTime, resumeTime, kernelExpiry time.Duration
	wakeCount                          int
	duty                               Duty
	// ownership is from the configuration that the machine has read last.
	ownership Ownership
	// savedState is on the disk, and pendingState is the latest that the participant has submitted.
	savedState, pendingState DurableState
}

// simulator runs the participants of one address on a network that loses, delays, duplicates and reorders messages.
type simulator struct {
	random *rand.Rand
	events testutil.EventQueue
	now    time.Duration
	// machines is indexed by ID.
	machines []*machine
	// group is the configuration, whose first member is the owner. A machine with an ID in staleIDs does not reload it.
	group           Group
	staleIDs        map[ID]bool
	maxSaveDuration time.Duration
	// blockedUntil holds the end of each one-way partition.
	blockedUntil                  map[[2]ID]time.Duration
	lossFraction, delayedFraction float64
	// breakRule, if not nil, may change a participant before a step, and the message that it is about to receive.
	breakRule func(p *Participant, now time.Duration, received *Message)

	violation error
	// acquisitionCount counts the times that a kernel began to hold the address, and vacantTime is the total between them.
	acquisitionCount, messageCount int
	vacantTime                     time.Duration
}

func listIDs(first, count int) (ids []ID) {
	for index := range count {
		ids = append(ids, ID(first+index))
	}
	return ids
}

// newSimulator starts the owner, its successors, and otherCount machines of which the first are witnesses.
func newSimulator(seed uint64, successorCount, otherCount int) *simulator {
	s := &simulator{
		random: rand.New(rand.NewPCG(seed, 0)), machines: []*machine{{}}, blockedUntil: map[[2]ID]time.Duration{},
		staleIDs: map[ID]bool{}, maxSaveDuration: 20 * time.Millisecond,
		group: NewGroup(ownerID, listIDs(2, successorCount), listIDs(2+successorCount, otherCount)),
	}
	for _, id := range listIDs(1, 1+successorCount+otherCount) {
		s.machines = append(s.machines, &machine{
			id: id, clockRate: 1 + maxClockError*float64(s.random.IntN(3)-1),
			health: Health{IsRunning: true, IsReady: true, HasViewers: true, Headroom: 100, HardwareAddress: [6]byte{2, byte(id)}},
		})
		s.events.Schedule(s.drawDuration(RenewalInterval), func() { s.startMachine(id) })
	}
	return s
}

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// startMachine starts a participant from its disk and the present configuration, on a clock that starts again.
func (s *simulator) startMachine(id ID) {
	m := s.machines[id]
	m.bootTime, m.resumeTime, m.participant = s.now, 0, NewParticipant(id, s.random.Uint64()|1, 0, m.savedState)
	m.pendingState, m.ownership = m.savedState, Ownership{}
	if id == s.group.Members[0] {
		m.ownership = Ownership{Group: s.group, Region: slices.DeleteFunc(listIDs(1, len(s.machines)-1), func(other ID) bool { return other == id })}
	}
	s.stepMachine(m, nil)
}

func (s *simulator) killMachine(id ID) { s.machines[id].participant = nil }

func (s *simulator) isolateMachine(id ID, duration time.Duration, blocksInbound, blocksOutbound bool) {
	for _, other := range s.machines {
		if blocksInbound {
			s.blockedUntil[[2]ID{other.id, id}] = s.now + duration
		}
		if blocksOutbound {
			s.blockedUntil[[2]ID{id, other.id}] = s.now + duration
		}
	}
}

func (s *simulator) stepMachine(m *machine, received *Message) {
	p := m.participant
	if p == nil {
		return
	}
	if s.now < m.resumeTime {
		s.events.Schedule(m.resumeTime, func() { s.stepMachine(m, received) })
		return
	}
	now := time.Duration(float64(s.now-m.bootTime) * m.clockRate)
	convertTime := func(local time.Duration) time.Duration {
		return m.bootTime + time.Duration(float64(local)/m.clockRate) + time.Microsecond
	}
	if !m.ownership.Group.isEmpty() && !s.staleIDs[m.id] {
		if m.ownership.IsReassigned = m.id != s.group.Members[0]; !m.ownership.IsReassigned {
			m.ownership.Group = s.group
		}
	}
	p.SetHealth(m.health)
	p.SetOwnership(m.ownership)
	p.SetSavedState(m.savedState)
	if s.breakRule != nil {
		s.breakRule(p, now, received)
	}
	if received != nil {
		p.HandleMessage(now, received)
	}
	m.wakeCount++
	wakeCount := m.wakeCount
	s.events.Schedule(convertTime(p.Advance(now)), func() {
		if m.wakeCount == wakeCount {
			s.stepMachine(m, nil)
		}
	})
	s.saveState(m)
	if m.duty = p.GetDuty(now); m.duty.Holder == m.id {
		s.holdAddress(m, convertTime(m.duty.Expiry+FenceTolerance))
	} else {
		m.kernelExpiry = min(m.kernelExpiry, s.now)
	}
	for _, envelope := range p.TakeMessages() {
		for _, recipient := range envelope.Recipients {
			s.sendMessage(m.id, recipient, envelope.Message)
		}
	}
}

// saveState writes a changed state to the disk of m, unless a crash or a later state comes first.
func (s *simulator) saveState(m *machine) {
	p, state := m.participant, m.participant.GetDurableState()
	if state == m.pendingState {
		return
	}
	m.pendingState = state
	s.events.Schedule(s.now+s.drawDuration(s.maxSaveDuration), func() {
		if m.participant == p && m.pendingState == state {
			m.savedState = state
		}
	})
}

// holdAddress is the checker. It sees only what the kernels do.
func (s *simulator) holdAddress(m *machine, expiry time.Duration) {
	var lastHeldTime time.Duration
	for _, other := range s.machines {
		if lastHeldTime = max(lastHeldTime, other.kernelExpiry); other != m && other.kernelExpiry > s.now && s.violation == nil {
			s.violation = fmt.Errorf("at %v, machine %d holds the address, which machine %d holds until %v", s.now, m.id, other.id, other.kernelExpiry)
		}
	}
	if m.kernelExpiry <= s.now {
		s.acquisitionCount++
		s.vacantTime += s.now - lastHeldTime
	}
	m.kernelExpiry = expiry
}

func (s *simulator) sendMessage(sender, recipient ID, message Message) {
	if s.messageCount++; s.now < s.blockedUntil[[2]ID{sender, recipient}] {
		return
	}
	deliver := func() { s.stepMachine(s.machines[recipient], new(message)) }
	if s.random.Float64() >= s.lossFraction {
		s.events.Schedule(s.now+s.drawDuration(2*time.Millisecond), deliver)
	}
	if s.random.Float64() < s.delayedFraction {
		s.events.Schedule(s.now+s.drawDuration(3*time.Second), deliver)
	}
}

func (s *simulator) runFor(duration time.Duration) {
	endTime := s.now + duration
	for s.events.HasDueEvent(endTime) {
		event := s.events.PopEarliest()
		s.now = event.DueTime
		event.Run()
	}
	s.now = endTime
}

// findHolder returns 0 if no kernel holds the address.
func (s *simulator) findHolder() ID {
	for _, m := range s.machines {
		if m.kernelExpiry > s.now {
			return m.id
		}
	}
	return 0
}

// changeConfiguration draws another group, and in a third of the calls another owner. The former owner may miss the change.
func (s *simulator) changeConfiguration() {
	formerID := s.group.Members[0]
	nextID := formerID
	if s.random.IntN(3) == 0 {
		nextID = ID(1 + s.random.IntN(len(s.machines)-1))
	}
	others := slices.DeleteFunc(listIDs(1, len(s.machines)-1), func(id ID) bool { return id == nextID })
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	count := s.random.IntN(min(len(others), 5) + 1)
	s.group, s.staleIDs[formerID] = NewGroup(nextID, others[:count], others[count:]), nextID != formerID && s.random.IntN(2) == 0
	if nextID != formerID || s.machines[nextID].ownership.Group.isEmpty() || s.random.IntN(3) == 0 {
		s.startMachine(nextID)
	}
}

// injectRandomFault starts a fault that ends within maxDuration. Half of the faults strike the holder.
func (s *simulator) injectRandomFault(maxDuration time.Duration, changesGroup bool) {
	duration, m := s.drawDuration(maxDuration>>s.random.IntN(6)), s.machines[1+s.random.IntN(len(s.machines)-1)]
	if holder := s.findHolder(); holder != 0 && s.random.IntN(2) == 0 {
		m = s.machines[holder]
	}
	switch s.random.IntN(8) {
	case 0:
		m.resumeTime = s.now + duration
	case 1:
		s.killMachine(m.id)
		// Without a change of the group, no disk holds anything that safety needs.
		if !changesGroup && s.random.IntN(2) == 0 {
			m.savedState = DurableState{}
		}
		s.events.Schedule(s.now+duration, func() { s.startMachine(m.id) })
	case 2:
		s.isolateMachine(m.id, duration, s.random.IntN(3) > 0, s.random.IntN(3) > 0)
	case 3:
		m.health.IsReady, m.health.IsRunning = false, s.random.IntN(2) == 0
		s.events.Schedule(s.now+duration, func() { m.health.IsReady, m.health.IsRunning = true, true })
	case 4:
		if changesGroup {
			s.changeConfiguration()
		}
	case 5:
		for _, other := range s.machines {
			if other.participant != nil && s.random.IntN(2) == 0 {
				s.startMachine(other.id)
			}
		}
	default:
		sideMask, isOneWay, endTime := s.random.Uint64(), s.random.IntN(3) == 0, s.now+s.drawDuration(maxDuration)
		for _, sender := range s.machines {
			for _, recipient := range s.machines {
				if senderSide, recipientSide := sideMask>>sender.id&1, sideMask>>recipient.id&1; senderSide < recipientSide || senderSide > recipientSide && !isOneWay {
					s.blockedUntil[[2]ID{sender.id, recipient.id}] = endTime
				}
			}
		}
	}
}
