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
	startByteRate = 250_000_000
	// startFetchTimeout bounds the wait for a shield, after which the player is sent to its edge.
	startFetchTimeout = 500 * time.Millisecond
)

// startServer serves the lowest rendition on the connection of a join, until the steering manifest moves the
// player to its edge. That saves a TCP and a TLS handshake before the first frame (journal/hls-join.md).
type startServer struct {
	server *server
	budget *rate.Limiter

	mutex sync.Mutex
	// playlists holds one playlist per channel.
	playlists map[string]startPlaylist
	started   recentSessions
}

type startPlaylist struct {
	newest *media.Entry
	text   viewerhttp.Text
}

func newStartServer(s *server) *startServer {
	return &startServer{server: s, budget: rate.NewLimiter(startByteRate, startByteRate), playlists: map[string]startPlaylist{}}
}

// canServeJoin reports whether a join should get the start pathway. Half of the budget stays for players that already have it.
func (s *startServer) canServeJoin(now time.Time, channel string, primary wire.EdgeID) bool {
	_, isConfigured := (*s.server.edgeHosts.Load())[primary]
	return isConfigured && s.budget.TokensAt(now) > startByteRate/2 && !s.server.relay.GetStatus().IsStale(now) && len(s.server.relay.ListRecent(channel)) > 0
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
	if request.PathValue("rendition") == "0" && now.Sub(ticket.IssuedAt) < startLifetime {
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

// findBody returns the requested file of the lowest rendition and sets its header fields, or returns nil.
func (s *startServer) findBody(header http.Header, request *http.Request, ticket *auth.Ticket) []byte {
	recent, fileName := s.server.relay.ListRecent(ticket.Channel), request.PathValue("file")
	if len(recent) > 0 && hlsformat.PlaylistKind(fileName) == hlsformat.LivePlaylist {
		hlsformat.SetPlaylistHeaders(header)
		return s.getPlaylist(recent).Encode(header, request, "")
	}
	number, isInit, isValid := hlsformat.ParseFileNumber(fileName)
	var entry *media.Entry
	if isInit {
		entry = hlsformat.FindInitEntry(recent, 0, number)
	} else if found := feed.ClipEntries(recent, number, 1); len(found) > 0 && found[0].Sequence == number {
		entry = found[0]
	}
	if !isValid || entry == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), startFetchTimeout)
	defer cancel()
	segment, err := s.server.relay.GetSegment(ctx, entry, 0, feed.Live)
	if err != nil {
		return nil
	}
	hlsformat.SetSegmentHeaders(header, entry.Container)
	if isInit {
		return segment[:entry.Renditions[0].InitLength]
	}
	return segment[entry.Renditions[0].InitLength:]
}

func (s *startServer) getPlaylist(recent []*media.Entry) viewerhttp.Text {
	newest := recent[len(recent)-1]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.playlists[newest.Channel].newest != newest {
		if len(s.playlists) > feed.MaxChannelCount {
			clear(s.playlists)
		}
		playlist := hlsformat.MediaPlaylist{Entries: hlsformat.ClipLiveWindow(recent), Kind: hlsformat.LivePlaylist}
		s.playlists[newest.Channel] = startPlaylist{newest, viewerhttp.NewText(playlist.Render())}
	}
	return s.playlists[newest.Channel].text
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
