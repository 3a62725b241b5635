package delivery

import (
	"bytes"
	"errors"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// MaxTicketAge outlasts a match, because a viewer falls back on its ticket's other edges when no steering node answers.
	// A ticket also ends with its token.
	MaxTicketAge = 6 * time.Hour
	// freshTicketAge is how long a ticket proves the viewer's address.
	freshTicketAge = 5 * time.Second
	// A viewer moves only to the first candidate of a rebalancing ticket. After rebalanceAttemptDuration, the others admit it as after any failure.
	rebalanceAttemptDuration = 1500 * time.Millisecond
	// A refusal's retry time lies between minRetryAfter and three times that, so that retries do not arrive together.
	minRetryAfter = 500 * time.Millisecond
)

// handleAttach admits, challenges or refuses a viewer that has no session.
func (e *Engine) handleAttach(now time.Duration, id wire.SessionID, from netip.AddrPort, datagram []byte) error {
	sealedTicket, err := wire.ParseAttachTicket(datagram)
	if err != nil {
		return err
	}
	ticket, err := e.shared.Tickets.Load().Open(sealedTicket)
	if err != nil {
		return err
	}
	sealer := wire.NewSealer(ticket.Secret, auth.DrawNoncePrefix())
	nonce, err := sealer.Open(datagram, &e.attach)
	if err != nil || ticket.Session != id {
		return wire.ErrAuthentication
	}
	if renewal, isValid := e.openRenewal(e.attach.Renewal, id, ticket.Channel, ticket.Subject); isValid {
		ticket.ExpiresAt, ticket.SessionExpiresAt, ticket.Limits = renewal.ExpiresAt, renewal.SessionExpiresAt, renewal.Limits
	}

	wallTime := e.shared.getWallTime(now)
	ticketAge := wallTime.Sub(ticket.IssuedAt)
	use := e.guard.findUse(now, id)
	isFresh := ticket.Address == from.Addr().WithZone("").Unmap() && ticketAge.Abs() <= freshTicketAge && ticketAge <= now && !use.hadSession() && !e.guard.isFull(now) &&
		bytes.Equal(e.attach.Cookie, wire.EncodeInitialCookie(e.shared.EdgeID))
	reason := wire.RefusalTicket
	if ticketAge <= MaxTicketAge && wallTime.Before(ticket.ExpiresAt) && !ticket.HasSessionEnded(wallTime) && slices.Contains(ticket.Candidates, e.shared.EdgeID) {
		if !isFresh && !e.guard.verifyCookie(now, id, from.Addr(), e.attach.Cookie) {
			e.sendChallenge(now, &sealer, id, from)
			return nil
		}
		// Copies of a refused request get the same answer: the viewer has turned to another edge.
		if reason = use.refusal; reason == 0 || now-use.time > minRetryAfter {
			reason = e.admitViewer(now, &ticket, sealer, nonce, from)
			e.storeTicket(&ticket, sealedTicket)
		}
	}
	// Steering counts no placement for a channel that has not started.
	if !use.isKnown && reason != wire.RefusalUnknownChannel {
		e.shared.Counters.Arrivals.Add(1)
	}
	if reason != 0 {
		if !use.isKnown {
			e.countRefusal(now, ticket.Channel, reason)
			e.guard.recordUse(now, id, reason)
		}
		e.sendUnsolicited(now, from, sealer.Seal(e.buffer[:0], id, newRefusal(reason, id)))
	}
	return nil
}

func (e *Engine) countRefusal(now time.Duration, channel string, reason wire.RefusalReason) {
	e.shared.Counters.Refusals[reason].Add(1)
	if reason == wire.RefusalFull || reason == wire.RefusalUnavailable {
		e.shared.Audience.CountRefusal(now, channel, wire.PlayerNative)
	}
}

// admitViewer creates the session that e.attach asks for, or returns the reason for a refusal.
func (e *Engine) admitViewer(now time.Duration, ticket *auth.Ticket, sealer wire.Sealer, nonce wire.Nonce, from netip.AddrPort) wire.RefusalReason {
	if denial := e.shared.Ledger.CheckRights(e.shared.getWallTime(now), ticket, from.Addr()); denial != 0 {
		return denial.GetRefusalReason()
	}
	if reason := e.checkAddress(ticket.Channel, from); reason != 0 {
		return reason
	}
	return e.openSession(now, ticket, sealer, nonce, from)
}

func (e *Engine) checkAddress(channel string, address netip.AddrPort) wire.RefusalReason {
	if e.shared.CheckAddress == nil {
		return 0
	}
	return e.shared.CheckAddress(channel, address.Addr())
}

