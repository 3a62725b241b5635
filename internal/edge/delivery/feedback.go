package delivery

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// maxReportedDeadline bounds the deadline that a viewer can claim, in either direction.
	maxReportedDeadline = time.Minute
	// minLossSampleCount is the fewest packets in a viewer's sample of its network's loss.
	// In a shorter one, packets that are only reordered would pass for several percent of loss.
	minLossSampleCount = 32
	// A bottleneck slower than accessLinkFraction of all grants is the viewer's own link, because the uplink
	// passes each burst at its full rate. What follows from such a link's slowdown says nothing about the uplink.
	accessLinkFraction = 0.1
)

func (e *Engine) handleFeedback(now time.Duration, s *session, from netip.AddrPort, datagram []byte) error {
	feedback := &e.feedback
	nonce, err := s.sealer.Open(datagram, feedback)
	if err != nil {
		return err
	}
	if feedback.EdgeNoncePrefix != s.sealer.GetNoncePrefix() {
		return wire.ErrAuthentication
	}
	if nonce.Counter <= s.viewerCounter {
		return nil
	}
	s.viewerCounter, s.lastReceiveTime, s.isConfirmed, s.reminderCount = nonce.Counter, now, true, 0
	newest := getNewest(s.channel.ListRecent())
	s.playback.RecordContact(now)
	s.playback.AddReport(now, &feedback.Playback, newest.Renditions[len(newest.Renditions)-1].Bitrate)
	if feedback.Close {
		e.closeSession(now, s, "closed")
		return nil
	}
	s.playback.RecordProgress(now)
	e.applyRenewal(now, s, feedback.Renewal, newest.Channel)
	if e.endIfEvicted(now, s) {
		return nil
	}
	hasNewPath := from != s.address
	if !e.followAddress(now, s, from, feedback.Cookie) {
		return nil
	}
	// The address or the rules may have changed.
	if reason := e.checkAddress(newest.Channel, from); reason != 0 {
		e.endSession(now, s, reason)
		return nil
	}

	e.applyArrivals(now, s, &feedback.Arrivals, hasNewPath)
	e.applyPosition(now, s, feedback)
	if s.getSlack(now, s.nextSequence) < s.segmentDuration {
		s.controller.RecordLateTransfer()
	}
	e.applyTagRequest(now, s, feedback.NeedsTags, newest)
	e.sendTagPages(now, s, feedback.TagRequest)
	for slot := range s.transfers {
		if t := &s.transfers[slot]; t.isOpen {
			e.restorePlayingRendition(now, s, t)
			e.applyReport(now, s, t, &feedback.Transfers[slot])
			e.renewExpiredGrant(now, s, t)
		}
	}
	e.releaseGrantIfIdle(now, s)
	if feedback.HasCorruptPart {
		e.shared.Counters.CorruptTransfers.Add(1)
		// Another viewer has the key to forge symbols, but not this session's ID, which precedes them from the second corrupt part on.
		s.sharesAddress, s.hadCorruptPart = s.sharesAddress || s.hadCorruptPart, true
	}
	e.scheduleSession(now, s)
	e.updateTicket(now, s)
	if feedback.Probe {
		e.answerProbe(now, s)
	}
	return nil
}

// applyArrivals updates the estimates of the viewer's link. If hasNewPath, arrivals is the last report on the previous one.
func (e *Engine) applyArrivals(now time.Duration, s *session, arrivals *wire.Arrivals, hasNewPath bool) {
	measurement := s.meter.Measure(arrivals)
	e.recordSample(now, s, s.controller.HandleReport(now, &measurement))
	if hasNewPath {
		s.meter.DiscardRuns(s.controller.DiscardFlight())
	}
	if e.isOvercommitted(s) {
		// The edge's pacer now serves one transfer after the other, and the last must not be slow as well.
		s.controller.ForgetHeavyLoss()
	}
}

func (e *Engine) applyTagRequest(now time.Duration, s *session, needsTags bool, newest *Segment) {
	if !needsTags {
		s.tagSequence = s.nextSequence
	}
	hasSkipped := needsTags && !s.needsTags
	if s.needsTags = needsTags; hasSkipped && newest.earlierTags != "" {
		e.repeatAnnouncements(now, s)
	}
}

func (e *Engine) applyRenewal(now time.Duration, s *session, sealed []byte, channel string) {
	if renewal, isValid := e.openRenewal(sealed, s.id, channel, s.admission.Subject); isValid {
		e.shared.Ledger.RenewSession(s.admission, &renewal)
		s.ticket.setLifetime(e.shared.getWallTime(now), &renewal)
	}
}

// followAddress moves s to from, and returns false if that address must first answer a challenge, or ends the session.
func (e *Engine) followAddress(now time.Duration, s *session, from netip.AddrPort, cookie []byte) bool {
	if from.Addr() != s.address.Addr() && !e.guard.verifyCookie(now, s.id, from.Addr(), cookie) {
		e.sendChallenge(now, &s.sealer, s.id, from)
		return false
	}
	if from == s.address {
		return true
	}
	e.setAddress(s, from)
	if !s.ticket.limits.ClientPrefixes.AllowsAddress(from.Addr()) {
		e.endSession(now, s, wire.DenialAddress.GetRefusalReason())
		return false
	}
	return true
}

