package hls

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// queueThreshold is the rise in RTT that counts as a queue.
	queueThreshold = 25 * time.Millisecond
	// TCP fills the queue of any bottleneck, so a queue alone does not point at the uplink. It does when the
	// connection also gets under sharedRateFraction of the best rate that the viewer's own link has shown.
	sharedRateFraction = 0.5
	// bestRateDecay, per measurement, forgets a link's earlier rate after about 7 s of sending.
	bestRateDecay = 0.995
	// A connection that paces under minPacingFraction of the viewer's goodput has forgotten the link's rate.
	minPacingFraction = 0.5
	// minQualityPacketCount is the fewest packets in one sample of a network's loss.
	minQualityPacketCount = 32
	// A path's loss has ended after minCleanPacketCount consecutive packets without one, among which minExpectedLossCount were expected.
	// Random loss has such a run once in 160,000 losses, and a radio link has several losses in each segment.
	minCleanPacketCount, minExpectedLossCount = 600, 12
	// HeaderLoss needs minLossPacketCount packets, and the weight of each falls by lossDecay with every later sample.
	minLossPacketCount, lossDecay = 100, 0.8
)

// PathEstimator turns the TCP measurements of a viewer's connections into samples for the session model.
type PathEstimator struct {
	minRTT    time.Duration
	bestRate  float64
	isStalled bool
	ceiling   rateCeiling
	goodput   goodputFilter
	silence   silenceDetector
	// pendingLength is the part of the latest requested segment that is not acknowledged yet.
	pendingLength int
	// cleanPacketCount counts the acknowledged packets since the latest loss.
	cleanPacketCount float64
	// The next fields cover the measurements without a queue since the last report of the network's quality.
	sentCount, lostCount float64
	lowestRTT            time.Duration
	// recentSentCount and recentLostCount sum the reported samples.
	recentSentCount, recentLostCount float64
}

// isBulk is false for a playlist, which is one packet, and whose RTT includes a delayed acknowledgement.
func isBulk(measurement *viewerhttp.PathMeasurement) bool {
	return measurement.AcknowledgedLength > 2*measurement.PacketLength
}

// AddMeasurement returns the sample for measurement.
func (p *PathEstimator) AddMeasurement(measurement *viewerhttp.PathMeasurement) admission.PathSample {
	p.isStalled = measurement.IsStalled
	acknowledged, retransmitted := float64(measurement.AcknowledgedLength), float64(measurement.RetransmittedLength)
	if p.minRTT == 0 || measurement.MinRTT < p.minRTT {
		p.minRTT = measurement.MinRTT
	}
	if p.lowestRTT == 0 || measurement.RTT < p.lowestRTT {
		p.lowestRTT = measurement.RTT
	}
	isBulk, hasTimeout := isBulk(measurement), acknowledged == 0 && retransmitted > 0
	if p.cleanPacketCount += acknowledged / float64(measurement.PacketLength); measurement.RetransmittedLength > measurement.SpuriousLength {
		p.cleanPacketCount = 0
	}
	if isBulk {
		p.bestRate = max(bestRateDecay*p.bestRate, measurement.DeliveryRate)
	}
	switch {
	case measurement.RTT-p.minRTT <= queueThreshold:
		// A loss without a queue is on the viewer's radio link, so those bytes passed the uplink too.
		p.sentCount += (acknowledged + retransmitted) / float64(measurement.PacketLength)
		p.lostCount += (retransmitted - float64(measurement.SpuriousLength)) / float64(measurement.PacketLength)
		return admission.PathSample{SentBytes: acknowledged + retransmitted, DeliveredBytes: acknowledged + retransmitted, HasVerdict: isBulk, HasTimeout: hasTimeout}
	case (isBulk || measurement.RetransmittedLength > measurement.SpuriousLength) && measurement.DeliveryRate < sharedRateFraction*p.bestRate:
		return admission.PathSample{SentBytes: acknowledged + retransmitted, DeliveredBytes: acknowledged, HasVerdict: true, IsCongested: true, IsQueued: true}
	default:
		return admission.PathSample{SentBytes: acknowledged, DeliveredBytes: acknowledged, IsQueued: isBulk, HasTimeout: hasTimeout}
	}
}

