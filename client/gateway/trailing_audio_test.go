package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	scriptPlayerHeader = http.Header{"Sec-Fetch-Mode": {"cors"}}
	chromiumHeader     = http.Header{"Sec-Fetch-Mode": {"no-cors"}, "Sec-Fetch-Dest": {"video"}, "User-Agent": {"Chrome/156"}}
)

func (f *fixture) fetchMultivariant(header http.Header) string {
	request := testutil.RequireValue(http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.GetURL(), nil))
	request.Close, request.Header = true, header.Clone()
	_, body := testutil.SendRequest(http.DefaultClient, request)
	return body
}

func newSegmentWithTrailingAudio(sequence uint64, container client.Container, isMultiplexed bool) client.Segment {
	segment := newSegmentWithAudio(sequence, container, "", isMultiplexed)
	segment.Tracks[0].Files[0].StartOffset = -segment.Duration
	return segment
}

func TestScriptPlayerGetsTrailingAudioInAPlaylistThatBeginsWithTheVideo(t *testing.T) {
	multiplexed := []any{newSegmentWithTrailingAudio(1, client.ContainerFMP4, true)}
	f := startFixture(t, client.Options{}, multiplexed, []any{newSegmentWithTrailingAudio(1, client.ContainerFMP4, false)})
	if playlist := f.fetchMultivariant(scriptPlayerHeader); !strings.Contains(playlist, "0/audio-00000000.m3u8") {
		t.Fatalf("got\n%s\nexpected an audio playlist", playlist)
	}
	<-f.streams
	stream := <-f.streams
	if !stream.options.SeparateAudio {
		t.Error("the second stream lacks SeparateAudio")
	}
	time.AfterFunc(100*time.Millisecond, func() { stream.events <- newSegmentWithTrailingAudio(2, client.ContainerFMP4, false) })
	if _, playlist := f.fetchFile("0/audio-00000000.m3u8"); strings.Contains(playlist, "-1-0.") || !strings.Contains(playlist, "-2-0.") {
		t.Errorf("got\n%s\nexpected only the audio file of segment 2", playlist)
	}
}

func TestChromiumGetsTrailingAudioOnlyInTheSegments(t *testing.T) {
	for _, container := range []client.Container{client.ContainerMPEGTS, client.ContainerFMP4} {
		t.Run(string(container), func(t *testing.T) {
			f := startFixture(t, client.Options{}, []any{newSegmentWithTrailingAudio(1, container, true)})
			if playlist := f.fetchMultivariant(chromiumHeader); strings.Contains(playlist, "AUDIO") || !strings.Contains(playlist, "0/media.m3u8") {
				t.Errorf("got\n%s\nexpected a variant without an audio playlist", playlist)
			}
		})
	}
}

func TestBrowserGetsNoDiscontinuityBetweenTrailingAudioAndItsVideo(t *testing.T) {
	browser := scriptPlayerHeader
	for name, c := range map[string]struct {
		header        http.Header
		change        func(*client.Segment)
		expectedCount int
	}{
		"browser":       {browser, func(*client.Segment) {}, 0},
		"Chromium":      {chromiumHeader, func(*client.Segment) {}, 0},
		"other player":  {http.Header{}, func(*client.Segment) {}, 1},
		"Safari":        {http.Header{"Sec-Fetch-Mode": {"no-cors"}, "X-Playback-Session-Id": {"1"}}, func(*client.Segment) {}, 1},
		"audio on time": {browser, func(s *client.Segment) { s.Tracks[0].Files[0].StartOffset = -20 * time.Millisecond }, 1},
		"other codec":   {browser, func(s *client.Segment) { s.Codecs = "hvc1.1.6.L93.B0" }, 1},
		"splice":        {browser, func(s *client.Segment) { s.Discontinuity++ }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := newSegmentWithAudio(1, client.ContainerFMP4, "", true), newSegmentWithAudio(2, client.ContainerFMP4, "", true)
			first.Codecs, second.Codecs, second.Bitrate, second.InitLength = "avc1.42d00b", "avc1.64001f", 2*first.Bitrate, 2
			second.Tracks[0].Files[0].StartOffset = -second.Duration
			c.change(&second)
			f := startFixture(t, client.Options{}, []any{first, second})
			f.fetchMultivariant(c.header)
			_, playlist := f.fetchFile("0/media.m3u8?_HLS_msn=1")
			if strings.Count(playlist, "#EXT-X-DISCONTINUITY\n") != c.expectedCount || !strings.Contains(playlist, `#EXT-X-MAP:URI="init-2.mp4"`) {
				t.Errorf("got\n%s\nexpected %d discontinuities and init-2.mp4", playlist, c.expectedCount)
			}
		})
	}
}

func TestAudioGapThatPrecedesTheSegmentIsNotTrailingAudio(t *testing.T) {
	p, segment := newWindowPlayback(selection{isScriptPlayer: true}), newSegmentWithTrailingAudio(1, client.ContainerFMP4, true)
	segment.Tracks[0].Files[0].Length = 0
	if err := p.checkAudioLayout(segment, true); err != nil {
		t.Errorf("checkAudioLayout returned %q, expected nil", err)
	}
}
