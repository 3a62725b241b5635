package redundancy

import (
	"bytes"
	"fmt"
	"net/netip"
	"os/exec"
	"path"
	"slices"
	"strings"
	"time"
)

const (
	frameDuration   = 40 * time.Millisecond
	segmentDuration = 2 * time.Second
	// barCount is the number of black or white bars in which a picture shows its frame number, lowest bit first.
	barCount = 16
)

// listFeedArguments returns the command that sends one MPEG-TS feed, with a keyframe every 2 s, to each UDP address.
func listFeedArguments(addresses []string) []string {
	var outputs []string
	for _, address := range addresses {
		outputs = append(outputs, "[f=mpegts]udp://"+address+"?pkt_size=1316")
	}
	return strings.Fields(fmt.Sprintf(`ffmpeg -nostdin -v warning
		-re -f lavfi -i color=size=%dx2:rate=25,format=gray,geq=lum='255*mod(floor(N/pow(2,X)),2)',scale=256:144:flags=neighbor -re -f lavfi -i sine
		-map 0 -map 1 -c:v libx264 -threads 1 -preset ultrafast -pix_fmt yuv420p -g 50 -sc_threshold 0 -c:a aac -b:a 32k -f tee %s`, barCount, strings.Join(outputs, "|")))
}

// listEncoderArguments returns the ingest guide's command with two small renditions, with or without its flags for shared timestamps.
func listEncoderArguments(feedAddress, url string, isLocked bool) []string {
	inputFlags, outputFlags := "", "-force_key_frames expr:gte(t,n_forced*2)"
	if isLocked {
		inputFlags, outputFlags = "-copyts", "-force_key_frames source -output_ts_offset 10"
	}
	return append(strings.Fields(fmt.Sprintf(`ffmpeg -nostdin -v warning %s -i udp://%s?localaddr=%s&overrun_nonfatal=1
		-filter_complex [0:v]split[a][v1];[a]scale=-2:72[v0] -map [v0] -map [v1] -map 0:a:0 -map 0:a:0
		-c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p %s -sc_threshold 0 -b:v:0 50k -b:v:1 100k -c:a aac -b:a 32k
		-f hls -hls_time 2 -master_pl_name master.m3u8 -master_pl_publish_rate 1 -method PUT -ignore_io_errors 1 -timeout 2`, inputFlags, feedAddress, netip.MustParseAddrPort(feedAddress).Addr(), outputFlags)),
		// The name gives each process its own bytes.
		"-metadata", "service_name="+path.Base(url),
		"-var_stream_map", "v:0,a:0 v:1,a:1", "-hls_segment_filename", url+"/%v/%d.ts", url+"/%v/index.m3u8")
}

// decodeFrameNumbers returns the number in each picture of an MPEG-TS segment.
func decodeFrameNumbers(segment []byte) (numbers []int, err error) {
	command := exec.Command("ffmpeg", "-v", "error", "-threads", "1", "-f", "mpegts", "-i", "-", "-an", "-vsync", "passthrough",
		"-vf", fmt.Sprintf("format=gray,scale=%d:1:flags=area", barCount), "-f", "rawvideo", "-")
	var messages bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(segment), &messages
	pictures, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("decode a segment: %w: %s", err, &messages)
	}
	for bars := range slices.Chunk(pictures, barCount) {
		number := 0
		for bit, luma := range bars {
			number |= int(luma>>7) << bit
		}
		numbers = append(numbers, number)
	}
	return numbers, nil
}
