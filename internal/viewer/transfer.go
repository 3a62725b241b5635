package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer/receiver"
)

const (
	// symbolTimeout is how long an unfinished transfer may bring no symbol while
	// control messages arrive, before the path is taken to drop large datagrams.
	symbolTimeout = 1500 * time.Millisecond
	// maxCorruptCount is the number of wrong digests, without a segment between them, that EventUnreachable reports. Some part has then failed twice.
	maxCorruptCount = wire.MaxPartCount + 1
)

// transfer is an edge's attempt to send one segment. Its sequence is 0 in an unused slot.
type transfer struct {
	sequence uint64
	tag      wire.SegmentTag
	id       wire.TransferID
}

// findTransferState returns the state of t, and its segment in state TransferReceiving.
func (v *Viewer) findTransferState(t *transfer) (wire.TransferState, *receiver.Segment) {
	if t.sequence == 0 {
		return wire.TransferNone, nil
	}
	switch segment := v.receiver.Find(t.sequence); {
	case t.sequence < v.playhead.nextSequence, segment != nil && segment.IsComplete():
		return wire.TransferComplete, nil
	case segment != nil && segment.Tag == t.tag:
		return wire.TransferReceiving, segment
	default:
		return wire.TransferNone, nil
	}
}

func (v *Viewer) hasUnfinishedTransfer() bool {
	for index := range v.session.transfers {
		if state, _ := v.findTransferState(&v.session.transfers[index]); state == wire.TransferReceiving {
			return true
		}
	}
	return false
}

// handleSymbol is the path of almost every datagram. It does not allocate.
// A symbol that is not addressed to one of the viewer's session IDs must come from its edge, or from a candidate.
func (v *Viewer) handleSymbol(now time.Duration, from PeerID, datagram []byte, isAddressed bool) {
	s := v.session
	isFromEdge := s != nil && s.edge.peer == from && (isAddressed || !s.getsAddressedSymbols)
	isFromCandidate := v.phase == phaseAttaching && v.attempt.ticket.findCandidate(from) >= 0
	if isFromCandidate && v.attempt.closed != nil && v.attempt.cookies[0] == nil {
		return // An edge challenges a used ticket, so this symbol is of the closed session.
	}
	var symbol wire.Symbol
	if !isFromEdge && !isFromCandidate && !isAddressed || symbol.Parse(datagram) != nil {
		return
	}
	result := v.receiver.AddSymbol(now, &symbol)
	if result.IsForged {
		return
	}
	if isFromCandidate {
		v.observeCandidateSymbol(now, from, &symbol, result.IsTail)
	} else if !isFromEdge && v.attempt != nil {
		v.observeSteeringSymbol(now, &symbol, result.IsNew)
	}
	if isFromEdge {
		s.getsAddressedSymbols = isAddressed
		if s.log.IsFull() {
			v.sendFeedback(now, feedbackOptions{})
		}
		s.log.AddSymbol(now, &symbol, result.IsTail)
		if result.IsNew {
			s.lastReceiveTime, s.silentMissCount = now, 0
			if !v.isReliablePath || s.mayAnswerLate() {
				s.dueTime = max(s.dueTime, now)
				v.recordProgress(now)
			}
		}
		if result.IsAuthentic {
			s.symbolTimeoutTime = NoDeadline
		}
	}
	if result.HasCompletedPart && v.handleVerification(now) && v.session != nil {
		v.enforceLagLimit(now)
		v.sendFeedback(now, feedbackOptions{})
		v.checkMove(now)
	}
}

// checkSymbolTimeout runs for each status, before that counts as an answer. Each symbol cancels the timeout, and the next status sets it again.
func (v *Viewer) checkSymbolTimeout(now time.Duration, isThrottled bool) {
	switch s := v.session; {
	case isThrottled:
		s.symbolTimeoutTime = NoDeadline
	case !v.hasUnfinishedTransfer():
	case !v.isEdgeAnswering(): // Small datagrams were lost too.
		s.symbolTimeoutTime = now + symbolTimeout
	case now >= s.symbolTimeoutTime:
		s.symbolTimeoutTime = now + noticeInterval
		v.emitEvent(now, Event{Kind: EventUnreachable, Err: ErrSymbolsDropped})
	case s.symbolTimeoutTime == NoDeadline && !s.isOverloaded && !v.playhead.isPaused():
		s.symbolTimeoutTime = now + symbolTimeout - silenceTimeout
	}
}

