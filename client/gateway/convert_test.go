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
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

func TestConvertedSegmentsWithFLACShareOneInitializationSection(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	var segmentConverter converter
	var output []byte
	for index, size := range []string{"160x96", "320x192"} {
		arguments := "-f lavfi -i testsrc2=rate=10:size=" + size + " -f lavfi -i sine -t 1 -c:v libx264 -c:a flac -strict -2 -f mp4 -movflags empty_moov+default_base_moof -"
		data := testutil.RequireValue(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output())
		segment := localhls.Segment{Data: data, InitLength: bytes.Index(data, []byte("moof")) - 4, Discontinuity: uint32(index)}
		testutil.RequireSuccess(t, segmentConverter.convertSegment(&segment))
		output = append(output, segment.Data[index*segment.InitLength:]...)
	}
	probe := exec.CommandContext(t.Context(), "ffprobe", strings.Fields("-v error -show_entries frame=width -")...)
	probe.Stdin = bytes.NewReader(output)
	if count := bytes.Count(testutil.RequireValue(probe.Output()), []byte("width=320")); count != 10 {
		t.Errorf("%d frames of the second rendition decode after the first initialization section, expected 10", count)
	}
}

func TestAudioPlaylistContinuesWithEmbeddedAudio(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	p := &playback{window: localhls.NewWindow(3), trackNames: map[client.TrackKind]string{}}
	separate, embedded := newSegmentWithAudio(1, client.ContainerMPEGTS, "", true), newSegment(2)
	embedded.Container = client.ContainerMPEGTS
	embedded.Data = testutil.RequireValue(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-f lavfi -i testsrc2 -f lavfi -i sine -t 1 -c:v libx264 -c:a aac -f mpegts -")...).Output())
	testutil.RequireSuccess(t, p.addSegment(&separate))
	testutil.RequireSuccess(t, p.addSegment(&embedded))
	data, _, _ := p.window.FindFile("audio-00000000-2-0.ts")
	audio := testutil.RequireValue(remux.ParseMPEGTS(data, 0))
	if audio.HasVideo() || audio.GetDuration() < time.Second {
		t.Errorf("the audio file has %s of %q, expected 1 s of audio alone", audio.GetDuration(), audio.Describe().Codecs)
	}
}

func TestPlayersWithOneInitializationSectionGetOneEncryptedRendition(t *testing.T) {
	for agent, expectedStreamCount := range map[string]int{"Lavf/59.27.100": 2, "GStreamer souphttpsrc 1.22.0 libsoup/3.2.2": 2, "ExoPlayer": 1} {
		t.Run(agent, func(t *testing.T) {
			segment := newSegment(7)
			segment.Container, segment.InitLength, segment.IsEncrypted = client.ContainerFMP4, 2, true
			f := startFixture(t, client.Options{}, []any{segment}, []any{segment})
			request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetURL(), nil))
			request.Close, request.Header["User-Agent"] = true, []string{agent}
			if status, body := testutil.SendRequest(http.DefaultClient, request); status != http.StatusOK || len(f.streams) != expectedStreamCount {
				t.Fatalf("got status %d and %q from %d streams, expected 200 from %d", status, body, len(f.streams), expectedStreamCount)
			}
			if <-f.streams; len(f.streams) > 0 && (<-f.streams).options.MaxBitrate != 1 {
				t.Error("the second stream is not limited to the lowest rendition")
			}
		})
	}
}