// openSession is admitViewer for a viewer that the edge may serve.
func (e *Engine) openSession(now time.Duration, ticket *auth.Ticket, sealer wire.Sealer, nonce wire.Nonce, from netip.AddrPort) wire.RefusalReason {
	channel, err := e.getChannel(ticket.Channel)
	if errors.Is(err, media.ErrUnknownChannel) {
		return wire.RefusalUnknownChannel
	}
	if err != nil || e.shared.IsLeaving.Load() {
		return wire.RefusalUnavailable
	}
	recent := channel.ListRecent()
	if reason := checkResumeSequence(now, recent, e.attach.NextSequence); reason != 0 {
		return reason
	}
	newest := getNewest(recent)
	prior := choosePrior(e.shared.Networks.GetPrior(ticket.Network), &e.attach, newest)
	decoders := decoders{channel: selectedChannel{channel, e.attach.Tracks}, keepsCodecs: e.attach.KeepsCodecs}
	floorRendition := decoders.getLowestRendition(newest)
	if !e.attach.Replay {
		floorRendition = decoders.findFloorRendition(recent)
	}
	request := admission.Request{
		Viewer: admission.NewViewer(ticket, admission.TransportUDP, e.shared.getWallTime(now)), Rendition: findPlayedRendition(newest, &e.attach),
		Floor: e.computeWireRate(newest, floorRendition, prior.Loss), Demand: float64(ticket.Demand), Replay: e.attach.Replay,
	}
	if !e.attach.IsMove {
		request.SegmentDuration = newest.TargetDuration
	}
	if request.Demand == 0 {
		request.Demand = e.computeWireRate(newest, len(newest.Renditions)-1, prior.Loss)
	}
	if request.IsRebalanced && ticket.Candidates[0] != e.shared.EdgeID {
		if e.shared.getWallTime(now).Sub(ticket.IssuedAt) < rebalanceAttemptDuration {
			return wire.RefusalFull
		}
		request.IsRebalanced = false
	}
	if request.IsRebalanced { // The ticket has only the region's mean.
		request.Demand = e.computeWireRate(newest, findHighestRendition(newest, e.attach.MaxBitrate), prior.Loss)
	}
	admitted := e.shared.openAdmission(request)
	if admitted == nil {
		return wire.RefusalFull
	}

	s := &session{
		id: ticket.Session, sealer: sealer, viewerCounter: nonce.Counter, decoders: decoders, network: ticket.Network,
		admission: admitted, controller: congestion.NewController(now, prior), spreadPosition: e.takeSpreadPosition(),
		isMove: e.attach.IsMove, playsParts: e.attach.PlaysParts, sharesAddress: e.attach.SharesAddress, playingRendition: getPlayingRendition(&e.attach.Position),
		isReplay: e.attach.Replay, maxBitrate: e.attach.MaxBitrate, segmentDuration: newest.TargetDuration,
		deadline: now + min(max(e.attach.Deadline, -maxReportedDeadline), maxReportedDeadline) - prior.RTT, attachTime: now, lastReceiveTime: now,
		allowanceTime: minTime, startAllowanceTime: minTime, isDownload: e.attach.Replay && e.attach.IsDownload, downloadTime: minTime,
	}
	for slot := range s.transfers {
		s.transfers[slot].id = wire.TransferID(slot)
	}
	if !s.chooseFirstSequence(now, &e.attach, prior) {
		e.shared.Ledger.Close(s.admission)
		return wire.RefusalOutsideWindow
	}
	if !e.attach.IsMove {
		e.shared.Counters.Joins.Add(1)
		e.shortTickEnd = now + shortTickPeriod
	} else {
		e.shared.Counters.Resumes.Add(1)
	}
	s.playback = e.shared.Audience.OpenSession(now, ticket, wire.PlayerNative)
	e.sessions[s.id] = s
	e.setAddress(s, from)
	// A viewer whose first burst must wait would otherwise take the silence for loss, and ask another edge too.
	if s.sendSequence > newest.Sequence || len(e.ready) > maxBurstsPerAdvance {
		e.sendStatus(now, s)
	}
	e.scheduleSession(now, s)
	return 0
}

// handleRepeatedAttach answers a viewer that has not heard from its session yet.
func (e *Engine) handleRepeatedAttach(now time.Duration, s *session, from netip.AddrPort, datagram []byte) error {
	nonce, err := s.sealer.Open(datagram, &e.attach)
	if err != nil || s.isConfirmed || nonce.Counter <= s.viewerCounter || from.Addr() != s.address.Addr() {
		return err
	}
	s.address, s.viewerCounter = from, nonce.Counter
	if t := s.getSlot(s.nextSequence); t.isOpen {
		e.sendControl(now, s, e.sealAnnouncement(now, s, t))
		e.extendFirstPart(now, s, t, &e.attach)
	} else {
		e.sendStatus(now, s)
	}
	return nil
}

func (e *Engine) getChannel(name string) (*channelState, error) {
	if state := e.channels[name]; state != nil {
		return state, nil
	}
	channel, err := e.shared.Catalog.GetChannel(name)
	if err != nil {
		return nil, err
	}
	state := &channelState{Channel: channel}
	e.channels[name] = state
	return state, nil
}

func (e *Engine) sendChallenge(now time.Duration, sealer *wire.Sealer, id wire.SessionID, to netip.AddrPort) {
	e.shared.Counters.Challenges.Add(1)
	e.sendUnsolicited(now, to, sealer.Seal(e.buffer[:0], id, &wire.Challenge{Cookie: e.guard.createCookie(now, id, to.Addr())}))
}

// newRefusal takes its jitter from the session ID, which is random.
func newRefusal(reason wire.RefusalReason, id wire.SessionID) *wire.Refusal {
	return &wire.Refusal{Reason: reason, RetryAfter: minRetryAfter + time.Duration(uint64(id)%uint64(2*minRetryAfter))}
}

// takeSpreadPosition returns the next multiple of an irrational number, modulo 1, which spreads the positions evenly for any number of viewers.
func (e *Engine) takeSpreadPosition() float32 {
	e.admittedCount++
	_, position := math.Modf(float64(e.admittedCount) * math.Sqrt2)
	return float32(position)
}
