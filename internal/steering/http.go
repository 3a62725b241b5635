package steering

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/player"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// maxHTTPConnectionCount holds an idle timeout's worth of one core's TLS handshakes, in under 2 GiB.
	maxHTTPConnectionCount = 60_000
	// tunnelIdleTimeout outlasts the retries of one join.
	tunnelIdleTimeout = 10 * time.Second
	// shieldTimeout covers a TLS handshake with a shield of another region.
	shieldTimeout = 2 * time.Second
	// unknownChannelRetryAfter is for viewers who arrive before the stream begins.
	unknownChannelRetryAfter = 2 * time.Second
)

// serveHTTPViewers serves HLS joins, the player page and tunnelled joins until ctx is cancelled.
func (s *server) serveHTTPViewers(ctx context.Context, listener net.Listener) error {
	start := newStartServer(s)
	mux := http.NewServeMux()
	mux.HandleFunc(hlsformat.JoinPattern, func(writer http.ResponseWriter, request *http.Request) {
		s.serveHLSJoin(writer, request, start)
	})
	mux.Handle(hlsformat.MediaPattern, start)
	mux.Handle("GET "+tunnel.Path, tunnel.NewHandler(tunnelIdleTimeout, s.serveTunnel))
	mux.Handle("GET "+player.PathPrefix, player.NewHandler(s.listPageSteering))
	mux.Handle("GET /{$}", http.RedirectHandler(player.PathPrefix, http.StatusFound))
	return viewerhttp.Serve(ctx, listener, mux, viewerhttp.Options{
		TLSConfig: s.env.NewViewerTLSConfig(), MaxConnectionCount: maxHTTPConnectionCount, Logger: s.env.Logger,
	})
}

func (s *server) serveTunnel(request *http.Request, conn *tunnel.Conn) {
	handler, address := joinHandler{server: s}, viewerhttp.GetRemoteAddress(request).Addr()
	for buffer := make([]byte, wire.MaxDatagramSize); ; {
		datagram, err := conn.Receive(buffer)
		if err != nil {
			return
		}
		if reply := handler.handleDatagram(time.Now(), address, datagram, false); reply != nil && conn.Send(reply) != nil {
			return
		}
	}
}

func (s *server) serveHLSJoin(writer http.ResponseWriter, request *http.Request, start *startServer) {
	query := request.URL.Query()
	join, replayOffset, err := parseHLSJoin(request.PathValue("channel"), query)
	if err != nil {
		s.counters.malformed.Add(1)
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	keys := s.getKeys()
	grant, err := keys.verifier.VerifyToken(request.PathValue("token"), auth.AudienceHLS, join.Channel, time.Now())
	if err != nil {
		s.counters.denied.Add(1)
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	viewerhttp.SetOwner(request, grant.Subject)
	newest, err := s.findNewestEntry(request.Context(), join.Channel)
	if errors.Is(err, media.ErrUnknownChannel) {
		viewerhttp.WriteRefusal(writer, http.StatusNotFound, unknownChannelRetryAfter, "channel "+join.Channel+" has not started")
		return
	} else if err != nil {
		viewerhttp.WriteRefusal(writer, http.StatusServiceUnavailable, unknownChannelRetryAfter, "no shield answers")
		return
	}
	if replayOffset, err = s.resolveReplayOffset(request, newest, replayOffset); err != nil {
		writeReplayError(writer, err)
		return
	}
	renditions := newest.Renditions
	for join.Bitrate > 0 && len(renditions) > 1 && renditions[len(renditions)-1].Bitrate > join.Bitrate {
		renditions = renditions[:len(renditions)-1]
	}
	now, handler := time.Now(), joinHandler{server: s}
	retryAfter := handler.placeViewer(now, rand.Uint64(), join, viewerhttp.GetRemoteAddress(request).Addr())
	if len(handler.candidates) == 0 && !handler.placeOnYieldingEdge(now, grant.Subject) {
		s.recordRefusal(now, join.Channel, wire.PlayerHLS, 0, retryAfter)
		// Stock hls.js retries a join once after 503, and never after 429.
		viewerhttp.WriteRefusal(writer, http.StatusServiceUnavailable, retryAfter, "all edges are full")
		return
	}
	edges, ticket := handler.candidates[:min(len(handler.candidates), hlsformat.PathwayCount)], &handler.ticket
	// A native player may lack Content Steering, and would then use the reserve or the start pathway like any other.
	isScript := viewerhttp.IsFromScript(request)
	if isScript {
		// The released builds of Shaka Player ignore PATHWAY-CLONES, so only a listed edge can take one out of its region.
		s.updatePlacer(func(now time.Duration) {
			if reserve, isFound := s.placer.ChooseReserve(now, edges); isFound {
				edges = append(edges, reserve)
			}
		})
	}
	ticket.Candidates, ticket.Subject, ticket.ExpiresAt = nil, grant.Subject, grant.AcceptedUntil
	ticket.HandshakeDelay = viewerhttp.GetHandshakeDelay(request, now)
	for _, edge := range edges {
		ticket.Candidates = append(ticket.Candidates, edge.ID)
	}
	playlist := hlsformat.Multivariant{
		Ticket: hlsformat.SealTicket(keys.ticketCipher, ticket, grant.AcceptedUntil), Edges: edges, Renditions: renditions, ReplayOffset: replayOffset,
		Recent: s.relay.ListRecent(join.Channel), Program: newest.Program, IsBlocking: query.Get("reload") == "blocking",
	}
	// A player that its edges refuse before playback joins again, but one that has started fails.
	if isScript && !handler.mayBeRefused && query.Get("start") != "edge" && replayOffset == 0 {
		playlist.StartRenditionCount = start.countRenditions(now, join.Channel, edges[0].ID)
	}
	header := writer.Header()
	header.Set("Content-Type", hlsformat.PlaylistContentType)
	header.Set("Link", "<https://"+edges[0].HTTPSHost+">; rel=preconnect; crossorigin")
	writeBody(writer, request, viewerhttp.NewText(playlist.Render()).Encode(header, request, ""))
}

// findNewestEntry asks a shield only while this node has no current timeline.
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
