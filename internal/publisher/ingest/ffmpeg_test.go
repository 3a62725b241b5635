package ingest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	frameRate     = 25
	muxedAudio    = "-map 1:a -map 1:a -var_stream_map v:0,a:0~v:1,a:1"
	separateAudio = "-map 1:a -var_stream_map v:0,agroup:a~v:1,agroup:a~a:0,agroup:a"
)

var containerFlags = map[media.Container]string{
	media.ContainerMPEGTS: "-hls_segment_filename PREFIX/%v/%d.ts",
	media.ContainerFMP4:   "-hls_segment_type fmp4 -hls_segment_filename PREFIX/%v/%d.m4s",
}

// newFFmpeg returns a command that encodes two renditions with B-frames to
// prefix, a URL or a directory. In flags, '~' is a space inside an argument.
func newFFmpeg(t *testing.T, prefix, inputFlags string, flags ...string) *exec.Cmd {
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	arguments := strings.Fields(fmt.Sprintf(`-v error -nostdin %s -f lavfi -i testsrc2=size=128x72:rate=%d -f lavfi -i sine=sample_rate=48000
		-map 0:v -map 0:v -s:v:1 64x36 -c:v libx264 -preset superfast -threads 1 -g 50 -sc_threshold 0 -b:v:0 100k -b:v:1 40k -c:a aac -b:a 32k
		-f hls -hls_time 2 -hls_list_size 10 -master_pl_name master.m3u8 %s PREFIX/%%v/index.m3u8`, inputFlags, frameRate, strings.Join(flags, " ")))
	for index, argument := range arguments {
		arguments[index] = strings.NewReplacer("~", " ", "PREFIX", prefix).Replace(argument)
	}
	command := exec.CommandContext(t.Context(), "ffmpeg", arguments...)
	command.Stderr = t.Output()
	return command
}

// startPushServer starts a server whose deadline a loaded test machine cannot miss.
func startPushServer(t *testing.T) (prefix string, sink *recordingSink, stop func()) {
	options, sink := newTestOptions(t)
	options.RenditionDeadline = maxLateness
	url, stop := startServer(t, options)
	return url + "/token/" + testToken + "/ingest/final", sink, stop
}

func waitForSubmissions(t *testing.T, sink *recordingSink, count int) {
	testutil.WaitUntil(t, fmt.Sprint(count, " segments are submitted"), func() bool { return len(sink.listSubmissions()) >= count })
}

// receiveInParts returns what a client makes of a rendition and its default audio that arrive in quarters.
func receiveInParts(t *testing.T, unpacker *bundle.Unpacker, submission *publisher.Submission, renditionIndex int) (whole bundle.Media) {
	entry := media.Entry{Renditions: slices.Clone(submission.Renditions), Program: media.Program{Tracks: slices.Clone(submission.Tracks)}}
	for index, segment := range submission.Segments {
		entry.GetSegment(index).Length = len(segment)
	}
	data, _, err := bundle.Build(&entry, renditionIndex, bundle.FormatSelection("", ""), func(index int) ([]byte, error) { return submission.Segments[index], nil })
	testutil.RequireSuccess(t, err)
	received := bundle.Media{Container: submission.Container, Length: len(data), InitLength: entry.Renditions[renditionIndex].InitLength}
	for received.Data = range slices.Chunk(data, len(data)/4+1) {
		part, _, err := unpacker.UnpackPart(received)
		testutil.RequireSuccess(t, err)
		// The first quarter of the highest rendition holds more than a keyframe.
		if len(part.Data) == 0 && renditionIndex > 0 && submission.Duration >= 2*time.Second {
			t.Errorf("the part at offset %d of %d adds nothing to play", received.Offset, len(data))
		}
		if received.Offset += len(received.Data); len(whole.Data) == 0 {
			whole = part
		} else if len(part.Data) > 0 && (part.Offset != len(whole.Data) || part.Length != whole.Length) {
			t.Errorf("a part is at offset %d of %d, expected %d of %d", part.Offset, part.Length, len(whole.Data), whole.Length)
		} else {
			whole.Data = slices.Concat(whole.Data, part.Data)
		}
	}
	received.Data, received.Offset = data, 0
	if segment, _, err := unpacker.UnpackSegment(received); err != nil || len(whole.Data) != whole.Length || !bytes.Equal(segment.Data, whole.Data) {
		t.Errorf("the segment has %d bytes and the error %v, and its parts have %d of %d", len(segment.Data), err, len(whole.Data), whole.Length)
	}
	return whole
}

