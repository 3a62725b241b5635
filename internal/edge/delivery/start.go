package delivery

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// liveStartAge is the smallest age of a live viewer's first segment on arrival, in segment durations.
	// It gives nearly the largest buffer that the live lag limit allows.
	liveStartAge = 1.7
	// minStartAge is the least to which slow links lower that age. A younger segment leaves no buffer for a failover.
	minStartAge = 1.0
	// initialSpread is the part of a round trip over which a first segment is spread. See journal/rate-controller.md.
	initialSpread = 1.0 / 3
	// A segment that slow links pass within minSpreadDuration fits their queues, and is not spread. It may be too
	// short to measure the link, so a lower rate would become the viewer's estimate, and then its network's.
	minSpreadDuration = 50 * time.Millisecond
	// maxDefaultRate, in bit/s, bounds the first transfer to an unknown network.
	maxDefaultRate = 50e6
	// maxClaimedRoundTrip bounds the round-trip time that a viewer can claim.
	maxClaimedRoundTrip = 2 * time.Second
	// A block that lacks maxRemainder symbols is sent whole, which costs less to decode. For one that lacks
	// fewer, the edge starts between remainderOffset and twice that many symbols into the repair.
	maxRemainder, remainderOffset = 48, 32
	// maxResumeLead is how far beyond the live point a viewer may resume. One that lost contact while the
	// source was late has skipped a little ahead. One that is further ahead comes from a replaced timeline.
	maxResumeLead = time.Minute
)

// checkResumeSequence returns the refusal for a sequence number far beyond the live point, or 0. The refusal is final only
// after a regular save: within a backlog the newest segment can be minutes old, and other edges far ahead.
func checkResumeSequence(now time.Duration, recent []*Segment, sequence uint64) wire.RefusalReason {
	newest := getNewest(recent)
	// Segments can be much shorter than the target duration.
	duration := min(newest.TargetDuration, (newest.GetEnd()-recent[0].Start)/time.Duration(len(recent)))
	if sequence <= newest.Sequence+1+uint64((max(now-newest.SavedTime, 0)+maxResumeLead)/max(duration, time.Millisecond)) {
		return 0
	}
	if len(recent) < 2 || (newest.SavedTime-recent[len(recent)-2].SavedTime-newest.Duration).Abs() > newest.Duration/2 {
		return wire.RefusalUnavailable
	}
	return wire.RefusalOutsideWindow
}

// startRequest is what a viewer's Attach says of its first transfer.
type startRequest struct {
	// A replay starts at the wall-clock time seekTime or, if that is zero, at the timeline position seekPosition.
	seekTime     time.Time
	seekPosition time.Duration
	// isSeeking is set until the segment there is found, and hasSought from then on.
	isSeeking, hasSought bool
	// missing holds the symbols that each block lacks, if the viewer has others with heldTag.
	missing []uint8
	heldTag wire.SegmentTag
	// heldRendition is the rendition of those symbols. The viewer may begin to play it while its Attach is under way.
	heldRendition uint8
	// prior describes the links of the viewer's network.
	prior congestion.Prior
}

// getRemainder returns how many symbols of a block the viewer needs, and the index of the first to send. r may be nil.
func (r *startRequest) getRemainder(encoding *fec.Encoded, block int, id wire.SessionID) (count, firstIndex int) {
	layout := encoding.GetLayout()
	sourceCount := layout.GetSourceCount(block)
	if r == nil || r.heldTag != encoding.GetTag() || len(r.missing) != layout.GetBlockCount() || int(r.missing[block]) >= min(sourceCount, maxRemainder) {
		return sourceCount, 0
	}
	// Repair symbols that no earlier server is likely to have sent complete a block, whichever symbols the viewer has.
	return int(r.missing[block]), sourceCount + remainderOffset + int(id%remainderOffset)
}

