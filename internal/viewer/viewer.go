package viewer

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// NoDeadline is the result of GetDeadline when no timer is pending.
const NoDeadline time.Duration = math.MaxInt64

// Viewer plays one channel. It is not safe for concurrent use.
type Viewer struct {
	host Host
	// active is the session that delivers segments. While the viewer looks for its
	// first or next edge, it also has either a join or a pending connection.
	active  *connection
	pending *connection
	join    *joinExchange
	search  search
	// edgeLossTime is when the viewer last noticed that it may lose its edge.
	edgeLossTime time.Duration

	player player
	ready  readySegment

	// roundTrip is the shortest join exchange so far, an upper bound on the round-trip time.
	roundTrip time.Duration
	// homeRegion indexes Config.Steering; it is -1 until a region is chosen by round-trip time.
	homeRegion   int
	random       rand.PCG
	config       Config
	credential   *auth.Credential
	isRunning    bool
	isStreamPath bool
}

// NewViewer validates config and returns a viewer that is idle until Start.
func NewViewer(config Config, host Host) (*Viewer, error) {
	credential, err := auth.ParseCredential(config.Token)
	if err = errors.Join(err, config.validate()); err != nil {
		return nil, err
	}
	if config.ComputeDigest == nil {
		config.ComputeDigest = media.ComputeDigest
	}
	viewer := &Viewer{host: host, config: config, credential: credential, roundTrip: maxRoundTrip}
	if config.ChooseRegionByRTT {
		viewer.homeRegion = -1
	}
	viewer.endSearch()
	return viewer, nil
}

func (c *Config) validate() error {
	switch {
	case len(c.Steering) == 0 || slices.ContainsFunc(c.Steering, func(nodes []netip.AddrPort) bool { return len(nodes) == 0 }):
		return errors.New("steering must list at least one region, and each region at least one address")
	case c.ReplayOffset < 0:
		return fmt.Errorf("replay offset must not be negative, got %s", c.ReplayOffset)
	case c.MaxBitrate < 0:
		return fmt.Errorf("maximum bitrate must not be negative, got %d", c.MaxBitrate)
	case max(len(c.RegionHint), len(c.NetworkHint)) > wire.MaxHintLength:
		return fmt.Errorf("region hint %q and network hint %q must each have at most %d bytes", c.RegionHint, c.NetworkHint, wire.MaxHintLength)
	}
	return media.ValidateChannelName(c.Channel)
}

// Start sends the first join request.
func (v *Viewer) Start(now time.Duration) {
	v.player = player{handler: (*eventForwarder)(v), isReplay: v.config.ReplayOffset > 0, lastEventTime: now}
	v.isRunning = true
	v.startJoin(now)
}

// Stop tells the edge that the viewer leaves, and releases all buffers and session IDs.
func (v *Viewer) Stop(now time.Duration) {
	v.closeActive(now)
	v.endSearch()
	v.releaseData(v.ready.data)
	v.ready, v.isRunning = readySegment{}, false
}

// Postpone delays the playhead of a replay by duration, as a pause of that length
// would, so that the edge sends later. A negative duration takes back a part of
// an earlier one. It has no effect on live playback.
func (v *Viewer) Postpone(now, duration time.Duration) {
	if !v.player.isReplay {
		return
	}
	v.player.bufferEndTime += duration
	v.player.lastEventTime += duration
	if v.active != nil {
		v.sendFeedback(now, feedbackOptions{})
	}
}

// ChangePath tells the viewer that the host now carries its datagrams another way,
// so that an unanswered request is repeated at once. isStream marks a reliable
// stream, on which one lost packet silences the edge for a retransmission timeout.
func (v *Viewer) ChangePath(now time.Duration, isStream bool) {
	v.isStreamPath = isStream
	if v.join != nil {
		v.join.timer = retransmitTimer{dueTime: now}
	}
	if v.pending != nil {
		v.pending.handshake.timer = retransmitTimer{dueTime: now}
	}
	if v.active != nil {
		v.sendFeedback(now, feedbackOptions{isProbe: true})
	}
}

// GetHTTPSHost returns the HTTPS host and port of the edge with UDP address, if a current ticket names it.
func (v *Viewer) GetHTTPSHost(address netip.AddrPort) (string, bool) {
	for _, c := range [...]*connection{v.active, v.pending} {
		if c == nil {
			continue
		}
		if candidate := c.ticket.findCandidate(address); candidate >= 0 {
			return c.ticket.candidates[candidate].HTTPSHost, true
		}
	}
	return "", false
}

// ReturnToLive ends a replay. It jumps at once, and then opens a new session,
// because edges shed replay sessions first.
func (v *Viewer) ReturnToLive(now time.Duration) {
	if !v.isRunning || !v.player.isReplay {
		return
	}
	if !v.player.isStarted {
		v.Stop(now)
		v.config.ReplayOffset = 0
		v.Start(now)
		return
	}
	v.player.isReplay = false
	v.player.enforceLagLimit(now, SkipRequested)
	v.followPlayhead(now)
	if v.active != nil {
		v.sendFeedback(now, feedbackOptions{})
	}
	v.checkMove(now)
}