// checkPlayback decodes the concatenation of each rendition, as a player receives it.
func checkPlayback(t *testing.T, submissions []*publisher.Submission, expectedSeconds int) {
	t.Helper()
	// The AAC encoder's priming frame precedes the first picture.
	checkPlaybackWithOffset(t, submissions, expectedSeconds, 0.015, 0.03)
}

// checkPlaybackWithOffset expects the video to start from minOffset to maxOffset seconds after the audio.
func checkPlaybackWithOffset(t *testing.T, submissions []*publisher.Submission, expectedSeconds int, minOffset, maxOffset float64) {
	t.Helper()
	for index := range submissions[0].Renditions {
		var stream []byte
		var unpacker bundle.Unpacker
		for position, submission := range submissions {
			segment := receiveInParts(t, &unpacker, submission, index)
			stream = append(stream, segment.Data[min(position, 1)*segment.InitLength:]...)
		}
		var warnings bytes.Buffer
		command := exec.CommandContext(t.Context(), "ffprobe", strings.Fields("-v warning -analyzeduration 30M -count_frames -show_entries stream=start_time,nb_read_frames -of default=nw=1:nk=1 -")...)
		command.Stdin, command.Stderr = bytes.NewReader(stream), &warnings
		output, err := command.Output()
		var values []float64
		for field := range strings.FieldsSeq(string(output)) {
			value, _ := strconv.ParseFloat(field, 64)
			values = append(values, value)
		}
		if err != nil || warnings.Len() > 0 || len(values) < 4 {
			t.Fatalf("rendition %d: ffprobe printed %q and %q, error %v", index, output, warnings.String(), err)
		}
		const audioFrameSeconds = 1024.0 / 48000
		videoStart, videoFrames, audioStart, audioSeconds := values[0], values[1], values[2], values[3]*audioFrameSeconds
		if offset := videoStart - audioStart; offset < minOffset || offset > maxOffset {
			t.Errorf("rendition %d: video starts %.3f s after audio, expected %v to %v s", index, offset, minOffset, maxOffset)
		}
		if int(videoFrames) != expectedSeconds*frameRate || audioSeconds < float64(expectedSeconds) || audioSeconds > float64(expectedSeconds)+0.1 {
			t.Errorf("rendition %d has %v video frames and %.2f s of audio, expected %d s of each", index, videoFrames, audioSeconds, expectedSeconds)
		}
	}
}

// runForAllFormats runs test in parallel for each container and audio layout.
func runForAllFormats(t *testing.T, test func(t *testing.T, container media.Container, flags string)) {
	for container, containerName := range map[media.Container]string{media.ContainerMPEGTS: "ts", media.ContainerFMP4: "fmp4"} {
		for audioName, audioFlags := range map[string]string{"muxed": muxedAudio, "separate": separateAudio} {
			t.Run(containerName+" "+audioName, func(t *testing.T) {
				t.Parallel()
				test(t, container, containerFlags[container]+" "+audioFlags)
			})
		}
	}
}

func TestFFmpegPushIsPlayable(t *testing.T) {
	testutil.SkipIfShort(t)
	runForAllFormats(t, func(t *testing.T, container media.Container, flags string) {
		prefix, sink, stop := startPushServer(t)
		if err := newFFmpeg(t, prefix, "-readrate 4", flags, "-t 7 -method PUT -hls_flags delete_segments").Run(); err != nil {
			t.Fatal(err)
		}
		waitForSubmissions(t, sink, 4)
		stop()
		if timeline, expected := sink.formatTimeline(), "|2xx 2xx 2xx 1xx"; timeline != expected {
			t.Fatalf("timeline is %q, expected %q", timeline, expected)
		}
		first := sink.listSubmissions()[0]
		low, high := first.Renditions[0], first.Renditions[1]
		codecs := low.Codecs
		if len(first.Tracks) == 1 {
			codecs += "," + first.Tracks[0].Codecs
		}
		if low.Layout == 0 || low.Layout != high.Layout || first.Container != container || low.Height != 36 || high.Width != 128 || low.Bitrate >= high.Bitrate ||
			!strings.HasPrefix(low.Codecs, "avc1.64") || !strings.HasSuffix(codecs, ",mp4a.40.2") {
			t.Errorf("container is %d and renditions are %+v", first.Container, first.Renditions)
		}
		checkPlayback(t, sink.listSubmissions(), 7)
	})
}

// putFiles uploads the files of directory that match patterns, in that order.
func putFiles(t *testing.T, prefix, directory string, patterns ...string) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		for _, path := range paths {
			body, err := os.ReadFile(path)
			if code, text := sendRequest(t, "PUT", prefix+strings.TrimPrefix(path, directory), "", bytes.NewReader(body)); err != nil || code != 200 {
				t.Fatalf("%s: got %d %q and error %v", path, code, text, err)
			}
		}
	}
}