// chooseFirstSequence sets where s starts, and returns false if that is before the timeline.
func (s *session) chooseFirstSequence(now time.Duration, attach *wire.Attach, prior congestion.Prior) bool {
	recent := s.channel.ListRecent()
	newest, start := getNewest(recent), &startRequest{missing: slices.Clone(attach.Missing), heldTag: attach.HeldTag, heldRendition: attach.Rendition, prior: prior}
	switch {
	case attach.NextSequence != 0:
		s.sendSequence = attach.NextSequence
	case attach.Replay && !attach.StartTime.IsZero():
		start.seekTime, start.isSeeking, s.sendSequence = attach.StartTime, true, newest.Sequence
	case attach.Replay:
		start.seekPosition, start.isSeeking, s.sendSequence = newest.GetEnd()-max(attach.Offset, 1), true, newest.Sequence
	case attach.PlaysParts:
		s.sendSequence = findLiveStart(now, scaleDuration(newest.TargetDuration, media.PartStartAge), recent).Sequence
	default:
		s.sendSequence = findLiveStart(now, s.computeStartAge(recent, prior), recent).Sequence
	}
	s.nextSequence, s.start = s.sendSequence, start
	if attach.Bitrate == 0 { // The viewer has played nothing.
		s.tagSequence = s.sendSequence
	}
	s.rendition = findPlayedRendition(newest, attach)
	s.linkRendition = s.rendition
	// A newcomer that names a higher rendition, as after a suspension, is served like a viewer that moves.
	s.isMove = s.isMove || int(s.rendition) > s.getLowestRendition(newest)
	return start.seekPosition >= 0
}

// findPlayedRendition returns the rendition of segment that continues the viewer's playback, or the lowest if it has played nothing.
func findPlayedRendition(segment *Segment, attach *wire.Attach) uint8 {
	return uint8(findHighestRendition(segment, max(attach.Bitrate, 1)))
}

// choosePrior combines what the edge knows of a viewer's network with what the viewer knows of its own link.
// The rate is for a first segment like newest. Drops at a slow link's queue cost a round trip
// to repair, so on a long path the segment is spread over a part of one.
func choosePrior(prior congestion.Prior, attach *wire.Attach, newest *Segment) congestion.Prior {
	link, length := attach.Link, newest.getLength(0)
	if link.RoundTrip > 0 {
		prior.RTT = min(max(link.RoundTrip, time.Millisecond), maxClaimedRoundTrip)
	}
	byteCount := congestion.ByteCount(length)
	switch {
	case link.Rate > 0:
		prior.Rate = min(max(congestion.Rate(link.Rate), congestion.MinRate), linkmeter.MaxRate)
		prior.SlowRate, prior.Loss = prior.Rate, min(float64(link.Loss)/1000, congestion.MaxLoss)
	case byteCount < prior.SlowRate.GetByteCount(minSpreadDuration):
	case prior.IsDefault:
		// With nothing known of the network, a short round trip makes an overflow cheap, and a fast link likely.
		prior.Rate = min(max(prior.Rate, congestion.NewRate(byteCount, prior.RTT)), maxDefaultRate)
	case attach.PlaysParts && countEarlyParts(length, prior.SlowRate, newest.TargetDuration) > 1:
		// A slow link has no time to repair an overflow before the second part plays.
		prior.Rate = prior.SlowRate
	default:
		prior.Rate = min(prior.Rate, max(prior.SlowRate, congestion.NewRate(byteCount, scaleDuration(prior.RTT, initialSpread))))
	}
	return prior
}

// computeStartAge returns the smallest age of a live viewer's first segment when it is sent.
func (s *session) computeStartAge(recent []*Segment, prior congestion.Prior) time.Duration {
	duration, length := getNewest(recent).TargetDuration, 0
	for _, segment := range recent[max(0, len(recent)-media.MaxLiveLagSegments):] {
		length = max(length, segment.getLength(0))
	}
	// On a slow link of the network, the second segment must arrive before the oldest possible first one has played.
	age := scaleDuration(duration, media.TargetDelay) - 2*scaleDuration(s.estimateSendDuration(length), float64(prior.Rate/prior.SlowRate)) - prior.RTT
	typical := scaleDuration(duration, liveStartAge) - prior.RTT
	if !prior.IsDefault { // An unknown link may be much faster than its prior.
		typical -= s.estimateSendDuration(length)
	}
	return max(min(age, typical), scaleDuration(duration, minStartAge))
}

