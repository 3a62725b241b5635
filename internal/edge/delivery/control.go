package delivery

import (
	"math"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// lateThreshold is how long a segment may be overdue, in segment durations, before viewers are told.
	lateThreshold = 0.25
	// maxPlayableDelay, in segment durations, is the delay of a save that still leaves a viewer more than one segment of buffer.
	maxPlayableDelay = 0.9
	// earlyThreshold, in segment durations, is how early a save must be for viewers to be told at once.
	earlyThreshold = 0.125
	// No feedback confirms that status, so it is sent earlyPushCount times, over more than a burst of loss.
	earlyPushCount    = 3
	earlyPushInterval = 150 * time.Millisecond
	// overdueProbeInterval is the NextSend of a viewer whose transfer is overdue, and so its interval between probes.
	overdueProbeInterval = 250 * time.Millisecond
	// maxControlDebt is how far replies may overdraw a viewer's allowance before its requests are ignored.
	maxControlDebt = 2 * time.Second
	// minControlRate, in bit/s, keeps a very low rendition from starving a viewer's own probes.
	minControlRate = 32e3
	// maxUnsolicitedDebt is how far datagrams outside any session may overdraw the edge's budget.
	maxUnsolicitedDebt = 50 * time.Millisecond
	// maxSessionsDebt is how far the control messages of all sessions may overdraw it. No media is sent until that debt is paid.
	maxSessionsDebt = 500 * time.Millisecond
)

// buildStatus describes the live point and the next transfer of s.
func (e *Engine) buildStatus(now time.Duration, s *session) wire.Status {
	recent := s.channel.ListRecent()
	newest := getNewest(recent)
	status := wire.Status{
		Overloaded:     e.isOverloaded(now) || e.waitsBehindBacklog(now, s),
		NewestSequence: newest.Sequence, Ended: newest.IsEnd, NewestEnd: newest.GetEnd(), NewestAge: max(now-newest.DueTime, 0),
		SendTime: wire.NewTimestamp(now), TargetDuration: newest.TargetDuration, Move: e.shared.IsLeaving.Load() || e.shared.IsFenced.Load(),
		// The upper bound makes an idle viewer probe before its session expires.
		NextSend: min(s.predictStartTime(recent)-now, s.segmentDuration+silenceTimeout/2),
	}
	waitsForPacer := s.phase == phasePlaying && s.readyQueue != nil && e.shared.Pacer.GetSendTime() > now
	status.Throttled = (s.lastDeliveryTime > s.lastBurstTime || waitsForPacer) && s.findSendable() != nil && !s.controller.IsWindowFull()
	if s.phase == phasePlaying {
		status.Link = wire.Link{Rate: int64(s.controller.GetSustainedRate()), Loss: uint8(min(1000*s.controller.GetLoss(), math.MaxUint8))}
	}
	threshold := scaleDuration(newest.TargetDuration, lateThreshold)
	// s.isFetching also lasts while the fetched segment waits for the pacer, which is no reason to leave the edge.
	isFetching := s.isFetching && s.waitList == &e.fetchWaiters
	isStarved := e.starvation.isStarved() && s.readyQueue != nil && s.isConfirmed && s.nextSequence <= newest.Sequence
	// Without the origin, no edge can fetch. An edge that has lost it alone sets Move.
	isFetchLate := isFetching && (s.isFetchLate(now) || s.phase != phaseAdmitted) && !e.shared.IsTimelineStale.Load()
	status.Late = s.sendSequence > newest.Sequence && !newest.IsEnd && now-newest.SavedTime > newest.TargetDuration+threshold || isFetchLate || isStarved
	switch delay := -status.NextSend; {
	case isFetching:
		status.NextSend = overdueProbeInterval
	case delay <= 0:
	case s.hasOpenTransfer():
		status.NextSend = 0
	case s.readyQueue != nil:
		// Each answer takes from the budget for which the transfer waits, so the probes back off.
		status.NextSend = min(max(2*delay, overdueProbeInterval), s.segmentDuration)
	default:
		status.NextSend = overdueProbeInterval
	}
	if status.Overloaded {
		// A probe before the next segment is due would only add to the backlog.
		status.NextSend = max(status.NextSend, scaleDuration(s.segmentDuration, overloadedSilence))
	}
	return status
}

func (e *Engine) sendStatus(now time.Duration, s *session) {
	e.status = e.buildStatus(now, s)
	e.sendControl(now, s, s.sealer.Seal(e.buffer[:0], s.id, &e.status))
}

