package continuity

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

const (
	// maxSessionCount bounds the sessions of a channel, and maxOpenSessionCount those that hold media.
	maxSessionCount, maxOpenSessionCount = 32, 4
	// submitJitter is how much longer than its segments a running encoder can be silent.
	submitJitter = 100 * time.Millisecond
	// maxSilence is the longest time after which a session is continued. Another publisher may have ended its stream since.
	maxSilence = 10 * time.Minute
)

// channel decides which session continues which. It has no I/O or clock.
type channel struct {
	// Sessions is in the order of their last submissions.
	Sessions []*encoderSession `json:"sessions"`
	// isOffsetChanged means that the state must be stored before the next submission.
	isOffsetChanged bool
}

// addSubmission returns the submissions that take the place of submission. The error names what remains a discontinuity or a gap.
func (c *channel) addSubmission(now time.Time, submission *publisher.Submission) (outputs []*publisher.Submission, err error) {
	// Ingest's ContinuedSession only says that that session has stopped.
	stoppedID := submission.ContinuedSession
	submission = new(*submission)
	if submission.ContinuedSession = 0; submission.IsEnd {
		c.endSession(submission.Session)
		return []*publisher.Submission{submission}, nil
	}
	var entries []*entry
	current, hasMedia := c.findSession(submission.Session), newEntry(submission).findRendition() != nil
	if predecessor := c.findPredecessor(now, submission, stoppedID); current == nil && predecessor != nil && hasMedia && !submission.ResumesSource {
		hasStopped := predecessor.ID == stoppedID || now.Sub(predecessor.SubmitTime) > submission.TargetDuration*3/2
		if current, entries, err = predecessor.continueWith(now, submission); err != nil {
			current, entries, err = nil, nil, fmt.Errorf("the encoder's restart is a discontinuity: %w", err)
			if hasStopped && !submission.HasSharedTimestamps {
				// The origin would otherwise order both sessions by their estimated times, and discard what seems to overlap.
				submission.ContinuedSession, submission.Discontinuity = predecessor.ID, true
			}
		} else {
			entries[0].MayBeStandby = !hasStopped
		}
		predecessor.releaseTracks()
		c.isOffsetChanged = true
	}
	if current == nil {
		current = &encoderSession{ID: submission.Session}
	}
	if entries == nil {
		wasShifted := current.Continuation.isActive()
		added, entryErr := current.addEntry(submission)
		entries, err, c.isOffsetChanged = []*entry{added}, errors.Join(err, entryErr), c.isOffsetChanged || wasShifted != current.Continuation.isActive()
	}
	if c.recordSession(current); hasMedia {
		current.SubmitTime, current.Duration = now, submission.Duration
		c.releaseSuccessors(submission)
	}
	for _, e := range entries {
		outputs = append(outputs, e.encodeSubmission())
	}
	return outputs, err
}

// addLateSubmission is addSubmission for the late segments of the entry with index.
func (c *channel) addLateSubmission(index uint64, submission *publisher.Submission) (*publisher.Submission, error) {
	current := c.findSession(submission.Session)
	if current == nil {
		current = &encoderSession{}
	}
	late, err := current.addLateSegments(index, submission)
	late.ContinuedSession = 0
	return late.encodeSubmission(), err
}

func (c *channel) findSession(id uint64) *encoderSession {
	if index := slices.IndexFunc(c.Sessions, func(s *encoderSession) bool { return s.ID == id }); index >= 0 {
		return c.Sessions[index]
	}
	return nil
}

// findPredecessor returns the session that the encoder of first has replaced. It returns nil if one may still be running,
// because it has submitted media since the first frame of first, or within its own segment duration.
func (c *channel) findPredecessor(now time.Time, first *publisher.Submission, stoppedID uint64) (newest *encoderSession) {
	for _, other := range c.Sessions {
		silence := now.Sub(other.SubmitTime)
		switch {
		case other.TrackStates == nil || silence > maxSilence:
		case silence <= max(first.Duration, other.Duration)+submitJitter && (other.ID != stoppedID || stoppedID == 0):
			return nil
		default:
			newest = other
		}
	}
	if newest != nil && newest.isStale {
		return nil
	}
	return newest
}

// recordSession makes current the newest.
func (c *channel) recordSession(current *encoderSession) {
	c.Sessions = append(slices.DeleteFunc(c.Sessions, func(other *encoderSession) bool { return other == current }), current)
	c.Sessions = slices.Delete(c.Sessions, 0, max(0, len(c.Sessions)-maxSessionCount))
	for _, old := range c.Sessions[:max(0, len(c.Sessions)-maxOpenSessionCount)] {
		old.releaseTracks()
	}
}

// releaseSuccessors gives a session its own timestamps back if submission shows that its predecessor has been running beside it.
func (c *channel) releaseSuccessors(submission *publisher.Submission) {
	for _, other := range c.Sessions {
		if link := other.Continuation; link.isActive() && link.Predecessor == submission.Session && submission.ProgramTime.After(link.ProgramTime) {
			c.stopShifting(other)
		}
	}
}

func (c *channel) stopShifting(shifted *encoderSession) {
	if shifted.Continuation.isActive() {
		shifted.Continuation.LastIndex, c.isOffsetChanged = shifted.LastIndex, true
	}
}

// endSession lets no session continue the one with id. An unknown id is that of an operator, who ends them all.
func (c *channel) endSession(id uint64) {
	ended := c.findSession(id)
	for _, other := range c.Sessions {
		if ended == nil || other == ended {
			other.releaseTracks()
		}
	}
	if ended != nil {
		c.stopShifting(ended)
	}
	c.isOffsetChanged = true
}

func (c *channel) listSources() (sources []*source) {
	for _, current := range c.Sessions {
		for _, next := range current.TrackStates {
			if next != nil && next.Source != nil {
				sources = append(sources, next.Source)
			}
		}
	}
	return sources
}
