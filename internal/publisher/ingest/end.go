package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

// publisherTakeoverDelay is how much longer than another encoder another publisher can need to take over.
const publisherTakeoverDelay = 3 * time.Second

// endRequest is an operator's request to end the stream, whichever encoder is on air.
type endRequest struct {
	Time time.Time `json:"time"`
	// Header describes the tracks of the entry that ends the stream.
	Header *publisher.Submission `json:"header"`
}

// recordEndList updates endListTime. isOutdated means that a later or equal version has arrived before.
func (s *encoderSession) recordEndList(version *playlistVersion, isOutdated bool) {
	if tracks := s.assembler.activeLadder; !tracks.isEmpty() && !tracks.hasVariant(version.path) || s.isEnded && isOutdated {
		return
	}
	if version.isEnded {
		s.endListTime, s.catalog.hasUnsavedState = version.arrivalTime, true
	} else if !s.endListTime.IsZero() && !isOutdated && !s.hasEndedRendition() {
		s.endListTime, s.catalog.hasUnsavedState = time.Time{}, true
	}
}

func (s *encoderSession) hasEndedRendition() bool {
	for track, position := range s.tracks {
		if tracks := s.assembler.activeLadder; position.IsEnded && (tracks.isEmpty() || tracks.hasVariant(track)) {
			return true
		}
	}
	return false
}

// getEndDelay returns how long an end waits for another segment, here or at another publisher.
func (o *Options) getEndDelay(targetDuration time.Duration) time.Duration {
	return max(o.EndDelay+targetDuration, targetDuration*3/2+publisherTakeoverDelay)
}

// getEndTime returns when the session ends, if its encoder has said so and sends no other segment.
func (s *encoderSession) getEndTime() (time.Time, bool) {
	_, isBusy := s.assembler.getDeadline()
	return selectLatest(s.endListTime, s.sequencer.leadTime).Add(s.options.getEndDelay(s.assembler.aligner.targetDuration)), !s.endListTime.IsZero() && !isBusy
}

// getRemainderTime precedes the time at which the Sink reports the encoder's silence to the origin.
func (s *encoderSession) getRemainderTime() time.Time {
	return s.sequencer.leadTime.Add(s.getTimeout() - keyframeTolerance)
}

// finishSessions submits the ends that are due, and the remainders of each encoder that has stopped while another continues.
func (c *channel) finishSessions(now time.Time) {
	if now.Before(c.lastPause.getBacklogEnd()) {
		return
	}
	for _, s := range slices.Clone(c.sessions) {
		isReplaced := c.hasLaterSegment(s.sequencer.leadTime)
		if endTime, ok := s.getEndTime(); ok && !now.Before(endTime) {
			c.submitEnd(now, s)
		} else if (isReplaced || c.endRequest != nil) && !s.isFlushed && !now.Before(s.getRemainderTime()) {
			s.submitRemainders(now)
		}
		if silence := now.Sub(selectLatest(s.getLastUploadTime(), c.lastPause.endTime, c.openTime)); isReplaced && silence >= maxOutage {
			c.removeSession(s)
		} else if isReplaced && silence >= pendingTimeout {
			c.discardLeftovers(now, s)
		}
	}
	if c.endRequest != nil && c.hasLaterSegment(c.endRequest.Time.Add(maxUploadSkew)) {
		c.endRequest, c.hasUnsavedState = nil, true
	}
	if endTime, ok := c.getRequestedEndTime(); ok && !now.Before(endTime) {
		c.submitRequestedEnd(now)
	}
}

// discardLeftovers drops the audio and cues for which a stopped encoder has sent no video. It names them unless another has sent that time.
func (c *channel) discardLeftovers(now time.Time, s *encoderSession) {
	s.assembler.discardQueuedTracks()
	if stopTime := s.sequencer.leadTime; slices.ContainsFunc(c.sessions, func(other *encoderSession) bool {
		return other.openTime.Before(stopTime) && other.sequencer.leadTime.After(stopTime)
	}) {
		s.assembler.omissions, s.assembler.aligner.hasLostAudio = nil, false
	}
	s.submitOutputs(now, func(*publisher.Submission) {})
}

