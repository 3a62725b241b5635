package hls

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// Response headers for players that know this server. Stock players work without them.
const (
	// HeaderMaxRendition is the highest rendition index that the viewer may fetch, while the edge limits it.
	HeaderMaxRendition = "Spillway-Max-Rendition"
	// HeaderMove asks the viewer to change to another edge.
	HeaderMove = "Spillway-Move"
	// HeaderTurn is the time in milliseconds until the viewer's turn, in a blocking reload with turn=player, which does not wait for it.
	HeaderTurn = "Spillway-Turn"
	// HeaderLoss is the fraction of the session's recent packets that TCP sent again without a queue. It is absent while unknown.
	HeaderLoss = "Spillway-Loss"
)

const (
	// minRetryAfter is doubled at random, so that refused viewers do not return together.
	minRetryAfter = 2 * time.Second
	sweepInterval = 300 * time.Millisecond
	// startupDuration after the edge's start, a viewer no longer waits for a missing timeline.
	startupDuration = 5 * time.Second
)

// Edge is what a Handler needs from its edge. The methods are safe for concurrent use.
type Edge interface {
	GetTicketCipher() *auth.TicketCipher
	GetAudience() *audience.Collector
	ListCDNs() overflow.List
	// GetClientMap returns nil if no viewer is refused for its address.
	GetClientMap() *clientmap.Map
	// GetTime reads a monotonic clock.
	GetTime() time.Duration
	// ShouldViewersMove reports whether the edge is draining or behind its peers.
	ShouldViewersMove() bool
	// FetchStatus asks another edge for its StatusPath.
	FetchStatus(ctx context.Context, id wire.EdgeID) (Status, error)
	// GetViewerAddress returns "" for an edge that neither the configuration nor steering has named.
	GetViewerAddress(id wire.EdgeID) string
	// SharesRegion reports whether the edge with id is in the region of this one.
	SharesRegion(id wire.EdgeID) bool
	// ListPeers returns some edges outside and inside the region of primary, in random order. It omits primary and this edge.
	ListPeers(primary wire.EdgeID) (outside, inside []wire.Candidate)
	// RequestPlacement asks steering for a viewer's next edges, first in the region of the edge near. It returns none if no steering node answers.
	// isRevoked is set for a join whose token has a retired key.
	RequestPlacement(ctx context.Context, near wire.EdgeID, request hlsformat.MoveRequest) (candidates []wire.Candidate, isRevoked bool)
	// RecordQuality adds one viewer's path to the quality of its client network.
	RecordQuality(network uint32, rtt time.Duration, loss float64)
	// RecordArrival and RecordEgress count an admission and sent IP bytes in the load reports.
	RecordArrival()
	RecordEgress(byteCount int)
}

// Meter is the edge's egress budget. [viewerhttp.Meter] implements it.
type Meter interface {
	GetMaxWriteLength() int
	SetUnsentLimit(request *http.Request, length int)
	SetPathObserver(request *http.Request, observer viewerhttp.PathObserver)
	WaitUntilWritable(request *http.Request) error
	WaitToWrite(request *http.Request, wireLength int, chargeTime time.Time) error
}

// Options connects a Handler to the state that it shares with the edge's UDP viewers.
type Options struct {
	ID           wire.EdgeID
	Edge         Edge
	Timeline     Timeline
	Ledger       *admission.Ledger
	Meter        Meter
	GetRetention func(channel string) time.Duration
	Metrics      prometheus.Registerer
	// RadioLinks is optional.
	RadioLinks *congestion.RadioLinks
	// IsAdopted, if not nil, reports whether a request has arrived at the service address of another edge.
	IsAdopted func(*http.Request) bool
	// IsHandingOver, if not nil, reports whether the edge drains by giving up its service address.
	IsHandingOver func() bool
	// IsReturning, if not nil, reports whether other edges still serve viewers that this one had before a takeover.
	IsReturning func() bool
	// InquireVerdict, if not nil, copies into Ledger the verdict that the other edges of ticket may have. It waits only briefly.
	InquireVerdict func(ticket *auth.Ticket)
}

// Handler serves media playlists, segments and steering manifests under hlsformat.PathPrefix.
type Handler struct {
	inherited    inheritedSessions
	options      Options
	mux          *http.ServeMux
	outsiderMux  http.ServeMux
	store        *store
	requests     requestCache
	tickets      atomic.Pointer[ticketCache]
	sessions     sessionTable
	peers        peerTable
	redirects    redirectTable
	pendingMoves pendingMoveTable
	metrics      *metrics
	// pacer limits HLS viewers together to their part of the capacity. They ask for
	// a segment at nearly the same instant, and would otherwise silence the UDP viewers.
	pacer *pacing.Pacer
	// expiredTrackLimiter enforces expiredTrackPullRate.
	expiredTrackLimiter *rate.Limiter
	pullBudget          pullBudget
	startTime           time.Time
	// lifetime ends when Run returns.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// sessionStatus has the fields of Status that need a pass over all sessions.
	sessionStatus atomic.Pointer[Status]
	// lastManifestTime is when a steering manifest last named this edge for the next one, on the edge's clock.
	lastManifestTime atomic.Int64
	// manifestCount manifest requests are being answered.
	manifestCount atomic.Int64
	traffic       trafficState
	cdnHealth     cdnHealthTable
	// exitDrain is set by AnnounceExit.
	exitDrain atomic.Pointer[exitDrain]
	// resetTime is the time of the last ResetTimeline, or nil.
	resetTime atomic.Pointer[time.Time]
}

