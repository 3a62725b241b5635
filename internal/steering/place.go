package steering

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// placeViewer sets h.ticket and h.candidates. Without candidates, it returns the time
// after which to retry, or 0 if a viewer that asks with wire.ReasonRebalance should stay.
func (h *joinHandler) placeViewer(now time.Time, requestID uint64, join *wire.JoinRequest, subject string, address netip.Addr) time.Duration {
	s := h.server
	request := placement.Request{
		ID:          requestID,
		Client:      computeClientID(subject, address),
		WaitTime:    join.WaitTime,
		Channel:     join.Channel,
		Bitrate:     join.Bitrate,
		Network:     cmp.Or(h.knownNetwork, computeNetworkID(join.NetworkHint, s.env.GetClientMap().FindASN(address), address)),
		Excluded:    join.Excluded,
		Reason:      join.Reason,
		CurrentEdge: join.CurrentEdge,
		UsesTLS:     !h.isUDP,
		IsReplay:    h.isReplay,
		HasPlayed:   join.CurrentBitrate > 0,
	}
	if recent := s.relay.ListRecent(join.Channel); len(recent) > 0 {
		request.HasHighestRendition = hasHighestRendition(join, recent[len(recent)-1].Renditions)
	} else {
		request.IsChannelUnknown = !s.relay.GetStatus().IsStale(now)
	}
	home := s.locateViewer(&request, join.RegionHint, address)
	h.isOutsider = request.IsOutsider
	s.mutex.Lock()
	decision := s.placer.Place(now.Sub(s.startTime), &request)
	h.candidates = decision.AppendCandidates(h.candidates[:0], address)
	if join.Reason == wire.ReasonRebalance && len(h.candidates) > 0 && !h.isHLSMove && !h.isOutsider {
		h.candidates = s.placer.AppendFailoverCandidates(h.candidates, address)
	}
	isUnreachable := decision.HasOnlyUnreachableEdges()
	h.responder.IsEdgeDown = join.Reason == wire.ReasonFailover && s.placer.IsUnreachable(join.CurrentEdge)
	s.mutex.Unlock()
	if isUnreachable && !decision.IsRepeat && join.Reason == wire.ReasonFailover && join.WaitTime > 0 {
		s.recordUnreachableEdges(now, join)
	}
	h.mayBeRefused = decision.MayBeRefused || len(h.candidates) == 0
	h.isRepeat = decision.IsRepeat
	s.counters.countDecision(join.Reason, &decision, len(h.candidates))

	h.ticket = auth.Ticket{
		Session: join.Session, Channel: join.Channel, Address: address.Unmap(), IssuedAt: now,
		Network: request.Network, Demand: decision.Demand, Candidates: h.ticket.Candidates[:0],
		HomeRegion: home, Reason: join.Reason,
	}
	for i := range h.candidates {
		h.ticket.Candidates = append(h.ticket.Candidates, h.candidates[i].ID)
	}
	return decision.RetryAfter
}

// hasHighestRendition reports whether the viewer of join plays, and accepts none of renditions above its current one.
func hasHighestRendition(join *wire.JoinRequest, renditions []media.Rendition) bool {
	return join.CurrentBitrate > 0 && !slices.ContainsFunc(renditions, func(rendition media.Rendition) bool {
		return rendition.Bitrate > join.CurrentBitrate && (join.Bitrate == 0 || rendition.Bitrate <= join.Bitrate)
	})
}
