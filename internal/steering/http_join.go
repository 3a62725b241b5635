package steering

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func (s *server) serveHLSJoin(writer http.ResponseWriter, request *http.Request, start *startServer) {
	playlist, mustStartOnEdge := s.placeHLSViewer(writer, request, viewerhttp.GetRemoteAddress(request).Addr())
	if playlist == nil {
		return
	}
	player := hlsformat.ClassifyPlayer(request.Header)
	playlist.SetPlayer(player)
	playlist.OfferFirstManifest(request.Host, func(id wire.EdgeID) string { return (*s.configuredPeers.Load())[id].HTTPSHost })
	// A player that its edges refuse before playback joins again, but one that has started fails.
	switch startKind := request.URL.Query().Get("start"); {
	case mustStartOnEdge || startKind == "edge" || playlist.ReplayOffset > 0 || playlist.RewindDuration > 0:
	case startKind == "files":
		if start.sendFirstFiles(writer, request, playlist) {
			return
		}
	case start.isStreamLate(playlist): // Only an edge holds a reload until a backlog.
	case !player.IsPinned() && start.canOfferPathway(time.Now(), playlist):
		playlist.StartRenditionCount = 1
		viewerhttp.ExpectRequest(request)
		// Apple's rules allow neither a start position nor the redirect of a segment.
		if !playlist.IsBlocking && !player.IsApple() {
			playlist.StartRenditionCount = countStartVariants(playlist, player, viewerhttp.GetMinRTT(request))
			start.setStartPosition(request, playlist)
			playlist.ListsStartFirst = start.shouldListFirst(request, playlist)
		}
	}
	playlist.SetHeaders(writer.Header())
	writeBody(writer, request, viewerhttp.NewText(playlist.Render()).Encode(writer.Header(), request, ""))
}

// servePlacement places a viewer for the broadcaster's backend. That needs a credential of
// its own, because the viewer's address selects a region and a client network's statistics.
func (s *server) servePlacement(writer http.ResponseWriter, request *http.Request) {
	scheme, credential, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	backend, err := s.getKeys().verifier.VerifyToken(credential, auth.AudienceBackend, request.PathValue("channel"), time.Now())
	if !strings.EqualFold(scheme, "Bearer") {
		err = fmt.Errorf("expected Bearer and a token for the audience %s", auth.AudienceBackend)
	}
	if err != nil {
		s.counters.denied.Add(1)
		writer.Header().Set("WWW-Authenticate", "Bearer")
		http.Error(writer, "Authorization: "+err.Error(), http.StatusUnauthorized)
		return
	}
	if denial := s.checkRights(time.Now(), backend.Subject, &backend.Limits, viewerhttp.GetRemoteAddress(request).Addr()); denial != 0 {
		s.counters.denied.Add(1)
		viewerhttp.WriteForbidden(writer, fmt.Errorf("the backend's token: %w", denial))
		return
	}
	viewerhttp.SetOwner(request, backend.Subject)
	address, err := netip.ParseAddr(request.URL.Query().Get("address"))
	if err != nil {
		s.counters.malformed.Add(1)
		http.Error(writer, fmt.Sprintf("address must be the viewer's IP address without a port, got %q", request.URL.Query().Get("address")), http.StatusBadRequest)
		return
	}
	switch playlist, _ := s.placeHLSViewer(writer, request, address.WithZone("").Unmap()); {
	case playlist == nil:
	case len(playlist.Edges) == 0:
		httpcall.WriteJSON(writer, s.buildCDNPlacement(request))
	default:
		if request.URL.Query().Get("from") == "" {
			// An offset counts from the live point at which the viewer opens the URL.
			playlist.LiveEnd = 0
		}
		httpcall.WriteJSON(writer, playlist.BuildPlacement())
	}
}