// ObservePath implements viewerhttp.PathObserver.
func (s *session) ObservePath(measurement viewerhttp.PathMeasurement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.options.Edge.GetTime()
	// The kernel still sends the end of a response after its handler has returned.
	if measurement.AcknowledgedLength > 0 {
		s.lastSendTime = time.Now()
		s.player.RecordAcknowledgement(now)
	}
	// The Meter charges retransmissions to the whole edge, so without this they would come out of the UDP viewers' part.
	s.pacer.Charge(now, measurement.RetransmittedLength-measurement.UnchargedLength)
	s.options.Ledger.RecordPath(now, s.admission, s.path.AddMeasurement(&measurement))
	if ceiling := &s.path.ceiling; ceiling.voteEndTime != 0 && now >= ceiling.voteEndTime {
		s.path.bestRate, ceiling.voteEndTime = ceiling.linkRate, 0
	}
	s.path.ceiling.addMeasurement(now, &measurement, measurement.RTT-s.path.minRTT > queueThreshold, s.path.bestRate)
	s.path.goodput.addMeasurement(&measurement)
	s.path.pendingLength = max(s.path.pendingLength-measurement.AcknowledgedLength, 0)
	s.path.silence.addMeasurement(measurement.AcknowledgedLength, measurement.RetransmittedLength-measurement.SpuriousLength)
}

// GetPathLimits implements viewerhttp.PathObserver.
func (s *session) GetPathLimits() viewerhttp.PathLimits {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limits := viewerhttp.PathLimits{MaxRate: s.path.ceiling.getRate(s.options.Edge.GetTime()), BypassesCut: s.admission.BypassesCut()}
	// The kernel holds up to a segment from before a deep cut, which no pacer of the edge can delay.
	if share := s.options.Ledger.GetOvercommittedShare(s.admission); share > 0 {
		limits.MaxRate = min(cmp.Or(limits.MaxRate, share), share)
	}
	limits.MinRate = minPacingFraction * s.path.goodput.getRate()
	if limits.MaxRate > 0 {
		limits.MinRate = minPacingFraction * min(limits.MaxRate, minCeilingRate)
	}
	return limits
}

// reportQuality gives the viewer's network one sample per segment, as a UDP session does.
func (s *session) reportQuality() {
	if p := &s.path; p.sentCount >= minQualityPacketCount {
		s.options.Edge.RecordQuality(s.ticket.Network, p.lowestRTT, p.lostCount/p.sentCount)
		p.recentSentCount, p.recentLostCount = lossDecay*p.recentSentCount+p.sentCount, lossDecay*p.recentLostCount+p.lostCount
		p.sentCount, p.lostCount, p.lowestRTT = 0, 0, 0
	}
	if s.path.isRadioLink() {
		s.options.RadioLinks.RecordRate(s.ticket.Session, congestion.Rate(s.path.goodput.getRate()))
	}
}

func (s *session) getLoss() (loss float64, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.path.getLoss()
}

func (p *PathEstimator) getLoss() (loss float64, isKnown bool) {
	sentCount := p.recentSentCount + p.sentCount
	return (p.recentLostCount + p.lostCount) / max(sentCount, 1), sentCount >= minLossPacketCount
}

// hasLoss reports whether the goodput is known, and at least half of congestion.RadioLoss is lost at random or in a queue.
// A slow start overflows a short queue once, with so many packets that an average would remember it for half a minute.
func (p *PathEstimator) hasLoss() bool {
	loss := p.silence.lostLength / max(p.silence.acknowledgedLength, 1)
	return p.goodput.isMeasured() && loss > congestion.RadioLoss/2 && p.cleanPacketCount < max(minCleanPacketCount, minExpectedLossCount/loss)
}

func (p *PathEstimator) isRadioLink() bool {
	loss, isKnown := p.getLoss()
	return p.hasLoss() && p.minRTT >= viewerhttp.MinRadioRTT && (!isKnown || loss > congestion.RadioLoss/2)
}
