package gateway

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/media3test"
)

// scriptedStream delivers the events that a test sends, or an error.
type scriptedStream struct {
	options               client.Options
	events                chan any
	isClosed, isSuspended atomic.Bool
}

func (s *scriptedStream) ReadEvent(ctx context.Context) (client.Event, error) {
	select {
	case value := <-s.events:
		event, _ := value.(client.Event)
		err, _ := value.(error)
		return event, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (*scriptedStream) NotifyNetworkChange() {}
func (s *scriptedStream) Suspend()           { s.isSuspended.Store(true) }
func (s *scriptedStream) Resume()            { s.isSuspended.Store(false) }
func (s *scriptedStream) Close()             { s.isClosed.Store(true) }

type fixture struct {
	*Gateway
	t *testing.T
	// scripts holds the first events of each stream that the gateway will open.
	scripts chan []any
	streams chan *scriptedStream
}

func startFixture(t *testing.T, options client.Options, scripts ...[]any) *fixture {
	t.Parallel()
	f := &fixture{t: t, scripts: make(chan []any, len(scripts)), streams: make(chan *scriptedStream, len(scripts))}
	for _, script := range scripts {
		f.scripts <- script
	}
	options.Channel = "final"
	f.Gateway = testutil.RequireValue(startGateway(Options{Stream: options}, func(_ context.Context, options client.Options) (eventStream, error) {
		stream := &scriptedStream{options: options, events: make(chan any, 100)}
		for _, event := range <-f.scripts {
			stream.events <- event
		}
		f.streams <- stream
		return stream, nil
	}))
	t.Cleanup(f.Close)
	return f
}

func newSegment(sequence uint64) client.Segment {
	return client.Segment{Sequence: sequence, Data: fmt.Append(nil, "media ", sequence), Container: client.ContainerMPEGTS, Bitrate: 1e6, Duration: 2 * time.Second}
}

func (f *fixture) fetchFile(name string) (*http.Response, string) {
	request := testutil.RequireValue(http.NewRequest(http.MethodGet, strings.TrimSuffix(f.GetURL(), multivariantName)+name, nil))
	request.Close = true
	response := testutil.RequireValue(http.DefaultClient.Do(request))
	defer response.Body.Close()
	body := string(testutil.RequireValue(io.ReadAll(response.Body)))
	if strings.Contains(body, "#EXT-X-STREAM-INF") {
		if err := media3test.CheckMultivariant(body); err != nil {
			f.t.Errorf("GET %s: %v", name, err)
		}
	}
	return response, body
}

func (f *fixture) expectFile(name string, expectedStatus int, expectedText string) {
	f.t.Helper()
	if response, body := f.fetchFile(name); response.StatusCode != expectedStatus || !strings.Contains(body, expectedText) {
		f.t.Errorf("GET %s: status %d and\n%s\nexpected %d and\n%s", name, response.StatusCode, body, expectedStatus, expectedText)
	}
}

func TestRefusedPlayerIsRedirectedToTheOverflowURL(t *testing.T) {
	const target = "https://localhost/hls/token/final/index.m3u8?replay=1m"
	f := startFixture(t, client.Options{}, []any{client.RetryAfter{Delay: time.Second}}, []any{newSegment(7)})
	request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetURL()+"?overflow="+url.QueryEscape(target), nil))
	request.Close = true
	response := testutil.RequireValue(http.DefaultTransport.RoundTrip(request)) // It follows no redirect.
	defer response.Body.Close()
	if location := response.Header.Get("Location"); response.StatusCode != http.StatusFound || location != target {
		t.Errorf("status %d with location %q, expected 302 with %q", response.StatusCode, location, target)
	}
	testutil.WaitUntil(t, "the refused stream is closed", (<-f.streams).isClosed.Load)
	f.expectFile("index.m3u8?overflow="+url.QueryEscape(target), http.StatusOK, "\n1/media.m3u8\n")
	f.expectFile("index.m3u8?overflow=index.m3u8", http.StatusBadRequest, "https://")
}

func TestPlayerWaitsForAChannelDespiteAnOverflowURL(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{client.RetryAfter{Delay: time.Second, IsChannelUnknown: true}})
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, f.GetURL()+"?overflow=https://localhost/index.m3u8", nil))
	if response, err := http.DefaultTransport.RoundTrip(request); err == nil {
		defer response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("got status %d, expected the gateway to hold the request", response.StatusCode)
		}
	}
}

