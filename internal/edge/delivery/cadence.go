package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Plain numbers that are not counts are in segment durations. See journal/early-saves.md.
const (
	// maxCadenceDrift is how much each save outside a burst may postpone the due times. It exceeds any clock's drift.
	maxCadenceDrift = 0.0025
	// maxPlayableDelay is the delay of a save that still leaves a viewer more than one segment of buffer.
	maxPlayableDelay = 0.9
	// steadyTolerance is the largest difference between two delays that shows an encoder on a new cadence.
	steadyTolerance = 0.125
	// A save within burstInterval of the previous one is part of a backlog, and says nothing of the encoder's pace.
	// Its unit is the segment's own duration, which can stay far below the target duration.
	burstInterval = 0.25
	// maxLateCount consecutive late saves start a new cadence. Until then, new viewers have that much less buffer.
	maxLateCount = 8
	// maxUnplayableCount bounds the consecutive saves that viewers may jump over while the delays stay unsteady.
	maxUnplayableCount = 3
)

// cadence tells when a channel's newest segment was due. Viewers set their playheads by that time, not by the
// save: a late save is usually followed by an early one, and the news of that may reach them too late for a jump.
type cadence struct {
	savedTime, dueTime time.Duration
	// end is the segment's end on the timeline.
	end time.Duration
	// lateCount and unplayableCount are the consecutive saves, outside bursts, above lateThreshold and maxPlayableDelay.
	lateCount, unplayableCount int
	// isEstablished says that some save was on time. The first saves of a channel can be its history, which has no cadence.
	isEstablished bool
}

func newCadence(entry *media.Entry, savedTime time.Duration) cadence {
	return cadence{savedTime: savedTime, dueTime: savedTime, end: entry.Start + entry.Duration}
}

func (c cadence) getDelay() time.Duration { return c.savedTime - c.dueTime }

// addSave returns the cadence after entry, which follows c's segment, directly or not.
func (c cadence) addSave(entry *media.Entry, savedTime time.Duration) cadence {
	scale := func(factor float64) time.Duration { return scaleDuration(entry.TargetDuration, factor) }
	next := newCadence(entry, savedTime)
	delay, increment := savedTime-c.dueTime-(next.end-c.end), 0
	if savedTime-c.savedTime >= scaleDuration(entry.Duration, burstInterval) {
		delay, increment = delay-scale(maxCadenceDrift), 1
	}
	next.isEstablished = c.isEstablished || delay.Abs() <= scale(lateThreshold)
	if !next.isEstablished {
		return next
	}
	if delay > scale(lateThreshold) {
		next.lateCount = c.lateCount + increment
	}
	if delay > scale(maxPlayableDelay) {
		next.unplayableCount = c.unplayableCount + increment
	}
	isSteady := (delay - c.getDelay()).Abs() <= scale(steadyTolerance)
	if next.lateCount >= maxLateCount || next.unplayableCount > 1 && isSteady {
		// Only the delay that both saves share is lasting: this one may also end an outage.
		delay -= min(delay, c.getDelay())
		next.lateCount = 0
	}
	if next.unplayableCount > maxUnplayableCount {
		delay = min(delay, scale(maxPlayableDelay))
	}
	next.dueTime -= max(delay, 0)
	return next
}
