package gateway

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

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
