package ingest

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	dashOutput = "-map 0:v -map 0:v -map 1:a VIDEO -s:v:1 64x36 -b:v:1 40k AUDIO -t 8 -f dash -seg_duration 2 -window_size 5 -adaptation_sets id=0,streams=v~id=1,streams=a -method PUT "
	cmafOutput = " -t 8 -f mp4 -movflags cmaf+delay_moov+FRAGMENTS -method POST PREFIX/"
)

func formatCMAFOutputs(videoFlags, pathFormat string) string {
	formatOutput := func(flags, name string) string {
		return strings.Replace(cmafOutput, "FRAGMENTS", flags, 1) + strings.Replace(pathFormat, "NAME", name, 1) + " "
	}
	return "-map 0:v VIDEO" + formatOutput(videoFlags, "high") + "-map 0:v VIDEO -s 64x36 -b:v 40k" + formatOutput(videoFlags, "low") + "-map 1:a AUDIO" + formatOutput("frag_custom -frag_duration 500000", "audio")
}

func expectWholeStream(t *testing.T, sink *recordingSink) {
	t.Helper()
	submissions := sink.listSubmissions()
	if timeline := sink.formatTimeline(); !strings.HasPrefix(timeline, "|2xx 2xx 2xx 2xx") || strings.Count(timeline, "|") > 1 {
		t.Fatalf("got the timeline %q, expected four entries of two renditions", timeline)
	}
	// ffprobe adds up to two frames to the start of video with negative composition offsets.
	checkPlaybackWithOffset(t, submissions, 8, 0, 0.081)
}

func TestFFmpegIsPlayableByCMAFIngestAndDASHPush(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, outputs := range map[string]string{
		"CMAF fragments":     formatCMAFOutputs("frag_keyframe", "Streams(NAME.cmfv)"),
		"CMAF chunks":        formatCMAFOutputs("frag_every_frame", "@run/NAME.cmfv"),
		"DASH timeline":      dashOutput + "PREFIX/live.mpd",
		"DASH time names":    dashOutput + "-media_seg_name $RepresentationID$-$Time$.m4s PREFIX/live.mpd",
		"DASH low latency":   dashOutput + "-use_timeline 0 -streaming 1 -ldash 1 PREFIX/live.mpd",
		"DASH with playlist": dashOutput + "-hls_playlist 1 PREFIX/live.mpd",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			prefix, sink, stop := startPushServer(t)
			command := newFFmpeg(t, prefix, "")
			command = exec.CommandContext(t.Context(), command.Path, strings.Fields("-v error -nostdin -re -f lavfi -i testsrc2=size=128x72:rate=25 -re -f lavfi -i sine=sample_rate=48000 "+strings.NewReplacer(
				"VIDEO", "-c:v libx264 -preset superfast -threads 1 -g 50 -sc_threshold 0 -b:v 100k", "AUDIO", "-c:a aac -b:a 32k", "PREFIX", prefix).Replace(outputs))...)
			for index := range command.Args {
				command.Args[index] = strings.ReplaceAll(command.Args[index], "~", " ")
			}
			command.Stderr = t.Output()
			testutil.RequireSuccess(t, command.Run())
			waitForSubmissions(t, sink, 4)
			stop()
			expectWholeStream(t, sink)
		})
	}
}

func TestPullFromFFmpegIsPlayable(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runForAllFormats(t, func(t *testing.T, _ media.Container, flags string) {
		directory := t.TempDir()
		origin := httptest.NewServer(http.FileServer(http.Dir(directory)))
		defer origin.Close()
		options, sink := newTestOptions(t)
		options.RenditionDeadline = maxLateness
		options.Pulls = []Pull{{"final", testutil.RequireValue(url.Parse(origin.URL + "/master.m3u8"))}}
		_, stop := startServer(t, options)
		testutil.RequireSuccess(t, newFFmpeg(t, directory, "-re", flags, "-t 8").Run())
		waitForSubmissions(t, sink, 4)
		stop()
		checkPlayback(t, sink.listSubmissions(), 8)
	})
}
