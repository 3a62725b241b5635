package delivery

import (
	"errors"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// gapRendition stands for a rendition index where no segment can be sent.
	gapRendition = -1
	// A link carries a new rendition up to raiseLinkFraction of its rate, and keeps one up to keepLinkFraction.
	raiseLinkFraction, keepLinkFraction = 0.88, 0.95
	// lateHoldCount is the number of segments for which a rendition lowered by a deadline does not rise.
	lateHoldCount = 2
	// sizeAllowance is the segment size, relative to the mean, for which the next transfer is planned.
	sizeAllowance = 1.2
	// abandonFraction of the remaining bytes is the most that a replacement may have.
	abandonFraction = 0.75
	// grantSegments is how many segment durations a transfer keeps its grant. A live viewer has jumped by then.
	grantSegments = media.MaxLiveLagSegments + 1
	// controlBytesPerSegment is one announcement and the padding of the last symbol.
	controlBytesPerSegment = 240
)

// computeWireBytes returns the expected IP bytes that deliver length bytes at loss, with the tail's repair.
func computeWireBytes(length, loss float64) float64 {
	symbolCount := length/fec.MaxSymbolSize + 1
	sourceBytes := length + symbolCount*(wire.IPOverhead+wire.SymbolOverhead)
	// Each block of the tail has its own surplus.
	blockCount := float64(fec.NewLayout(int(max(length, 1))).GetPartCount())
	surplusCount := math.Sqrt(min(blockCount*symbolCount, 4*fec.MaxSourceCount) * loss)
	return sourceBytes/(1-loss) + surplusCount*sourceBytes/symbolCount + controlBytesPerSegment
}

// computeWireRate returns the mean wire rate of a rendition at loss, in bit/s.
func (e *Engine) computeWireRate(segment *Segment, rendition int, loss float64) float64 {
	return e.convertByteRate(segment, segment.meanByteRates[rendition], loss)
}

// computeRealTimeRate is like computeWireRate, but also covers this segment if it is larger than the mean.
func (e *Engine) computeRealTimeRate(segment *Segment, rendition int, loss float64) float64 {
	byteRate := float64(segment.getLength(rendition)) / segment.TargetDuration.Seconds()
	return e.convertByteRate(segment, max(byteRate, segment.meanByteRates[rendition]), loss)
}

// convertByteRate returns the wire rate, in bit/s, of segments like segment that hold byteRate bytes per second.
func (e *Engine) convertByteRate(segment *Segment, byteRate, loss float64) float64 {
	if !e.shared.Settings.Load().SharedBudget {
		loss = 0
	}
	seconds := segment.TargetDuration.Seconds()
	return 8 * computeWireBytes(byteRate*seconds, loss) / seconds
}

// chooseRendition returns the highest rendition of segment that the viewer's
// link, its share of the edge and its deadline all allow.
func (e *Engine) chooseRendition(now time.Duration, s *session, segment *Segment) int {
	if !e.reserveLowestRendition(s, segment) {
		return gapRendition
	}
	e.setIdle(s, false)
	if s.phase == phaseAdmitted && s.isPlaying(s.sendSequence) && segment.hasRendition(int(s.playingRendition)) {
		s.expectedSendDuration = s.estimateSendDuration(segment.getLength(int(s.playingRendition)))
		return int(s.playingRendition)
	}
	if s.phase != phasePlaying && !s.isMove {
		s.expectedSendDuration = s.estimateSendDuration(segment.getLength(s.getLowestRendition(segment)))
		return s.findAvailableRendition(segment, 0)
	}
	granted, nextWireRate := e.requestGrant(s, segment)
	// Planning for one step above the grant leaves time for that step when it is granted.
	plannedBits := sizeAllowance * nextWireRate * s.segmentDuration.Seconds()
	e.planNextTransfer(s, now-segment.SavedTime, s.controller.GetSendDuration(congestion.ByteCount(plannedBits/8)))

	if s.holdCount > 0 {
		granted = min(granted, int(s.rendition))
	}
	slack := s.getSlack(now, s.sendSequence)
	// A viewer that is into its reserve takes less than its share, or a backlog at the edge would never clear.
	if slack < s.getReserve(abandonReserve) {
		granted = 0
	} else if slack < s.getReserve(failoverReserve) {
		granted = max(granted-1, 0)
	}
	if s.phase == phaseAdmitted {
		// The viewer's own account of its link is trusted only for the rendition that it has.
		granted = min(granted, int(s.rendition))
	}
	// A download has no deadline.
	for s.isReplay && !s.isDownload && granted > 0 && (!segment.hasRendition(granted) || !s.channel.CanFetchInTime(segment, granted, s.channel.tracks)) {
		granted--
	}
	return s.findTimelyRendition(segment, granted, max(slack-s.getReserve(failoverReserve), slack/2))
}

