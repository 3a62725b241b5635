package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// liveStartAge is the smallest age of a live viewer's first segment on arrival, in segment durations.
	// It gives nearly the largest buffer that the live lag limit allows.
	liveStartAge = 1.7
	// minStartAge is the least to which slow links lower that age. A younger segment leaves no buffer for a failover.
	minStartAge = 1.2
	// initialSpread is the part of a round trip over which a first segment is spread. See journal/rate-controller.md.
	initialSpread = 1.0 / 3
	// A segment that slow links pass within minSpreadDuration fits their queues, and is not spread. It may be too
	// short to measure the link, so a lower rate would become the viewer's estimate, and then its network's.
	minSpreadDuration = 50 * time.Millisecond
	// maxSeekCount bounds the entries read to find a replay's start on a timeline with uneven durations.
	maxSeekCount = 8
	// maxResumeLead is how far beyond the live point a viewer may resume. One that lost contact while the
	// source was late has skipped a little ahead. One that is further ahead comes from a replaced timeline.
	maxResumeLead = time.Minute
)

// checkResumeSequence returns the refusal for a sequence number far beyond the live point, or 0. The refusal is final only
// after a regular save: within a backlog the newest segment can be minutes old, and other edges far ahead.
func checkResumeSequence(now time.Duration, recent []*Segment, sequence uint64) wire.RefusalReason {
	newest := getNewest(recent)
	if sequence <= estimateSequence(newest, newest.Start+newest.Duration+max(now-newest.SavedTime, 0)+maxResumeLead) {
		return 0
	}
	if len(recent) < 2 || (newest.SavedTime-recent[len(recent)-2].SavedTime-newest.Duration).Abs() > newest.Duration/2 {
		return wire.RefusalUnavailable
	}
	return wire.RefusalOutsideWindow
}

// chooseFirstSequence sets where s starts, and returns false if that is before the timeline.
func (s *session) chooseFirstSequence(now time.Duration, attach *wire.Attach, prior congestion.Prior) bool {
	recent := s.channel.ListRecent()
	switch newest := getNewest(recent); {
	case attach.Sequence != 0:
		s.sendSequence = attach.Sequence
	case attach.Replay:
		s.seekPosition, s.seekCount = newest.Start+newest.Duration-max(attach.Offset, 1), maxSeekCount
		s.sendSequence = estimateSequence(newest, s.seekPosition)
	default:
		s.sendSequence = findLiveStart(now, s.computeStartAge(newest, prior), recent).Sequence
	}
	s.nextSequence = s.sendSequence
	return s.seekPosition >= 0
}

// chooseInitialRate returns the rate for a first segment of length bytes. Drops at a slow link's queue
// cost a round trip to repair, so on a long path the segment is spread over a part of one.
func chooseInitialRate(prior congestion.Prior, length int) float64 {
	bits := 8 * float64(length)
	if bits < prior.SlowRate*minSpreadDuration.Seconds() {
		return prior.Rate
	}
	return min(prior.Rate, max(prior.SlowRate, bits/(initialSpread*prior.RTT.Seconds())))
}

// computeStartAge returns the smallest age of a live viewer's first segment when it is sent.
func (s *session) computeStartAge(newest *Segment, prior congestion.Prior) time.Duration {
	duration, sendDuration := newest.TargetDuration, s.estimateSendDuration(newest.Renditions[0].Length)
	typical := scaleDuration(duration, liveStartAge) - sendDuration - prior.RTT
	// On a slow link of the network, the second segment must arrive before the oldest possible first one has played.
	slow := scaleDuration(duration, maxLead) - 2*scaleDuration(sendDuration, sizeAllowance*prior.Rate/prior.SlowRate) - prior.RTT
	return max(min(typical, slow), scaleDuration(duration, minStartAge))
}

// findLiveStart measures age along the timeline, because segments that were saved together still play apart.
func findLiveStart(now, minAge time.Duration, recent []*Segment) *Segment {
	newest := getNewest(recent)
	livePosition := newest.Start + newest.cadence.getDelay() + min(now-newest.SavedTime, newest.TargetDuration)
	for index := len(recent) - 1; index > 0; index-- {
		if livePosition-recent[index].Start >= minAge {
			return recent[index]
		}
	}
	return recent[0]
}

// estimateSequence returns the sequence number at position, if durations are regular between it and known.
func estimateSequence(known *Segment, position time.Duration) uint64 {
	if position < known.Start {
		distance := uint64((known.Start - position + known.TargetDuration - 1) / known.TargetDuration)
		return known.Sequence - min(distance, known.Sequence-1)
	}
	if position < known.Start+known.Duration {
		return known.Sequence
	}
	return known.Sequence + 1 + uint64((position-known.Start-known.Duration)/known.TargetDuration)
}

// startNextTransfer opens the transfer of s.sendSequence, or makes s wait for a
// fetch. It returns a reason other than 0 if the session cannot continue.
func (e *Engine) startNextTransfer(now time.Duration, s *session) wire.RefusalReason {
	if !s.isFetching {
		s.chargeStart(now)
	}
	segment, err := s.findNextSegment()
	var encoding *Encoding
	rendition := gapRendition
	if segment != nil {
		s.segmentDuration = segment.TargetDuration
		if rendition = e.chooseRendition(now, s, segment); rendition != gapRendition {
			rendition, encoding, err = s.findEncoding(now, segment, rendition)
		}
	}
	switch {
	case err != nil && s.seekCount > 0:
		return wire.RefusalOutsideWindow
	case err != nil:
		// An expired entry takes no time to play, so a viewer may cross any number of them.
		segment, rendition = nil, gapRendition
		s.startAllowanceTime -= s.segmentDuration / maxStartsPerSegment
	case segment == nil || rendition != gapRendition && encoding == nil:
		e.waitForFetch(now, s)
		return 0
	}
	s.stopWaiting()
	s.isFetching, s.seekCount = false, 0
	t := e.openTransfer(now, s, s.sendSequence, segment, rendition, encoding)
	t.priority, t.grantEndTime = s.computePriority(), now+grantSegments*s.segmentDuration
	if rendition == 0 {
		e.shared.Ledger.AddBacklog(8 * (float64(segment.Renditions[0].Length) - segment.meanByteRates[0]*segment.Duration.Seconds()))
	}
	s.sendSequence++
	s.hasStarted = true
	if encoding == nil {
		e.repeatAnnouncements(now, s)
	}
	return 0
}

// findNextSegment returns the segment at s.sendSequence, which it first moves to s.seekPosition during a seek.
func (s *session) findNextSegment() (*Segment, error) {
	for {
		recent := s.channel.ListRecent()
		segment := findRecent(recent, s.sendSequence)
		if segment == nil {
			var err error
			if segment, err = s.channel.GetOlder(s.sendSequence); segment == nil {
				return nil, err
			}
		}
		if s.seekCount <= 1 {
			return segment, nil
		}
		sequence := min(estimateSequence(segment, s.seekPosition), getNewest(recent).Sequence)
		if sequence == s.sendSequence {
			return segment, nil
		}
		s.sendSequence, s.nextSequence = sequence, sequence
		s.seekCount--
	}
}

func (e *Engine) waitForFetch(now time.Duration, s *session) {
	if !s.isFetching {
		s.isFetching, s.fetchStartTime = true, now
	}
	s.fetchRetryTime = now + fetchRetryInterval
	e.fetchWaiters.addSession(s)
}