func TestPlaylistMarksSkipsRenditionChangesAndTheEnd(t *testing.T) {
	first, second := newSegment(7), newSegment(20)
	first.Container, first.InitLength = client.ContainerFMP4, 2
	second.Container, second.InitLength = client.ContainerFMP4, 3
	f := startFixture(t, client.Options{}, []any{first, client.Skip{First: 8, Last: 19, Reason: client.SkipLate}, second, client.End{Sequence: 21}})
	f.expectFile("index.m3u8", http.StatusOK, "\n0/media.m3u8\n")
	f.expectFile("0/media.m3u8?_HLS_msn=2", http.StatusOK, `#EXT-X-MAP:URI="init-7.mp4"
#EXTINF:2.000,
7.m4s
#EXT-X-SPILLWAY-SKIP:FIRST=8,LAST=19,REASON="late"
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="init-20.mp4"
#EXTINF:2.000,
20.m4s
#EXT-X-ENDLIST
`)
	_, initSection := f.fetchFile("0/init-20.mp4")
	if _, body := f.fetchFile("0/20.m4s"); initSection != "med" || body != "ia 20" {
		t.Errorf("the files hold %q and %q, expected the segment %q split after 3 bytes", initSection, body, second.Data)
	}
	testutil.WaitUntil(t, "the ended stream is closed", (<-f.streams).isClosed.Load)
}

func TestOnlyTheSecretAddressOnLoopbackWorks(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegment(1)})
	f.expectFile("index.m3u8", http.StatusOK, "")
	for _, name := range []string{"../index.m3u8", "../other/index.m3u8", "../other/0/1.ts", "../" + f.secret[1:] + "/0/media.m3u8"} {
		f.expectFile(name, http.StatusNotFound, "")
	}
	if _, err := Start(Options{Stream: client.Options{Channel: "final"}, Address: netip.MustParseAddrPort("0.0.0.0:0")}); err == nil {
		t.Error("the gateway listens on a wildcard address")
	}
}

func TestFailuresReachThePlayer(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{client.ErrExpiredToken}, []any{client.RetryAfter{Delay: 2500 * time.Millisecond}})
	f.expectFile("index.m3u8?replay=soon", http.StatusBadRequest, `got "soon"`)
	f.expectFile("index.m3u8", http.StatusForbidden, "expired")
	if response, _ := f.fetchFile("index.m3u8"); response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") != "3" {
		t.Errorf("a refusal has status %d and the headers %v, expected 503 and Retry-After 3", response.StatusCode, response.Header)
	}
	f.expectFile("0/media.m3u8", http.StatusGone, "replaced")
}

func TestDenialReachesThePlayerWithItsReason(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{client.ErrRevoked})
	if response, _ := f.fetchFile("index.m3u8"); response.StatusCode != http.StatusForbidden || response.Header.Get("Spillway-Denial") != "revoked" {
		t.Errorf("got status %d and the headers %v, expected 403 and the denial revoked", response.StatusCode, response.Header)
	}
}

func TestReplayWaitsForThePlayerAndResumesAtItsPosition(t *testing.T) {
	var script []any
	for sequence := range uint64(10) {
		segment := newSegment(sequence + 1)
		segment.ProgramTime = time.Unix(2*int64(sequence+1), 0)
		script = append(script, segment)
	}
	var tokenCount atomic.Int32
	f := startFixture(t, client.Options{RefreshToken: func(context.Context) (string, error) {
		return fmt.Sprint("token ", tokenCount.Add(1)), nil
	}}, script, script[1:])
	f.expectFile("index.m3u8?replay=10m&max_bitrate=2+Mbps", http.StatusOK, "")
	first := <-f.streams
	if options := first.options; options.ReplayOffset != 10*time.Minute || options.MaxBitrate != 2e6 || options.Token != "token 1" {
		t.Errorf("the stream has the options %+v", options)
	}
	f.expectFile("0/media.m3u8?_HLS_msn=2", http.StatusOK, "3.ts")
	f.expectFile("0/4.ts", http.StatusNotFound, "")
	f.expectFile("0/1.ts", http.StatusOK, "media 1")
	f.expectFile("0/media.m3u8?_HLS_msn=3", http.StatusOK, "4.ts")
	testutil.RequireValue(first.options.RefreshToken(t.Context()))

	f.Suspend()
	testutil.RequireSuccess(t, f.Resume())
	if !first.isSuspended.Load() {
		t.Error("the stream runs before the player's first request after the background")
	}
	f.expectFile("0/4.ts", http.StatusOK, "media 4")
	f.expectFile("0/media.m3u8", http.StatusOK, "\n4.ts\n#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:10.000Z\n#EXTINF:2.000,\n5.ts\n")
	if first.isSuspended.Load() {
		t.Error("the player's request did not resume the stream")
	}
	f.expectFile("index.m3u8?sequence=0", http.StatusBadRequest, `got "0"`)
	f.expectFile("index.m3u8?sequence=2", http.StatusOK, "")
	if options := (<-f.streams).options; options.ReplayOffset != 0 || options.StartSequence != 2 || options.Token != "token 2" {
		t.Errorf("the second stream has the options %+v, expected the newest token and sequence number 2", options)
	}
	testutil.WaitUntil(t, "the replaced stream is closed", first.isClosed.Load)
}

