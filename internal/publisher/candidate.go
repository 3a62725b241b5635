package publisher

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// getOriginSession returns the origin's ID of a session of the record's publisher. Every publisher can have a session 0.
func (r *record) getOriginSession(session uint64) uint64 {
	return cmp.Or(session^r.Entry.PublisherID, 1)
}

// findSuccessor returns the first of records that continues the session of stored, or nil.
func findSuccessor(stored *record, records []*record) *record {
	index := slices.IndexFunc(records, func(next *record) bool {
		return next.Session == stored.Session && !next.Entry.IsLate && !next.isIdle && !next.isRemainder()
	})
	if index < 0 {
		return nil
	}
	return records[index]
}

// newCandidate describes stored for an upload that begins at now. kind is that of its intact segments, and next is its successor or nil.
func newCandidate(stored, next *record, kind upload.CandidateKind, now time.Time) upload.Candidate {
	getAge := func(instant time.Time) time.Duration { return min(max(now.Sub(instant), -maxRecordAge), maxRecordAge) }
	candidate := upload.Candidate{
		Session: stored.getOriginSession(stored.Session), Index: stored.Index, Kind: upload.KindIdle, SpoolDelay: getAge(stored.SubmitTime.Add(stored.HoldDuration)),
	}
	if stored.isIdle {
		return candidate
	}
	if stored.ContinuedSession != 0 {
		candidate.ContinuedSession, candidate.MayBeStandby = stored.getOriginSession(stored.ContinuedSession), stored.mayBeStandby
	}
	latestTime := stored.SourceTime
	if kind != upload.KindEnd && !stored.Entry.IsLate && !stored.isRemainder() {
		// Before a short segment, another encoder may be up to a whole segment late.
		latestTime = selectLatest(latestTime, getLatestSourceTime(stored, next)).Add(stored.Shortfall)
	}
	candidate.Kind, candidate.Name, candidate.HasSharedTimestamps = kind, stored.SessionName, stored.HasSharedTimestamps
	candidate.HasEndList, candidate.HasStoppedTrack, candidate.HasRestoredAges = stored.HasEndList, stored.HasStoppedTrack, stored.isRestored
	candidate.MinEndAge, candidate.MaxEndAge, candidate.Lag = getAge(latestTime), getAge(stored.SourceTime), min(getSignificantLag(stored), maxRecordAge)
	candidate.AudioLag, candidate.EndDelay, candidate.IsOperatorEnd = min(max(stored.AudioLag, 0), upload.MaxDuration), min(stored.EndDelay, maxRecordAge), stored.IsOperatorEnd
	return candidate
}

// maxRecordAge limits the ages of a record whose publisher had a wrong clock, so that they stay valid through any retries.
const maxRecordAge = upload.MaxAge / 2