// placeHLSViewer places the viewer at address. If that fails, it answers request and returns nil.
func (s *server) placeHLSViewer(writer http.ResponseWriter, request *http.Request, address netip.Addr) (playlist *hlsformat.Multivariant, mustStartOnEdge bool) {
	query := request.URL.Query()
	join, replayOffset, err := parseHLSJoin(request.PathValue("channel"), query)
	if err != nil {
		s.counters.malformed.Add(1)
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return nil, false
	}
	keys, handler := s.getKeys(), joinHandler{server: s}
	grant, isContinued, err := handler.authorizeHLSJoin(request, join.Channel, query, address)
	if err != nil {
		s.counters.denied.Add(1)
		viewerhttp.WriteForbidden(writer, err)
		return nil, false
	}
	viewerhttp.SetOwner(request, grant.Subject)
	if playlist = s.describeStream(writer, request, join, replayOffset); playlist == nil {
		return nil, false
	}
	now, sessionEndTime, limits := time.Now(), handler.ticket.GetSessionEndTime(), handler.ticket.Limits
	cdns, prefersCDN := s.chooseCDNs(join, query, address)
	var retryAfter time.Duration
	if !prefersCDN && !isContinued {
		handler.isReplay = playlist.ReplayOffset > 0
		retryAfter = handler.placeViewer(now, rand.Uint64(), join, grant.Subject, address)
	}
	if len(handler.candidates) == 0 && len(cdns) == 0 && !handler.placeOnYieldingEdge(now, grant.Subject) {
		s.recordRefusal(now, join.Channel, wire.PlayerHLS, 0, retryAfter)
		// Stock hls.js retries a join once after 503, and never after 429.
		viewerhttp.WriteRefusal(writer, http.StatusServiceUnavailable, retryAfter, "all edges are full")
		return nil, false
	}
	handler.ticket.SetGrant(grant)
	if request.Pattern == hlsformat.PlacementPattern {
		handler.ticket.SetTokenKeyID(keys.verifier.FindKeyID(request.PathValue("token")))
	} else {
		handler.ticket.Player = uint8(hlsformat.ClassifyPlayer(request.Header))
	}
	handler.ticket.HandshakeDelay = viewerhttp.GetHandshakeDelay(request, now)
	if len(cdns) > 0 {
		playlist.SetCDNs(cdns, overflow.FormatDirectory(join.Channel, s.relay.GetStatus().TimelineID), handler.ticket.GetSessionEndTime())
		if len(handler.candidates) == 0 {
			s.counters.overflowed.Add(1)
			s.getCDNState(cdns[0]).joinCount.Add(1)
			return playlist, true
		}
	}
	if isContinued {
		playlist.Ticket, playlist.Edges = query.Get("ticket"), handler.candidates
		endTime := handler.ticket.GetSessionEndTime()
		if endTime.After(sessionEndTime) || endTime.Equal(sessionEndTime) && limits.MaxSessions != grant.MaxSessions || !slices.Equal(limits.ClientPrefixes, grant.ClientPrefixes) {
			playlist.Ticket = hlsformat.SealTicket(keys.ticketCipher, &handler.ticket, endTime)
		}
		return playlist, true
	}
	playlist.IssueTicket(keys.ticketCipher, &handler.ticket, s.listPathwayEdges(handler.candidates))
	return playlist, handler.mayBeRefused || handler.isOutsider
}

// authorizeHLSJoin returns the grant of the viewer at address, and whether it continues a session.
func (h *joinHandler) authorizeHLSJoin(request *http.Request, channel string, query url.Values, address netip.Addr) (grant auth.Grant, isContinued bool, err error) {
	grant, err = h.server.getKeys().verifier.VerifyToken(request.PathValue("token"), auth.AudienceHLS, channel, time.Now())
	isContinued = request.Pattern == hlsformat.JoinPattern && h.continueSession(time.Now(), channel, query, address)
	if isContinued {
		grant, err = chooseSessionGrant(&h.ticket, grant, err)
	}
	if denial := h.server.checkRights(time.Now(), grant.Subject, &grant.Limits, address); denial != 0 {
		err = denial
	}
	if err == nil && !h.server.env.GetClientMap().MayWatchChannel(channel, address) {
		err = wire.DenialCountry
	}
	return grant, isContinued, err
}

// describeStream returns the playlist of a join, without its pathways. If that fails, it answers request and returns nil.
func (s *server) describeStream(writer http.ResponseWriter, request *http.Request, join *wire.JoinRequest, replayOffset time.Duration) *hlsformat.Multivariant {
	newest, err := s.findNewestEntry(request.Context(), join.Channel)
	if errors.Is(err, media.ErrUnknownChannel) {
		viewerhttp.WriteRefusal(writer, http.StatusNotFound, unknownChannelRetryAfter, "channel "+join.Channel+" has not started")
		return nil
	} else if err != nil {
		viewerhttp.WriteRefusal(writer, http.StatusServiceUnavailable, unknownChannelRetryAfter, "no shield answers")
		return nil
	}
	var replayEntries []*media.Entry
	if replayOffset, err = s.resolveReplayOffset(request, newest, replayOffset); replayOffset > 0 {
		replayEntries, err = s.listReplayEntries(request.Context(), newest, replayOffset)
	}
	if err != nil {
		writeReplayError(writer, err)
		return nil
	}
	playlist := &hlsformat.Multivariant{
		Renditions: newest.Renditions, MaxBitrate: join.Bitrate, ReplayOffset: replayOffset,
		Recent: s.listUnexpired(join.Channel), Program: newest.Program, IsBlocking: request.URL.Query().Get("reload") == "blocking",
	}
	if err := s.resolveInterval(request, newest, playlist); err != nil {
		writeReplayError(writer, err)
		return nil
	}
	if replayOffset > 0 {
		playlist.LiveEnd = newest.GetEnd()
		playlist.SetReplayStream(replayEntries, newest)
	}
	if err := s.checkLivePoint(request, playlist, newest); err != nil {
		writeReplayError(writer, err)
		return nil
	}
	if !checkDASHFormat(writer, request, playlist, newest, replayEntries) {
		return nil
	}
	return playlist
}

