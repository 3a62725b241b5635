package presentation

import (
	"math"
	"math/bits"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// After a pause, the origin saves a backlog of entries faster than real time. A live player that played
// all of it would stay behind by the length of the pause. See journal/live-after-pause.md.
const (
	// After minPauseTargetCount target durations without a save, a live player has run out of media.
	minPauseTargetCount = 2
	// A player that resumes at an entry which is maxLatenessTargetCount target durations late
	// has the rest of the lag limit, a quarter of one, and its grace period to download it.
	maxLatenessTargetCount = 1.75
	// Each entry of a backlog follows within maxBacklogIntervalFraction of a target duration.
	maxBacklogIntervalFraction = 0.75
	// maxBacklogLength entries before a live window of six that withholds no gap are known to every node.
	maxBacklogLength = 10
)

// Backlog says which entries of a live window a player must pass to return to the lag limit.
type Backlog struct {
	// skippedMask has a bit for each of the newest 64 entries, from the lowest bit for lastSequence.
	skippedMask, lastSequence uint64
	// DecisionDelay, unless 0, is the time after the newest entry's save within which more of its backlog can follow.
	DecisionDelay time.Duration
	// NeedsEarlierEntry is set if an entry before the known ones could change the result.
	NeedsEarlierEntry bool
}

// IsSkipped reports whether live players pass entry.
func (b Backlog) IsSkipped(entry *media.Entry) bool {
	return b.skippedMask>>(b.lastSequence-entry.Sequence)&1 != 0
}

// SkipThrough also skips the entry with sequence, and all before it.
func (b *Backlog) SkipThrough(sequence uint64) {
	if sequence > 0 && sequence < b.lastSequence {
		b.skippedMask |= math.MaxUint64 << (b.lastSequence - sequence)
	}
}

// KeepDecisions makes b skip exactly what listed has skipped of the entries up to the last of listed. It reports whether b has all of those.
func (b *Backlog) KeepDecisions(listed Backlog) (isCurrent bool) {
	if listed.lastSequence > b.lastSequence {
		b.skippedMask = listed.skippedMask >> (listed.lastSequence - b.lastSequence)
		return false
	}
	if listed.lastSequence > 0 {
		addedCount := b.lastSequence - listed.lastSequence
		b.skippedMask = b.skippedMask&^(math.MaxUint64<<addedCount) | listed.skippedMask<<addedCount
	}
	return true
}

// PrecedesResumption reports whether a later entry than that with sequence, or that one, is skipped.
func (b Backlog) PrecedesResumption(sequence uint64) bool {
	return b.skippedMask != 0 && sequence+uint64(bits.TrailingZeros64(b.skippedMask)) <= b.lastSequence
}

// HasJustEnded reports whether a player resumes at one of the two newest entries.
func (b Backlog) HasJustEnded() bool { return b.skippedMask&0b110 != 0 }

// FindBacklog returns the Backlog of the live window p. An entry is skipped if it is too late, and a player can resume later in its backlog.
func (p *Presentation) FindBacklog() Backlog {
	backlog, canResume := Backlog{lastSequence: p.GetLastEntry().Sequence}, false
	for distance := range p.Entries {
		index := len(p.Entries) - 1 - distance
		entry, next := p.Entries[index], p.GetEntry(index+1)
		lateness, isKnown := p.measureLateness(index)
		maxInterval := scaleTarget(entry, maxBacklogIntervalFraction)
		switch backlog.NeedsEarlierEntry = backlog.NeedsEarlierEntry || !isKnown; {
		case next == nil && lateness > entry.TargetDuration:
			backlog.DecisionDelay = maxInterval
			fallthrough
		case lateness <= scaleTarget(entry, maxLatenessTargetCount) || next.SavedAt.Sub(entry.SavedAt) > maxInterval:
			canResume = HasPicture(entry)
		default:
			if canResume = canResume && isContinuous(entry, next); canResume {
				backlog.skippedMask |= 1 << distance
			}
		}
	}
	return backlog
}

// ClipBacklog makes p begin after the last entry that backlog skips.
func (p *Presentation) ClipBacklog(backlog Backlog) {
	for _, entry := range p.Entries {
		if backlog.IsSkipped(entry) {
			p.ClipStart(entry.GetEnd())
		}
	}
}

// FindLastBeforePause returns the sequence number of the last known entry that a pause follows, or 0.
func (p *Presentation) FindLastBeforePause() uint64 {
	for index := len(p.Entries) - 1; p.GetEntry(index-1) != nil; index-- {
		if previous, next := p.GetEntry(index-1), p.GetEntry(index); next.SavedAt.Sub(previous.SavedAt) > scaleTarget(next, minPauseTargetCount) {
			return previous.Sequence
		}
	}
	return 0
}

// measureLateness returns how long after its time in the cadence before a pause the entry at index was saved, or 0 unless it is part of a backlog.
func (p *Presentation) measureLateness(index int) (lateness time.Duration, isKnown bool) {
	entry := p.Entries[index]
	for length, next := 1, entry; length <= maxBacklogLength && !entry.IsEnd; length++ {
		previous := p.GetEntry(index - length)
		if previous == nil || previous.IsEnd || !isContinuous(previous, next) {
			return 0, previous != nil
		}
		switch interval := next.SavedAt.Sub(previous.SavedAt); {
		case interval > scaleTarget(next, minPauseTargetCount):
			return entry.SavedAt.Sub(previous.SavedAt) - (entry.GetEnd() - previous.GetEnd()), true
		case interval > scaleTarget(next, maxBacklogIntervalFraction):
			return 0, true
		}
		next = previous
	}
	return 0, true
}

// isContinuous reports whether neither the timestamps nor the dates step from first to second.
// After a jump to just before such a step, hls.js and Shaka Player freeze again.
func isContinuous(first, second *media.Entry) bool {
	return first.Discontinuity == second.Discontinuity && !HasDateStep(first, second)
}

// HasDateStep reports whether the date of second is at least half a target duration after the end of first, the entry before it.
func HasDateStep(first, second *media.Entry) bool {
	return !first.ProgramTime.IsZero() && second.ProgramTime.Sub(first.ProgramTime) >= first.Duration+first.TargetDuration/2
}

// ClipDateStep makes p begin with the last entry up to lastSequence at whose discontinuity the dates step forward, if it has one.
func (p *Presentation) ClipDateStep(lastSequence uint64) {
	for index := len(p.Entries) - 1; index > 0; index-- {
		if previous, entry := p.Entries[index-1], p.Entries[index]; entry.Sequence <= lastSequence && entry.Discontinuity != previous.Discontinuity && HasDateStep(previous, entry) {
			p.ClipStart(entry.Start)
			return
		}
	}
}

func scaleTarget(entry *media.Entry, factor float64) time.Duration {
	return time.Duration(factor * float64(entry.TargetDuration))
}
