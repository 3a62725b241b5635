//go:build linux

package hosts

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
	"github.com/bolero-sports/spillway/client/mobile"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// position is a replay from sequence, or from offset behind the live point. The zero value is live.
type position struct {
	sequence uint64
	offset   time.Duration
}

// output is a segment, an end, or a skip of the sequence numbers from first to last.
type output struct {
	first, last     uint64
	data, subtitles []byte
	skipReason      client.SkipReason
	// playTime is when the beginning of a segment plays. A playlist states none.
	playTime time.Time
}

// player is an application that uses one of the hosts.
type player interface {
	seekPosition(target position)
	selectSubtitles(language string)
	switchChannel(channel string)
	setSuspended(isSuspended bool)
	changeNetwork()
	readOutput(ctx context.Context) output
}

var playerOpeners = map[string]func(testing.TB, *cluster, *tokenBackend) player{"client": openStreamPlayer, "gateway": openGatewayPlayer, "mobile": openMobilePlayer}

func newOptions(c *cluster, tokens *tokenBackend, channel string) client.Options {
	return client.Options{
		Channel: channel, Regions: []client.Region{{Steering: c.steering}}, Subtitles: languages[0], Parts: true,
		Token: testutil.RequireValue(tokens.FetchToken()), RefreshToken: func(context.Context) (string, error) { return tokens.FetchToken() },
	}
}

type streamPlayer struct {
	t      testing.TB
	stream *client.Stream
}

func openStreamPlayer(t testing.TB, c *cluster, tokens *tokenBackend) player {
	return newStreamPlayer(t, newOptions(c, tokens, channels[0]))
}

func newStreamPlayer(t testing.TB, options client.Options) player {
	stream := testutil.RequireValue(client.OpenStream(t.Context(), options))
	t.Cleanup(stream.Close)
	return &streamPlayer{t, stream}
}

func (p *streamPlayer) seekPosition(target position) {
	if target.sequence != 0 {
		testutil.RequireSuccess(p.t, p.stream.SeekToSegment(target.sequence))
	} else {
		testutil.RequireSuccess(p.t, p.stream.Seek(target.offset))
	}
}

func (p *streamPlayer) selectSubtitles(language string) {
	testutil.RequireSuccess(p.t, p.stream.SelectTracks("", language))
}

func (p *streamPlayer) switchChannel(channel string) {
	testutil.RequireSuccess(p.t, p.stream.SwitchChannel(channel))
}

func (p *streamPlayer) setSuspended(isSuspended bool) {
	if isSuspended {
		p.stream.Suspend()
	} else {
		p.stream.Resume()
	}
}

func (p *streamPlayer) changeNetwork() { p.stream.NotifyNetworkChange() }

func (p *streamPlayer) readOutput(ctx context.Context) output {
	for {
		event, err := p.stream.ReadEvent(ctx)
		testutil.RequireSuccess(p.t, err)
		switch event := event.(type) {
		case client.Segment:
			result := output{first: event.Sequence, last: event.Sequence, data: event.Data, playTime: event.PlayAt.Add(-event.StartOffset)}
			for _, track := range event.Tracks {
				result.subtitles = append(result.subtitles, track.Data...)
			}
			return result
		case client.Skip:
			return output{first: event.First, last: event.Last, skipReason: event.Reason}
		case client.End:
			return output{first: event.Sequence, last: event.Sequence}
		}
	}
}

// loopbackHost is the gateway or the mobile API.
type loopbackHost struct {
	formatURL           func(target position, language string) string
	setForeground       func(isForeground bool) error
	changeNetwork, stop func()
}

func openGatewayPlayer(t testing.TB, c *cluster, tokens *tokenBackend) player {
	return newHLSPlayer(t, func(channel string) loopbackHost {
		server := testutil.RequireValue(gateway.Start(gateway.Options{Stream: newOptions(c, tokens, channel)}))
		return loopbackHost{
			formatURL: func(target position, language string) string {
				if target.sequence != 0 {
					return fmt.Sprintf("%s?subtitles=%s&sequence=%d", server.GetURL(), language, target.sequence)
				}
				return fmt.Sprintf("%s?subtitles=%s&replay=%s", server.GetURL(), language, target.offset)
			},
			setForeground: func(isForeground bool) error {
				if isForeground {
					return server.Resume()
				}
				server.Suspend()
				return nil
			},
			changeNetwork: server.NotifyNetworkChange, stop: server.Close,
		}
	})
}

func openMobilePlayer(t testing.TB, c *cluster, tokens *tokenBackend) player {
	return newHLSPlayer(t, func(channel string) loopbackHost {
		config := mobile.NewConfig(channel)
		config.AddRegion("", strings.Join(c.steering, ","))
		started := testutil.RequireValue(mobile.Start(config, tokens, nil))
		return loopbackHost{
			formatURL: func(target position, language string) string {
				if target.sequence != 0 {
					return started.GetSegmentURL(int64(target.sequence), "", language)
				}
				return started.GetURL(int64(target.offset.Seconds()), "", language)
			},
			setForeground: started.SetForeground, changeNetwork: started.NotifyNetworkChange, stop: started.Stop,
		}
	})
}

// hlsPlayer follows the playlists of a loopbackHost.
type hlsPlayer struct {
	t         testing.TB
	startHost func(channel string) loopbackHost
	host      loopbackHost
	target    position
	language  string
	// playlistURL is nil until the multivariant playlist of target is loaded.
	playlistURL, subtitlesURL *url.URL
	// nextIndex is a media sequence number of that playlist, and nextSequence one of the origin, or 0.
	nextIndex, nextSequence uint64
}