// hasLaterSegment reports whether a rendition of any session has arrived after arrivalTime.
func (c *channel) hasLaterSegment(arrivalTime time.Time) bool {
	return slices.ContainsFunc(c.sessions, func(s *encoderSession) bool { return s.sequencer.leadTime.After(arrivalTime) })
}

// submitEnd proposes the end of the stream after the last entry of s. The origin ignores that if another session has continued.
func (c *channel) submitEnd(now time.Time, s *encoderSession) {
	s.assembler.submitEnd(now)
	s.submitOutputs(now, func(*publisher.Submission) {})
	s.endListTime, c.hasUnsavedState = time.Time{}, true
	if s.isEnded && !c.hasLaterSegment(s.sequencer.leadTime) {
		c.isEnded = true
		c.reporter.reportEnd(c.name)
	}
}

// requestEnd takes a playlist that has only EXT-X-ENDLIST. The next segment of any encoder cancels the request.
func (c *channel) requestEnd(file upload) error {
	if c.isEnded && (c.options.IsStreamOpen == nil || !c.options.IsStreamOpen(c.name)) {
		return nil
	}
	tracks := ladder{Variants: []variant{{Bitrate: 1}}}
	if count := len(c.headers.Multivariants); count > 0 {
		tracks = c.headers.Multivariants[count-1].Ladder
	} else if len(c.sessions) == 0 {
		return errors.New("this spool has no record of the stream: upload its multivariant playlist before EXT-X-ENDLIST")
	}
	c.endRequest, c.hasUnsavedState = &endRequest{file.arrivalTime, newLadderHeader(c.name, c.options.SegmentDuration, tracks)}, true
	return nil
}

// findLastAssembler returns the assembler of the newest session that has had an entry since its last end, or nil.
func (c *channel) findLastAssembler() (last *assembler) {
	var lastTime time.Time
	for _, s := range c.sessions {
		if s.assembler.lastHeader != nil && !s.getLastUploadTime().Before(lastTime) {
			last, lastTime = s.assembler, s.getLastUploadTime()
		}
	}
	return last
}

func (c *channel) getRequestedEndTime() (time.Time, bool) {
	if c.endRequest == nil {
		return time.Time{}, false
	}
	targetDuration := c.options.SegmentDuration
	if last := c.findLastAssembler(); last != nil {
		targetDuration = last.aligner.targetDuration
	}
	isBusy := slices.ContainsFunc(c.sessions, func(s *encoderSession) bool { _, ok := s.assembler.getDeadline(); return ok })
	return c.endRequest.Time.Add(c.options.getEndDelay(targetDuration)), !isBusy
}

// submitRequestedEnd submits the operator's end as a session of its own, with the time of the request.
func (c *channel) submitRequestedEnd(now time.Time) {
	for _, s := range c.sessions {
		s.submitRemainders(now)
	}
	end := newEndSubmission(c.endRequest.Header, time.Time{})
	if last := c.findLastAssembler(); last != nil {
		end = newEndSubmission(last.lastHeader, last.nextProgramTime)
	}
	// Segments that have preceded the request can have been submitted after it.
	end.Session, end.SessionName, end.HoldDuration = drawSessionNumber(), "operator", now.Sub(selectLatest(c.endRequest.Time, c.lastEntryTime))
	end.Omissions = c.reporter.reportOmissions(c.name, nil)
	_, err := c.options.Sink.Submit(context.Background(), end)
	if err != nil {
		c.reporter.reportError(c.name, fmt.Errorf("end the stream: %w", err))
	}
	if c.endRequest, c.hasUnsavedState = nil, true; isQueued(err) {
		c.isEnded = true
		c.reporter.reportEnd(c.name)
	}
}