func TestTargetDurationFollowsTheEncoder(t *testing.T) {
	runForAllFormats(t, func(t *testing.T, _ media.Container, flags string) {
		directory := t.TempDir()
		if err := newFFmpeg(t, directory, "", flags, "-t 10 -hls_time 6").Run(); err != nil {
			t.Fatal(err)
		}
		prefix, sink, stop := startPushServer(t)
		putFiles(t, prefix, directory, "*.m3u8", "*/*.m3u8", "*/init*", "*/0.*", "*/1.*")
		stop()
		if timeline, expected := sink.formatTimeline(), "|6xx 4xx"; timeline != expected || sink.listSubmissions()[1].TargetDuration != 6*time.Second {
			t.Fatalf("timeline is %q, expected %q with a target duration of 6s", timeline, expected)
		}
		checkPlayback(t, sink.listSubmissions(), 10)
	})
}

func TestLongFirstSegmentAfterRestartKeepsTheTargetDuration(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := newFFmpeg(t, directory, "", containerFlags[media.ContainerMPEGTS], muxedAudio, "-t 8 -hls_time 8").Run(); err != nil {
		t.Fatal(err)
	}
	for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(directory, "*", "*.m3u8"))) {
		playlist := strings.Replace(string(testutil.RequireValue(os.ReadFile(path))), "#EXTINF", "#EXTINF:2.0,\nearlier.ts\n#EXTINF", 1)
		testutil.RequireSuccess(t, os.WriteFile(path, []byte(playlist), 0o600))
	}
	prefix, sink, stop := startPushServer(t)
	putFiles(t, prefix, directory, "*.m3u8", "*/*.m3u8", "*/0.*")
	stop()
	if timeline, expected := sink.formatTimeline(), "|2xx 2xx 2xx 2xx"; timeline != expected || sink.listSubmissions()[0].TargetDuration != 2*time.Second {
		t.Fatalf("timeline is %q, expected %q with a target duration of 2s", timeline, expected)
	}
}

func TestServerRestartKeepsHeadersThatFFmpegSendsOnce(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := newFFmpeg(t, directory, "", containerFlags[media.ContainerFMP4], separateAudio, "-t 4").Run(); err != nil {
		t.Fatal(err)
	}
	options, sink := newTestOptions(t)
	options.RenditionDeadline = maxLateness
	for _, patterns := range [][]string{{"*/0.*", "*/*.m3u8", "*/init*", "*.m3u8"}, {"*/1.*", "*/*.m3u8"}} {
		url, stop := startServer(t, options)
		putFiles(t, url+"/token/"+testToken+"/ingest/final", directory, patterns...)
		stop()
	}
	submissions := sink.listSubmissions()
	if timeline, expected := sink.formatTimeline(), "|2xx |2xx"; timeline != expected || !slices.Equal(submissions[0].Renditions, submissions[1].Renditions) {
		t.Fatalf("timeline is %q, expected %q with the same renditions twice", timeline, expected)
	}
	checkPlayback(t, submissions, 4)
}

func TestCorruptHeadersAreNotPrependedToSegments(t *testing.T) {
	directory := t.TempDir()
	if err := newFFmpeg(t, directory, "", containerFlags[media.ContainerFMP4], muxedAudio, "-t 4").Run(); err != nil {
		t.Fatal(err)
	}
	options, sink := newTestOptions(t)
	options.RenditionDeadline = maxLateness
	url, stop := startServer(t, options)
	putFiles(t, url+"/token/"+testToken+"/ingest/final", directory, "*.m3u8", "*/*.m3u8", "*/init*", "*/0.*")
	stop()

	// The change keeps the JSON, the base64 and the MP4 boxes valid: it is in the minor version of the ftyp box.
	statePath := filepath.Join(options.StateDirectory, "final.json")
	state := testutil.RequireValue(os.ReadFile(statePath))
	state[bytes.Index(state, []byte(`.mp4":"`))+len(`.mp4":"`)+17]++
	testutil.RequireSuccess(t, os.WriteFile(statePath, state, 0o600))

	url, stop = startServer(t, options)
	putFiles(t, url+"/token/"+testToken+"/ingest/final", directory, "*.m3u8", "*/*.m3u8", "*/1.*", "*/init*")
	stop()
	if timeline, expected := sink.formatTimeline(), "|2xx |2xx"; timeline != expected {
		t.Fatalf("timeline is %q, expected %q", timeline, expected)
	}
	first, second := sink.listSubmissions()[0], sink.listSubmissions()[1]
	for index, rendition := range first.Renditions {
		if !bytes.HasPrefix(second.Segments[index], first.Segments[index][:rendition.InitLength]) {
			t.Errorf("rendition %d does not begin with the encoder's initialization section", index)
		}
	}
}