// chooseSessionGrant returns the grant of a continued session, given the result of verifying the join's
// token. A session outlasts its token, and only a token of its own subject extends it.
func chooseSessionGrant(ticket *auth.Ticket, grant auth.Grant, err error) (auth.Grant, error) {
	hasSameSubject := grant.Subject == ticket.Subject || auth.IsAnonymousSubject(grant.Subject) && auth.IsAnonymousSubject(ticket.Subject)
	if errors.Is(err, auth.ErrExpiredToken) || err == nil && !hasSameSubject {
		return auth.Grant{Subject: ticket.Subject, AcceptedUntil: ticket.ExpiresAt, SessionExpiresAt: ticket.SessionExpiresAt, Limits: ticket.Limits}, nil
	}
	return grant, err
}

// continueSession sets h.ticket and h.candidates for a player that only needs the current multivariant playlist, and names
// the ticket and edge of its session. A new ticket would need a second slot. It returns false for any other join.
func (h *joinHandler) continueSession(now time.Time, channel string, query url.Values, address netip.Addr) bool {
	currentID, err := hlsformat.ParsePathwayID(query.Get("edge"))
	if err != nil || h.server.findHTTPSHost(currentID) == "" {
		return false
	}
	ticket, err := hlsformat.OpenTicket(h.server.getKeys().ticketCipher, query.Get("ticket"), now)
	if err != nil || ticket.Channel != channel {
		return false
	}
	h.ticket = ticket
	for index, id := range append([]wire.EdgeID{currentID}, ticket.Candidates...) {
		if host := h.server.findHTTPSHost(id); (index == 0 || id != currentID) && host != "" && h.server.env.GetClientMap().MayUseEdge(id, address) && len(h.candidates) < wire.MaxCandidateCount {
			h.candidates = append(h.candidates, wire.Candidate{ID: id, HTTPSHost: host})
		}
	}
	return len(h.candidates) > 0
}

// listPathwayEdges returns the primary, the backup and the reserve, which is the third candidate unless another region has one.
// Shaka Player ignores PATHWAY-CLONES and video.js cannot clone a track, so they can move only to a listed edge.
func (s *server) listPathwayEdges(candidates []wire.Candidate) []wire.Candidate {
	placed := candidates[:min(len(candidates), hlsformat.PathwayCount)]
	s.updatePlacer(func(now time.Duration) {
		if reserve, isFound := s.placer.ChooseReserve(now, placed); isFound {
			candidates = append(candidates[:len(placed)], reserve)
		}
	})
	return candidates
}

func (s *server) listUnexpired(channel string) []*media.Entry {
	return s.relay.GetWindow().ClipExpired(s.relay.ListRecent(channel), s.env.GetConfig().Origin.GetRetention(channel))
}

// findNewestEntry asks a shield only while this node has no entry of channel and no current timeline. See checkLivePoint.
func (s *server) findNewestEntry(ctx context.Context, channel string) (*media.Entry, error) {
	if recent := s.relay.ListRecent(channel); len(recent) > 0 {
		return recent[len(recent)-1], nil
	}
	if !s.relay.GetStatus().IsStale(time.Now()) {
		return nil, media.ErrUnknownChannel
	}
	ctx, cancel := context.WithTimeout(ctx, shieldTimeout)
	defer cancel()
	return s.relay.FindEntry(ctx, channel, 0)
}

// parseHLSJoin ignores unknown parameters, because players add their own.
func parseHLSJoin(channel string, query url.Values) (join *wire.JoinRequest, replayOffset time.Duration, err error) {
	if err := media.ValidateChannelName(channel); err != nil {
		return nil, 0, err
	}
	join = &wire.JoinRequest{
		Session: wire.SessionID(rand.Uint64()), Channel: channel, RegionHint: query.Get("region"), NetworkHint: query.Get("network"),
	}
	if length := max(len(join.RegionHint), len(join.NetworkHint)); length > wire.MaxHintLength {
		return nil, 0, fmt.Errorf("region and network must have at most %d bytes, got %d", wire.MaxHintLength, length)
	}
	if text := query.Get("replay"); text != "" {
		if replayOffset, err = units.ParseDuration(text); err != nil || replayOffset < 0 {
			return nil, 0, fmt.Errorf("replay must be a duration such as 10m, got %q", text)
		}
	}
	if text := query.Get("max_bitrate"); text != "" {
		bitrate, err := units.ParseRate(text)
		if err != nil {
			return nil, 0, fmt.Errorf("max_bitrate: %w", err)
		}
		join.Bitrate = int64(bitrate)
	}
	join.Excluded, err = parseExcludedEdges(query.Get("exclude"))
	return join, replayOffset, err
}

func parseExcludedEdges(list string) ([]wire.EdgeID, error) {
	var ids []wire.EdgeID
	for text := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		id, err := hlsformat.ParsePathwayID(text)
		if err != nil {
			return nil, fmt.Errorf("exclude: %w", err)
		}
		if ids = append(ids, id); len(ids) > wire.MaxExcludedEdgeCount {
			return nil, fmt.Errorf("exclude must have at most %d pathway IDs", wire.MaxExcludedEdgeCount)
		}
	}
	return ids, nil
}
