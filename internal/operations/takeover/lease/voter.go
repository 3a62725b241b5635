package lease

import "time"

// claimant is one run of a participant. A restarted one is another claimant, because its clock has started again.
type claimant struct {
	id          ID
	incarnation uint64
}

// record is a claimant's newest round, and the time on the voter's clock until which it counts.
type record struct {
	claimant
	round, expiry time.Duration
}

// extend returns false for a message that a later one of the same claimant has overtaken.
func (r *record) extend(sender claimant, round, expiry time.Duration) bool {
	if r.claimant == sender && round < r.round {
		return false
	}
	*r = record{sender, round, expiry}
	return true
}

func (r *record) release(now time.Duration, sender claimant, round time.Duration) {
	if r.claimant == sender && round > r.round {
		r.round, r.expiry = round, min(r.expiry, now)
	}
}

// voter is the part of a Participant that answers claims, its own too.
type voter struct {
	DurableState
	// promise initially belongs to no claimant, and stands for any promise that the previous run has made.
	promise record
	// holder has published claim.
	holder record
	claim  Claim
}

// handleClaim returns the vote for a message with a Claim.
func (v *voter) handleClaim(now time.Duration, m *Message) (isGranted bool) {
	sender := claimant{m.Sender, m.Incarnation}
	if m.Kind == KindRelease {
		v.promise.release(now, sender, m.Round)
		v.holder.release(now, sender, m.Round)
		return false
	}
	// A voter with an empty disk may have forgotten a later membership, so it helps no successor before it has heard a holder.
	knowsMembership := m.Kind == KindRenew || m.Claim.IsOwner || v.Membership.Step > 0
	if knowsMembership {
		v.mergeState(&m.Claim.DurableState)
	}
	isGranted = knowsMembership && !v.Membership.isLaterThan(&m.Claim.Membership) && (now >= v.promise.expiry || v.promise.claimant == sender)
	if isGranted && m.Kind != KindProbe {
		isGranted = v.promise.extend(sender, m.Round, now+promiseDuration)
	}
	if m.Kind == KindRenew && (isGranted || now >= v.holder.expiry || v.holder.claimant == sender) && v.holder.extend(sender, m.Round, now+promiseDuration) {
		v.claim = m.Claim
	}
	return isGranted
}