// reserveLowestRendition reports whether s may have the lowest rendition that segment has. If that is not the lowest that it decodes, it must
// be within the viewer's limit and fit the edge. A live viewer without room gets a gap, and a refusal for the second segment in a row.
// A replay must skip nothing, so it raises its floor with its Grant, and is the first to be evicted.
func (e *Engine) reserveLowestRendition(s *session, segment *Segment) bool {
	lowest := s.findAvailableRendition(segment, 0)
	switch {
	case lowest <= s.getLowestRendition(segment):
		return lowest != gapRendition
	case lowest > findHighestRendition(segment, s.maxBitrate):
		return false
	case e.shared.Ledger.RaiseFloor(s.admission, e.computeWireRate(segment, lowest, s.controller.GetLoss())), s.isReplay:
		return true
	case s.deniedSequence != 0 && s.deniedSequence+1 == segment.Sequence:
		e.shared.Ledger.EvictSession(s.admission, wire.RefusalFull)
	}
	s.deniedSequence = segment.Sequence
	return false
}

// findFloorRendition returns the lowest rendition that a new live viewer can count on. One gap does not change that.
func (d *decoders) findFloorRendition(recent []*Segment) int {
	newest := getNewest(recent)
	return max(d.getLowestRendition(newest), min(d.findAvailableRendition(newest, 0), d.findAvailableRendition(recent[max(len(recent)-2, 0)], 0)))
}

// findHighestRendition returns the highest rendition within maxBitrate, where 0 means no limit, or else the lowest.
func findHighestRendition(segment *Segment, maxBitrate int64) int {
	index := len(segment.Renditions) - 1
	for index > 0 && maxBitrate > 0 && segment.Renditions[index].Bitrate > maxBitrate {
		index--
	}
	return index
}

// releaseGrantIfIdle frees the share of a viewer that has been sent no media for as long as a grant lasts.
func (e *Engine) releaseGrantIfIdle(now time.Duration, s *session) {
	if now-max(s.lastBurstTime, s.attachTime) > grantSegments*s.segmentDuration && s.readyQueue == nil && !s.isFetching && s.findSendable() == nil {
		e.setIdle(s, true)
	}
}

func (e *Engine) setIdle(s *session, isIdle bool) {
	if s.isIdle != isIdle {
		s.isIdle = isIdle
		e.shared.Ledger.SetIdle(s.admission, isIdle)
	}
}

// requestGrant returns the highest rendition that the viewer's link and its share
// of the edge allow, and the wire rate of the next one up if the link carries that.
func (e *Engine) requestGrant(s *session, segment *Segment) (rendition int, nextWireRate float64) {
	var buffer [media.MaxRenditionCount]float64
	wireRates := e.listLinkRates(s, segment, buffer[:0])
	s.linkRendition = uint8(len(wireRates) - 1)
	rendition = e.shared.Ledger.Grant(s.admission, wireRates)
	// The rendition can rise between the request to move and the move.
	raisedWireRate := e.computeWireRate(segment, min(rendition+1, len(segment.Renditions)-1), s.controller.GetLoss())
	// A radio link's rate can fall just before a move, unknown to the new edge.
	fillsRadioLink := s.controller.GetLoss() > congestion.RadioLoss && rendition == int(s.linkRendition)
	s.admission.IsLinkBusy.Store(fillsRadioLink || raisedWireRate > admission.BusyLinkFraction*float64(s.controller.GetSustainedRate()))
	return rendition, wireRates[min(rendition+1, len(wireRates)-1)]
}