// handleVerification follows the check of some parts. It reports whether the edge needs feedback, because a segment is complete or a part is corrupt.
func (v *Viewer) handleVerification(now time.Duration) bool {
	sequence, failureCount := v.playhead.nextSequence, v.receiver.TakeFailureCount()
	if s := v.session; s != nil && failureCount > 0 {
		s.hasCorruptPart = true
		if s.corruptCount += failureCount; s.corruptCount >= maxCorruptCount {
			s.corruptCount = 0
			v.emitEvent(now, Event{Kind: EventUnreachable, Err: ErrCorrupt})
		}
	}
	v.deliverMedia(now)
	following := v.receiver.Find(sequence + 1)
	return failureCount > 0 || v.playhead.nextSequence != sequence || following != nil && following.IsComplete()
}

// handleAnnouncement reports whether the edge needs feedback, because the transfer is finished or useless.
func (v *Viewer) handleAnnouncement(now time.Duration, announcement *wire.Announcement) bool {
	t, p := &v.session.transfers[announcement.Transfer.GetSlot()], &v.playhead
	isNew := t.sequence == 0 || announcement.Transfer.IsNewerThan(t.id)
	if announcement.Sequence == 0 || !isNew && t.id != announcement.Transfer {
		return false
	}
	if p.nextSequence == 0 {
		p.nextSequence = announcement.Sequence
	}
	v.updateHeldTags(announcement)
	p.tags.handleAnnouncement(announcement)
	if isNew {
		p.passStaleStart(now, announcement)
		v.observeBitrate(now, announcement)
	}
	*t = transfer{sequence: announcement.Sequence, tag: announcement.Tag, id: announcement.Transfer}
	position := v.getPosition(now)
	isOtherRendition := position.IsPlaying && announcement.Sequence == p.nextSequence && announcement.Rendition != position.Rendition
	if announcement.Sequence-p.nextSequence >= wire.TransferSlotCount || isOtherRendition {
		return true
	}
	if announcement.Expired && v.config.RequiresStart && announcement.Sequence == v.config.StartSequence {
		v.failPlayback(now, ErrOutsideWindow)
		return false
	}
	v.receiver.Announce(now, announcement)
	needsFeedback := v.handleVerification(now)
	state, _ := v.findTransferState(t)
	if isNew && state == wire.TransferReceiving {
		v.session.symbolTimeoutTime = min(v.session.symbolTimeoutTime, now+symbolTimeout)
	}
	return needsFeedback || state != wire.TransferReceiving
}

// deliverMedia passes to the playhead what is verified and due.
func (v *Viewer) deliverMedia(now time.Duration) {
	for p := &v.playhead; ; {
		v.receiver.DiscardBefore(p.nextSequence)
		segment := v.receiver.Find(p.nextSequence)
		if now < v.getDeliveryTime(segment) {
			return
		}
		p.tags.handleAnnouncement(&segment.Announcement) // It may have arrived before a skip.
		if !segment.IsComplete() {
			p.deliverPrefix(now, &segment.Announcement, segment.GetPrefix())
			return
		}
		if s := v.session; s != nil {
			s.skipHoldTime, s.dueTime, s.corruptCount = now, max(now+p.live.targetDuration, s.nextSendTime), 0
			v.recordProgress(now)
		}
		if p.precedesStartTime(&segment.Announcement) {
			p.moveToSequence(segment.Sequence + 1)
			continue
		}
		p.deliverSegment(now, &segment.Announcement, v.receiver.Take(segment))
	}
}

// getDeliveryTime returns from when the playhead takes the verified bytes of segment, which is the next one or nil.
func (v *Viewer) getDeliveryTime(segment *receiver.Segment) time.Duration {
	switch {
	case segment == nil, v.playhead.isPaused(), v.playhead.tags.getRequest(&segment.Announcement).Sequence != 0:
		return NoDeadline
	case v.isEndWaitingForTags():
		return NoDeadline
	case segment.IsComplete():
		return immediately
	case segment.IsRemainder, len(segment.GetPrefix()) <= v.playhead.partial.length, !v.playhead.isStarted && !v.canStartEarly():
		return NoDeadline
	default:
		return v.playhead.getPartTime()
	}
}

func (v *Viewer) getPosition(now time.Duration) wire.Position {
	p := &v.playhead
	position := wire.Position{NextSequence: p.nextSequence, Deadline: p.getDeadline(now), IsPlaying: p.partial.length > 0}
	if segment := v.receiver.Find(p.nextSequence); segment != nil {
		position.Rendition = segment.Rendition
	}
	return position
}
