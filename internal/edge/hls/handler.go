// Package hls serves a channel's timeline from an edge as HTTP Live Streaming.
package hls

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// Response headers for players that know this server. Stock players work without them.
const (
	// HeaderMaxRendition is the highest rendition index that the viewer may fetch, while the edge limits it.
	HeaderMaxRendition = "Spillway-Max-Rendition"
	// HeaderMove asks the viewer to change to another edge.
	HeaderMove = "Spillway-Move"
	// HeaderAge is the time in milliseconds since a playlist's newest entry was saved.
	HeaderAge = "Spillway-Age"
)

const (
	// steeringTTL is the reload interval of the steering manifest. With 2 s, stock
	// hls.js leaves a hung edge at about the time that its buffer runs out.
	steeringTTL = 2 * time.Second
	// minRetryAfter is doubled at random, so that refused viewers do not return together.
	minRetryAfter = 2 * time.Second
	sweepInterval = time.Second
)

// Edge is what a Handler needs from its edge. The methods are safe for concurrent use.
type Edge interface {
	GetTicketCipher() *auth.TicketCipher
	// GetTime reads a monotonic clock.
	GetTime() time.Duration
	// ShouldViewersMove reports whether the edge is draining or behind its peers.
	ShouldViewersMove() bool
	// IsEdgeReady reports whether the edge with id, which may be this one, can serve viewers.
	IsEdgeReady(ctx context.Context, id wire.EdgeID) bool
	// RecordArrival and RecordEgress count an admission and sent IP bytes in the load reports.
	RecordArrival()
	RecordEgress(byteCount int)
}

// Meter is the edge's egress budget. [viewerhttp.Meter] implements it.
type Meter interface {
	GetMaxWriteLength() int
	TakeRetransmittedLength(request *http.Request) int
	WaitToWrite(request *http.Request, wireLength int, chargeTime time.Time) error
}

// Options connects a Handler to the state that it shares with the edge's UDP viewers.
type Options struct {
	ID           wire.EdgeID
	Edge         Edge
	Timeline     Timeline
	Ledger       *admission.Ledger
	Meter        Meter
	ReplayWindow time.Duration
	Metrics      prometheus.Registerer
}

// Handler serves media playlists, segments and steering manifests under hlsformat.PathPrefix.
type Handler struct {
	options  Options
	mux      *http.ServeMux
	store    *store
	sessions *sessionTable
	metrics  *metrics
	// resetTime is the time of the last ResetTimeline, or nil.
	resetTime atomic.Pointer[time.Time]
}

// NewHandler returns a Handler, whose Run must be called.
func NewHandler(options Options) *Handler {
	h := &Handler{options: options, mux: http.NewServeMux(), sessions: newSessionTable(options.Ledger)}
	h.metrics = newMetrics(options.Metrics, h.sessions)
	h.store = &store{timeline: options.Timeline, replayWindow: options.ReplayWindow, renders: h.metrics.playlistRenders}
	h.addRoute("{ticket}/"+hlsformat.SteeringFileName, h.serveSteeringManifest)
	h.addRoute("{ticket}/{rendition}/{file}", h.serveMedia)
	return h
}

func (h *Handler) addRoute(pattern string, serve func(http.ResponseWriter, *http.Request) error) {
	h.mux.HandleFunc("GET "+hlsformat.PathPrefix+pattern, func(writer http.ResponseWriter, request *http.Request) {
		if err := serve(writer, request); err != nil {
			h.writeError(writer, err)
		}
	})
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.mux.ServeHTTP(writer, request)
}

// Run ends idle sessions until ctx is done.
func (h *Handler) Run(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			h.sessions.releaseIdleSessions(now)
		case <-ctx.Done():
			return
		}
	}
}

// Shed ends that fraction of the sessions, newest first. Their next request asks for admission again.
func (h *Handler) Shed(fraction float64) { h.sessions.releaseNewestSessions(min(fraction, 1)) }

// ResetTimeline ends every session and invalidates the tickets issued before now, because the
// origin's sequence numbers have started again and a segment's URL must keep its bytes.
func (h *Handler) ResetTimeline(now time.Time) {
	h.resetTime.Store(new(now.Truncate(time.Millisecond)))
	h.store.clearChannels()
	h.Shed(1)
}

// mediaRequest is a request of an admitted viewer for a playlist, segment or initialization section.
type mediaRequest struct {
	*http.Request
	writer         http.ResponseWriter
	session        *session
	renditionIndex int
	// recent is the channel's newest entries on arrival.
	recent []*media.Entry
}

func (r *mediaRequest) getNewestEntry() *media.Entry { return r.recent[len(r.recent)-1] }

