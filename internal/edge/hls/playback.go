package hls

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// A player keeps its ticket when it moves, so the ticket's age tells a join from a move.
	// The edge that steering chose first allows for the retries of a slow join.
	maxJoinTicketAge, maxFirstCandidateTicketAge = 5 * time.Second, 30 * time.Second
)

// openPlayback starts the figures of s. The requests of a moving player do not say why it moves, so each move counts as a failover.
func (s *session) openPlayback(now time.Time) {
	reason, ticketAge := wire.ReasonFailover, max(now.Sub(s.ticket.IssuedAt), 0)
	// The previous process has served a ticket from before this one's start, and an earlier model has counted its player's join.
	isNew := ticketAge <= s.options.Edge.GetTime() && s.player == nil && !s.mayHaveJoined
	if isNew && (ticketAge < maxJoinTicketAge || ticketAge < maxFirstCandidateTicketAge && s.ticket.Candidates[0] == s.options.ID) {
		reason = wire.ReasonJoin
	}
	s.player = audience.NewStockPlayer(s.options.Edge.GetAudience().OpenSession(s.options.Edge.GetTime(), &s.ticket, wire.PlayerHLS), reason)
}

// beginObservation tells the session's player model about r, and returns that model for endObservation.
func (h *Handler) beginObservation(r *mediaRequest) *audience.StockPlayer {
	r.observed.Newest, r.observed.IsSegment = r.getNewestEntry(), r.needsGrant()
	r.session.player.BeginRequest(h.options.Edge.GetTime(), &r.observed)
	return r.session.player
}

func (h *Handler) endObservation(r *mediaRequest, player *audience.StockPlayer) {
	var delivery *audience.Delivery
	if r.hasDelivery {
		delivery = &r.delivery
	}
	if player.EndRequest(h.options.Edge.GetTime(), &r.observed, delivery) {
		viewerhttp.MeasureStart(r.Request, r.session.ticket.GetJoinTime(), func(startTime time.Duration) {
			player.SetStartTime(h.options.Edge.GetTime(), startTime)
		})
	}
}

// recordDelivery notes that r has sent a rendition of entry, unless the connection has failed.
func (r *mediaRequest) recordDelivery(entry *media.Entry, bitrate int64) {
	if r.Method == http.MethodHead || r.isAborted {
		return
	}
	r.session.options.Ledger.RecordDelivery(entry.Duration)
	r.session.extendBuffer(entry.Duration)
	r.hasDelivery = true
	r.delivery = audience.Delivery{Entry: entry, Bitrate: bitrate, IsReplay: r.session.isReplay.Load() || r.session.canRewind.Load()}
	if r.session.player.NeedsFirstSegment() {
		r.delivery.IsContinuation, r.delivery.NewestAge = r.hasStartedElsewhere(entry), time.Since(r.session.options.Timeline.GetSavedTime(r.getNewestEntry()))
	}
}

// hasStartedOnSteering reports whether entry, the first that a player requests from the edge, follows the one at which its join started it.
func (r *mediaRequest) hasStartedOnSteering(entry *media.Entry) bool {
	timeline, joinTime, player := r.session.options.Timeline, r.session.ticket.IssuedAt, r.player
	for _, newest := range slices.Backward(r.recent) {
		if !timeline.GetSavedTime(newest).After(joinTime) {
			segmentCount := uint64(media.MaxLiveLagSegments)
			if !player.IsApple() {
				segmentCount = uint64(math.Ceil(hlsformat.CountLiveStartSegments(newest, joinTime.Sub(timeline.GetDueTime(newest)), viewerhttp.GetMinRTT(r.Request))))
			}
			return !player.IsPinned() && entry.Sequence+segmentCount > newest.Sequence+1 && entry.Sequence > r.recent[0].Sequence
		}
	}
	return !player.IsPinned()
}