// NewHandler returns a Handler, whose Run must be called.
func NewHandler(options Options) *Handler {
	if options.RadioLinks == nil {
		options.RadioLinks = &congestion.RadioLinks{}
	}
	h := &Handler{options: options, startTime: time.Now(), mux: http.NewServeMux(), pacer: pacing.NewPacer(options.Ledger.GetLoad().Capacity)}
	h.expiredTrackLimiter = rate.NewLimiter(expiredTrackPullRate, expiredTrackPullRate)
	h.traffic.createTables()
	h.pullBudget.limiter, h.pullBudget.getMaxReservedCount = rate.NewLimiter(pulledClipEntryRate, pulledClipEntryBurst), computeMaxReservedCount
	h.lifetime, h.endLifetime = context.WithCancel(context.Background())
	h.sessions.sessions, h.sessions.admissions = map[sessionKey]*session{}, make(chan struct{}, 1)
	h.sessions.refusalTimes = map[wire.SessionID]refusalPeriod{}
	h.redirects.redirects = map[wire.SessionID]redirect{}
	h.peers = peerTable{fetchStatus: h.fetchStatus, lifetime: h.lifetime, peers: map[wire.EdgeID]*peer{}}
	h.updateSessionStatus(time.Now())
	h.metrics = newMetrics(options.Metrics, options.Ledger)
	h.requests = newRequestCache()
	h.store = &store{timeline: options.Timeline, getRetention: options.GetRetention, renders: h.metrics.playlistRenders}
	h.addRoute("GET "+hlsformat.PathPrefix+"{ticket}/"+hlsformat.SteeringFileName, func(writer http.ResponseWriter, request *http.Request) error {
		return h.serveSteeringManifest(writer, request, request.PathValue("ticket"))
	})
	h.addRoute(hlsformat.FirstManifestPattern, h.serveFirstManifest)
	h.addRoute(hlsformat.MediaPattern, h.serveNewPath)
	h.addRoute(dashformat.FilePattern, h.serveNewPath)
	h.addRoute("GET "+hlsformat.PathPrefix+"{ticket}/"+dashformat.TimeFileName, h.serveTime)
	h.addRoute(hlsformat.PlacedPattern, h.serveMultivariant)
	h.addRoute("GET "+overflow.PullPrefix+"{channel}/{rendition}/{file}", h.servePull)
	h.addRoute("GET "+overflow.PullPrefix+"{channel}/{file}", h.servePull)
	for _, pattern := range []string{hlsformat.MediaPattern, dashformat.FilePattern, "/"} {
		h.outsiderMux.HandleFunc(pattern, h.serveOutsider)
	}
	return h
}

func (h *Handler) fetchStatus(ctx context.Context, id wire.EdgeID) (Status, error) {
	if id == h.options.ID {
		return h.GetStatus(), nil
	}
	return h.options.Edge.FetchStatus(ctx, id)
}

func (h *Handler) addRoute(pattern string, serve func(http.ResponseWriter, *http.Request) error) {
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if header := writer.Header(); len(header["Connection"]) > 1 {
			header["Connection"] = header["Connection"][:1]
		} else {
			header.Del("Connection")
		}
		if err := serve(writer, request); err != nil {
			h.writeError(writer, request, err)
		}
	})
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.traffic.requestCount.Add(1)
	mayUseEdge := h.mayUseEdge(request, h.options.ID)
	if mayUseEdge && h.serveKnownPath(writer, request) {
		return
	}
	writer.Header().Add("Connection", "close") // Each route removes this value, and keeps one that the caller has set.
	if !mayUseEdge {
		h.outsiderMux.ServeHTTP(writer, request)
		return
	}
	h.mux.ServeHTTP(writer, request)
}

// serveKnownPath answers request and returns true if its route is known without the mux.
func (h *Handler) serveKnownPath(writer http.ResponseWriter, request *http.Request) bool {
	ticketText, rest, isPlain := splitPath(request)
	if !isPlain {
		return false
	}
	var err error
	if rest == hlsformat.SteeringFileName {
		err = h.serveSteeringManifest(writer, request, ticketText)
	} else if path := h.requests.paths.GetValue(rest); path != nil {
		err = h.serveMedia(writer, request, ticketText, path)
	} else {
		return false
	}
	if err != nil {
		h.writeError(writer, request, err)
	}
	return true
}

