package viewer

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer/receiver"
)

// session is the viewer's connection to the edge that admitted it.
type session struct {
	id     wire.SessionID
	edge   candidate
	ticket ticket
	sealer wire.Sealer
	log    linkmeter.Log
	queue  queueEstimator
	// renewal is nil unless the token has been replaced since the ticket was issued.
	renewal *renewal
	// transfers holds the newest announced transfer of each slot.
	transfers [wire.TransferSlotCount]transfer

	edgeNoncePrefix uint64
	// statusCounter is the nonce counter of the newest status, and statusTime its arrival.
	statusCounter uint32
	statusTime    time.Duration
	// nextSendTime is when the edge expects to start another transfer.
	nextSendTime                                     time.Duration
	lastReceiveTime, lastFeedbackTime, lastProbeTime time.Duration
	// missCount is the number of probes missed since the edge's last progress, and silentMissCount since its last answer.
	missCount, silentMissCount int
	// unansweredProbeTime is the first probe since that answer, or NoDeadline.
	unansweredProbeTime time.Duration
	// Until retransmissionTime, a stream may be silent because of an outage of the viewer's own link.
	retransmissionTime time.Duration
	// Until linkRecoveryTime, the edge can still answer the first probes after an outage of the viewer's own link.
	linkRecoveryTime time.Duration
	// Until lateAnswerHoldTime, only silence fails the edge.
	lateAnswerHoldTime time.Duration
	// dueTime is when the edge owes more media. It is polled from then on, whatever it announces.
	dueTime time.Duration
	// symbolTimeoutTime is when a transfer without further symbols counts as blocked, or NoDeadline.
	symbolTimeoutTime time.Duration
	// skipHoldTime delays skips after a move, so that playback resumes at the next segment.
	skipHoldTime time.Duration
	move         moveRequest
	// isReplay says that the edge may have admitted the session as a replay, which it sheds first.
	isReplay bool
	// corruptCount counts the parts that have failed their digest since the last segment. hasCorruptPart lasts until the next feedback.
	corruptCount   int
	hasCorruptPart bool
	// getsAddressedSymbols says that the edge puts the session ID before each symbol, as it does after two corrupt parts.
	getsAddressedSymbols bool
	// hasTagPages says that the edge is known to understand a wire.TagRequest.
	hasTagPages bool
	// isOverloaded repeats the newest status.
	isOverloaded bool
}

// openSession replaces the session by that of the attempt, after the first sealed answer of candidate.
func (v *Viewer) openSession(now time.Duration, candidate int, noncePrefix uint64) {
	a, holdTime := v.attempt, immediately
	if v.hasEdgeFailed() && v.session.silentMissCount < failedMissCount {
		a.reason = wire.ReasonLeave // The edge was slow, not dead.
	}
	if v.session != nil && v.needsFailover() && (a.reason == wire.ReasonLeave || v.isReliablePath) {
		holdTime = now + lateAnswerHold
	}
	v.closeSession(now)
	v.session = &session{
		id: a.id, edge: a.ticket.candidates[candidate], ticket: a.ticket, sealer: a.sealer, edgeNoncePrefix: noncePrefix, retransmissionTime: immediately, linkRecoveryTime: immediately,
		symbolTimeoutTime: NoDeadline, unansweredProbeTime: NoDeadline, dueTime: now + v.playhead.live.targetDuration, lateAnswerHoldTime: holdTime, move: moveRequest{startTime: now}, isReplay: a.isReplay,
		// From resumeTimeout after the loss of an edge, the promise to resume is void, and only the lag limit remains.
		skipHoldTime: min(now+v.playhead.live.targetDuration, v.edgeLossTime+resumeTimeout),
	}
	if a.log != nil && a.logPeer == v.session.edge.peer {
		v.session.log = *a.log
	}
	v.attempt, v.lastEdge = nil, v.session.edge.id
	if a.reason == wire.ReasonRebalance {
		v.rebalanceTime = now + rebalanceInterval
	}
	v.startRenewal(now)
	v.recorder.beginSession(a.reason)
	v.setPhase(now, phaseStreaming)
	v.emitEvent(now, Event{Kind: EventAttached, Reason: a.reason})
}

// closeCopyCount makes it unlikely that an edge keeps sending to a viewer that has left.
const closeCopyCount = 2

// closeSession tells the edge that the viewer leaves, if there is a session.
func (v *Viewer) closeSession(now time.Duration) {
	if v.session == nil {
		return
	}
	v.sendClose(now)
	v.releaseSession()
}

func (v *Viewer) sendClose(now time.Duration) {
	v.endSilence(now)
	for range closeCopyCount {
		v.sendFeedback(now, feedbackOptions{isClose: true})
	}
}

func (v *Viewer) releaseSession() {
	if !v.isTicketReused() {
		v.host.ReleaseSessionID(v.session.id)
	}
	v.session = nil
}

// isTicketReused reports whether the attempt shares the session's ticket, and so its ID.
func (v *Viewer) isTicketReused() bool {
	return v.session != nil && v.attempt != nil && v.session.id == v.attempt.id
}

// scratch is the memory for sealing and opening control messages. It is pooled
// so that it costs neither an allocation per message nor space per viewer.
type scratch struct {
	datagram     [wire.MaxDatagramSize]byte
	attach       wire.Attach
	feedback     wire.Feedback
	announcement wire.Announcement
	missing      [wire.TransferSlotCount][receiver.MaxBlockCount]uint8
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func acquireScratch() *scratch { return scratchPool.Get().(*scratch) }

func (s *scratch) release() { scratchPool.Put(s) }