func newHLSPlayer(t testing.TB, startHost func(channel string) loopbackHost) *hlsPlayer {
	p := &hlsPlayer{t: t, startHost: startHost, host: startHost(channels[0]), language: languages[0]}
	t.Cleanup(func() { p.host.stop() })
	return p
}

func (p *hlsPlayer) seekPosition(target position) {
	p.target, p.playlistURL, p.nextIndex, p.nextSequence = target, nil, 0, 0
}

func (p *hlsPlayer) selectSubtitles(language string) {
	if p.language = language; p.target != (position{}) && p.nextSequence != 0 {
		p.target = position{sequence: p.nextSequence}
	}
	p.seekPosition(p.target)
}

func (p *hlsPlayer) switchChannel(channel string) {
	p.host.stop()
	p.host = p.startHost(channel)
	p.seekPosition(position{})
}

func (p *hlsPlayer) setSuspended(isSuspended bool) {
	testutil.RequireSuccess(p.t, p.host.setForeground(!isSuspended))
}

func (p *hlsPlayer) changeNetwork() { p.host.changeNetwork() }

// fetchFile returns nil for status 404, and repeats a request that has status 503.
func (p *hlsPlayer) fetchFile(ctx context.Context, base *url.URL, reference string) []byte {
	request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, testutil.RequireValue(base.Parse(reference)).String(), nil))
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	testutil.RequireSuccess(p.t, err)
	defer response.Body.Close()
	switch body := testutil.RequireValue(io.ReadAll(response.Body)); response.StatusCode {
	case http.StatusOK:
		return body
	case http.StatusServiceUnavailable:
		if response.Header.Get("Retry-After") == "" {
			p.t.Fatalf("GET %s: status 503 without Retry-After: %s", request.URL, body)
		}
		return p.fetchFile(ctx, base, reference)
	case http.StatusNotFound:
	default:
		p.t.Fatalf("GET %s: status %d: %s", request.URL, response.StatusCode, body)
	}
	return nil
}

// readOutput returns the zero value for an end that precedes every segment of a playback, because no playlist has its number.
func (p *hlsPlayer) readOutput(ctx context.Context) output {
	if p.playlistURL == nil {
		address := testutil.RequireValue(url.Parse(p.host.formatURL(p.target, p.language)))
		words := strings.Fields(string(p.fetchFile(ctx, address, "")))
		if len(words) == 0 {
			return output{}
		}
		_, reference, _ := strings.Cut(strings.Join(words, ""), `URI="`)
		reference, _, _ = strings.Cut(reference, `"`)
		p.subtitlesURL = testutil.RequireValue(address.Parse(reference))
		p.playlistURL = testutil.RequireValue(address.Parse(words[len(words)-1]))
	}
	for {
		playlist := p.fetchFile(ctx, p.playlistURL, fmt.Sprint("?_HLS_msn=", p.nextIndex))
		if playlist == nil {
			p.t.Fatalf("GET %s: status 404 for a listed playlist", p.playlistURL)
		}
		if result := p.findNextOutput(ctx, string(playlist)); result.first != 0 {
			p.nextSequence = result.last + 1
			return result
		}
	}
}

// findNextOutput returns the zero value if playlist has nothing new, or has slid on before its files were fetched.
func (p *hlsPlayer) findNextOutput(ctx context.Context, playlist string) output {
	var index uint64
	for line := range strings.FieldsSeq(playlist) {
		var result output
		_, _ = fmt.Sscanf(line, "#EXT-X-MEDIA-SEQUENCE:%d", &index)
		_, _ = fmt.Sscanf(line, "#EXT-X-SPILLWAY-SKIP:FIRST=%d,LAST=%d,REASON=%q", &result.first, &result.last, &result.skipReason)
		isSegment := path.Ext(line) == ".ts"
		if isSegment {
			testutil.RequireValue(fmt.Sscanf(line, "%d.ts", &result.first))
		}
		switch {
		case line == "#EXT-X-ENDLIST":
			return output{first: p.nextSequence, last: p.nextSequence}
		case result.first == 0, result.skipReason != "" && result.last < p.nextSequence:
		case index < p.nextIndex:
			index++
		case index > p.nextIndex && p.nextSequence != 0 && result.first > p.nextSequence:
			// The media sequence number marks the segments that have left the playlist.
			p.nextIndex = index
			return output{first: p.nextSequence, last: result.first - 1, skipReason: client.SkipSlowReader}
		case !isSegment:
			return result
		default:
			for name := range strings.FieldsSeq(string(p.fetchFile(ctx, p.subtitlesURL, ""))) {
				if path.Ext(name) == ".vtt" && strings.Contains(name, fmt.Sprintf("-%d-", result.first)) {
					result.subtitles = p.fetchFile(ctx, p.subtitlesURL, name)
				}
			}
			if result.last, result.data = result.first, p.fetchFile(ctx, p.playlistURL, line); result.data == nil || result.subtitles == nil {
				if current := string(p.fetchFile(ctx, p.playlistURL, "?_HLS_msn=0")); slices.Contains(strings.Fields(current), line) {
					p.t.Fatalf("%s has %d bytes and %d bytes of subtitles, but is still listed:\n%s", line, len(result.data), len(result.subtitles), current)
				}
				return output{}
			}
			p.nextIndex = index + 1
			return result
		}
	}
	return output{}
}
