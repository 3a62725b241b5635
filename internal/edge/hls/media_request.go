package hls

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// mediaRequest is a request of an admitted viewer for a playlist, segment or initialization section. That of the CDN has no session.
// Nothing may use it after its handler has returned.
type mediaRequest struct {
	*http.Request
	writer  http.ResponseWriter
	session *session
	ticket  *openedTicket
	file    hlsformat.File
	dash    dashFile
	player  hlsformat.Player
	// recent is the channel's newest entries on arrival, or after a wait. It is from view, or newer.
	recent []*media.Entry
	view   *channelView
	views  *channelViews
	// hasDelivery is set once the segment of delivery has been sent, and isAborted by a failed write.
	delivery               audience.Delivery
	hasDelivery, isAborted bool
	// wasHeld is set by holdLateReload.
	wasHeld bool
	// lacksSegment is set by fetchOrRedirect.
	lacksSegment bool
	// observed is for the session's player model.
	observed audience.Request
	response responseWriter
	timeout  wait.LazyTimeout
}

var mediaRequests = sync.Pool{New: func() any { return new(mediaRequest) }}

// release ends the waits of r, and lets another request use it unless a timer of one of them still can.
func (r *mediaRequest) release() {
	if !r.timeout.Stop() {
		*r = mediaRequest{}
		mediaRequests.Put(r)
	}
}

func (r *mediaRequest) getNewestEntry() *media.Entry { return r.recent[len(r.recent)-1] }

// isReplay reports whether the URL of r shows that it belongs to a replay. That of a segment does so only after a redirect.
func (r *mediaRequest) isReplay() bool {
	return r.file.Playlist == hlsformat.ReplayPlaylist || strings.Contains(r.URL.RawQuery, replaySegmentParameter)
}

// needsGrant reports whether r is a viewer's request for a rendition's segment.
func (r *mediaRequest) needsGrant() bool {
	return r.session != nil && r.file.IsRenditionSegment()
}

// beginSegment does nothing unless r is a viewer's request for a rendition's segment or its keyframe.
func (r *mediaRequest) beginSegment() error {
	if !r.needsGrant() && (r.session == nil || !r.file.IsKeyframes() || r.file.Playlist != "") {
		return nil
	}
	r.session.recordActivity(r.getNewestEntry().TargetDuration)
	return r.withholdBacklog()
}

// recordTrackRequest notes the request for a segment of a track. One of DASH has no number before resolveDASHSegment.
func (r *mediaRequest) recordTrackRequest() { r.recordTrackFile(new(r.file)) }

// recordTrackFile is recordTrackRequest for a copy of r.file that never changes.
func (r *mediaRequest) recordTrackFile(file *hlsformat.File) {
	if file.IsAudio() { // A player can take only the sound.
		r.session.recordActivity(r.getNewestEntry().TargetDuration)
	}
	if r.session.hasRequestedTrack.Store(true); file.IsAudio() && file.Number != 0 {
		r.session.requestedAudio.Store(file)
	}
}

// serveNewPath is serveMedia for a request that the mux has routed.
func (h *Handler) serveNewPath(writer http.ResponseWriter, request *http.Request) error {
	file, dash, isValid := parseRequestFile(request)
	if !isValid {
		closeAfterResponse(writer)
		return errNotFound
	}
	path := &mediaPath{file, dash}
	h.requests.addPath(request, *path)
	return h.serveMedia(writer, request, request.PathValue("ticket"), path)
}

func (h *Handler) serveMedia(writer http.ResponseWriter, request *http.Request, ticketText string, path *mediaPath) error {
	now, address := time.Now(), viewerhttp.GetRemoteAddress(request).Addr()
	// An open session ends too when its ticket's key is retired.
	ticket, err := h.authorizeTicket(ticketText, address, now)
	if err != nil {
		return err
	}
	r := mediaRequests.Get().(*mediaRequest)
	defer r.release()
	r.Request, r.writer, r.ticket, r.file, r.dash, r.player = request, writer, ticket, path.file, path.dash, hlsformat.GetPlayer(&ticket.Ticket, request.Header)
	file := &path.file
	mustStay := r.mustStay()
	shouldMove := !mustStay && (h.options.Edge.ShouldViewersMove() && r.player.IsPinned() || h.isLeftWithoutFeed(r, now) ||
		h.isListedElsewhere(r) || h.lacksRoomForAdopted(request, &ticket.Ticket))
	if shouldMove {
		if h.redirectRequest(r) {
			return nil
		}
		now = time.Now()
	}
	isReplay := r.isReplay()
	// A refusal would stop a player that no other edge can take.
	isStranded := shouldMove && h.isPlayingAndPinned(r, &ticket.Ticket)
	s, err := h.openSession(ticket, isReplay, mustStay || isStranded, now)
	if err != nil {
		return err
	}
	if s == nil {
		return h.redirectOrRefuse(r, &ticket.Ticket, !mustStay && !shouldMove)
	}
	r.session, r.views = s, s.views
	h.recordSessionRequest(s, address, now)
	if isReplay || file.Playlist != "" {
		s.isReplay.Store(isReplay)
		s.canRewind.Store(file.Playlist == hlsformat.RewindPlaylist)
	}
	if mustStay || isStranded {
		s.markImmovable()
	}
	if err := h.serveAdmitted(r, file); !errors.Is(err, errRedirected) {
		return err
	}
	return nil
}

