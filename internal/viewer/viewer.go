package viewer

import (
	"crypto/fips140"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer/receiver"
)

// NoDeadline is the result of GetDeadline when no timer is pending.
const NoDeadline time.Duration = math.MaxInt64

// immediately precedes every reading of the host's clock, which can be negative.
const immediately time.Duration = math.MinInt64

// Viewer plays one channel at a time. It is not safe for concurrent use.
type Viewer struct {
	retries retryBudget
	host    Host
	config  Config

	connection
	receiver receiver.Receiver
	playhead playhead
	recorder playbackRecorder
}

// connection is the viewer's state towards steering and edges.
type connection struct {
	phase phase
	// session is nil while no edge serves the viewer, and attempt outside phaseJoining, phaseHolding and phaseAttaching.
	session *session
	attempt *attempt
	search  search
	// lastEdge is the edge of the latest session of this playback, or 0.
	lastEdge wire.EdgeID
	// edgeLossTime is when the viewer last noticed that it may lose its edge.
	edgeLossTime time.Duration

	// The remaining fields outlast a playback.

	// From rebalanceTime the viewer may be rebalanced again.
	rebalanceTime time.Duration
	token         tokenState
	proof         addressProof
	// roundTrip is measured by the latest join, and link by the latest edge.
	roundTrip time.Duration
	link      wire.Link
	// homeRegion indexes Config.Steering; it is -1 until a region is chosen by round-trip time.
	homeRegion       int
	chosenRegionName string
	random           rand.PCG
	isReliablePath   bool
}

// NewViewer validates config and returns a viewer that is idle until Start or Prepare.
func NewViewer(config Config, host Host) (*Viewer, error) {
	if fips140.Enforced() {
		return nil, errors.New("the viewer protocol needs explicit AES-GCM nonces, which GODEBUG=fips140=only forbids: use fips140=on, or HLS")
	}
	credential, err := auth.ParseCredential(config.Token)
	if err = errors.Join(err, config.validate()); err != nil {
		return nil, err
	}
	if config.ComputeDigest == nil {
		config.ComputeDigest = media.ComputeDigest
	}
	v := &Viewer{host: host, config: config, receiver: receiver.New(host, config.ComputeDigest)}
	v.token = newTokenState(credential)
	v.search.unreachableTime, v.rebalanceTime = NoDeadline, immediately
	if config.ChooseRegionByRTT && len(config.Steering) > 1 {
		v.homeRegion = -1
	}
	return v, nil
}

// ChangePath tells the viewer that its network has changed, or that the host now carries its datagrams
// another way, so that an unanswered request is repeated at once. isReliable marks a reliable
// stream, on which one lost packet silences the edge for a retransmission timeout.
func (v *Viewer) ChangePath(now time.Duration, isReliable bool) {
	v.isReliablePath, v.proof.expiryTime, v.link = isReliable, 0, wire.Link{}
	if v.attempt != nil {
		v.attempt.timer, v.attempt.padding.remainingCount = retransmitTimer{dueTime: now}, 0
	}
	if v.session != nil {
		v.sendFeedback(now, feedbackOptions{isProbe: true})
	}
}

// SetSteeringNodes replaces the nodes of the region with that index in Config.Steering, or adds a region if the index is the next one. nodes must not be empty.
func (v *Viewer) SetSteeringNodes(region int, name string, nodes []PeerID) {
	if region == len(v.config.Steering) {
		v.config.Steering, v.config.RegionNames = append(v.config.Steering, nil), append(v.config.RegionNames, name)
	}
	v.config.Steering[region] = nodes
}

// HandleDatagram processes a received datagram, which it may modify but does not retain.
func (v *Viewer) HandleDatagram(now time.Duration, from PeerID, datagram []byte) {
	header, err := wire.ParseHeader(datagram)
	isSession := v.session != nil && v.session.id == header.Session
	switch {
	case err != nil:
	case header.Type == wire.TypeSymbol:
		v.handleSymbol(now, from, datagram, false)
	case !isSession && (v.attempt == nil || v.attempt.id != header.Session):
	case header.Type == wire.TypeAddressedSymbol:
		v.handleSymbol(now, from, datagram, true)
	case isSession && header.Type == wire.TypeJoinReply:
		v.handleRenewalReply(now, datagram)
	case isSession && (from == v.session.edge.peer || !v.isTicketReused()):
		v.handleSessionMessage(now, from, header.Type, datagram)
	case v.phase == phaseJoining:
		v.handleJoinReply(now, from, datagram)
	case v.phase == phaseAttaching:
		v.handleAttachAnswer(now, from, header.Type, datagram)
	}
}

