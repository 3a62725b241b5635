package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

const (
	multivariantName = localhls.MultivariantName
	// holdTimeout limits how long a playlist request waits for a segment. ExoPlayer's own timeout is 8 s.
	holdTimeout = 7 * time.Second
)

var contentTypes = map[string]string{
	".m3u8": "application/vnd.apple.mpegurl", ".ts": "video/mp2t", ".m4s": "video/mp4", ".mp4": "video/mp4", ".bin": "application/octet-stream",
	".vtt": "text/vtt", ".aac": "audio/aac", ".mp3": "audio/mpeg", ".ac3": "audio/ac3", ".ec3": "audio/eac3",
}

// httpError is a response other than a file.
type httpError struct {
	status     int
	message    string
	retryAfter time.Duration
	location   string
	denial     client.DenialError
}

var (
	errNotFound  = &httpError{status: http.StatusNotFound, message: "the gateway has no such file"}
	errSuspended = &httpError{status: http.StatusServiceUnavailable, message: "the gateway is suspended"}
	errClosed    = &httpError{status: http.StatusServiceUnavailable, message: "the gateway is closed"}
)

func (g *Gateway) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{secret}/"+multivariantName, g.newFileHandler(g.readMultivariant))
	mux.Handle("GET /{secret}/{playback}/{name}", g.newFileHandler(g.readPlaybackFile))
	return httpcall.AllowCrossOrigin(mux) // A player in a web view has another origin.
}

// newFileHandler checks the secret, calls readFile with the mutex held, and sends its result.
func (g *Gateway) newFileHandler(readFile func(*http.Request) ([]byte, *httpError)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.PathValue("secret")), []byte(g.secret)) != 1 {
			http.NotFound(writer, request)
			return
		}
		connlimit.SetOwner(request.Context(), "player")
		ctx, cancel := context.WithTimeout(request.Context(), holdTimeout)
		defer cancel()
		defer g.finishRequest()
		g.mutex.Lock()
		g.requestCount++
		body, failure := []byte(nil), g.refusal
		if failure == nil {
			body, failure = readFile(request.WithContext(ctx))
		}
		g.mutex.Unlock()
		if failure == nil {
			writer.Header().Set("Content-Type", contentTypes[path.Ext(request.URL.Path)])
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
			return
		}
		if failure.location != "" {
			writer.Header().Set("Location", failure.location)
		}
		if failure.denial != 0 {
			writer.Header().Set(wire.DenialHeader, failure.denial.GetCode())
		}
		if failure.retryAfter > 0 {
			writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(failure.retryAfter.Seconds()))))
		}
		http.Error(writer, failure.message, failure.status)
	})
}

// finishRequest starts the idle timeout after the player's last request.
func (g *Gateway) finishRequest() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.requestCount--; g.requestCount == 0 && g.playback != nil && g.playback.stream != nil {
		g.playback.idleTimer.Reset(g.playback.getIdleTimeout())
	}
}

func (g *Gateway) readMultivariant(request *http.Request) ([]byte, *httpError) {
	selected, err := g.parseSelection(request.URL.Query())
	if err != nil {
		return nil, &httpError{status: http.StatusBadRequest, message: err.Error()}
	}
	overflowURL := request.URL.Query().Get("overflow")
	if overflowURL != "" && !strings.HasPrefix(strings.ToLower(overflowURL), "https://") {
		return nil, &httpError{status: http.StatusBadRequest, message: "overflow must be the channel's HLS URL, which begins with https://"}
	}
	selected.player = hlsformat.ClassifyPlayer(request.Header)
	p := g.selectPlayback(selected)
	p.keepStreaming()
	mustOverflow := func() bool {
		return overflowURL != "" && p.retryAfter.Delay > 0 && p.retryAfter.Cause == nil && !p.retryAfter.IsChannelUnknown
	}
	g.waitUntil(request.Context(), p, func() bool {
		return p.getEntryCount() > 0 && p.retryAfter.Cause == nil || mustOverflow()
	})
	if mustOverflow() {
		p.failPlayback(errReplaced)
		return nil, &httpError{status: http.StatusFound, message: "no edge has room", location: overflowURL}
	}
	if failure := p.getFailure(localhls.MediaPlaylistName); failure != nil {
		return nil, failure
	}
	return p.window.RenderMultivariant(strconv.Itoa(p.number) + "/"), nil
}