func (h *Handler) serveMedia(writer http.ResponseWriter, request *http.Request) error {
	renditionIndex, err := strconv.Atoi(request.PathValue("rendition"))
	if err != nil || renditionIndex < 0 || renditionIndex >= media.MaxRenditionCount {
		return errNotFound
	}
	fileName := request.PathValue("file")
	kind := hlsformat.PlaylistKind(fileName)
	r := &mediaRequest{Request: request, writer: writer, renditionIndex: renditionIndex}
	if r.session, err = h.openSession(request.PathValue("ticket"), kind == hlsformat.ReplayPlaylist); err != nil {
		return err
	}
	if r.recent, err = h.store.listRecent(r.session.channel); err != nil {
		return err
	}
	if h.options.Edge.ShouldViewersMove() {
		writer.Header().Set(HeaderMove, "1")
	}
	switch number, isInit, ok := hlsformat.ParseFileNumber(fileName); {
	case kind == hlsformat.LivePlaylist || kind == hlsformat.ReplayPlaylist:
		return h.servePlaylist(r, kind)
	case !ok:
		return errNotFound
	case isInit:
		return h.serveInitSection(r, number)
	default:
		return h.serveSegment(r, number)
	}
}

// openSession finds or admits the session of ticketText. Any media request can be
// the first, because a player arrives at its backup edge in mid-stream.
func (h *Handler) openSession(ticketText string, isReplay bool) (*session, error) {
	now := time.Now()
	if s := h.sessions.findSession(ticketText, now); s != nil {
		return s, nil
	}
	ticket, err := h.openTicket(ticketText)
	if err != nil {
		return nil, err
	}
	if h.options.Edge.ShouldViewersMove() {
		return nil, errLeaving
	}
	recent, err := h.store.listRecent(ticket.Channel)
	if err != nil {
		return nil, err
	}
	s, isNew := h.sessions.admitSession(ticketText, &ticket, recent[len(recent)-1], isReplay, now)
	if s == nil {
		return nil, errFull
	}
	if isNew {
		h.options.Edge.RecordArrival()
	}
	return s, nil
}

func (h *Handler) openTicket(text string) (auth.Ticket, error) {
	ticket, err := hlsformat.OpenTicket(h.options.Edge.GetTicketCipher(), text, time.Now())
	resetTime := h.resetTime.Load()
	if err != nil || !slices.Contains(ticket.Candidates, h.options.ID) || resetTime != nil && ticket.IssuedAt.Before(*resetTime) {
		return auth.Ticket{}, errForbidden
	}
	return ticket, nil
}

// serveSteeringManifest keeps the player's current pathway first for as long as its edge is ready.
// It admits nobody: a player stops polling after one refusal.
func (h *Handler) serveSteeringManifest(writer http.ResponseWriter, request *http.Request) error {
	ticket, err := h.openTicket(request.PathValue("ticket"))
	if err != nil {
		return err
	}
	edges := ticket.Candidates
	if hlsformat.FormatPathwayID(edges[len(edges)-1]) == request.URL.Query().Get("_HLS_pathway") {
		slices.Reverse(edges)
	}
	if !h.options.Edge.IsEdgeReady(request.Context(), edges[0]) && h.options.Edge.IsEdgeReady(request.Context(), edges[len(edges)-1]) {
		slices.Reverse(edges)
	}
	var pathways []string
	for _, id := range edges {
		pathways = append(pathways, hlsformat.FormatPathwayID(id))
	}
	httpcall.WriteJSON(writer, map[string]any{"VERSION": 1, "TTL": steeringTTL.Seconds(), "PATHWAY-PRIORITY": pathways})
	return nil
}

// statusError is an error with its HTTP status. label is its value in metrics.
type statusError struct {
	status         int
	label, message string
}

func (e *statusError) Error() string { return e.message }

// An edge refuses with 429 wherever it can. hls.js then changes rendition or
// pathway at once, whereas it retries 503 until it stalls.
var (
	errForbidden   = &statusError{http.StatusForbidden, "invalid_ticket", "the ticket is invalid, expired or for another edge"}
	errNotFound    = &statusError{http.StatusNotFound, "not_found", "no such playlist or segment"}
	errBadSequence = &statusError{http.StatusBadRequest, "invalid_sequence", "_HLS_msn must be a number at most 2 above the newest sequence number"}
	errFull        = &statusError{http.StatusTooManyRequests, "full", "the edge is full"}
	errLeaving     = &statusError{http.StatusTooManyRequests, "leaving", "the edge is draining or behind its peers"}
	errRendition   = &statusError{http.StatusTooManyRequests, "rendition", "the edge has capacity only for a lower rendition"}
	errTooFast     = &statusError{http.StatusTooManyRequests, "too_fast", "the session fetches faster than playback needs"}
	errUnavailable = &statusError{http.StatusTooManyRequests, "unavailable", "the edge cannot get this data from its upstream"}
	errStreamLate  = &statusError{http.StatusServiceUnavailable, "stream_late", "the stream is late"}
)

func (h *Handler) writeError(writer http.ResponseWriter, err error) {
	var response *statusError
	switch {
	case errors.As(err, &response):
	case errors.Is(err, context.Canceled):
		// The viewer or the server has closed the connection; returning would send status 200.
		panic(http.ErrAbortHandler)
	case errors.Is(err, media.ErrExpired), errors.Is(err, media.ErrUnknownChannel):
		response = errNotFound
	default:
		response = errUnavailable
	}
	h.metrics.errors.WithLabelValues(response.label).Inc()
	if response.status < http.StatusTooManyRequests {
		http.Error(writer, response.message, response.status)
		return
	}
	viewerhttp.WriteRefusal(writer, response.status, minRetryAfter+rand.N(minRetryAfter), response.message)
}
