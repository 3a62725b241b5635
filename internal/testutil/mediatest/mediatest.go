// Package mediatest encodes short HLS streams with ffmpeg and Shaka Packager, and decodes segments with ffmpeg.
package mediatest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

// Key is the content key and the key ID of PackageTracks.
const Key = "00112233445566778899aabbccddeeff"

// Track is the files of one media playlist.
type Track struct {
	Container   media.Container
	InitSection []byte
	Bodies      [][]byte
}

func runProgram(t testing.TB, directory, name, arguments string) []byte {
	t.Helper()
	testutil.SkipIfShort(t)
	testutil.SkipWithoutPrograms(t, name)
	var messages bytes.Buffer
	command := exec.CommandContext(t.Context(), name, strings.Fields(arguments)...)
	command.Dir, command.Stderr = directory, &messages
	output, err := command.Output()
	if err != nil || name == "ffmpeg" && messages.Len() > 0 {
		t.Fatalf("%s: %v: %.2000s", command, err, &messages)
	}
	return output
}

// EncodeTrack runs ffmpeg with arguments, and returns segments of 2 s in MPEG-TS or fMP4.
func EncodeTrack(t testing.TB, container media.Container, arguments string) Track {
	t.Helper()
	directory := t.TempDir()
	runProgram(t, directory, "ffmpeg", "-v error "+arguments+" -f hls -hls_time 2 -hls_list_size 0 -hls_segment_type "+container.GetName()+" index.m3u8")
	return readTrack(directory, "index.m3u8")
}

// PackageTracks gives Shaka Packager the file media.mp4 that ffmpeg has written with encoderArguments, and cues as cues.vtt.
// Each of streams is a file extension, a colon and the input fields of a stream descriptor.
func PackageTracks(t testing.TB, encoderArguments, cues, arguments string, streams ...string) (tracks []Track) {
	t.Helper()
	directory := t.TempDir()
	runProgram(t, directory, "ffmpeg", "-v error "+encoderArguments+" media.mp4")
	testutil.RequireSuccess(t, os.WriteFile(filepath.Join(directory, "cues.vtt"), []byte(cues), 0o600))
	for index, stream := range streams {
		extension, fields, _ := strings.Cut(stream, ":")
		if arguments += fmt.Sprintf(" %s,segment_template=%d-$Number$.%s,playlist_name=%[2]d.m3u8", fields, index, extension); extension == "m4s" {
			arguments += fmt.Sprintf(",init_segment=%d.mp4", index)
		}
	}
	if strings.Contains(arguments, "--clear_lead") {
		arguments += " --enable_raw_key_encryption --keys key_id=" + Key + ":key=" + Key
	}
	_, sourcePath, _, _ := runtime.Caller(0)
	packagerPath := testutil.RequireValue(broadcasttest.GetPackagerPath(filepath.Join(sourcePath, "../../../..")))
	runProgram(t, directory, packagerPath, arguments+" --quiet --segment_duration 2 --hls_master_playlist_output master.m3u8")
	for index := range streams {
		tracks = append(tracks, readTrack(directory, strconv.Itoa(index)+".m3u8"))
	}
	return tracks
}

func readTrack(directory, playlistName string) (track Track) {
	readFile := func(name string) []byte { return testutil.RequireValue(os.ReadFile(filepath.Join(directory, name))) }
	for line := range strings.FieldsSeq(string(readFile(playlistName))) {
		if name, ok := strings.CutPrefix(line, "#EXT-X-MAP:URI="); ok {
			track.InitSection = readFile(strings.Trim(name, `"`))
		} else if container, ok := containers[filepath.Ext(line)]; ok {
			track.Container, track.Bodies = container, append(track.Bodies, readFile(line))
		}
	}
	return track
}

var containers = map[string]media.Container{".ts": media.ContainerMPEGTS, ".m4s": media.ContainerFMP4, ".aac": media.ContainerPackedAudio, ".vtt": media.ContainerWebVTT}

// Frame is a decoded picture or audio frame.
type Frame struct {
	Start, Duration time.Duration
	// Checksum is 0 for silence.
	Checksum uint32
}

var timeBaseLine = regexp.MustCompile(`#tb 0: (\d+)/(\d+)`)

// DecodeFrames returns the frames of the stream "v" or "a" in the concatenation of parts. Any warning of the decoder fails the test.
func DecodeFrames(t testing.TB, stream, inputArguments string, parts ...[]byte) (frames []Frame) {
	t.Helper()
	directory := t.TempDir()
	testutil.RequireSuccess(t, os.WriteFile(filepath.Join(directory, "input"), slices.Concat(parts...), 0o600))
	output := string(runProgram(t, directory, "ffmpeg", "-v warning -threads 1 -err_detect crccheck+bitstream+buffer -copyts "+inputArguments+
		" -i input -map 0:"+stream+" -fps_mode:v passthrough -enc_time_base:v -1 -f framecrc -"))
	timeBase := timeBaseLine.FindStringSubmatch(output)
	tick := float64(time.Second) * testutil.RequireValue(strconv.ParseFloat(timeBase[1], 64)) / testutil.RequireValue(strconv.ParseFloat(timeBase[2], 64))
	for line := range strings.Lines(output) {
		var frame Frame
		var decodeTime, start, duration, size float64
		if _, err := fmt.Sscanf(line, "0, %f, %f, %f, %f, 0x%x", &decodeTime, &start, &duration, &size, &frame.Checksum); err == nil {
			frame.Start, frame.Duration = time.Duration(start*tick), time.Duration(duration*tick)
			frames = append(frames, frame)
		}
	}
	return frames
}

// ExpectContiguous checks that each frame begins within tolerance of the end of the previous one.
func ExpectContiguous(t testing.TB, frames []Frame, tolerance time.Duration) {
	t.Helper()
	for index := 1; index < len(frames); index++ {
		if expected := frames[index-1].Start + frames[index-1].Duration; (frames[index].Start - expected).Abs() > tolerance {
			t.Fatalf("frame %d of %d begins at %v, expected %v", index, len(frames), frames[index].Start, expected)
		}
	}
}
