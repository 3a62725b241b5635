package admission

import "net/netip"

// A full access link looks to its viewers like a full uplink. Only viewers at other addresses can tell the two apart.
// Lengths are in observations.
const (
	ipv4PrefixLength, ipv6PrefixLength = 24, 48
	// dissentFraction of the prefixes outweigh the others, because a full uplink spares nobody.
	dissentFraction = 0.05
	// Below manyPrefixCount prefixes, each one dissents that has shown no congestion for a segment interval.
	manyPrefixCount = 8
	// With more, minAgreeingCount prefixes suffice, so that a cut need not wait for every transfer. One then dissents
	// once dissentLength observations have been congested as a whole since it last was.
	minAgreeingCount, dissentLength = 4, 15
	// If representativeCount prefixes became congested together, the others need not have had a transfer: a dissentFraction would be among them.
	representativeCount = 1 / dissentFraction
	// prefixMemoryLength is how long a prefix counts after its last verdict. It covers the longest segment.
	prefixMemoryLength = 150
)

// prefixState is the evidence from the viewers of one address prefix. Its times are values of prefixTable.observationCount.
type prefixState struct {
	// idleCount of the sessionCount sessions get no media, and so can show no congestion.
	sessionCount, idleCount int
	observation             Observation
	// The prefix counts until expiryTime, and as congested until congestionEndTime.
	expiryTime, congestionEndTime int
	activationTime, cleanCount    int
	// sharedCongestionEndTime is prefixMemoryLength after the prefix was last congested together with the whole edge.
	sharedCongestionEndTime int
}

// prefixTable holds the prefixes that have sessions, and on an edge with few also those that recently had.
type prefixTable struct {
	states                           map[netip.Prefix]*prefixState
	observationCount, undoneCutCount int
	// The edge as a whole has been congested in each segment interval from congestionStartTime, and counts so until congestionEndTime.
	congestionStartTime, congestionEndTime int
	// newlyCongestedCount prefixes have become congested since congestionStartTime.
	newlyCongestedCount int
}

// getAddressPrefix does not use the client network, which a viewer names itself.
func getAddressPrefix(address netip.Addr) netip.Prefix {
	length := ipv6PrefixLength
	if address.Is4() {
		length = ipv4PrefixLength
	}
	prefix, _ := address.Prefix(length) // The length is valid.
	return prefix
}

func (l *Ledger) isPrefixKnown(prefix netip.Prefix) bool {
	l.observationMutex.Lock()
	defer l.observationMutex.Unlock()
	return l.prefixes.states[prefix] != nil
}

// accountPrefix adds s to its prefix if sign is 1, and removes it if sign is -1.
func (l *Ledger) accountPrefix(s *Session, sign int) {
	l.observationMutex.Lock()
	defer l.observationMutex.Unlock()
	t := &l.prefixes
	if t.states[s.Prefix] == nil {
		t.states[s.Prefix] = &prefixState{}
		l.activatePrefix(t.states[s.Prefix])
	}
	s.prefixState = t.states[s.Prefix]
	s.prefixState.sessionCount += sign
	if s.isIdle {
		s.prefixState.idleCount += sign
	}
}

// accountIdleChange follows a change of s.isIdle.
func (l *Ledger) accountIdleChange(s *Session) {
	l.observationMutex.Lock()
	defer l.observationMutex.Unlock()
	state := s.prefixState
	if s.isIdle {
		state.idleCount++
		return
	}
	if state.idleCount == state.sessionCount && !l.prefixes.hasSharedCongestion(state) {
		l.activatePrefix(state)
	}
	state.idleCount--
}

// activatePrefix counts a prefix that had no part in the current cut, and undoes one that rests on few prefixes.
func (l *Ledger) activatePrefix(state *prefixState) {
	state.activationTime = l.prefixes.observationCount
	state.expiryTime = state.activationTime + prefixMemoryLength
	if l.uncutCapacity > 0 {
		l.prefixes.undoneCutCount++
		state.cleanCount = dissentLength // The cut returns only with its agreement.
	}
}

func (t *prefixTable) hasSharedCongestion(state *prefixState) bool {
	return t.observationCount < state.sharedCongestionEndTime
}

// mayBeSpared reports whether state has had no part in the congestion, although it has had a transfer since its start or may still get one.
// A prefix that came later does not count, because a surge always has many of those.
func (t *prefixTable) mayBeSpared(state *prefixState) bool {
	verdictTime := state.expiryTime - prefixMemoryLength
	return state.activationTime < t.congestionStartTime && !t.hasSharedCongestion(state) &&
		(verdictTime >= t.congestionStartTime || t.observationCount < t.congestionStartTime+peakLength && t.newlyCongestedCount < representativeCount)
}

// comparePrefixes ends an interval, and sets the fields of total that describe the prefixes.
func (t *prefixTable) comparePrefixes(total *Observation) {
	t.observationCount++
	now, activeCount, agreeingCount, dissentingCount := t.observationCount, 0, 0, 0
	isCongested := total.ViewerCount >= minObservedViewers/2 && total.showsCongestion()
	if now >= t.congestionEndTime {
		t.congestionStartTime, t.newlyCongestedCount = now, 0
	}
	if isCongested {
		t.congestionEndTime = now + peakLength
	}
	for _, state := range t.states {
		wasCongested := now < state.congestionEndTime
		if state.endInterval(now, isCongested); !wasCongested && now < state.congestionEndTime {
			t.newlyCongestedCount++
		}
	}
	for prefix, state := range t.states {
		switch {
		case state.sessionCount == 0 && (now >= state.expiryTime || len(t.states) > manyPrefixCount):
			delete(t.states, prefix)
		case state.sessionCount == state.idleCount || now >= state.expiryTime:
		case now < state.congestionEndTime:
			activeCount, agreeingCount = activeCount+1, agreeingCount+1
		case state.cleanCount >= dissentLength || t.mayBeSpared(state):
			activeCount, dissentingCount = activeCount+1, dissentingCount+1
		default:
			activeCount++
		}
	}
	if total.undoneCutCount = t.undoneCutCount; !total.showsCongestion() {
		return
	}
	total.hasFewPrefixes = dissentFraction*float64(activeCount+1) < 1
	if activeCount < manyPrefixCount {
		dissentingCount = activeCount - agreeingCount
	}
	total.isDisputed = agreeingCount < min(activeCount, minAgreeingCount) || float64(dissentingCount) > dissentFraction*float64(activeCount)
	if !total.isDisputed && t.newlyCongestedCount >= representativeCount {
		t.shareCongestion()
	}
}

// shareCongestion counts the prefixes without a transfer since congestionStartTime as congested. A cut would hide that from their next one.
func (t *prefixTable) shareCongestion() {
	for _, state := range t.states {
		if state.expiryTime-prefixMemoryLength < t.congestionStartTime {
			state.sharedCongestionEndTime = t.observationCount + prefixMemoryLength
		}
	}
}

func (p *prefixState) endInterval(now int, isEdgeCongested bool) {
	observation := p.observation
	p.observation = Observation{}
	if isEdgeCongested {
		p.cleanCount++
	}
	if observation.ViewerCount == 0 {
		return
	}
	p.expiryTime = now + prefixMemoryLength
	if observation.showsCongestion() {
		p.congestionEndTime, p.cleanCount = now+peakLength, 0
		if isEdgeCongested {
			p.sharedCongestionEndTime = p.expiryTime
		}
	}
}

func (o *Observation) showsCongestion() bool {
	return o.DeliveredBytes < (1-maxUnexplainedLoss)*o.SentBytes || 2*max(o.CongestedCount, o.QueuedCount) >= o.ViewerCount
}