// findLiveStart measures age along the timeline, because segments that were saved together still play apart.
// The result belongs to the newest stream.
func findLiveStart(now, minAge time.Duration, recent []*Segment) *Segment {
	newest := getNewest(recent)
	livePosition := newest.Start + newest.SavedTime - newest.DueTime + min(now-newest.SavedTime, newest.TargetDuration)
	for index := len(recent) - 1; index > 0; index-- {
		if livePosition-recent[index].Start >= minAge || recent[index-1].IsEnd {
			return recent[index]
		}
	}
	return recent[0]
}

// startNextTransfer opens the transfer of s.sendSequence, or makes s wait for a
// fetch. It returns a reason other than 0 if the session cannot continue.
func (e *Engine) startNextTransfer(now time.Duration, s *session) wire.RefusalReason {
	if !s.isFetching {
		s.chargeStart(now)
	}
	segment, err := s.findNextSegment()
	var encoding *fec.Encoded
	rendition := gapRendition
	if segment != nil {
		s.segmentDuration = segment.TargetDuration
		if rendition = e.chooseRendition(now, s, segment); rendition != gapRendition {
			rendition, encoding, err = s.findEncoding(now, segment, rendition)
		} else {
			rendition, encoding, err = s.findRemainderEncoding(segment)
		}
	}
	switch {
	case err != nil && s.start != nil && (s.start.isSeeking || s.start.hasSought):
		return wire.RefusalOutsideWindow
	case err != nil:
		// An expired entry takes no time to play, so a viewer may cross any number of them.
		segment, rendition = nil, gapRendition
		s.startAllowanceTime -= s.getStartCost()
	case segment == nil || rendition != gapRendition && encoding == nil:
		e.waitForFetch(now, s)
		return 0
	}
	s.stopWaiting()
	t := e.openTransfer(now, s, s.sendSequence, segment, rendition, encoding)
	t.firstRendition = t.rendition
	if s.start != nil {
		t.firstRendition = max(t.rendition, s.start.heldRendition)
	}
	s.isFetching, s.start = false, nil
	t.priority, t.grantEndTime = s.computePriority(), now+grantSegments*s.segmentDuration
	if rendition != gapRendition && (rendition == s.getLowestRendition(segment) || s.isPlaying(s.sendSequence)) {
		// No grant covers the excess of a segment that cannot be replaced by a smaller one.
		e.shared.Ledger.AddBacklog(8 * (float64(segment.getLength(rendition)) - segment.meanByteRates[s.getLowestRendition(segment)]*segment.Duration.Seconds()))
	}
	s.sendSequence, s.transferStartTime = s.sendSequence+1, now
	s.phase = max(s.phase, phaseStarting)
	if encoding == nil {
		e.repeatAnnouncements(now, s)
	}
	return 0
}

// findNextSegment returns the segment at s.sendSequence, which it first moves to the start of a replay.
func (s *session) findNextSegment() (*Segment, error) {
	recent := s.channel.ListRecent()
	if s.start != nil && s.start.isSeeking {
		segment, err := s.findReplayStart(recent)
		if segment == nil {
			return nil, err
		}
		s.sendSequence, s.start.isSeeking, s.start.hasSought = segment.Sequence, false, true
		if segment.IsEnd && segment.Sequence < getNewest(recent).Sequence {
			s.sendSequence++
		}
		if s.nextSequence = s.sendSequence; s.sendSequence == segment.Sequence {
			return segment, nil
		}
	}
	if segment := findRecent(recent, s.sendSequence); segment != nil {
		return segment, nil
	}
	return s.channel.GetOlder(s.sendSequence)
}

func (s *session) findReplayStart(recent []*Segment) (*Segment, error) {
	if !s.start.seekTime.IsZero() {
		return s.channel.FindAt(s.start.seekTime)
	}
	for _, segment := range slices.Backward(recent) {
		if segment.Start <= s.start.seekPosition {
			return segment, nil
		}
	}
	return s.channel.FindByPosition(s.start.seekPosition)
}

func (e *Engine) waitForFetch(now time.Duration, s *session) {
	if !s.isFetching {
		s.isFetching, s.fetchStartTime = true, now
	}
	s.fetchRetryTime = now + fetchRetryInterval
	e.fetchWaiters.addSession(s)
}