// setAddress sends the session's datagrams to address, which the viewer has proven.
func (e *Engine) setAddress(s *session, address netip.AddrPort) {
	s.address = address
	s.playback.SetClient(e.describeClient(s))
	if e.shared.SetOwner != nil {
		e.shared.SetOwner(address, s.admission.Subject)
	}
}

// recordSample adds a report to the viewer's path summary and to the edge's view of its uplink.
func (e *Engine) recordSample(now time.Duration, s *session, sample congestion.Sample) {
	if sample.DeliveredBytes == 0 {
		return
	}
	s.lastDeliveryTime = now
	s.sentCount += int32(sample.SentCount)
	s.lostCount += int32(sample.LostCount)
	path := admission.PathSample{
		SentBytes: float64(sample.SentBytes), DeliveredBytes: float64(sample.DeliveredBytes),
		HasVerdict: s.phase == phasePlaying, IsCongested: sample.IsCongested, IsQueued: sample.IsQueued, QueueDelay: sample.QueueDelay,
	}
	if sample.HasSlowed && float64(s.controller.GetLinkRate()) < accessLinkFraction*e.shared.Ledger.GetLoad().Granted {
		path.SentBytes, path.IsCongested, path.IsQueued = path.DeliveredBytes, false, false
	}
	e.shared.Ledger.RecordPath(now, s.admission, path)
}

// applyPosition follows the viewer's next sequence number, which acknowledges or abandons all earlier ones.
func (e *Engine) applyPosition(now time.Duration, s *session, feedback *wire.Feedback) {
	if feedback.NextSequence < s.nextSequence {
		return
	}
	s.nextSequence, s.playingRendition = feedback.NextSequence, getPlayingRendition(&feedback.Position)
	// The report is half a round trip old, and a symbol needs the other half.
	s.deadline = now + min(max(feedback.Deadline, -maxReportedDeadline), maxReportedDeadline) - s.controller.GetRTT()
	if s.nextSequence > s.sendSequence {
		e.shared.Counters.SkippedSegments.Add(min(s.nextSequence-s.sendSequence, uint64(maxReportedDeadline/s.segmentDuration)))
		s.sendSequence, s.isFetching, s.start = s.nextSequence, false, nil
	}
}

func getPlayingRendition(position *wire.Position) int8 {
	if position.IsPlaying {
		return int8(position.Rendition)
	}
	return gapRendition
}

// applyReport updates the open transfer t from the report on its slot.
func (e *Engine) applyReport(now time.Duration, s *session, t *transfer, report *wire.TransferReport) {
	state := report.State
	if report.Transfer != t.id {
		state = wire.TransferNone
	}
	switch {
	case state == wire.TransferComplete:
		e.completeTransfer(now, s, t)
	case t.sequence < s.nextSequence:
		t.close()
	default:
		t.isAnnounced = state == wire.TransferReceiving
		if !t.isAnnounced && t.announceTime != minTime && now-t.announceTime > s.controller.GetRTT()+e.getInputDelay(now) {
			e.sendControl(now, s, e.sealAnnouncement(now, s, t))
		}
		if state != wire.TransferNone && t.encoding != nil && len(report.Missing) == t.encoding.GetLayout().GetBlockCount() {
			e.abandonIfLate(now, s, t, e.applyMissing(now, s, t, report.Missing))
		}
	}
}

func (e *Engine) completeTransfer(now time.Duration, s *session, t *transfer) {
	hasSegment := t.encoding != nil
	t.close()
	if !hasSegment {
		return
	}
	e.shared.Counters.CompletedTransfers.Add(1)
	e.shared.Ledger.RecordActivity(now, s.admission, s.segmentDuration)
	summary := congestion.PathSummary{Prior: s.controller.GetEstimates()}
	if s.sentCount >= minLossSampleCount {
		summary.SentCount, summary.LostCount = int(s.sentCount), int(s.lostCount)
		s.sentCount, s.lostCount = 0, 0
	}
	if s.phase != phasePlaying {
		s.phase = phasePlaying
		if !s.isMove {
			// The exchange with steering took about one round trip more.
			e.shared.ObserveJoin(now - s.attachTime + s.controller.GetRTT())
		}
	}
	e.shared.Networks.Record(s.network, s.getSampleID(), summary)
}

// getSampleID is equal for all sessions of a subject, so that they give their network one sample. A token without a subject stands for many viewers.
func (s *session) getSampleID() wire.SessionID {
	if subject := s.admission.Subject; subject != "" && !auth.IsAnonymousSubject(subject) {
		digest := sha256.Sum256([]byte(subject))
		return wire.SessionID(binary.BigEndian.Uint64(digest[:]))
	}
	return s.id
}