// renewExpiredGrant keeps a viewer that never finishes t from holding the share and the priority with which t began.
func (e *Engine) renewExpiredGrant(now time.Duration, s *session, t *transfer) {
	if t.encoding != nil && now >= t.grantEndTime {
		e.requestGrant(s, t.segment)
		t.wireRate, t.priority = 0, now
	}
}

// listLinkRates appends the wire rate of each rendition that the viewer's link carries, and always the lowest.
// The renditions below the lowest one that segment has count at the rate of that one, and one that the viewer does not decode at the rate of the one below.
func (e *Engine) listLinkRates(s *session, segment *Segment, wireRates []float64) []float64 {
	lowest := max(s.findAvailableRendition(segment, 0), s.getLowestRendition(segment))
	for index, sentIndex := 0, lowest; index <= max(findHighestRendition(segment, s.maxBitrate), s.getLowestRendition(segment)); index++ {
		if index > lowest && s.canDecode(segment, index) {
			sentIndex = index
		}
		wireRate := e.convertByteRate(segment, segment.meanByteRates[sentIndex]+s.extraAudioByteRate, s.controller.GetLoss())
		fraction := raiseLinkFraction
		if index <= int(s.linkRendition) {
			fraction = keepLinkFraction
		}
		if index > lowest && wireRate > fraction*float64(s.controller.GetSustainedRate()) {
			break
		}
		wireRates = append(wireRates, wireRate)
	}
	return wireRates
}

// findTimelyRendition returns the highest rendition up to highest that can be sent within available, or else the lowest.
func (s *session) findTimelyRendition(segment *Segment, highest int, available time.Duration) int {
	for highest > 0 && (!segment.hasRendition(highest) || !s.canDecode(segment, highest) || s.estimateSendDuration(segment.getLength(highest)) > available) {
		highest--
	}
	return s.findAvailableRendition(segment, highest)
}

// findEncoding returns the encoding of rendition, or nil during its fetch. If that fetch is late and
// the viewer's buffer is low, it turns to the highest lower rendition that is ready, or else to the lowest.
func (s *session) findEncoding(now time.Duration, segment *Segment, rendition int) (int, *fec.Encoded, error) {
	rendition, encoding, err := s.findIntactEncoding(segment, rendition)
	// A lower rendition needs its own fetch, which may be as late, before the reserve is touched.
	isBufferLow := s.getSlack(now, s.sendSequence) < s.getReserve(failoverReserve+2*lateThreshold) && !s.isPlaying(s.sendSequence)
	if encoding != nil || err != nil || rendition == gapRendition || !s.isFetchLate(now) || !isBufferLow {
		return rendition, encoding, err
	}
	for rendition > 0 && (!s.channel.HasEncoding(segment, rendition) || !s.canDecode(segment, rendition)) {
		rendition--
	}
	if lower, encoding, err := s.findIntactEncoding(segment, s.findAvailableRendition(segment, rendition)); lower != gapRendition {
		return lower, encoding, err
	}
	return rendition, nil, nil
}

// findIntactEncoding is GetEncoding for the highest rendition up to highest that s can decode and the origin has not lost, or else returns gapRendition.
func (s *session) findIntactEncoding(segment *Segment, highest int) (int, *fec.Encoded, error) {
	for rendition := highest; rendition >= 0; rendition-- {
		if !segment.hasRendition(rendition) || !s.canDecode(segment, rendition) && !s.isPlaying(segment.Sequence) {
			continue
		}
		if encoding, err := s.channel.GetEncoding(segment, rendition); !errors.Is(err, media.ErrLost) {
			return rendition, encoding, err
		}
	}
	return gapRendition, nil, nil
}

