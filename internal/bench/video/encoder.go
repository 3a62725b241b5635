package video

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// frameRate and segmentSeconds put a key frame at the start of every segment.
const (
	frameRate      = 25
	segmentSeconds = 2
)

// newEncoderCommand returns an ffmpeg command that pushes a test picture with a clock, and a tone, to ingestURL.
func newEncoderCommand(ingestURL string, options *Options) *exec.Cmd {
	container, renditions := options.Container, options.Renditions
	top := renditions[len(renditions)-1]
	arguments := strings.Fields(fmt.Sprintf(
		"-nostdin -loglevel warning -re -f lavfi -i testsrc2=size=%dx%d:rate=%d -re -f lavfi -i sine=sample_rate=48000",
		top.Width, top.Height, frameRate))
	var streamMap []string
	for index, rendition := range renditions {
		arguments = append(arguments, strings.Fields(fmt.Sprintf("-map 0:v -map 1:a -s:v:%[1]d %[2]dx%[3]d -b:v:%[1]d %[4]d",
			index, rendition.Width, rendition.Height, rendition.Bitrate))...)
		if options.HasConstantBitrate {
			arguments = append(arguments, strings.Fields(fmt.Sprintf("-maxrate:v:%[1]d %[2]d -bufsize:v:%[1]d %[3]d -nal-hrd:v:%[1]d cbr",
				index, rendition.Bitrate, rendition.Bitrate/2))...)
		}
		streamMap = append(streamMap, fmt.Sprintf("v:%[1]d,a:%[1]d", index))
	}
	segmentType, extension := "mpegts", "ts"
	if container == media.ContainerFMP4 {
		segmentType, extension = "fmp4", "m4s"
	}
	return exec.Command("ffmpeg", slices.Concat(arguments,
		strings.Fields("-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -sc_threshold 0 -c:a aac -b:a 48k"),
		strings.Fields("-f hls -hls_flags independent_segments -method PUT -ignore_io_errors 1 -timeout 2"),
		[]string{
			"-g", strconv.Itoa(frameRate * segmentSeconds), "-hls_time", strconv.Itoa(segmentSeconds), "-hls_segment_type", segmentType,
			"-var_stream_map", strings.Join(streamMap, " "), "-master_pl_name", "master.m3u8", "-master_pl_publish_rate", "5",
			"-hls_segment_filename", ingestURL + "/%v/%d." + extension, ingestURL + "/%v/index.m3u8",
		})...)
}