func TestSuspendedGatewayKeepsItsPortAndReplacesAReclaimedListener(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegment(1)})
	f.Suspend()
	f.expectFile("index.m3u8", http.StatusServiceUnavailable, "suspended")
	// The other tests bind and dial 127.0.0.1, so none can take this port while it is free.
	reclaimed := testutil.RequireValue(Start(Options{Stream: client.Options{Channel: "final"}, Address: netip.MustParseAddrPort("127.0.0.2:0")}))
	t.Cleanup(reclaimed.Close)
	f.Gateway = reclaimed
	f.expectFile("0/1.ts", http.StatusGone, "")
	f.Suspend()
	testutil.RequireSuccess(t, f.server.Close())
	other := testutil.RequireValue(net.Listen("tcp", f.options.Address.String()))
	if f.Resume() == nil {
		t.Error("Resume succeeded while another listener has the port")
	}
	testutil.RequireSuccess(t, other.Close())
	testutil.RequireSuccess(t, f.Resume())
	f.expectFile("0/1.ts", http.StatusGone, "")
}

func TestLivePlaylistSlidesAndMarksTheTimeInTheBackground(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegment(1)})
	f.expectFile("index.m3u8", http.StatusOK, "")
	f.Suspend()
	testutil.RequireSuccess(t, f.Resume())
	stream := <-f.streams
	for _, event := range []any{client.Skip{First: 2, Last: 49, Reason: client.SkipMissed}, newSegment(50), newSegment(51), newSegment(52), newSegment(53)} {
		stream.events <- event
	}
	f.expectFile("0/media.m3u8?_HLS_msn=4", http.StatusOK,
		"#EXT-X-MEDIA-SEQUENCE:1\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n#EXT-X-SPILLWAY-SKIP:FIRST=2,LAST=49,REASON=\"missed\"\n#EXTINF:2.000,\n50.ts\n")
	f.expectFile("0/1.ts", http.StatusOK, "media 1")
}

func TestSegmentOfAWaitingPlayerIsListedAtItsPlayTime(t *testing.T) {
	for name, stall := range map[string]time.Duration{"start": 0, "stall": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, client.Options{}, nil)
			script, segment := <-f.scripts, newSegment(2)
			if segment.Stall, segment.PlayAt = stall, time.Now().Add(300*time.Millisecond); stall > 0 {
				script = append(script, newSegment(1))
			}
			f.scripts <- append(script, segment)
			f.expectFile("index.m3u8", http.StatusOK, "")
			f.expectFile(fmt.Sprint("0/media.m3u8?_HLS_msn=", len(script)), http.StatusOK, "2.ts")
			if lead := time.Until(segment.PlayAt); lead > 0 {
				t.Errorf("the segment was listed %s before its play time", lead)
			}
		})
	}
}

func TestListingAfterAStallWaitsForLessThanThePromisedRecovery(t *testing.T) {
	f := startFixture(t, client.Options{}, nil)
	script, segment := <-f.scripts, newSegment(2)
	segment.Stall, segment.PlayAt = time.Second, time.Now().Add(5*time.Second)
	f.scripts <- append(script, newSegment(1), segment)
	f.expectFile("index.m3u8", http.StatusOK, "")
	f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusOK, "2.ts")
	if time.Now().After(segment.PlayAt) {
		t.Error("the segment was listed after 5 s")
	}
}

