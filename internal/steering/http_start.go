package steering

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// maxStartBitrate lets a player get its second segment on its warm connection, while its buffer is too short for a cold one.
	maxStartBitrate = 3_000_000
	// From minColdStepUpRTT on, a player that steps up with one segment in its buffer can wait longer than that for its first playlist from an edge.
	minColdStepUpRTT = 60 * time.Millisecond
	// startFetchTimeout bounds the wait for a shield, after which the player is sent to its edge.
	startFetchTimeout = 500 * time.Millisecond
)

// startServer serves the tracks and the lowest renditions on the connection of a join, until the steering manifest moves the
// player to its edge. That saves a TCP and a TLS handshake before the first frame (journal/hls-join.md).
type startServer struct {
	server *server

	playlists hlsformat.Cache[viewerhttp.Text]
	// started holds the sessions that have had a segment, and steered those of Media3 that have had a steering manifest.
	started, steered recentSessions[struct{}]
	// An entry can be saved between a player's first playlists of a rendition and of a track, so each has its own start.
	renditionStarts, trackStarts recentSessions[playlistStart]
}

// playlistStart is what a session's first playlist has fixed. Section 6.2.1 of RFC 8216 does not let a reload change it.
type playlistStart struct {
	// tag is the EXT-X-START line.
	tag string
	// limitedSequence is the entry that a slow radio link must load within half of the first (journal/hls-deadlines.md), or 0.
	limitedSequence uint64
}

// fixStart returns the start of the session's playlists like playlist, which is at position if this is the first. It sets the Substitutes of playlist.
func (s *startServer) fixStart(ticket *auth.Ticket, player hlsformat.Player, playlist *hlsformat.MediaPlaylist, position, roundTrip time.Duration) playlistStart {
	start := playlistStart{tag: hlsformat.FormatPositionTag(playlist.GetLastEntry(), position)}
	if playlist.Track.TrackID != "" {
		start, _ = s.trackStarts.addSession(time.Now(), ticket.Session, start)
		return start
	}
	if first := findEntryAt(playlist.Entries, position+positionOffset); first != nil && roundTrip >= viewerhttp.MinRadioRTT && player.CanSubstitute(first.Container) && !player.IsPinned() {
		start.limitedSequence = first.Sequence + 1
	}
	start, _ = s.renditionStarts.addSession(time.Now(), ticket.Session, start)
	variantIndex := playlist.Track.RenditionIndex
	for _, entry := range playlist.Entries {
		maxIndex := presentation.ClampRenditionIndex(entry, variantIndex)
		if start.limitedSequence > 0 {
			maxIndex = min(maxIndex, countStartRenditions(entry.Renditions)-1)
		}
		if entry.Sequence+1 == start.limitedSequence { // hls.js starts above the lowest rendition if that is far under 500 kbit/s.
			maxIndex = 0
		}
		for entry.Sequence == start.limitedSequence && maxIndex > 0 && float64(entry.Renditions[maxIndex].Bitrate) > hlsformat.GetSlowLinkRate(entry)/2 {
			maxIndex--
		}
		playlist.Substitutes = append(playlist.Substitutes, uint8(hlsformat.ChooseSubstitute(entry, variantIndex, maxIndex)))
	}
	return start
}

func newStartServer(s *server) *startServer { return &startServer{server: s} }

// canStartViewer reports whether the timeline is current and the budget has room for another join that begins with entry.
func (s *startServer) canStartViewer(now time.Time, entry *media.Entry) bool {
	return !s.server.relay.GetStatus().IsStale(now) && s.server.startBudget.hasRoom(now, entry.Renditions[0].Length)
}

// canOfferPathway reports whether playlist should have the start pathway.
func (s *startServer) canOfferPathway(now time.Time, playlist *hlsformat.Multivariant) bool {
	if _, isConfigured := (*s.server.configuredPeers.Load())[playlist.Edges[0].ID]; !isConfigured || len(playlist.Recent) == 0 || !s.canStartViewer(now, playlist.Recent[len(playlist.Recent)-1]) {
		return false
	}
	// Only an edge lists more entries than the origin pushes.
	if len(presentation.SelectLive(playlist.Recent).Entries) == feed.WindowLength {
		return false
	}
	// Such a playlist names no initial pathway to a script player, which then would not start on this one.
	return !playlist.HasHEVCInMPEGTS()
}