// HandleMark records that the next datagram from a peer has an ECN congestion mark.
func (v *Viewer) HandleMark(from PeerID) {
	if v.session != nil && v.session.edge.peer == from {
		v.session.log.AddMark()
	}
}

// GetDeadline returns when HandleTimeout is next due. The result may be in the past.
func (v *Viewer) GetDeadline() time.Duration {
	if v.phase == phaseStopped {
		return NoDeadline
	}
	deadline := min(v.getPhaseDeadline(), v.search.unreachableTime, v.playhead.getNoticeTime(), v.getTokenRequestTime())
	if v.playhead.isStarted && v.config.PlaysParts && v.playhead.partial.length == 0 {
		deadline = min(deadline, v.getDeliveryTime(v.receiver.Find(v.playhead.nextSequence)))
	}
	if v.session == nil {
		return deadline
	}
	// The report that symbols make due comes within 60 ms, so the slower timers stay off their path.
	if reportTime, isDue := v.session.log.GetReportTime(); isDue {
		return min(deadline, reportTime)
	}
	deadline = min(deadline, v.getFeedbackTime(), v.getProbeTime(), v.session.getRenewalTime())
	if v.isEdgeAnswering() {
		deadline = min(deadline, max(v.playhead.getJumpTime(), v.session.skipHoldTime))
	}
	return deadline
}

// HandleTimeout runs the timers that are due. An early call is harmless.
func (v *Viewer) HandleTimeout(now time.Duration) {
	if v.phase == phaseStopped {
		return
	}
	v.deliverMedia(now)
	if v.session != nil {
		v.runRenewalTimer(now)
		v.runSessionTimers(now)
	}
	v.runTokenTimer(now)
	v.runPhaseTimer(now)
	if now >= v.search.unreachableTime {
		v.search.unreachableTime = now + noticeInterval
		switch {
		case v.phase == phaseHolding && v.search.failureCount == 0: // Steering has answered, and no other edge has been asked yet. handleEdgeLoss restarts the timer.
			v.search.unreachableTime = NoDeadline
		case !v.isEdgeAnswering():
			v.emitEvent(now, Event{Kind: EventUnreachable, Err: ErrNoAnswer})
		}
	}
	if v.phase != phaseStopped && now >= v.playhead.getNoticeTime() {
		v.reportWaiting(now)
	}
}

// reportWaiting tells an application that has had no event for a while what the viewer is waiting for.
func (v *Viewer) reportWaiting(now time.Duration) {
	next := v.receiver.Find(v.playhead.nextSequence)
	switch hasEdge := v.isEdgeAnswering(); {
	case hasEdge && (v.playhead.isWaitingForSource() || next != nil && v.playhead.precedesStartTime(&next.Announcement)):
		v.playhead.reportLate(now, ErrSourceLate)
	case hasEdge:
		v.playhead.reportLate(now, ErrTransferSlow)
	case v.phase == phaseWaiting:
		v.reportRefusal(now)
	default:
		v.playhead.reportLate(now, ErrNoAnswer)
	}
}

func (v *Viewer) runSessionTimers(now time.Duration) {
	if hasJumped := v.enforceLagLimit(now); now >= v.getProbeTime() {
		v.probeEdge(now)
	} else if hasJumped || now >= v.getFeedbackTime() {
		v.sendFeedback(now, feedbackOptions{})
	}
	v.checkMove(now)
}

// enforceLagLimit reports whether the playhead jumped. A viewer whose edge is
// silent skips nothing, because it must resume at its next segment.
func (v *Viewer) enforceLagLimit(now time.Duration) bool {
	if !v.isEdgeAnswering() || now < v.session.skipHoldTime {
		return v.playhead.jumpInBuffer(now)
	}
	if !v.playhead.enforceLagLimit(now) {
		return false
	}
	v.deliverMedia(now)
	return true
}

func (v *Viewer) failPlayback(now time.Duration, err error) {
	v.Stop(now)
	v.emitEvent(now, Event{Kind: EventFailed, Err: err})
}

// emitEvent sends an event about the connection.
func (v *Viewer) emitEvent(now time.Duration, event Event) {
	event.Time = now
	(*eventForwarder)(v).HandleEvent(event)
}

// eventForwarder adds the viewer's edge to each event.
type eventForwarder Viewer

func (f *eventForwarder) HandleEvent(event Event) {
	if f.session != nil {
		event.Edge = f.session.edge.peer
	}
	f.recorder.handleEvent(&event)
	f.host.HandleEvent(event)
}
