package admission

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// A full access link looks to its viewers like a full uplink. Only viewers at other addresses can tell the two apart, so a cut of the
// uplink's estimate leaves out some prefixes that have had no part in the congestion. Lengths are in observations. See journal/bottlenecks.md.
const (
	ipv4PrefixLength, ipv6PrefixLength = 24, 48
	// Congestion may be the uplink's once the prefixes of most sessions have it, or representativeCount prefixes have got it together.
	representativeCount = 20
	// trialFraction of the prefixes, and at least minTrialCount, can be on trial. One of those places is kept for a join.
	trialFraction, minTrialCount = 0.05, 2
	// The uplink is not the bottleneck if it spares over maxSparedFraction of the prefixes or sessions.
	// Sessions that bypass a cut get at most that fraction of the configured capacity, which the grants leave free.
	maxSparedFraction = 0.1
	// A prefix's evidence decides at decisiveEvidence, in either direction, and is at most twice that. It decays by 1 per evidenceDecayLength.
	decisiveEvidence, evidenceDecayLength = 2, 75
	// maxUnusedPrefixCount bounds the prefixes that are remembered without a session.
	maxUnusedPrefixCount = 1024
)

// congestionScope is how far the prefixes share an edge's congestion.
type congestionScope uint8

const (
	scopeShared congestionScope = iota
	// scopeUnknown means that too few have shown it so far.
	scopeUnknown
	// scopeElsewhere means that so many are spared that the uplink cannot be its cause.
	scopeElsewhere
)

// prefixState is what the edge knows of the path to one address prefix. Its times are values of prefixTable.observationCount.
type prefixState struct {
	// idleCount of the sessionCount sessions get no media, and so can show no congestion.
	sessionCount, idleCount int
	floor, granted          float64
	samples                 sampleSum
	link                    sharedLink
	// congestionEndTime is a segment interval after the prefix was last congested, and onsetTime when that began.
	congestionEndTime, onsetTime int
	// evidence rises when the prefix is congested together with the whole edge, and falls when that congestion spares it.
	evidence, evidenceTime int
	// isOnTrial lets a prefix bypass a cut until it has shown whether it is behind the bottleneck.
	isOnTrial bool
	// number is the admissionNumber of its first session.
	number uint64
}

func (p *prefixState) addEvidence(now, weight int) {
	p.evidence, p.evidenceTime = min(max(p.evidence+weight, -2*decisiveEvidence), 2*decisiveEvidence), now
}

func (p *prefixState) isSpared() bool           { return p.evidence <= -decisiveEvidence }
func (p *prefixState) isBehindBottleneck() bool { return p.evidence >= decisiveEvidence }
func (p *prefixState) isUndecided() bool        { return !p.isSpared() && !p.isBehindBottleneck() }
func (p *prefixState) countReceivers() int      { return p.sessionCount - p.idleCount }