// parseSelection ignores unknown parameters, because players add their own.
func (g *Gateway) parseSelection(query url.Values) (selected selection, err error) {
	selected.maxBitrate = g.options.Stream.MaxBitrate
	selected.audio, selected.subtitles = cmp.Or(query.Get("audio"), g.options.Stream.Audio), cmp.Or(query.Get("subtitles"), g.options.Stream.Subtitles)
	if text := query.Get("replay"); query.Has("sequence") {
		if selected.StartSequence, err = strconv.ParseUint(query.Get("sequence"), 10, 63); err != nil || selected.StartSequence == 0 || text != "" {
			return selected, fmt.Errorf("sequence must be a positive integer, without the parameter replay, got %q and %q", query.Get("sequence"), text)
		}
	} else if text == "" {
		selected.StartSequence, selected.ReplayOffset, selected.StartTime = g.options.Stream.StartSequence, g.options.Stream.ReplayOffset, g.options.Stream.StartTime
	} else if startTime, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(text, " ", "+"))); err == nil {
		selected.StartTime = startTime.UTC()
	} else if !strings.EqualFold(text, "live") {
		if selected.ReplayOffset, err = units.ParseDuration(text); err != nil || selected.ReplayOffset < 0 {
			return selected, fmt.Errorf("replay must be live, a duration such as 10m or a time such as 2027-01-07T20:31:00Z, got %q", text)
		}
	}
	if text := query.Get("max_bitrate"); text != "" {
		bitrate, err := units.ParseRate(text)
		if err != nil {
			return selected, fmt.Errorf("max_bitrate: %w", err)
		}
		selected.maxBitrate = int64(bitrate)
	}
	return selected, nil
}

func (g *Gateway) readPlaybackFile(request *http.Request) ([]byte, *httpError) {
	p, name := g.playback, request.PathValue("name")
	if p == nil || request.PathValue("playback") != strconv.Itoa(p.number) {
		return nil, &httpError{status: http.StatusGone, message: errReplaced.Error()}
	}
	p.keepStreaming()
	if path.Ext(name) == path.Ext(multivariantName) {
		return p.readPlaylist(request, name)
	}
	data, playlistName, nextIndex := p.window.FindFile(name)
	if data == nil {
		return nil, errNotFound
	}
	p.fetchedCounts[playlistName] = max(p.fetchedCounts[playlistName], nextIndex)
	if nextIndex > 0 && !strings.HasPrefix(playlistName, string(client.TrackSubtitles)) {
		p.fetchedEntryCount = max(p.fetchedEntryCount, p.window.CountEntriesThrough(playlistName, nextIndex-1))
	}
	p.changed.Broadcast()
	if p.player.IsBrowser() && path.Ext(name) == ".vtt" {
		data = adjustTimestampMap(data)
	}
	return data, nil
}

// readPlaylist holds a reload of video or audio that would bring the player nothing new, also if it is not a
// blocking reload. Otherwise the player's reload interval would come out of its margin for a failover.
func (p *playback) readPlaylist(request *http.Request, name string) ([]byte, *httpError) {
	expectedIndex, err := strconv.ParseUint(request.URL.Query().Get("_HLS_msn"), 10, 64)
	if err != nil && !strings.HasPrefix(name, string(client.TrackSubtitles)) {
		expectedIndex = p.fetchedCounts[name]
	}
	if p.player.IsPinned() && name == localhls.MediaPlaylistName {
		// After a shorter first playlist, Chromium omits the first segment and repeats others.
		expectedIndex = max(expectedIndex, maxUnfetchedCount-1)
	}
	p.gateway.waitUntil(request.Context(), p, func() bool {
		nextIndex := p.window.GetNextIndex(name)
		return nextIndex == 0 || nextIndex > expectedIndex && !p.isStale && p.retryAfter.Cause == nil
	})
	if failure := p.getFailure(name); failure != nil {
		return nil, failure
	}
	playlist := p.window.BuildPlaylist(name)
	if playlist == nil {
		return nil, errNotFound
	}
	playlist.OmitsDates = playlist.OmitsDates || p.player == hlsformat.PlayerChromium
	if name == localhls.MediaPlaylistName {
		playlist.HeadTags += p.formatEarlierDateRanges()
	}
	return playlist.Render(), nil
}

// getFailure returns why the playback does not have the playlist with name, or nil.
func (p *playback) getFailure(name string) *httpError {
	switch {
	case errors.Is(p.err, errFormatChanged) && p.IsReplay() && p.getEntryCount() > 0 && !p.hasFinalReload[name]:
		// A replay is read ahead of the player, which first gets all that precedes the change. libavformat
		// requests each file one segment early, and discards that response if the next reload fails.
		p.hasFinalReload[name] = !p.hasUnfetchedFiles(name)
		return nil
	case auth.IsDenial(p.err):
		denial, _ := errors.AsType[client.DenialError](p.err)
		return &httpError{status: http.StatusForbidden, message: p.err.Error(), denial: denial}
	case errors.Is(p.err, client.ErrOutsideWindow), errors.Is(p.err, errReplaced), errors.Is(p.err, errFormatChanged):
		return &httpError{status: http.StatusGone, message: p.err.Error()}
	case p.err != nil:
		return &httpError{status: http.StatusBadGateway, message: p.err.Error()}
	case p.retryAfter.Cause != nil:
		return &httpError{status: http.StatusForbidden, message: p.retryAfter.Cause.Error()}
	case p.getEntryCount() > 0:
		return nil
	case p.window.HasEnded():
		return &httpError{status: http.StatusNotFound, message: "the channel has ended; the parameter replay plays its recording"}
	case p.retryAfter.Delay > 0:
		return &httpError{status: http.StatusServiceUnavailable, message: "no edge has room, or the channel has not started", retryAfter: p.retryAfter.Delay}
	default:
		return &httpError{status: http.StatusServiceUnavailable, message: "no segment has arrived yet", retryAfter: time.Second}
	}
}
