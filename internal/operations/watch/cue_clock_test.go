package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSubtitlesContinueAcrossDiscontinuitiesOfEncryptedVideo(t *testing.T) {
	const hour, noCue = 3600, -1
	type input struct{ sequence, discontinuity, cueSeconds, expectedSeconds int }
	formatCue := func(seconds int) string {
		if seconds == noCue {
			return ""
		}
		return fmt.Sprintf("%02d:%02d:%02d.300 --> %02[1]d:%02[2]d:%02[3]d.900\ngoal\n\n", seconds/hour, seconds/60%60, seconds%60)
	}
	for name, inputs := range map[string][]input{
		"restart":                     {{1, 0, 60, 60}, {2, 0, 63, 63}, {3, 1, 1, 65}, {4, 1, 2, 66}},
		"no cues around a restart":    {{1, 0, 60, 60}, {2, 0, noCue, noCue}, {3, 1, noCue, noCue}, {4, 1, 2, 66}},
		"advertisement":               {{1, 0, 60, 60}, {2, 1, 0, 62}, {3, 2, 1000, 64}},
		"gaps before a restart":       {{1, 0, 60, 60}, {4, 0, noCue, noCue}, {6, 1, 0, 68}},
		"gaps before a discontinuity": {{1, 0, 60, 60}, {21, 1, 100, 100}, {22, 2, 0, 102}},
		"late cue at a discontinuity": {{1, 0, 60, 60}, {2, 0, noCue, noCue}, {3, 1, 62, 62}, {4, 1, 66, 66}},
		"old encoder":                 {{1, 0, 14 * hour, 14 * hour}, {2, 1, 0, 14*hour + 2}},
	} {
		t.Run(name, func(t *testing.T) {
			var output strings.Builder
			recorder, expected := newRecorder(&Settings{Subtitles: &output}), "WEBVTT\n\n"
			for _, c := range inputs {
				testutil.RequireSuccess(t, recorder.writeSegment(&client.Segment{
					Sequence: uint64(c.sequence), Discontinuity: uint32(c.discontinuity), Duration: 2 * time.Second, Container: client.ContainerMPEGTS, Data: []byte("ciphertext"),
					Program: client.Program{Tracks: []client.Track{{Kind: client.TrackSubtitles, Container: client.ContainerWebVTT, Data: []byte("WEBVTT\n\n" + formatCue(c.cueSeconds))}}},
				}))
				expected += formatCue(c.expectedSeconds)
			}
			if output.String() != expected {
				t.Errorf("got %q, expected %q", &output, expected)
			}
		})
	}
}

func TestFMP4SubtitlesContinueAcrossRestartsOfEncryptedVideo(t *testing.T) {
	var output strings.Builder
	recorder := newRecorder(&Settings{Subtitles: &output})
	for index, startMilliseconds := range []int{60_700, 100, 90_000} {
		initSection, fragment := encodeFMP4WebVTT(startMilliseconds)
		segment := client.Segment{Sequence: uint64(index + 1), Discontinuity: uint32(index), Duration: 2 * time.Second, Container: client.ContainerMPEGTS, Data: []byte("ciphertext")}
		segment.Tracks = []client.Track{{Kind: client.TrackSubtitles, Container: client.ContainerFMP4, Data: []byte(initSection + fragment), InitLength: len(initSection)}}
		testutil.RequireSuccess(t, recorder.writeSegment(&segment))
	}
	if initSection, expected := encodeFMP4WebVTT(60_700, 62_700, 64_700); output.String() != initSection+expected {
		t.Errorf("got %q, expected %q", &output, initSection+expected)
	}
}
