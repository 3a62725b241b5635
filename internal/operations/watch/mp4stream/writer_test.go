package mp4stream

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func encodeClip(t *testing.T, arguments string) *remux.Clip {
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	arguments = "-v error -f lavfi -i " + arguments + " -strict -2 -t 1 -f mp4 -movflags delay_moov+default_base_moof -frag_duration 2000000 -"
	return testutil.RequireValue(remux.ParseFMP4(remux.CutInitSection(testutil.RequireValue(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output()))))
}

// recordAfterPause writes a segment whose audio is only declared by codecName, and then two with audioOptions.
func recordAfterPause(t *testing.T, output io.Writer, codecName, audioOptions string) error {
	video := encodeClip(t, "testsrc2=size=160x96:rate=10 -c:v libvpx-vp9 -deadline realtime")
	paused, resumed := video, video.Merge(encodeClip(t, "sine=duration=0.9 -c:a "+audioOptions))
	if declared := testutil.RequireValue(remux.DeclareAudio(media.ContainerFMP4, codecName, nil)); declared != nil {
		paused = video.Merge(declared)
	}
	writer := NewWriter(output)
	for index, clip := range []*remux.Clip{paused, resumed, resumed} {
		segment, initLength, err := clip.Encode()
		testutil.RequireSuccess(t, err)
		if err := writer.WriteSegment(segment, initLength, uint32(index)); err != nil {
			return err
		}
	}
	return nil
}

func TestRecordingThatBeginsInAnAudioPauseGainsTheAudio(t *testing.T) {
	for _, c := range []struct {
		codecName, audioOptions, expectedFrame string
		outputs                                []string
	}{
		{"mp4a.40.2", "aac -ac 1 -ar 44100", "audio,1024,1", []string{"file", "pipe"}},
		{"mp4a.40.2", "aac -ac 6 -ar 48000", "audio,1024,6", []string{"file", "pipe"}},
		{"Opus", "libopus -ac 1", "audio,960,", []string{"file", "pipe"}},
		{"fLaC", "flac -ac 1 -frame_size 1024", "audio,1024,1", []string{"file", "pipe"}},
		{"opus", "libopus -ac 6", "audio,960,6", []string{"file"}},
		{"", "aac -ac 1", "audio,1024,1", []string{"file"}},
	} {
		for _, outputName := range c.outputs {
			t.Run(c.audioOptions+" to a "+outputName, func(t *testing.T) {
				t.Parallel()
				file := testutil.RequireValue(os.Create(filepath.Join(t.TempDir(), "recording.mp4")))
				defer file.Close()
				output := map[string]io.Writer{"file": file, "pipe": io.MultiWriter(file)}[outputName]
				testutil.RequireSuccess(t, recordAfterPause(t, output, c.codecName, c.audioOptions))
				var messages bytes.Buffer
				probe := exec.CommandContext(t.Context(), "ffprobe", "-v", "error", "-of", "csv", "-show_entries", "frame=media_type,nb_samples,channels", file.Name())
				probe.Stderr = &messages
				frames := string(testutil.RequireValue(probe.Output()))
				if videoCount, audioCount := strings.Count(frames, "video"), strings.Count(frames, c.expectedFrame); videoCount != 30 || audioCount < 76 || messages.Len() > 0 {
					t.Errorf("decoded %d video frames and %d of %q, expected 30 and at least 76; messages: %s", videoCount, audioCount, c.expectedFrame, &messages)
				}
			})
		}
	}
}

// The header is sent before the channel count is known, and none fits both (journal/bug-mp4-recording-audio-pause.md).
func TestPipeThatBeginsInAPauseOfSurroundOpus(t *testing.T) {
	for _, audioOptions := range []string{"libopus -ac 6", "libopus -ac 8"} {
		testutil.ExpectFailure(t, "piped-mp4-cannot-gain-audio", `codecs have changed`, func() error { return recordAfterPause(t, io.Discard, "opus", audioOptions) })
	}
}