// mayUseEdge is false if the edge with id is in a region that is restricted to other clients than the sender of request.
func (h *Handler) mayUseEdge(request *http.Request, id wire.EdgeID) bool {
	clients := h.options.Edge.GetClientMap()
	return clients == nil || clients.MayUseEdge(id, viewerhttp.GetRemoteAddress(request).Addr())
}

// Run ends idle sessions and finds those that should move, until ctx is done.
func (h *Handler) Run(ctx context.Context) {
	defer h.endLifetime()
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		// A ticker whose channel has no receiver does not wake the process.
		ticks, admissions := ticker.C, h.sessions.admissions
		if h.sessions.isEmpty() {
			h.updateSessionStatus(time.Now())
			ticks = nil
		} else {
			admissions = nil
		}
		select {
		case <-admissions:
		case <-ticks:
			now := time.Now().Add(-time.Duration(h.traffic.queueDelay.Load()))
			h.sessions.closeIdleSessions(now)
			h.updateSessionStatus(now)
		case <-ctx.Done():
			return
		}
	}
}

// ResetTimeline ends every session and invalidates the tickets issued before now, because the
// origin's sequence numbers have started again and a segment's URL must keep its bytes.
func (h *Handler) ResetTimeline(now time.Time) {
	h.resetTime.Store(new(now.Truncate(time.Millisecond)))
	h.store.clearHistories()
	h.sessions.closeAllSessions()
}

// statusError is an error with its HTTP status. label is its value in metrics.
type statusError struct {
	status         int
	label, message string
}

func (e *statusError) Error() string { return e.message }

var (
	errForbidden   = &statusError{http.StatusForbidden, "invalid_ticket", "the ticket is invalid"}
	errExpired     = &statusError{http.StatusForbidden, "token_expired", "the session has ended because its token expired"}
	errPullKey     = &statusError{http.StatusForbidden, "invalid_pull_key", "Spillway-Pull-Key must be the pull key of a CDN in the section overflow"}
	errOutsider    = &statusError{http.StatusForbidden, "outsider", "this edge serves only the clients of its own network; join again"}
	errNotFound    = &statusError{http.StatusNotFound, "not_found", "no such playlist or segment"}
	errBadSequence = &statusError{http.StatusBadRequest, "invalid_sequence", "_HLS_msn must be a number at most 2 above the newest sequence number"}
	errBadQuery    = &statusError{http.StatusBadRequest, "invalid_query", "replay must be a duration such as 10m"}
	errInterrupt   = &statusError{http.StatusConflict, "interrupt", "change the variant, and drop any request to the previous edge"}
	errFull        = &statusError{http.StatusTooManyRequests, "full", "the edge is full"}
	errLeaving     = &statusError{http.StatusTooManyRequests, "leaving", "the edge is draining or behind its peers"}
	errRendition   = &statusError{http.StatusTooManyRequests, "rendition", "the edge has capacity only for a lower rendition"}
	errTooFast     = &statusError{http.StatusTooManyRequests, "too_fast", "the session fetches faster than playback needs"}
	errUnavailable = &statusError{http.StatusTooManyRequests, "unavailable", "the edge cannot get this data from its upstream"}
	errStreamLate  = &statusError{http.StatusServiceUnavailable, "stream_late", "the stream is late"}
)

func (h *Handler) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	if denial, isDenial := errors.AsType[wire.Denial](err); isDenial {
		h.metrics.errors.WithLabelValues(denial.GetCode()).Inc()
		// The acknowledgements of a player that retries would otherwise keep its session.
		h.options.Meter.SetPathObserver(request, nil)
		viewerhttp.WriteForbidden(writer, denial)
		return
	}
	var response *statusError
	switch {
	case errors.As(err, &response):
	case errors.Is(err, context.Canceled):
		// The viewer or the server has closed the connection; returning would send status 200.
		panic(http.ErrAbortHandler)
	case errors.Is(err, media.ErrExpired), errors.Is(err, media.ErrUnknownChannel), errors.Is(err, media.ErrLost):
		response = errNotFound
	default:
		response = errUnavailable
	}
	h.metrics.errors.WithLabelValues(response.label).Inc()
	if errors.Is(err, errForbidden) || errors.Is(err, errExpired) {
		closeAfterResponse(writer)
	}
	if response.status < http.StatusTooManyRequests {
		http.Error(writer, response.message, response.status)
		return
	}
	// After 429 hls.js changes rendition or pathway at once, whereas it retries 503 until it stalls. Media3 does the opposite.
	status := response.status
	if !viewerhttp.IsFromScript(request) {
		status = http.StatusServiceUnavailable
	}
	viewerhttp.WriteRefusal(writer, status, minRetryAfter+rand.N(minRetryAfter), response.message)
}
