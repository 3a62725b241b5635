package steering

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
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

	playlists hlsformat.Cache[viewerhttp.Text]
	heads     hlsformat.Cache[hlsformat.Head]
	started   recentSessions
}

func newStartServer(s *server) *startServer {
	return &startServer{server: s, budget: rate.NewLimiter(startByteRate, startByteRate), climbBudget: rate.NewLimiter(climbByteRate, climbByteRate)}
}

// canStartViewer reports whether the timeline is current and the budget has room for another join.
func (s *startServer) canStartViewer(now time.Time) bool {
	return !s.server.relay.GetStatus().IsStale(now) && s.budget.TokensAt(now) >= minBudgetFraction*startByteRate
}

// countRenditions returns how many renditions a join's start pathway should have on this node. In a surge, most joins get only the lowest.
func (s *startServer) countRenditions(now time.Time, channel string, primary wire.EdgeID) int {
	_, isConfigured := (*s.server.edgeHosts.Load())[primary]
	recent := s.server.relay.ListRecent(channel)
	if !isConfigured || len(recent) == 0 || !s.canStartViewer(now) {
		return 0
	}
	newest := recent[len(recent)-1]
	// After a change of pathway video.js forgets which variants it cannot decode, and HEVC in MPEG-TS then stops its picture.
	if newest.Container == media.ContainerMPEGTS && slices.ContainsFunc(newest.Renditions, func(rendition media.Rendition) bool {
		return strings.Contains(rendition.Codecs, "hvc1") || strings.Contains(rendition.Codecs, "hev1")
	}) {
		return 0
	}
	if count := countStartRenditions(newest); count > 1 && s.climbBudget.AllowN(now, int(float64(newest.Renditions[count-1].Bitrate)*startLifetime.Seconds()/8)) {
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
	if file.Playlist == hlsformat.LivePlaylist {
		return s.encodePlaylist(header, request, recent, file.Stream)
	}
	entry := file.FindEntry(recent)
	if entry == nil {
		return nil
	}
	location, isFound := file.Locate(entry)
	if !isFound || location.IsGap() {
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
func (s *startServer) encodePlaylist(header http.Header, request *http.Request, recent []*media.Entry, stream hlsformat.Stream) []byte {
	newest, window := recent[len(recent)-1], hlsformat.ClipLiveWindow(recent)
	version, query := hlsformat.PlaylistVersion{Stream: stream}, request.URL.Query()
	position, err := time.ParseDuration(query.Get(hlsformat.PositionParameter))
	if entry := findEntryAt(window, position); err != nil || entry == nil {
		position = s.chooseLivePosition(newest)
	} else if hasFirstEntry(stream, query.Has(hlsformat.HeadParameter)) {
		version.FirstEntry = entry
	}
	text, err := s.playlists.GetValue(newest, version, func() (viewerhttp.Text, error) {
		playlist := hlsformat.MediaPlaylist{Entries: window, Stream: stream, Kind: hlsformat.LivePlaylist}
		if err := s.setFirstEntry(request.Context(), &playlist, version.FirstEntry); err != nil {
			return viewerhttp.Text{}, err
		}
		return viewerhttp.NewText(playlist.Render()[len(hlsformat.PlaylistHeader):]), nil
	})
	if err != nil {
		return nil
	}
	startTag := hlsformat.FormatPositionTag(newest, position)
	if hlsformat.ClassifyPlayer(request.Header).IsApple {
		startTag = ""
	}
	hlsformat.SetPlaylistHeaders(header)
	return text.Encode(header, request, hlsformat.PlaylistHeader+startTag)
}

func (s *startServer) getSegment(ctx context.Context, entry *media.Entry, segmentIndex int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, startFetchTimeout)
	defer cancel()
	return s.server.relay.GetSegment(ctx, entry, segmentIndex, feed.Live)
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