// mustStay reports whether r is for a segment of Chromium's own player, which fails at one that is redirected to another host, and never reloads a playlist that has ended.
func (r *mediaRequest) mustStay() bool {
	return r.file.Playlist == "" && r.player == hlsformat.PlayerChromium
}

// serveAdmitted answers r, which has a session. file is a copy of r.file that never changes.
func (h *Handler) serveAdmitted(r *mediaRequest, file *hlsformat.File) error {
	s, request, writer := r.session, r.Request, r.writer
	s.beginResponse()
	defer s.endResponse(request)
	r.observed.CMCD = audience.ParseCMCD(request)
	h.bindConnection(request, s, &r.observed.CMCD)
	if err := h.updateView(r); err != nil {
		return err
	}
	s.followTargetDuration(r.getNewestEntry().TargetDuration)
	if err := r.beginSegment(); err != nil {
		return err
	}
	if h.options.Edge.ShouldViewersMove() {
		writer.Header().Set(HeaderMove, "1")
	}
	if h.needsExitNotice(r.player, r.getNewestEntry().TargetDuration) {
		return errLeaving
	}
	if loss, isKnown := s.getLoss(); isKnown {
		writer.Header()[HeaderLoss] = formatLoss(loss)
	}
	limiter := &s.trackLimiter
	if file.TrackID == "" {
		limiter = &s.metadataLimiter
		defer h.endObservation(r, h.beginObservation(r))
	} else if file.Playlist == "" && !file.IsInit {
		r.recordTrackFile(file)
	}
	return h.answerRequest(r, limiter)
}

var noLoss = []string{"0.000"}

// formatLoss returns the value of HeaderLoss.
func formatLoss(loss float64) []string {
	if loss == 0 {
		return noLoss
	}
	return []string{strconv.FormatFloat(loss, 'f', 3, 64)}
}

// answerRequest charges limiter for any file but a rendition's segment.
func (h *Handler) answerRequest(r *mediaRequest, limiter *rate.Limiter) error {
	ctx, now := &r.timeout, time.Now()
	ctx.Reset(r.Context(), now.Add(r.getMaxWait()))
	switch {
	case !r.needsGrant() && !limiter.AllowN(now, 1) && limiter.Wait(ctx) != nil:
		return errTooFast
	case r.dash != dashFile{}:
		return h.serveDASHFile(ctx, r)
	case r.file.Playlist != "":
		return h.servePlaylist(ctx, r)
	default:
		return h.serveFile(ctx, r)
	}
}

// bindConnection attributes the connection of request, with its path and its bytes, to s.
func (h *Handler) bindConnection(request *http.Request, s *session, data *audience.CMCD) {
	viewerhttp.SetOwner(request, s.ticket.Subject)
	h.options.Meter.SetPathObserver(request, s)
	viewerhttp.CountSentBytes(request, s.player.DescribeClient(request, data))
}

// openSession finds or admits the session of opened, or returns nil if the edge has no room. Any media request can be
// the first, because a player arrives at its backup edge in mid-stream. A leaving edge admits it only with mustStay.
func (h *Handler) openSession(opened *openedTicket, isReplay, mustStay bool, now time.Time) (*session, error) {
	if s := opened.session.Load(); s != nil && s.recordRequest(now) {
		return s, nil
	}
	ticket := &opened.Ticket
	if s := h.sessions.findSession(newSessionKey(ticket), now); s != nil {
		s.renewAdmission(ticket)
		opened.session.Store(s)
		return s, nil
	}
	h.waitForTimeline(ticket.Channel)
	h.AdmitInherited()
	if h.options.Edge.ShouldViewersMove() && !mustStay {
		return nil, errLeaving
	}
	if h.inquireVerdict(opened, now) {
		return nil, wire.DenialSessionLimit
	}
	recent, err := h.store.listRecent(ticket.Channel)
	if err != nil {
		return nil, err
	}
	newest := recent[len(recent)-1]
	created := h.newSession(ticket, newest)
	s := h.sessions.admitSession(newSessionKey(ticket), created, newest, isReplay, now)
	if s == created {
		h.options.Edge.RecordArrival()
	}
	return s, nil
}

// waitForTimeline waits on an edge that has just started, because hls.js never retries a refused audio playlist.
func (h *Handler) waitForTimeline(channel string) {
	for h.options.Edge.GetTime() < startupDuration && len(h.options.Timeline.ListRecent(channel)) == 0 {
		time.Sleep(startupDuration / 100)
	}
}
