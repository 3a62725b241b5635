package tsstream

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const framesPerSegment = 10

// encodeRendition returns the directory of four 1 s segments.
func encodeRendition(t *testing.T, codec, segmentType, size string) string {
	directory := t.TempDir()
	arguments := fmt.Sprintf("-v error -f lavfi -i testsrc2=size=%s:rate=%d -f lavfi -i sine=sample_rate=48000 -t 4 -c:v %s -g %[2]d "+
		"-sc_threshold 0 -x265-params log-level=none:open-gop=0:scenecut=0 -c:a aac -f hls -hls_time 1 -hls_list_size 0 "+
		"-hls_segment_type %[4]s -hls_segment_filename %%d.segment index.m3u8", size, framesPerSegment, codec, segmentType)
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", command, err, output)
	}
	return directory
}

func TestEveryFrameDecodesAcrossRenditionChanges(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "ffprobe")
	for _, c := range [][2]string{{"libx264", "mpegts"}, {"libx264", "fmp4"}, {"libx265", "fmp4"}} {
		t.Run(c[0]+" in "+c[1], func(t *testing.T) {
			t.Parallel()
			sizes := []string{"160x96", "320x192"}
			directories := []string{encodeRendition(t, c[0], c[1], sizes[0]), encodeRendition(t, c[0], c[1], sizes[1])}
			var stream bytes.Buffer
			var expectedSizes []string
			writer := NewWriter(&stream)
			for index := range 4 {
				segment, err := os.ReadFile(filepath.Join(directories[index%2], fmt.Sprintf("%d.segment", index)))
				if err != nil {
					t.Fatal(err)
				}
				if init, readError := os.ReadFile(filepath.Join(directories[index%2], "init.mp4")); readError == nil {
					err = writer.WriteFMP4(slices.Concat(init, segment), len(init))
				} else {
					err = writer.WriteMPEGTS(segment)
				}
				if err != nil {
					t.Fatal(err)
				}
				expectedSizes = append(expectedSizes, slices.Repeat(sizes[index%2:][:1], framesPerSegment)...)
			}
			var warnings bytes.Buffer
			probe := exec.CommandContext(t.Context(), "ffprobe", strings.Fields("-v warning -show_entries frame=media_type,width,height -of flat -")...)
			probe.Stdin, probe.Stderr = &stream, &warnings
			output, err := probe.Output()
			if err != nil || warnings.Len() > 0 {
				t.Fatalf("ffprobe: %v: %s", err, &warnings)
			}
			var actualSizes []string
			for _, match := range regexp.MustCompile(`width=(\d+)\n.*height=(\d+)`).FindAllStringSubmatch(string(output), -1) {
				actualSizes = append(actualSizes, match[1]+"x"+match[2])
			}
			if !slices.Equal(actualSizes, expectedSizes) {
				t.Errorf("frame sizes are %v, expected %v", actualSizes, expectedSizes)
			}
			// The last fraction of a second of audio may fall in a fifth segment.
			if count := bytes.Count(output, []byte(`"audio"`)); count < 3*48000/1024 {
				t.Errorf("the stream has %d audio frames", count)
			}
		})
	}
}

func FuzzWriter(f *testing.F) {
	f.Add(bytes.Repeat([]byte{remux.SyncByte}, 2*188+5), uint16(8))
	f.Fuzz(func(t *testing.T, segment []byte, initLength uint16) {
		var output bytes.Buffer
		if err := NewWriter(&output).WriteMPEGTS(segment); err != nil || output.Len() != len(segment) {
			t.Errorf("wrote %d of %d bytes, error %v", output.Len(), len(segment), err)
		}
		_ = NewWriter(io.Discard).WriteFMP4(segment, min(int(initLength), len(segment)))
	})
}
