package selection

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// NumberedSession is the session of the entries that a publisher has numbered itself.
	NumberedSession = 0
	// maxSessionCount bounds Selector.Sessions. A new session replaces the one that has been silent longest.
	maxSessionCount = 32
)

// Selector is part of a channel's replicated state. Its fields are exported for encoding.
// A clock is that of the log, which omits the time without a leader. Source time does not.
type Selector struct {
	Sessions []*EncoderSession
	// Newest is the last appended Candidate. Its session is the active one. NewestPictures is the last that has pictures.
	Newest, NewestPictures Candidate
	// CoveredEnd is the source time up to which the timeline is final in all tracks, and VideoEnd in its renditions.
	CoveredEnd, VideoEnd time.Duration
	Skips                []Skip
	IsOpen               bool
	// ChangeClock is the clock of the last change of session. DueClock is when the timeline's end was due by the earlier cadence.
	ChangeClock, DueClock time.Duration
	// ReconnectClock is until when other backlogs can follow the latest one.
	ReconnectClock time.Duration
	// TimestampOffsets holds source time minus timestamp for each run of shared timestamps. It is replaced, never modified.
	TimestampOffsets []time.Duration
	// Drift is how far shared timestamps have moved source time from the origin's time.
	Drift time.Duration
	// InputStart is the start of the first appended pictures with the TimestampOffset of NewestPictures, and InputDrift their Drift.
	InputStart, InputDrift time.Duration
	// RewoundOffset, unless 0, is the TimestampOffset whose timestamps that input has begun again.
	RewoundOffset time.Duration
	// InputFollowsJump means that those pictures were not the first of their session.
	InputFollowsJump bool
	// IsVersion7, IsVersion8 and IsVersion9 are set by EnableVersion.
	IsVersion7, IsVersion8, IsVersion9 bool
	// Spans describes the appended pictures, oldest first. IsSpanOpen means that no gap or end has followed the last.
	Spans      []Span
	IsSpanOpen bool
	// Holes has the entries of Spans that lack a rendition or track, oldest first.
	Holes []Hole
	// Reserve holds the covered candidates that await a proof.
	Reserve []Candidate
}

// Clone returns a copy that later calls do not change.
func (s *Selector) Clone() Selector {
	clone := *s
	clone.Sessions, clone.Skips = slices.Clone(s.Sessions), slices.Clone(s.Skips)
	clone.Spans, clone.Holes, clone.Reserve = slices.Clone(s.Spans), slices.Clone(s.Holes), slices.Clone(s.Reserve)
	for index, session := range s.Sessions {
		clone.Sessions[index] = new(*session)
		clone.Sessions[index].Held = slices.Clone(session.Held)
	}
	return clone
}

// FindSession returns the session id, or nil.
func (s *Selector) FindSession(id uint64) *EncoderSession {
	if index := slices.IndexFunc(s.Sessions, func(session *EncoderSession) bool { return session.Last.Session == id }); index >= 0 {
		return s.Sessions[index]
	}
	return nil
}

// HasSaved reports whether the session of key has reached its index.
func (s *Selector) HasSaved(key upload.CandidateKey) bool {
	session := s.FindSession(key.Session)
	return session != nil && key.Index <= session.Last.Index
}

// IsRepeat is HasSaved, except for a candidate that lies after its whole session. An older
// copy of a spool gives it a lower index if the publisher's clock has been set back.
func (s *Selector) IsRepeat(clock time.Duration, candidate Candidate) bool {
	if !s.HasSaved(candidate.CandidateKey) {
		return false
	}
	session := s.FindSession(candidate.Session)
	last, end := &session.Last, candidate.MinEnd
	if isSpooledLater := clock-candidate.SpoolDelay > last.SaveClock+leaseMargin; isSpooledLater && (!s.IsVersion8 || candidate.HasEncoderSegment || candidate.Kind == upload.KindEnd) {
		end = candidate.MaxEnd
	}
	// An upload that has waited in a socket buffer understates its ages.
	return slices.Contains(session.RecentIndexes, candidate.Index) || end+s.Drift-candidate.Duration/2 <= last.MaxEnd
}

// RecordRepeat takes a candidate for which IsRepeat is true. If an older copy of the spool has made it, the session's next one may not continue the last.
func (s *Selector) RecordRepeat(candidate Candidate) {
	if session := s.FindSession(candidate.Session); s.IsVersion8 && session != nil && candidate.Kind == upload.KindGap && !slices.Contains(session.RecentIndexes, candidate.Index) {
		session.NeedsDiscontinuity = true
	}
}

