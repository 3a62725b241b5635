package steering

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/tlsbatch"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// startLifetime after a join, steering serves the start pathway. It covers a steering manifest that a lossy link delays.
	startLifetime = 12 * time.Second
	// startByteRate bounds the media of all start pathways, in bytes/s: 800 joins/s with three segments of 100 kB.
	startByteRate                          = 250_000_000
	minBudgetFraction, ampleBudgetFraction = 0.5, 0.95
	// maxStartBitrate lets a player climb on its warm connection, and meet the slow start of the edge's with a segment large enough to hide it.
	maxStartBitrate = 3_000_000
	// startFetchTimeout bounds the wait for a shield, after which the player is sent to its edge.
	startFetchTimeout = 500 * time.Millisecond
)

// startServer serves the lowest renditions on the connection of a join, until the steering manifest moves the
// player to its edge. That saves a TCP and a TLS handshake before the first frame (journal/hls-join.md).
type startServer struct {
	server *server
	budget *rate.Limiter

	mutex sync.Mutex
	// playlists is indexed by channel and rendition.
	playlists map[string]*[media.MaxRenditionCount]startPlaylist
	started   recentSessions
}

type startPlaylist struct {
	newest *media.Entry
	text   viewerhttp.Text
}

func newStartServer(s *server) *startServer {
	return &startServer{server: s, budget: rate.NewLimiter(startByteRate, startByteRate), playlists: map[string]*[media.MaxRenditionCount]startPlaylist{}}
}

// countRenditions returns how many renditions a join's start pathway should have on this node. A surge that
// uses up the budget first limits it to the lowest, and then to none. Half of the budget stays for players that have begun.
func (s *startServer) countRenditions(now time.Time, channel string, primary wire.EdgeID) int {
	_, isConfigured := (*s.server.edgeHosts.Load())[primary]
	recent, budgetFraction := s.server.relay.ListRecent(channel), s.budget.TokensAt(now)/startByteRate
	switch {
	case !isConfigured || len(recent) == 0 || s.server.relay.GetStatus().IsStale(now) || budgetFraction < minBudgetFraction:
		return 0
	case budgetFraction < ampleBudgetFraction:
		return 1
	default:
		return countStartRenditions(recent[len(recent)-1])
	}
}

// countStartRenditions leaves the top rendition to the edge, so that a viewer on a fast link arrives there at once, as placement expects.
func countStartRenditions(entry *media.Entry) int {
	count := 1
	for count < len(entry.Renditions)-1 && entry.Renditions[count].Bitrate <= maxStartBitrate {
		count++
	}
	return count
}

// ServeHTTP redirects to the primary edge whatever it cannot serve, which only a player that misses its steering manifest should meet.
func (s *startServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	now := time.Now()
	ticket, err := hlsformat.OpenTicket(s.server.getKeys().ticketCipher, request.PathValue("ticket"), now)
	if err != nil || len(ticket.Candidates) == 0 {
		http.Error(writer, "the ticket is invalid or has expired", http.StatusForbidden)
		return
	}
	viewerhttp.SetOwner(request, ticket.Subject)
	if now.Sub(ticket.IssuedAt) < startLifetime {
		if body := s.findBody(writer.Header(), request, &ticket); body != nil && s.budget.AllowN(now, len(body)) {
			writeBody(writer, request, body)
			s.recordStart(now, request, &ticket)
			return
		}
	}
	writer.Header().Del("Content-Encoding")
	writer.Header().Del("Content-Type")
	writer.Header().Set("Cache-Control", "no-store")
	if host, isConfigured := (*s.server.edgeHosts.Load())[ticket.Candidates[0]]; isConfigured {
		http.Redirect(writer, request, "https://"+host+request.URL.RequestURI(), http.StatusFound)
	} else {
		http.NotFound(writer, request)
	}
}

// findBody returns the requested file and sets its header fields, or returns nil.
func (s *startServer) findBody(header http.Header, request *http.Request, ticket *auth.Ticket) []byte {
	recent := s.server.relay.ListRecent(ticket.Channel)
	file, isValid := hlsformat.ParseFile(request.PathValue("rendition"), request.PathValue("file"))
	if !isValid || len(recent) == 0 || file.TrackID != "" || file.RenditionIndex >= countStartRenditions(recent[len(recent)-1]) {
		return nil
	}
	if newest := recent[len(recent)-1]; file.Playlist == hlsformat.LivePlaylist {
		hlsformat.SetPlaylistHeaders(header)
		prefix := hlsformat.PlaylistHeader + hlsformat.FormatLiveStartTag(newest, time.Since(s.server.relay.GetDueTime(newest)))
		return s.getPlaylist(recent, file.RenditionIndex).Encode(header, request, prefix)
	}
	entry := file.FindEntry(recent)
	if entry == nil {
		return nil
	}
	location, isFound := file.Locate(entry)
	if !isFound || location.IsGap() {
		return nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), startFetchTimeout)
	defer cancel()
	segment, err := s.server.relay.GetSegment(ctx, entry, location.SegmentIndex, feed.Live)
	if err != nil {
		return nil
	}
	location.SetHeaders(header)
	return segment[location.Start:location.End]
}

func (s *startServer) getPlaylist(recent []*media.Entry, renditionIndex int) viewerhttp.Text {
	newest := recent[len(recent)-1]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.playlists[newest.Channel] == nil {
		if len(s.playlists) >= feed.MaxChannelCount {
			clear(s.playlists)
		}
		s.playlists[newest.Channel] = new([media.MaxRenditionCount]startPlaylist)
	}
	cached := &s.playlists[newest.Channel][renditionIndex]
	if cached.newest != newest {
		playlist := hlsformat.MediaPlaylist{Entries: hlsformat.ClipLiveWindow(recent), Stream: hlsformat.Stream{RenditionIndex: renditionIndex}, Kind: hlsformat.LivePlaylist}
		*cached = startPlaylist{newest, viewerhttp.NewText(playlist.Render()[len(hlsformat.PlaylistHeader):])}
	}
	return cached.text
}

// writeBody sends body, or the requested ranges of it.
func writeBody(writer http.ResponseWriter, request *http.Request, body []byte) {
	if viewerhttp.HasRange(request) {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
		return
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_ = tlsbatch.Write(writer, request, body) // an error means that the viewer has disconnected
}