// findRemainderEncoding is findEncoding for a gap whose tracks continue the viewer's last rendition, or else returns gapRendition.
func (s *session) findRemainderEncoding(segment *Segment) (int, *fec.Encoded, error) {
	rendition := min(int(s.rendition), len(segment.Renditions)-1)
	if (s.start == nil || s.isMove) && bundle.HasRemainder(segment.Entry, rendition, s.channel.tracks) {
		if encoding, err := s.channel.GetEncoding(segment, rendition); !errors.Is(err, media.ErrLost) {
			return rendition, encoding, err
		}
	}
	return gapRendition, nil, nil
}

func (s *session) isFetchLate(now time.Duration) bool {
	return s.isFetching && now-s.fetchStartTime > scaleDuration(s.segmentDuration, lateThreshold)
}

func (s *session) estimateSendDuration(length int) time.Duration {
	return s.controller.GetSustainedRate().GetDuration(congestion.ByteCount(computeWireBytes(float64(length), s.controller.GetLoss())))
}

// abandonIfLate replaces t, of which the viewer lacks missingLength bytes, by a lower
// rendition if it would end too late, or if the edge's capacity no longer covers it.
func (e *Engine) abandonIfLate(now time.Duration, s *session, t *transfer, missingLength int) {
	if t.rendition == 0 || int(t.rendition) == s.getLowestRendition(t.segment) || s.isPlaying(t.sequence) || t.segment.LacksVideo() {
		return
	}
	rendition := int(t.rendition)
	if e.isOvercommitted(s) {
		granted, _ := e.requestGrant(s, t.segment)
		rendition = min(rendition, granted)
	}
	available := s.getSlack(now, t.sequence) - s.getReserve(abandonReserve)
	if s.estimateSendDuration(missingLength) > available {
		rendition = min(rendition, int(t.rendition)-1)
	}
	if rendition == int(t.rendition) {
		return
	}
	// The path has just slowed, and may not have finished doing so.
	rendition = s.findTimelyRendition(t.segment, rendition, available/2)
	if rendition == gapRendition || float64(t.segment.getLength(rendition)) > abandonFraction*float64(missingLength) {
		return
	}
	if encoding, _ := s.channel.GetEncoding(t.segment, rendition); encoding != nil {
		e.shared.Counters.AbandonedTransfers.Add(1)
		e.openTransfer(now, s, t.sequence, t.segment, rendition, encoding)
		// Among viewers with equal deadlines, the one whose previous segment came first has waited longest.
		t.priority = min(t.priority, now+available-s.segmentDuration+s.startOffset/2)
	}
}

// isOvercommitted reports whether a bottleneck on the path to s has just been cut to far below its grants.
func (e *Engine) isOvercommitted(s *session) bool {
	return e.shared.Ledger.IsOvercommitted() || s.admission.IsLinkOvercommitted()
}

// isPlaying reports whether the viewer has begun to play sequence, and so can use no other rendition of it.
func (s *session) isPlaying(sequence uint64) bool {
	return sequence == s.nextSequence && s.playingRendition != gapRendition
}

// restorePlayingRendition undoes the replacement of a transfer that the viewer had just begun to play.
func (e *Engine) restorePlayingRendition(now time.Duration, s *session, t *transfer) {
	rendition := int(s.playingRendition)
	if t.encoding == nil || !s.isPlaying(t.sequence) || rendition == int(t.rendition) || !t.segment.hasRendition(rendition) || now >= t.grantEndTime {
		return
	}
	if encoding, _ := s.channel.GetEncoding(t.segment, rendition); encoding != nil && rendition <= int(t.firstRendition) {
		e.openTransfer(now, s, t.sequence, t.segment, rendition, encoding)
	}
}