// pushEarlySave tells live viewers at once of a segment that was saved sooner than they expect, or that lowers the target duration.
// Either can put them past the lag limit, and the next announcement may be most of a segment away.
func (e *Engine) pushEarlySave(now time.Duration, state *channelState) {
	recent := state.ListRecent()
	if len(recent) < 2 || getNewest(recent).Sequence == state.pushedSequence {
		return
	}
	newest, previous := getNewest(recent), recent[len(recent)-2]
	previousTime := previous.DueTime
	if previous.SavedTime-previous.DueTime > scaleDuration(previous.TargetDuration, maxPlayableDelay) {
		previousTime = previous.SavedTime // Frozen viewers skip only the segments that they know to be saved.
	}
	isEarly := newest.SavedTime-previousTime < newest.Duration-scaleDuration(newest.TargetDuration, earlyThreshold)
	if !isEarly && newest.TargetDuration >= previous.TargetDuration {
		return
	}
	state.pushedSequence = newest.Sequence
	for _, s := range e.sessions {
		if s.channel.channelState == state && s.isConfirmed && !s.isReplay {
			s.pendingPushCount = earlyPushCount
			e.pushStatus(now, s)
			e.scheduleSession(now, s)
		}
	}
}

func (e *Engine) pushStatus(now time.Duration, s *session) {
	e.sendStatus(now, s)
	s.pendingPushCount--
	s.pushTime = now + earlyPushInterval
}

// sealAnnouncement returns the announcement of t, valid until the next message is sealed.
func (e *Engine) sealAnnouncement(now time.Duration, s *session, t *transfer) []byte {
	t.announceTime = now
	announcement := &e.announcement
	*announcement = wire.Announcement{
		Status: e.buildStatus(now, s), Transfer: t.id, Sequence: t.sequence, Duration: s.segmentDuration, Expired: t.segment == nil,
	}
	// Only now is it known whether the grant of t has ended the reason for a move.
	announcement.Status.Rebalance = e.shared.Ledger.TakeMoveRequest(s.admission)
	if t.segment != nil {
		announcement.Start, announcement.Duration, announcement.EndsStream = t.segment.Start, t.segment.Duration, t.segment.IsEnd
		announcement.IsRemainder = t.encoding != nil && t.segment.LacksVideo()
		s.setAnnouncedTags(announcement, t.segment, t.encoding == nil || announcement.IsRemainder)
	}
	if t.encoding != nil {
		t.encoding.DescribeSegment(announcement, t.segment.Entry, int(t.rendition))
		announcement.TimelineTag = uint32(t.segment.TimelineID)
	}
	return s.sealer.Seal(e.buffer[:0], s.id, announcement)
}

// repeatAnnouncements announces each open transfer, which makes the viewer report on it.
func (e *Engine) repeatAnnouncements(now time.Duration, s *session) {
	for slot := range s.transfers {
		if t := &s.transfers[slot]; t.isOpen {
			e.sendControl(now, s, e.sealAnnouncement(now, s, t))
		}
	}
	s.announcementRetryTime = now + s.controller.GetReportTimeout()<<s.reminderCount + e.getInputDelay(now)
	s.reminderCount = min(s.reminderCount+1, maxReminderShift)
}

// sendControl sends a sealed message of s at once, ahead of the pacing but within the budgets.
func (e *Engine) sendControl(now time.Duration, s *session, datagram []byte) {
	e.sendControlAtRate(now, s, datagram, minControlRate)
}

// sendControlAtRate is sendControl with an allowance of at least minRate, in bit/s.
func (e *Engine) sendControlAtRate(now time.Duration, s *session, datagram []byte, minRate float64) {
	if s.allowanceTime <= now+maxControlDebt && e.shared.Pacer.GetSendTime() <= now+maxSessionsDebt {
		s.chargeAllowance(now, wire.IPOverhead+len(datagram), minRate)
		e.sendDatagram(now, s.address, datagram)
		e.countMessage(s, 1, len(datagram))
	}
}

// sendUnsolicited sends a datagram that no viewer's allowance covers.
func (e *Engine) sendUnsolicited(now time.Duration, to netip.AddrPort, datagram []byte) {
	if e.shared.Pacer.GetSendTime() <= now+maxUnsolicitedDebt {
		e.sendDatagram(now, to, datagram)
	}
}

func (e *Engine) sendDatagram(now time.Duration, to netip.AddrPort, datagram []byte) {
	e.shared.Pacer.Charge(now, wire.IPOverhead+len(datagram))
	e.shared.Counters.SentBytes.Add(uint64(wire.IPOverhead + len(datagram)))
	e.shared.Ledger.RecordControlBytes(wire.IPOverhead + len(datagram))
	e.output.Add(to, datagram)
}