// countStartRenditions leaves the top rendition to the edge, so that a viewer on a fast link arrives there at once, as placement expects.
func countStartRenditions(renditions []media.Rendition) int {
	count := 1
	for count < len(renditions)-1 && renditions[count].Bitrate <= maxStartBitrate {
		count++
	}
	return count
}

// countStartVariants returns how many variants of playlist have their playlists on steering. On a path of minColdStepUpRTT, that is all
// if lower renditions can replace the segments of the higher ones (journal/hls-join-floor.md).
func countStartVariants(playlist *hlsformat.Multivariant, player hlsformat.Player, roundTrip time.Duration) int {
	count, newest := countStartRenditions(playlist.Renditions), playlist.Recent[len(playlist.Recent)-1]
	if roundTrip < minColdStepUpRTT || !player.CanSubstitute(newest.Container) {
		return count
	}
	for maxIndex := count - 1; count < len(playlist.Renditions) && hlsformat.ChooseSubstitute(newest, count, maxIndex) <= maxIndex; {
		count++
	}
	return count
}

// openHLSTicket returns the ticket in the path of request. If that is invalid, it answers request and returns false.
func (s *server) openHLSTicket(writer http.ResponseWriter, request *http.Request) (auth.Ticket, bool) {
	ticket, err := hlsformat.OpenTicket(s.getKeys().ticketCipher, request.PathValue("ticket"), time.Now())
	if err != nil || len(ticket.Candidates) == 0 {
		http.Error(writer, "the ticket is invalid or has expired", http.StatusForbidden)
		return auth.Ticket{}, false
	}
	if denial := s.checkRights(time.Now(), ticket.Subject, &ticket.Limits, viewerhttp.GetRemoteAddress(request).Addr()); denial != 0 {
		viewerhttp.WriteForbidden(writer, denial)
		return auth.Ticket{}, false
	}
	viewerhttp.SetOwner(request, ticket.Subject)
	return ticket, true
}

// ServeHTTP redirects to the primary edge whatever it does not serve.
func (s *startServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	now := time.Now()
	ticket, isValid := s.server.openHLSTicket(writer, request)
	if !isValid {
		return
	}
	if s.mustLeaveByError(now, request, &ticket) {
		http.Error(writer, "the start pathway has ended; the other variants continue", http.StatusGone)
		return
	}
	if now.Sub(ticket.IssuedAt) < hlsformat.StartLifetime && s.server.maySendMedia(ticket.Channel, viewerhttp.GetRemoteAddress(request).Addr()) {
		if body := s.findBody(writer.Header(), request, &ticket); body != nil && s.server.startBudget.chargeFile(now, ticket.Session, request, len(body)) {
			s.sendMedia(writer, request, body)
			viewerhttp.ExpectRequest(request)
			s.recordStart(now, request, &ticket)
			return
		}
	}
	writer.Header().Del("Content-Encoding")
	writer.Header().Del("Content-Type")
	writer.Header().Set("Cache-Control", "no-store")
	if peer, isConfigured := (*s.server.configuredPeers.Load())[ticket.Candidates[0]]; isConfigured {
		http.Redirect(writer, request, "https://"+peer.HTTPSHost+request.URL.RequestURI(), http.StatusFound)
	} else {
		http.NotFound(writer, request)
	}
}

