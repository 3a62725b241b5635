package lease

import (
	"cmp"
	"slices"
	"time"
)

// surveyDuration is how long an owner asks the whole region for an existing membership before it creates the first.
const surveyDuration = 5 * RenewalInterval

// Term is the right to change a Membership. Incarnation makes it unique to one run of one participant.
type Term struct{ Number, Incarnation uint64 }

func (t Term) compareTo(other Term) int {
	return cmp.Or(cmp.Compare(t.Number, other.Number), cmp.Compare(t.Incarnation, other.Incarnation))
}

// Membership is a Group, and during a change the one that replaces it.
//
// It changes as in logless Raft reconfiguration. A voter adopts any later version, and refuses a claimant with an earlier one.
// A holder creates a version only after a quorum has saved its term and the previous version. So any two versions that
// can still get a quorum have intersecting quorums, whichever nodes have owned the address.
type Membership struct {
	// Term and Step are the version. Step is 0 until the address has had a holder.
	Term          Term
	Step          uint64
	Current, Next Group
}

func (m *Membership) isLaterThan(other *Membership) bool {
	return cmp.Or(m.Term.compareTo(other.Term), cmp.Compare(m.Step, other.Step)) > 0
}

func (m *Membership) hasQuorum(hasVoted func(ID) bool) bool {
	return m.Current.hasQuorum(hasVoted) && (m.Next.isEmpty() || m.Next.hasQuorum(hasVoted))
}

// ListMembers may return an ID twice.
func (m *Membership) ListMembers() []ID {
	return slices.Concat(m.Current.ListMembers(), m.Next.ListMembers())
}

// DurableState is what a participant keeps across restarts. It changes only with the configuration, never in a takeover.
type DurableState struct {
	// Term is the highest that the participant has seen.
	Term       Term
	Membership Membership
}

func (s *DurableState) mergeState(other *DurableState) {
	if other.Term.compareTo(s.Term) > 0 {
		s.Term = other.Term
	}
	if other.Membership.isLaterThan(&s.Membership) {
		s.Membership = other.Membership
	}
}

// Ownership is the configuration of a node that runs with the address as its own. Several nodes may do so at once.
type Ownership struct {
	// Group replaces the current one once this node holds the address, and a quorum of both has agreed.
	Group Group
	// Region lists every other node that may know of an earlier owner.
	Region []ID
	// IsReassigned is set if a later configuration names another owner, to which this node then yields.
	IsReassigned bool
}

// SetOwnership makes the participant an owner.
func (p *Participant) SetOwnership(ownership Ownership) { p.ownership = ownership }

func (p *Participant) isOwner() bool { return !p.ownership.Group.isEmpty() }

func (p *Participant) isConfiguredOwner() bool { return p.isOwner() && !p.ownership.IsReassigned }

// GetDurableState returns what the caller must save. It need not wait for the disk before it sends messages.
func (p *Participant) GetDurableState() DurableState { return p.voter.DurableState }

// SetSavedState reports the latest result of GetDurableState that is on the disk.
func (p *Participant) SetSavedState(state DurableState) { p.savedState = state }

// ListSilentVoters returns the voters that do not answer an owner, if it lacks a quorum without them.
func (p *Participant) ListSilentVoters(now time.Duration) []ID {
	if !p.isOwner() || !p.health.IsReady || p.reachesQuorum(now) {
		return nil
	}
	return slices.DeleteFunc(p.claim.Membership.ListMembers(), func(id ID) bool { return p.hasAnswered(now, id) })
}

// surveyRegion prepares the first membership of an address. The voters of an earlier owner need not be in the configured group.
func (p *Participant) surveyRegion(now time.Duration) {
	if p.voter.Membership.Step > 0 {
		return
	}
	if p.reachesQuorum(now) {
		p.voter.Membership = p.claim.Membership
	}
	if !p.reachesQuorum(now) || p.savedState != p.voter.DurableState || now > p.dueTime+RenewalInterval {
		p.surveyStartTime = now
	} else if now >= p.nextSurveyTime {
		p.nextSurveyTime = now + RenewalInterval
		p.outbox = append(p.outbox, Envelope{p.ownership.Region, Message{Header: Header{Kind: KindSurvey, Sender: p.id}}})
	}
}

func (p *Participant) hasMembership(now time.Duration) bool {
	return p.voter.Membership.Step > 0 || now >= p.surveyStartTime+surveyDuration
}

// updateMembership takes a holder's next step toward its configured group: a term, the present groups in that term,
// both groups, and the new one. It begins only once the new group answers.
func (p *Participant) updateMembership(now time.Duration) {
	state, membership, group := &p.voter.DurableState, &p.voter.Membership, p.ownership.Group
	// The present lease must rest on the same voters, because the next version's quorums intersect only theirs.
	hasSaved := func(id ID) bool {
		voter := p.getPeer(id)
		return voter.IsSaved && voter.DurableState == *state && voter.grantedRound >= p.expiry-Duration
	}
	switch {
	case membership.Step == 0:
		membership.Term, membership.Step = Term{Incarnation: p.incarnation}, 1
	case !p.isConfiguredOwner():
	case membership.Next.isEmpty() && (membership.Current == group || !group.hasQuorum(p.newGrantTest(now-Duration))):
	case state.Term.Incarnation != p.incarnation:
		state.Term = Term{state.Term.Number + 1, p.incarnation}
	case !membership.hasQuorum(hasSaved):
	case membership.Term != state.Term:
		membership.Term = state.Term
	case membership.Next.isEmpty():
		membership.Next = group
		membership.Step++
	default:
		membership.Current, membership.Next = membership.Next, Group{}
		membership.Step++
	}
}