// HandleDatagram processes a received datagram, which it may modify but does not
// retain. from must not be an IPv4-mapped IPv6 address.
func (v *Viewer) HandleDatagram(now time.Duration, from netip.AddrPort, datagram []byte) {
	header, err := wire.ParseHeader(datagram)
	if err != nil {
		return
	}
	c := v.active
	if c == nil || c.id != header.Session {
		c = v.pending
	}
	switch {
	case c == nil || c.id != header.Session || c.isHeld:
		if v.join != nil && v.join.id == header.Session && header.Type == wire.TypeJoinReply {
			v.handleJoinReply(now, from, datagram)
		}
	case header.Type != wire.TypeSymbol:
		v.handleControl(now, c, from, header.Type, datagram)
	case from == c.edge.Address:
		v.handleSymbol(now, c, datagram)
	case c.acceptsAddress(from):
		if candidate := c.ticket.findCandidate(from); candidate >= 0 {
			v.selectCandidate(now, candidate)
			v.handleSymbol(now, c, datagram)
		}
	}
}

// GetDeadline returns when HandleTimeout is next due. The result may be in the past.
func (v *Viewer) GetDeadline() time.Duration {
	if !v.isRunning {
		return NoDeadline
	}
	deadline := min(v.search.retryTime, v.search.unreachableTime, v.player.getNoticeTime())
	if v.join != nil {
		deadline = min(deadline, v.join.timer.dueTime)
	}
	if v.pending != nil {
		deadline = min(deadline, v.pending.getAttachDeadline())
	}
	if v.active != nil {
		deadline = min(deadline, v.active.getFeedbackTime(), v.getProbeTime())
	}
	if v.hasAnsweringEdge() {
		deadline = min(deadline, v.getPollTime())
		// Symbols bring a report timer within 60 ms, so the division in getJumpTime stays off their path.
		if _, isReportDue := v.active.meter.GetReportTime(); !isReportDue {
			deadline = min(deadline, max(v.player.getJumpTime(), v.active.skipHoldTime))
		}
	}
	return deadline
}

// HandleTimeout runs the timers that are due. An early call is harmless.
func (v *Viewer) HandleTimeout(now time.Duration) {
	if v.active != nil {
		v.runSessionTimers(now)
	}
	switch {
	case now >= v.search.retryTime:
		v.startJoin(now)
	case v.pending != nil:
		v.continueAttach(now)
	case v.join != nil && now >= v.join.timer.dueTime:
		if v.join.timer.attempt < ticketReuseAttempt || !v.reuseTicket(now) {
			v.sendJoin(now)
		}
	}
	if now >= v.search.unreachableTime {
		v.search.unreachableTime = now + noticeInterval
		v.emitEvent(now, Event{Kind: EventUnreachable, Err: ErrNoAnswer})
	}
	if v.isRunning && now >= v.player.getNoticeTime() {
		v.reportWaiting(now)
	}
}

// reportWaiting tells an application that has had no event for a while what the viewer is waiting for.
func (v *Viewer) reportWaiting(now time.Duration) {
	switch {
	case v.hasAnsweringEdge() && v.player.isWaitingForSource():
		v.player.reportLate(now, ErrSourceLate)
	case v.hasAnsweringEdge():
		v.player.reportLate(now, ErrTransferSlow)
	case v.search.retryTime != NoDeadline:
		v.reportRefusal(now)
	default:
		v.player.reportLate(now, ErrNoAnswer)
	}
}

func (v *Viewer) runSessionTimers(now time.Duration) {
	if now >= v.getProbeTime() {
		v.probeSilentEdge(now)
		return
	}
	hasJumped := v.enforceLagLimit(now)
	isPollDue := v.hasAnsweringEdge() && now >= v.getPollTime()
	if hasJumped || isPollDue || now >= v.active.getFeedbackTime() {
		v.sendFeedback(now, feedbackOptions{isProbe: isPollDue})
	}
	v.checkMove(now)
}

// enforceLagLimit reports whether the playhead jumped. A viewer whose edge is
// silent skips nothing, because it must resume at its next segment.
func (v *Viewer) enforceLagLimit(now time.Duration) bool {
	if !v.hasAnsweringEdge() || now < v.active.skipHoldTime {
		return v.player.jumpInBuffer(now)
	}
	if !v.player.enforceLagLimit(now, SkipLate) {
		return false
	}
	v.followPlayhead(now)
	return true
}

func (v *Viewer) failPlayback(now time.Duration, err error) {
	v.Stop(now)
	v.emitEvent(now, Event{Kind: EventFailed, Err: err})
}

// emitEvent sends an event about the transport.
func (v *Viewer) emitEvent(now time.Duration, event Event) {
	event.Time = now
	(*eventForwarder)(v).HandleEvent(event)
}

// eventForwarder adds the viewer's edge to each event.
type eventForwarder Viewer

func (f *eventForwarder) HandleEvent(event Event) {
	if f.active != nil {
		event.Edge = f.active.edge.Address
	}
	f.host.HandleEvent(event)
}
