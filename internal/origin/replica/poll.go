package replica

import "slices"

// This file decides from the peers' answers which logs a polling replica must catch up with.

// isBehind reports whether other's log may hold a committed entry that r's log lacks, given that the two do not conflict.
// A log that ends before the other's commit index is behind whatever its term.
func (r Report) isBehind(other Report) bool {
	return r.LastPosition.Index < other.CommitIndex || other.LastPosition.Index >= r.CommitIndex && r.LastPosition.isBehind(other.LastPosition)
}

// hasBranchedFrom reports whether r's log has a later term than other's, but lacks entries that other has committed. That follows
// RecoverWithout, and the third replica may have committed r's last entries without r's knowledge.
func (r Report) hasBranchedFrom(other Report) bool {
	return r.LastPosition.Term > other.LastPosition.Term && r.LastPosition.Index < other.CommitIndex
}

// hasRecoveredLog is false for the zero Report of a peer that has not answered.
func (r Report) hasRecoveredLog() bool { return r.Phase == PhaseRepairing || r.Phase == PhaseActive }

// conflictsWith reports whether the two logs have committed different entries.
func (r Report) conflictsWith(other Report) bool {
	index := min(r.CommitIndex, other.CommitIndex)
	return areKnownAndDifferent(r.Lineage.LogID, other.Lineage.LogID) ||
		areKnownAndDifferent(r.Lineage.getEpochID(index), other.Lineage.getEpochID(index))
}

// isForeign reports whether a log is certain not to be the deployment's current one: it is in the minority,
// or its replica is polling and it conflicts with a recovered log that is not. reports includes subject.
func isForeign(subject Report, reports []Report) bool {
	return isInMinority(subject, reports) || subject.Phase == PhasePolling && slices.ContainsFunc(reports, func(other Report) bool {
		return other.Phase != PhasePolling && subject.conflictsWith(other) && !isInMinority(other, reports) && (len(reports) == Count || subject.yieldsTo(other))
	})
}

// yieldsTo reports whether r's log is foreign by the evidence of other alone, with which it conflicts.
// A running replica that was given up has recovered too, but its branch has the lower terms.
func (r Report) yieldsTo(other Report) bool {
	return other.Phase != PhasePolling && (r.Lineage.LogID != other.Lineage.LogID || r.CommitTerm < other.CommitTerm)
}

// isInMinority reports whether a log contradicts both other logs while those agree.
func isInMinority(subject Report, reports []Report) bool {
	conflicting := slices.DeleteFunc(slices.Clone(reports), func(other Report) bool { return !subject.conflictsWith(other) })
	if len(conflicting) == 1 && conflicting[0].Lineage.LogID == subject.Lineage.LogID && conflicting[0].CommitTerm > subject.LastPosition.Term {
		// After RecoverWithout, the third log can hold the new branch without knowing that it is committed.
		branchTerm := conflicting[0].CommitTerm
		conflicting = slices.DeleteFunc(slices.Clone(reports), func(other Report) bool { return other.LastPosition.Term < branchTerm })
	}
	return len(conflicting) == Count-1 && !conflicting[0].conflictsWith(conflicting[1])
}

// pollOutcome is the next step of a polling replica.
type pollOutcome uint8

const (
	// pollIncomplete waits for an answer.
	pollIncomplete pollOutcome = iota
	// pollAmbiguous waits for an operator, because two logs conflict and neither is known to be foreign.
	pollAmbiguous
	// pollForeign archives this replica's disk, and continues with an empty log.
	pollForeign
	// pollComplete catches up with the sources.
	pollComplete
)

// evaluatePoll returns, with pollComplete, the peers whose answers the log must not be behind.
func (r *Replica) evaluatePoll() (outcome pollOutcome, sources []*peer) {
	own := r.newReport()
	reports := []Report{own}
	for _, peer := range r.peers {
		if r.isAnswerRequired(peer, own) {
			if !peer.hasAnswered() {
				return pollIncomplete, nil
			}
			sources, reports = append(sources, peer), append(reports, peer.report)
		}
	}
	if isForeign(own, reports) {
		return pollForeign, nil
	}
	sources = slices.DeleteFunc(sources, func(source *peer) bool { return isForeign(source.report, reports) })
	if slices.ContainsFunc(sources, func(source *peer) bool { return own.conflictsWith(source.report) }) ||
		len(sources) == Count-1 && sources[0].report.conflictsWith(sources[1].report) {
		return pollAmbiguous, nil
	}
	return pollComplete, sources
}

// isAnswerRequired is false for an unreachable peer that is suspended, or that an operator has given up.
func (r *Replica) isAnswerRequired(subject *peer, own Report) bool {
	partner := r.getOtherPeer(subject.id)
	// A suspended peer that runs gets the time to answer, which covers the loss of both other disks too.
	if subject.isReachable || r.tick < unreachableTicks || !partner.hasAnswered() {
		return true
	}
	if subject.id == r.suspension.abandonedID {
		return false
	}
	switch other := partner.report; {
	case own.conflictsWith(other):
		return !own.yieldsTo(other) || other.SuspendedID != subject.id
	case other.Phase == PhasePolling:
		// One disk alone may be that of a replica which was given up, and has missed the readmission.
		return own.SuspendedID != subject.id || other.SuspendedID != subject.id || own.hasBranchedFrom(other) || other.hasBranchedFrom(own)
	case other.isBehind(own):
		return own.SuspendedID != subject.id
	default:
		return other.SuspendedID != subject.id && (own.isBehind(other) || own.SuspendedID != subject.id)
	}
}

// isCaughtUp reports whether a log is behind none of the answers of sources.
func isCaughtUp(log Report, sources []*peer) bool {
	return !slices.ContainsFunc(sources, func(source *peer) bool { return log.isBehind(source.answer) })
}