// findBody returns the requested file and sets its header fields, or returns nil.
func (s *startServer) findBody(header http.Header, request *http.Request, ticket *auth.Ticket) []byte {
	recent := s.server.listUnexpired(ticket.Channel)
	file, isValid := hlsformat.ParseFile(request.PathValue("rendition"), request.PathValue("file"))
	if !isValid || len(recent) == 0 || file.IsKeyframes() {
		return nil
	}
	if file.Playlist == hlsformat.LivePlaylist {
		file.ReadLanguage(request.URL.Query())
		return s.encodePlaylist(header, request, ticket, recent, file.Track)
	}
	entry := file.FindEntry(recent)
	if entry == nil || file.RenditionIndex >= countStartRenditions(entry.Renditions) {
		return nil
	}
	file.ReadVersion(request.URL)
	entry = file.SelectRevision(entry)
	location, isFound := file.Locate(entry)
	if !isFound || location.IsGap() || file.RenditionIndex > 0 && !s.server.startBudget.climbLimiter.AllowN(time.Now(), location.End-location.Start) {
		return nil
	}
	segment, err := s.getSegment(request.Context(), entry, location.SegmentIndex)
	if err != nil {
		return nil
	}
	location.SetHeaders(header)
	return segment[location.Start:location.End]
}

// encodePlaylist returns nil if it needs a segment that cannot be read.
func (s *startServer) encodePlaylist(header http.Header, request *http.Request, ticket *auth.Ticket, recent []*media.Entry, track presentation.Track) []byte {
	player, query := hlsformat.GetPlayer(ticket, request.Header), request.URL.Query()
	playlist := hlsformat.NewLivePlaylist(recent, track, player.GetProfile(query.Get("reload") == "blocking" || query.Has("_HLS_msn")))
	newest, version := playlist.GetLastEntry(), playlist.ComputeVersion()
	position, err := time.ParseDuration(query.Get(hlsformat.PositionParameter))
	if entry := findEntryAt(playlist.Entries, position); err != nil || entry == nil {
		position = s.chooseLivePosition(request, newest)
	} else if track.IsAudio() && viewerhttp.IsFromScript(request) {
		version.FirstEntry = entry
	}
	start := s.fixStart(ticket, player, &playlist, position, viewerhttp.GetMinRTT(request))
	version.Substitutes = string(playlist.Substitutes)
	// The timeout includes the wait for a concurrent request.
	ctx, cancel := context.WithTimeout(request.Context(), startFetchTimeout)
	defer cancel()
	text, err := s.playlists.GetValue(newest, version, func() (viewerhttp.Text, error) {
		playlist.DateRangeEntries = s.server.relay.GetWindow().ListDateRangeEntries(newest.Channel)
		if err := s.setInlineSegment(ctx, &playlist, version.FirstEntry); err != nil {
			return viewerhttp.Text{}, err
		}
		return viewerhttp.NewText(playlist.Render()[len(hlsplaylist.Header):]), nil
	})
	if err != nil {
		return nil
	}
	if player.IsApple() {
		start.tag = ""
	}
	hlsformat.SetPlaylistHeaders(header)
	return text.Encode(header, request, hlsplaylist.Header+start.tag)
}

func (s *startServer) getSegment(ctx context.Context, entry *media.Entry, segmentIndex int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, startFetchTimeout)
	defer cancel()
	return s.server.relay.GetSegment(ctx, entry, segmentIndex, feed.Live)
}

func (s *startServer) sendMedia(writer http.ResponseWriter, request *http.Request, body []byte) {
	if request.Method != http.MethodHead {
		s.server.counters.mediaBytes.Add(uint64(len(body)))
	}
	writeBody(writer, request, body)
}

// writeBody sends body, or the requested ranges of it.
func writeBody(writer http.ResponseWriter, request *http.Request, body []byte) {
	if viewerhttp.HasRange(request) {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
		return
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	// An error means that the viewer has disconnected.
	if request.ProtoMajor == 1 {
		_ = httpsconn.Write(writer, request, body)
	} else {
		_, _ = writer.Write(body)
	}
}

func (s *startServer) isStreamLate(playlist *hlsformat.Multivariant) bool {
	if len(playlist.Recent) == 0 {
		return false
	}
	newest := playlist.Recent[len(playlist.Recent)-1]
	return hlsformat.IsStreamLate(newest, time.Since(s.server.relay.GetSavedTime(newest)))
}