// RecordSpoolDelay takes that of any upload. After an outage, other backlogs can follow. The wait for them at most doubles the delay.
func (s *Selector) RecordSpoolDelay(clock, spoolDelay time.Duration) {
	s.ReconnectClock = max(s.ReconnectClock, getReconnectClock(clock, spoolDelay))
}

func getReconnectClock(saveClock, spoolDelay time.Duration) time.Duration {
	return saveClock + min(spoolDelay.Truncate(time.Second), reconnectTimeout)
}

// MarkIdle records that an encoder has been silent since key, unless it has a later candidate.
func (s *Selector) MarkIdle(key upload.CandidateKey) {
	if session := s.FindSession(key.Session); session != nil && key.Index >= session.Last.Index {
		session.IsIdle = true
	}
}

// SaveCandidate holds candidate for AdvanceTimeline. IsRepeat must be false for it.
// It returns the candidate's session, or nil if a limit refuses the candidate.
func (s *Selector) SaveCandidate(clock time.Duration, candidate Candidate) *EncoderSession {
	session := s.FindSession(candidate.Session)
	if session == nil && s.freeSession() {
		for _, other := range s.Sessions {
			other.UnverifiedLag = other.Last.Lag
		}
		session = &EncoderSession{Last: Candidate{CandidateKey: upload.CandidateKey{Session: candidate.Session}}, UnverifiedLag: candidate.Lag}
		s.Sessions = append(s.Sessions, session)
	}
	if session == nil || session.isFull() {
		return nil
	}
	last := &session.Last
	candidate.HasDiscontinuity, session.NeedsDiscontinuity = candidate.HasDiscontinuity || session.NeedsDiscontinuity && candidate.Kind != upload.KindEnd, false
	candidate.SaveClock, candidate.FollowsIdle, candidate.Shortfall = clock, session.IsIdle, max(0, cmp.Or(last.Duration, candidate.TargetDuration)-candidate.Duration)
	alignedLast := last
	if last.Index > 0 {
		candidate.Predecessor = last.CandidateKey
	} else if continued := s.FindSession(candidate.ContinuedSession); continued != nil && candidate.ContinuedSession != 0 {
		if s.IsVersion7 && !candidate.HasDiscontinuity {
			alignedLast = &continued.Last
		}
		continued.IsIdle, candidate.Predecessor = continued.IsIdle || !candidate.MayBeStandby, continued.Last.CandidateKey
		if continued.Last.Kind == upload.KindEnd {
			candidate.Predecessor = continued.Last.Predecessor
		}
	}
	if s.IsVersion7 {
		s.correctRestoredAges(session, &candidate)
		s.inheritLag(session, &candidate, clock)
		s.updateDelay(session, &candidate)
	}
	if candidate.IsOperatorEnd {
		// The error of the ages must not make a segment that follows the request precede it.
		candidate.MinEnd -= tolerance
	}
	session.UnverifiedLag = min(session.UnverifiedLag, candidate.Lag)
	candidate.MaxEnd += session.UnverifiedLag
	earliestStart, latestEnd := candidate.getStart()+s.Drift, max(candidate.MaxEnd+candidate.Lag, candidate.LatestEnd)+s.Drift
	if s.alignCandidate(&candidate, alignedLast, clock); s.IsVersion7 {
		candidate.EarliestStart, candidate.LatestEnd = min(earliestStart, candidate.getStart()), max(latestEnd, candidate.MaxEnd)
		session.recordInput(&candidate, alignedLast)
		s.widenBounds(session, &candidate)
	}
	candidate.Pause, candidate.LiveTracks = candidate.findPause(last), candidate.Tracks
	if s.IsVersion8 {
		session.recordAudioLag(&candidate)
	} else {
		candidate.MissingMask = 0
	}
	candidate.PartialMask = s.getPartialMask(&candidate)
	s.recordRewind(session, &candidate)
	session.narrowIntervals(&candidate, s.IsVersion7)
	session.RecentIndexes = appendBounded(session.RecentIndexes, candidate.Index, maxRecentIndexCount)
	session.Last, session.Held, session.IsIdle = candidate, append(session.Held, candidate), false
	return session
}

// appendBounded returns a copy of the newest elements with value, at most maxCount in all.
func appendBounded[T any](elements []T, value T, maxCount int) []T {
	return append(slices.Clip(elements[max(0, len(elements)+1-maxCount):]), value)
}

