package gateway

import (
	"bytes"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media/remux"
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

func TestScriptPlayerGetsMultiplexedAudioIfItsPlaylistWouldBeginWithAGap(t *testing.T) {
	trailing, gap, deferred := newSegmentWithTrailingAudio(1, client.ContainerFMP4, false), newSegmentWithTrailingAudio(2, client.ContainerFMP4, false), newSegmentWithAudio(2, client.ContainerFMP4, "", false)
	gap.Tracks[0].Data, gap.Tracks[0].Files[0].Length = nil, 0
	deferred.Tracks[0].Data, deferred.Tracks[0].Files = nil, nil
	for name, c := range map[string]struct {
		separate            []any
		expectedStreamCount int
	}{
		"first segment has a gap":    {[]any{gap}, 3},
		"second segment has a gap":   {[]any{trailing, gap}, 3},
		"second segment has no file": {[]any{trailing, deferred}, 3},
		"second segment has a file":  {[]any{trailing, newSegmentWithTrailingAudio(2, client.ContainerFMP4, false)}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			multiplexed := []any{newSegmentWithTrailingAudio(1, client.ContainerFMP4, true)}
			f := startFixture(t, client.Options{}, multiplexed, c.separate, multiplexed)
			playlist := f.fetchMultivariant(scriptPlayerHeader)
			if len(f.streams) != c.expectedStreamCount || strings.Contains(playlist, "AUDIO") != (c.expectedStreamCount == 2) {
				t.Fatalf("got\n%s\nfrom %d streams, expected %d, and an audio playlist only with 2", playlist, len(f.streams), c.expectedStreamCount)
			}
			for index := range c.expectedStreamCount {
				if actual := (<-f.streams).options.SeparateAudio; actual != (index == 1) {
					t.Errorf("SeparateAudio of stream %d is %t", index, actual)
				}
			}
			if _, playlist := f.fetchFile("0/media.m3u8"); !strings.Contains(playlist, "#EXT-X-MEDIA-SEQUENCE:0\n") || strings.Count(playlist, "\n1.m4s") != 1 {
				t.Errorf("got\n%s\nexpected segment 1 once, with the media sequence number 0", playlist)
			}
		})
	}
}

func TestPlaylistOfTrailingAudioContinuesWithEmbeddedAudio(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		testutil.SkipOutsideCI(t, "ffmpeg is not installed")
	}
	p := newWindowPlayback(selection{isScriptPlayer: true})
	p.hasSeparateAudio = true
	separate, embedded := newSegmentWithTrailingAudio(1, client.ContainerFMP4, false), newSegment(2)
	arguments := "-f lavfi -i testsrc2 -f lavfi -i sine -t 1 -c:v libx264 -c:a aac -f mp4 -movflags empty_moov+default_base_moof -"
	embedded.Data = testutil.RequireValue(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output())
	embedded.Container, embedded.InitLength = client.ContainerFMP4, bytes.Index(embedded.Data, []byte("moof"))-4
	testutil.RequireSuccess(t, p.addSegment(&separate))
	testutil.RequireSuccess(t, p.addSegment(&embedded))
	for name, initName := range map[string]string{"2.m4s": "init-2.mp4", "audio-00000000-2-0.m4s": "audio-00000000-2-init.mp4"} {
		initSection, _, _ := p.window.FindFile(initName)
		body, _, _ := p.window.FindFile(name)
		clip := testutil.RequireValue(remux.ParseFMP4(initSection, body))
		if isVideo := name == "2.m4s"; clip.HasVideo() != isVideo || clip.HasAudioSamples() == isVideo || clip.GetDuration() < time.Second {
			t.Errorf("%s has %s of %q, expected 1 s of its own track alone", name, clip.GetDuration(), clip.Describe().Codecs)
		}
	}
}
