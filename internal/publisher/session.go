package publisher

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"
)

// maxSessionCount bounds the sessions of a channel that the spool remembers. The records of an older one are still uploaded.
const maxSessionCount = 32

// sessionState is what the spool keeps of an encoder process after its records are uploaded.
// The Publisher's mutex guards it. Except for RemovedOrdinal, a writer also holds the channel's appendMutex.
type sessionState struct {
	ID uint64 `json:"id"`
	// RemovedOrdinal is the highest record.Ordinal that has left the queue.
	RemovedOrdinal uint64 `json:"removed_ordinal,omitempty"`
	// The other fields are those of the newest record that is neither late nor a remainder.
	Index          uint64          `json:"index"`
	SubmitTime     time.Time       `json:"submit_time,omitzero"`
	SourceTime     time.Time       `json:"source_time,omitzero"`
	Lag            time.Duration   `json:"lag,omitempty"`
	TargetDuration time.Duration   `json:"target_duration,omitempty"`
	HasEnded       bool            `json:"ended,omitempty"`
	SourceState    json.RawMessage `json:"source_state,omitempty"`
}

// encoderSession is an encoder process of one channel.
type encoderSession struct {
	sessionState
	// idleTimer is nil once the session is idle or has ended. The Publisher's mutex guards it.
	idleTimer *time.Timer

	// The channel's appendMutex guards the fields below.
	lastOrdinal uint64
	// lastRecord is the newest record that is neither late nor a remainder.
	lastRecord *record
	// hasSubmitted is set by this process's first submission, and hasSpooled by the first whose segments are queued.
	hasSubmitted, hasSpooled bool
	// defersCadenceReset means that a splice lies among the newest records, for all of which isUndatedGap is true.
	defersCadenceReset bool
	// unspooledCount counts the queued records since the last one that the spool has taken.
	unspooledCount uint64
	// gapSerial is 0, or names the one file from which a later process restores those records as gaps.
	gapSerial uint64
}

// findSession returns the session id, or nil. The caller holds the mutex.
func (q *channelQueue) findSession(id uint64) *encoderSession {
	if index := slices.IndexFunc(q.sessions, func(known *encoderSession) bool { return known.ID == id }); index >= 0 {
		return q.sessions[index]
	}
	return nil
}

// getOrCreateSession also makes the session the most recently used.
func (q *channelQueue) getOrCreateSession(id uint64) *encoderSession {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	found := cmp.Or(q.findSession(id), &encoderSession{sessionState: sessionState{ID: id}})
	others := slices.DeleteFunc(q.sessions, func(other *encoderSession) bool { return other == found })
	q.sessions = append(slices.Delete(others, 0, max(0, len(others)+1-maxSessionCount)), found)
	return found
}

// getPredecessor returns what assignSourceTime needs of the record before next, or nil. An earlier process may have uploaded it.
func (s *encoderSession) getPredecessor(next *record) *record {
	switch {
	case s.hasSubmitted, s.lastRecord != nil && next.resumesSource:
		return s.lastRecord
	case next.resumesSource && !s.HasEnded && !s.SourceTime.IsZero() && !s.SubmitTime.After(next.SubmitTime):
		return &record{SubmitTime: s.SubmitTime, SourceTime: s.SourceTime, Lag: discardJitter(s.Lag, next)}
	}
	return nil
}

// assignTimes sets the source time of the session's next record. loadTime is when this process has opened the channel.
func (s *encoderSession) assignTimes(next *record, loadTime time.Time) {
	switch {
	case next.isRemainder() && !s.SourceTime.IsZero():
		next.SourceTime = s.SourceTime.Add(next.Entry.Duration)
	case !next.Entry.IsEnd:
		previous, resetsCadence := s.getPredecessor(next), next.Entry.BeginsEncoder || s.defersCadenceReset
		s.defersCadenceReset = resetsCadence && isUndatedGap(previous, next, loadTime)
		next.resetsCadence = resetsCadence && !s.defersCadenceReset
		assignSourceTime(previous, next)
	case s.SourceTime.IsZero():
		next.SourceTime, next.IsOperatorEnd = next.SubmitTime, true
	default:
		// With the time of the last frame, a stopped standby's end becomes obsolete like its segments.
		next.SourceTime, next.EndDelay = s.SourceTime, max(0, next.SubmitTime.Sub(s.SubmitTime))
	}
	s.hasSubmitted = true
}

// isUndatedGap reports whether next is a gap that was due before loadTime by the cadence of previous, although its source has dated it later.
// An older copy of the spool submits such gaps for media that is saved.
func isUndatedGap(previous, next *record, loadTime time.Time) bool {
	return previous != nil && !next.Entry.HasEncoderSegment() && !next.SubmitTime.Before(loadTime) &&
		previous.SourceTime.Add(previous.Lag+next.Entry.Duration).Before(loadTime)
}

// assignIndex sets the position of the session's next record, after lostCount gaps. loadTime is when this process has opened the channel.
func (s *encoderSession) assignIndex(next *record, lostCount uint64, loadTime time.Time) {
	dueTime := next.SubmitTime
	if cadenceTime := next.SourceTime.Add(next.Lag); cadenceTime.Before(loadTime) && !next.Entry.IsEnd && !next.Entry.HasEncoderSegment() {
		// The source cannot date every gap for the time before this process.
		dueTime = cadenceTime
	}
	// The monotonic clock keeps a step of the wall clock out of the indexes.
	indexTime := loadTime.Add(dueTime.Sub(loadTime))
	// With an older copy of the spool, the source submits again what is saved. A lower index makes that a repeated upload.
	if dueTime.Before(loadTime) {
		indexTime = indexTime.Add(-next.Entry.Duration / 2)
	}
	next.Index, next.Ordinal = max(s.Index+lostCount+1, uint64(max(indexTime.UnixMicro(), minClockIndex))), s.lastOrdinal+lostCount+1
	if next.PreviousIndex = s.Index; lostCount > 0 {
		next.PreviousIndex = next.Index - 1
	}
}

// recordEnqueue updates the session for a queued record. The caller holds both mutexes.
func (s *encoderSession) recordEnqueue(stored *record) {
	s.lastOrdinal, s.Index = max(s.lastOrdinal, stored.Ordinal), max(s.Index, stored.Index, stored.PreviousIndex)
	if stored.SourceState != nil {
		s.SourceState, stored.SourceState = stored.SourceState, nil
	}
	if stored.Entry.IsLate || stored.isRemainder() {
		return
	}
	s.lastRecord, s.SubmitTime, s.SourceTime, s.Lag = stored, stored.SubmitTime, stored.SourceTime, stored.Lag
	s.TargetDuration, s.HasEnded = stored.Entry.TargetDuration, stored.Entry.IsEnd
}

// GetLastSubmission returns the highest index that the spool knows of a session of channel, and its newest Submission.SourceState.
// Session 0 has what an earlier release has spooled.
func (p *Publisher) GetLastSubmission(channel string, session uint64) (index uint64, sourceState json.RawMessage) {
	p.inspectChannel(channel, func(queue *channelQueue) {
		if found := queue.findSession(session); found != nil {
			index, sourceState = found.Index, found.SourceState
		}
	})
	return index, sourceState
}