// freeSession reports whether there is room for another session.
func (s *Selector) freeSession() bool {
	if len(s.Sessions) < maxSessionCount {
		return true
	}
	var oldest *EncoderSession
	for _, session := range s.Sessions {
		if len(session.Held) == 0 && session.Last.Session != s.Newest.Session && (oldest == nil || session.Last.SaveClock < oldest.Last.SaveClock) {
			oldest = session
		}
	}
	s.Sessions = slices.DeleteFunc(s.Sessions, func(session *EncoderSession) bool { return session == oldest })
	return oldest != nil
}

// RecordNumberedEntry makes NumberedSession the active one, because its entry has been appended. It returns that session.
func (s *Selector) RecordNumberedEntry(clock time.Duration, entry Candidate) *EncoderSession {
	session := s.FindSession(NumberedSession)
	if session == nil {
		session = &EncoderSession{}
		s.Sessions = append(s.Sessions, session)
	}
	entry.SaveClock, entry.MissingMask, entry.PartialMask = clock, 0, 0
	s.alignCandidate(&entry, &session.Last, clock)
	session.Last, session.IsIdle = entry, false
	s.appendCandidate(entry, clock)
	return session
}

// ForgetSessions follows a loss of entries, after which no session continues the timeline and any upload may be repeated.
// Held media becomes missed, because the lost entries may have had its time. So does earlier media, which they may have covered.
func (s *Selector) ForgetSessions(isOpen bool) (decisions []Decision) {
	decisions = s.DropHeld(false)
	s.Sessions, s.Newest, s.NewestPictures, s.IsOpen = nil, Candidate{}, Candidate{}, isOpen
	s.Skips = []Skip{{End: s.VideoEnd}}
	return decisions
}

// SkipLostTimestamps moves the timeline's end to endTimestamp, at which its lost entries ended at the origin's time saveTime.
// Viewers have played up to there, so what a delayed standby has of that time is missed media.
// If the encoder of saved reaches endTimestamp over maxEncoderSkew after saveTime, it has another input, and nothing changes.
func (s *Selector) SkipLostTimestamps(saved *Candidate, endTimestamp, saveTime time.Duration) {
	lost := Candidate{EndTimestamp: endTimestamp, MinEnd: saved.MinEnd}
	if end := lost.applyOffset(saved.TimestampOffset); saved.HasTimestamp && end > s.VideoEnd && end-saved.Drift <= saveTime+maxEncoderSkew {
		s.CoveredEnd, s.VideoEnd, s.Skips = end, end, []Skip{{End: end}}
	}
}

// ExpectsUpload reports whether the active session is running, so that a later state of the log would have numbered its next candidates.
func (s *Selector) ExpectsUpload() bool {
	active := s.FindSession(s.Newest.Session)
	return active != nil && active.isRunning() && !active.Last.HasEndList
}

// DropHeld makes all held media missed, and all reserved media copies. With keepsEnds, a session's final end stays held.
func (s *Selector) DropHeld(keepsEnds bool) []Decision {
	s.Spans, s.Holes, s.IsSpanOpen = nil, nil, false
	decisions := s.resolveReserve(nil, 0)
	for _, session := range s.Sessions {
		for len(session.Held) > 1 || len(session.Held) == 1 && (!keepsEnds || session.Held[0].Kind != upload.KindEnd) {
			decisions = append(decisions, dropCandidate(session.takeOldest(), true, upload.CandidateKey{}))
		}
		session.IsRewound = false
	}
	return decisions
}

// UpdateContent gives a held or reserved candidate the Kind and the segments of merged, which has its key.
func (s *Selector) UpdateContent(merged Candidate) {
	held := findCandidate(s.Reserve, merged.CandidateKey)
	if held == nil {
		held = findCandidate(s.FindSession(merged.Session).Held, merged.CandidateKey)
	}
	held.Kind, held.Length, held.HasEncoderSegment, held.Tracks = merged.Kind, merged.Length, merged.HasEncoderSegment, merged.Tracks
	held.MissingMask, held.PartialMask = held.MissingMask&merged.MissingMask, s.getPartialMask(&merged)
}

// IsReserved reports whether the candidate key is covered, and awaits a proof.
func (s *Selector) IsReserved(key upload.CandidateKey) bool {
	return findCandidate(s.Reserve, key) != nil
}

func findCandidate(candidates []Candidate, key upload.CandidateKey) *Candidate {
	for index := range candidates {
		if candidates[index].CandidateKey == key {
			return &candidates[index]
		}
	}
	return nil
}
