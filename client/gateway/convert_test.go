package gateway

import (
	"bytes"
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
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		testutil.SkipOutsideCI(t, "ffmpeg is not installed")
	}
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
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		testutil.SkipOutsideCI(t, "ffmpeg is not installed")
	}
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