func TestFFmpegRestartIsOneDiscontinuity(t *testing.T) {
	testutil.SkipIfShort(t)
	for container, signal := range map[media.Container]syscall.Signal{media.ContainerMPEGTS: syscall.SIGTERM, media.ContainerFMP4: syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			prefix, sink, stop := startPushServer(t)
			first := newFFmpeg(t, prefix, "-readrate 4", containerFlags[container], muxedAudio, "-method PUT")
			if err := first.Start(); err != nil {
				t.Fatal(err)
			}
			waitForSubmissions(t, sink, 3)
			if err := first.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			// The exit status only names the signal.
			_ = first.Wait()
			if err := newFFmpeg(t, prefix, "-readrate 4", containerFlags[container], muxedAudio, "-t 5 -method PUT").Run(); err != nil {
				t.Fatal(err)
			}
			const secondRun = " |2xx 2xx 1xx"
			testutil.WaitUntil(t, "the timeline ends with the second run", func() bool { return strings.HasSuffix(sink.formatTimeline(), secondRun) })
			stop()
			if timeline := sink.formatTimeline(); strings.Count(timeline, "|") != 2 {
				t.Errorf("timeline is %q, expected one discontinuity per run", timeline)
			}
			submissions := sink.listSubmissions()
			checkPlayback(t, submissions[len(submissions)-3:], 5)
		})
	}
}

func TestVideoThatPausesLosesNoFrame(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	const pause = "-vf select=not(between(t\\,4\\,9.99)) -fps_mode passthrough -t 14"
	if err := newFFmpeg(t, directory, "", containerFlags[media.ContainerMPEGTS], muxedAudio, pause).Run(); err != nil {
		t.Fatal(err)
	}
	prefix, sink, stop := startPushServer(t)
	putFiles(t, prefix, directory, "*.m3u8", "*/*.m3u8", "*/0.*", "*/1.*", "*/2.*", "*/3.*")
	stop()
	if timeline, expected := sink.formatTimeline(), "|2xx 2xx 2-- 2-- 2-- 2xx 2xx"; timeline != expected {
		t.Fatalf("timeline is %q, expected %q", timeline, expected)
	}
	for index, name := range map[int]string{0: "0.ts", 1: "1.ts", 5: "2.ts", 6: "3.ts"} {
		if !bytes.Equal(sink.listSubmissions()[index].Segments[1], testutil.RequireValue(os.ReadFile(filepath.Join(directory, "0", name)))) {
			t.Errorf("entry %d is not the encoder's segment %s", index, name)
		}
	}
}

func TestFMP4WithUnknownBoxesOrCodecsIsCarriedUnchanged(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"-metadata:s:a:0 title=Commentary -metadata:s:v:0 title=Main", "-tag:v avc3", "-profile:a aac_main", "-c:a alac", "-c:a mp3 -ar 22050"} {
		t.Run(flags, func(t *testing.T) {
			directory := t.TempDir()
			testutil.RequireSuccess(t, newFFmpeg(t, directory, "", containerFlags[media.ContainerFMP4], muxedAudio, "-t 4", flags).Run())
			prefix, sink, stop := startPushServer(t)
			putFiles(t, prefix, directory, "0/init*", "0/*.m3u8", "0/[01].m4s")
			stop()
			if timeline := sink.formatTimeline(); timeline != "|2x 2x" || !bytes.HasSuffix(sink.listSubmissions()[1].Segments[0], testutil.RequireValue(os.ReadFile(directory+"/0/1.m4s"))) {
				t.Errorf("timeline is %q, expected the encoder's 2 segments", timeline)
			}
		})
	}
}

// Each process starts its fragments at time 0, and has the source's time in its edit list.
func TestChangedEditListIsADiscontinuity(t *testing.T) {
	t.Parallel()
	prefix, sink, stop := startPushServer(t)
	for _, offset := range []string{"10", "14"} {
		directory := t.TempDir()
		testutil.RequireSuccess(t, newFFmpeg(t, directory, "", containerFlags[media.ContainerFMP4], muxedAudio, "-t 4 -output_ts_offset", offset).Run())
		if offset != "10" {
			time.Sleep(reorderWindow * 3 / 2) // The second run's segments must not make the ended one look like a running encoder.
		}
		putFiles(t, prefix, directory, "*.m3u8", "*/init*", "*/[01].m4s", "*/*.m3u8")
	}
	stop()
	if timeline, expected := sink.formatTimeline(), "|2xx 2xx |2xx 2xx"; timeline != expected {
		t.Errorf("timeline is %q, expected %q", timeline, expected)
	}
}
