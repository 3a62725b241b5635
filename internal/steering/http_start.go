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
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/transport/tlsbatch"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// startLifetime after a join, steering serves the start pathway. It covers a steering manifest that a lossy link delays.
	startLifetime = 12 * time.Second
	// startByteRate bounds the media of all start pathways, in bytes/s: 800 joins/s with three segments of 100 kB.
	startByteRate = 250_000_000
	// minBudgetFraction of a second's budget stays for players that have begun.
	minBudgetFraction = 0.5
	// climbByteRate is the part of startByteRate for the renditions above the lowest.
	climbByteRate = startByteRate / 2
	// maxStartBitrate lets a player climb on its warm connection, and meet the slow start of the edge's with a segment large enough to hide it.
	maxStartBitrate = 3_000_000
	// startFetchTimeout bounds the wait for a shield, after which the player is sent to its edge.
	startFetchTimeout = 500 * time.Millisecond
)

// startServer serves the tracks and the lowest renditions on the connection of a join, until the steering manifest moves the
// player to its edge. That saves a TCP and a TLS handshake before the first frame (journal/hls-join.md).
type startServer struct {
	server *server
	// budget is charged with each response, and climbBudget at the join with the most that it can cost.
	budget, climbBudget *rate.Limiter

	mutex sync.Mutex
	// playlists is keyed by channel.
	playlists map[string]startPlaylists
	started   recentSessions
}

type startPlaylists struct {
	newest *media.Entry
	texts  map[hlsformat.Stream]viewerhttp.Text
}

func newStartServer(s *server) *startServer {
	return &startServer{
		server: s, playlists: map[string]startPlaylists{},
		budget: rate.NewLimiter(startByteRate, startByteRate), climbBudget: rate.NewLimiter(climbByteRate, climbByteRate),
	}
}

// countRenditions returns how many renditions a join's start pathway should have on this node. In a surge, most joins get only the lowest.
func (s *startServer) countRenditions(now time.Time, channel string, primary wire.EdgeID) int {
	_, isConfigured := (*s.server.edgeHosts.Load())[primary]
	recent, budgetFraction := s.server.relay.ListRecent(channel), s.budget.TokensAt(now)/startByteRate
	if !isConfigured || len(recent) == 0 || s.server.relay.GetStatus().IsStale(now) || budgetFraction < minBudgetFraction {
		return 0
	}
	newest := recent[len(recent)-1]
	if count := countStartRenditions(newest); count > 1 && tcptuning.Knob("CLIMB", 1) == 1 && s.climbBudget.AllowN(now, int(float64(newest.Renditions[count-1].Bitrate)*startLifetime.Seconds()/8)) {
		return count
	}
	return 1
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
	if !isValid || len(recent) == 0 || file.RenditionIndex >= countStartRenditions(recent[len(recent)-1]) {
		return nil
	}
	if newest := recent[len(recent)-1]; file.Playlist == hlsformat.LivePlaylist {
		hlsformat.SetPlaylistHeaders(header)
		prefix := hlsformat.PlaylistHeader + hlsformat.FormatLiveStartTag(newest, time.Since(s.server.relay.GetDueTime(newest)))
		return s.getPlaylist(recent, file.Stream).Encode(header, request, prefix)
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

func (s *startServer) getPlaylist(recent []*media.Entry, stream hlsformat.Stream) viewerhttp.Text {
	newest := recent[len(recent)-1]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cached := s.playlists[newest.Channel]
	if cached.newest != newest || len(cached.texts) > newest.CountSegments() {
		if len(s.playlists) >= feed.MaxChannelCount {
			clear(s.playlists)
		}
		cached = startPlaylists{newest, map[hlsformat.Stream]viewerhttp.Text{}}
		s.playlists[newest.Channel] = cached
	}
	if _, isRendered := cached.texts[stream]; !isRendered {
		playlist := hlsformat.MediaPlaylist{Entries: hlsformat.ClipLiveWindow(recent), Stream: stream, Kind: hlsformat.LivePlaylist}
		cached.texts[stream] = viewerhttp.NewText(playlist.Render()[len(hlsformat.PlaylistHeader):])
	}
	return cached.texts[stream]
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
		_ = tlsbatch.Write(writer, request, body)
	} else {
		_, _ = writer.Write(body)
	}
}