// prefixTable holds the prefixes that have sessions, or that recently were behind the bottleneck.
type prefixTable struct {
	states           map[netip.Prefix]*prefixState
	observationCount int
	// pauseNumber is observationCount at the edge's latest pause.
	pauseNumber int
	// congestionLength is the number of consecutive observations in which the edge as a whole has been congested.
	congestionLength int
	// cutLength is the same for a cut.
	cutLength int
	// trialCount of the activeCount prefixes that get media are on trial, and sparedCount are spared.
	activeCount, trialCount, sparedCount int
	scope                                congestionScope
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

func (t *prefixTable) getState(prefix netip.Prefix, number uint64) *prefixState {
	if t.states[prefix] == nil {
		t.states[prefix] = &prefixState{number: number}
	}
	return t.states[prefix]
}

func (t *prefixTable) countFreeTrials() int {
	return max(minTrialCount, int(trialFraction*float64(t.activeCount))) - t.trialCount
}

// canBypassCut reports whether a new session of prefix can be admitted beside the uplink's estimate.
func (t *prefixTable) canBypassCut(prefix netip.Prefix) bool {
	state := cmp.Or(t.states[prefix], &prefixState{})
	return state.isOnTrial || state.isSpared() || state.sessionCount == 0 && state.isUndecided() && t.countFreeTrials() > 0
}

// comparePrefixes ends an interval of each prefix. total is that of the sessions behind the bottleneck.
func (l *Ledger) comparePrefixes(total *sampleSum, interval time.Duration) congestionScope {
	t := &l.prefixes
	t.observationCount++
	if t.congestionLength++; total.activeCount < minObservedViewers/2 || float64(total.affectedCount) < (1-maxOutlierFraction)*float64(total.activeCount) {
		t.congestionLength = 0
	}
	var untested []*prefixState
	t.activeCount, t.trialCount, t.sparedCount = 0, 0, 0
	var receiverCount, congestedReceiverCount, sparedReceiverCount, onsetCount int
	for prefix, state := range t.states {
		l.judgePrefix(state, total)
		l.updateLinkEstimate(state, total, interval)
		state.samples = sampleSum{}
		count := state.countReceivers()
		if count == 0 {
			if state.isOnTrial = false; state.sessionCount == 0 && (!state.isBehindBottleneck() || len(t.states) > len(l.sessions)+maxUnusedPrefixCount) {
				delete(t.states, prefix)
			}
			continue
		}
		if l.uncutCapacity > 0 && !state.isOnTrial && !state.isSpared() && state.evidence <= 0 {
			untested = append(untested, state)
		}
		isCongested := t.observationCount < state.congestionEndTime
		t.activeCount++
		t.trialCount += countIf(state.isOnTrial)
		t.sparedCount += countIf(state.isSpared())
		onsetCount += countIf(isCongested && t.observationCount < state.onsetTime+peakLength)
		receiverCount += count
		congestedReceiverCount += count * countIf(isCongested || l.uncutCapacity > 0 && state.evidence > 0)
		sparedReceiverCount += count * countIf(state.isSpared())
	}
	switch {
	case float64(t.sparedCount) > maxSparedFraction*float64(t.activeCount) || float64(sparedReceiverCount) > maxSparedFraction*float64(receiverCount):
		t.scope = scopeElsewhere
	case 2*congestedReceiverCount > receiverCount || onsetCount >= representativeCount:
		t.scope = scopeShared
	default:
		t.scope = scopeUnknown
	}
	l.applyLinkEstimates()
	if t.cutLength++; l.uncutCapacity == 0 {
		t.cutLength = 0
	}
	// Many untested prefixes have only had no transfer yet. Their trials wait until the transfers from before the cut have ended.
	if freeCount := max(t.countFreeTrials()-1, 0); len(untested) <= freeCount || t.cutLength > peakLength {
		slices.SortFunc(untested, func(a, b *prefixState) int { return cmp.Or(a.evidence-b.evidence, cmp.Compare(a.number, b.number)) })
		for _, state := range untested[:min(freeCount, len(untested))] {
			state.isOnTrial = true
			t.trialCount++
		}
	}
	l.updateBypasses()
	return t.scope
}

// updateLinkEstimate discards what a smaller prefix has measured while the other prefixes were congested too, and the uplink's estimate is cut.
// That was its part of the uplink, which can be next to nothing beside TCP.
func (l *Ledger) updateLinkEstimate(state *prefixState, total *sampleSum, interval time.Duration) {
	isMajority, own := l.mayShareUplinkCut(state), &state.samples
	hasCongestedOthers := 2*(total.affectedCount-own.affectedCount) > max(total.activeCount-own.activeCount, 0)
	if l.uncutCapacity > 0 && l.prefixes.scope == scopeShared && hasCongestedOthers && !isMajority && !state.isSpared() {
		state.link.estimator = nil
	}
	state.link.updateEstimate(state, interval, isMajority)
}

// applyLinkEstimates follows the update of the scope, so that a prefix's own estimate takes over in the observation that ends a cut of the uplink's.
func (l *Ledger) applyLinkEstimates() {
	for _, state := range l.prefixes.states {
		// Until the uplink's estimate is cut, the other prefixes' transfers may be what prevents that.
		state.link.applyEstimate(state, !l.mayShareUplinkCut(state) || l.uncutCapacity == 0 && l.prefixes.activeCount > 1)
	}
}

// mayShareUplinkCut reports whether state has most of the sessions, and its link has not been told from the uplink.
func (l *Ledger) mayShareUplinkCut(state *prefixState) bool {
	return 2*state.sessionCount > len(l.sessions) && l.prefixes.scope != scopeElsewhere
}

// judgePrefix records whether state has shared the congestion of total, or has been spared.
func (l *Ledger) judgePrefix(state *prefixState, total *sampleSum) {
	samples, now := &state.samples, l.prefixes.observationCount
	hasHeavyLoss := samples.DeliveredBytes < (1-maxViewerLinkLoss)*samples.SentBytes
	if samples.isAffected() || hasHeavyLoss {
		if now >= state.congestionEndTime {
			state.onsetTime = now
		}
		state.congestionEndTime = now + peakLength
	}
	switch {
	case samples.isAffected():
		if total.isAffected() || state.isOnTrial && total.activeCount == 0 {
			state.addEvidence(now, 1+2*countIf(hasHeavyLoss))
		}
	case samples.ViewerCount > 0 && state.isOnTrial && 8*(samples.DeliveredBytes+total.DeliveredBytes) > steadyRatio*l.load.Capacity*ObservationInterval.Seconds():
		state.addEvidence(now, -decisiveEvidence) // The bottleneck cannot have delivered that much.
	case samples.ViewerCount > 0 && l.prefixes.congestionLength >= briefLength:
		state.addEvidence(now, -1)
	case now >= state.evidenceTime+evidenceDecayLength:
		state.addEvidence(now, -cmp.Compare(state.evidence, 0))
	}
	state.isOnTrial = state.isOnTrial && l.uncutCapacity > 0 && state.isUndecided()
}

// BypassesCut reports whether s is served beside the uplink's estimate, because its prefix may not be behind that bottleneck.
// Its transport sends to it first, and charges the pacer only for the time that its bytes take at the configured capacity.
func (s *Session) BypassesCut() bool { return s.bypassesCut.Load() }

// getBypassRoom returns the rate that sessions which bypass a cut can still get.
func (l *Ledger) getBypassRoom() float64 { return maxSparedFraction*l.uncutCapacity - l.bypassGranted }

// updateBypasses makes each session follow the state of its prefix.
func (l *Ledger) updateBypasses() {
	if l.uncutCapacity == 0 && l.bypassGranted == 0 {
		return
	}
	for _, s := range l.sessions {
		bypassesCut := l.uncutCapacity > 0 && (s.prefixState.isOnTrial || s.prefixState.isSpared()) && (s.BypassesCut() || s.grant <= l.getBypassRoom())
		if bypassesCut != s.BypassesCut() {
			l.accountSession(s, -1)
			s.bypassesCut.Store(bypassesCut)
			l.accountSession(s, 1)
		}
	}
}