func TestSelectedTracksAndCuesReachThePlayer(t *testing.T) {
	first, second := newSegment(1), newSegment(2)
	first.Program = client.Program{Tags: []string{"#EXT-X-CUE-OUT:30"}, Tracks: []client.Track{
		{Kind: client.TrackSubtitles, Name: "English", Language: "en"},
		{Kind: client.TrackSubtitles, Name: `Espa"nol`, Language: "es", IsSelected: true, Container: client.ContainerWebVTT, Data: []byte("WEBVTT\n\ngol"), Files: []client.File{{Length: 11, Duration: first.Duration}}},
	}}
	second.Tracks = []client.Track{{Kind: client.TrackSubtitles, Name: `Espa"nol`, Language: "es", IsSelected: true, Container: client.ContainerWebVTT, Files: []client.File{{Duration: second.Duration}}}}
	name := fmt.Sprintf("subtitles-%08x", crc32.ChecksumIEEE([]byte(`Espa"nol`)))
	f := startFixture(t, client.Options{Audio: "en"}, []any{first, second})
	f.expectFile("index.m3u8?subtitles=es", http.StatusOK, `NAME="Espa'nol",LANGUAGE="es",DEFAULT=YES,AUTOSELECT=YES,URI="0/`+name+`.m3u8"`)
	if options := (<-f.streams).options; options.Audio != "en" || options.Subtitles != "es" {
		t.Errorf("the stream has the audio %q and the subtitles %q, expected en and es", options.Audio, options.Subtitles)
	}
	f.expectFile("0/media.m3u8", http.StatusOK, "#EXT-X-CUE-OUT:30\n#EXTINF:2.000,\n1.ts\n")
	f.expectFile("0/"+name+".m3u8?_HLS_msn=1", http.StatusOK, "-1-0.vtt\n#EXT-X-SPILLWAY-FILLER\n#EXTINF:2.000,\n"+name+"-2-0.vtt\n")
	f.expectFile("0/"+name+"-1-0.vtt", http.StatusOK, "gol")
	f.expectFile("0/"+name+"-2-0.vtt", http.StatusOK, "WEBVTT")
}

func TestAudioPlaylistContinuesAfterAClearLead(t *testing.T) {
	const tag = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.test/1",IV=0x09`
	lead, encrypted := newSegment(1), newSegment(2)
	audio := client.Track{Kind: client.TrackAudio, IsSelected: true, Container: client.ContainerMPEGTS, Data: []byte("sound")}
	lead.Tracks, encrypted.Tracks, encrypted.IsEncrypted, encrypted.Keys = []client.Track{audio}, []client.Track{audio}, true, []client.Key{{Tag: tag}}
	lead.Tracks[0].Files = []client.File{{Length: 5, Duration: 2 * time.Second}}
	encrypted.Tracks[0].Files = []client.File{{Length: 2, Duration: time.Second}, {Offset: 2, Length: 3, Duration: time.Second, Keys: encrypted.Keys}}
	f := startFixture(t, client.Options{}, []any{lead, encrypted})
	f.expectFile("index.m3u8", http.StatusOK, `URI="0/audio-00000000.m3u8"`)
	f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusOK, "1.ts\n"+tag+"\n#EXTINF:2.000,\n2.ts\n")
	f.expectFile("0/audio-00000000.m3u8?_HLS_msn=2", http.StatusOK, "-2-0.ts\n"+tag+"\n#EXTINF:1.000,\naudio-00000000-2-1.ts\n")
	if _, body := f.fetchFile("0/audio-00000000-2-1.ts"); body != "und" {
		t.Errorf("the second file holds %q, expected the last 3 bytes of %q", body, audio.Data)
	}
}

func TestListingDelayIsDividedIfItWouldBreakThePromisedInterval(t *testing.T) {
	const lead, interval = 3400 * time.Millisecond, 3700 * time.Millisecond
	first, isShortened := chooseListingDelay(lead, interval)
	if interval+first >= 5*time.Second || !isShortened {
		t.Errorf("the first delay is %s, shortened %t, expected under 1.3s and true", first, isShortened)
	}
	if second, isShortened := chooseListingDelay(lead, 2*time.Second-first); second != maxListingDelay || isShortened {
		t.Errorf("the second delay is %s, shortened %t, expected %s and false", second, isShortened, maxListingDelay)
	}
}
