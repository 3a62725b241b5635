package redundancy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	frameDuration   = 40 * time.Millisecond
	segmentDuration = 2 * time.Second
	// barCount is the number of black or white bars in which a picture shows its frame number, lowest bit first.
	barCount = 16
)

// feedSplitter passes the feed to each encoder process from its start on. A paused one loses nothing, so no picture is corrupt.
type feedSplitter struct {
	mutex  sync.Mutex
	queues []chan []byte
}

func (f *feedSplitter) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	chunk := bytes.Clone(data)
	for _, queue := range f.queues {
		queue <- chunk
	}
	return len(data), nil
}

// copyFeed writes the feed to input until ctx is done.
func (f *feedSplitter) copyFeed(ctx context.Context, input io.Writer) {
	queue := make(chan []byte, 1<<14)
	f.mutex.Lock()
	f.queues = append(f.queues, queue)
	f.mutex.Unlock()
	for {
		select {
		case chunk := <-queue:
			_, _ = input.Write(chunk) // The process may have ended.
		case <-ctx.Done():
			return
		}
	}
}

// listFeedArguments returns the command that writes an MPEG-TS feed with a keyframe every 2 s.
func listFeedArguments() []string {
	return strings.Fields(fmt.Sprintf(`ffmpeg -nostdin -v warning
		-re -f lavfi -i color=size=%dx2:rate=25,format=gray,geq=lum='255*mod(floor(N/pow(2,X)),2)',scale=256:144:flags=neighbor -re -f lavfi -i sine
		-map 0 -map 1 -c:v libx264 -threads 1 -preset ultrafast -pix_fmt yuv420p -g 50 -sc_threshold 0 -c:a aac -b:a 32k -muxdelay 0 -f mpegts -`, barCount))
}

// listEncoderArguments returns the ingest guide's command with two small renditions, with or without its flags for shared timestamps.
func listEncoderArguments(url string, isLocked bool) []string {
	inputFlags, outputFlags := "", "-force_key_frames expr:gte(t,n_forced*2)"
	if isLocked {
		inputFlags, outputFlags = "-copyts", "-force_key_frames source -output_ts_offset 10"
	}
	return append(strings.Fields(fmt.Sprintf(`ffmpeg -nostdin -v warning %s -f mpegts -i pipe:0
		-filter_complex [0:v]split[a][v1];[a]scale=-2:72[v0] -map [v0] -map [v1] -map 0:a:0 -map 0:a:0
		-c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p %s -sc_threshold 0 -b:v:0 50k -b:v:1 100k -c:a aac -b:a 32k
		-f hls -hls_time 2 -master_pl_name master.m3u8 -master_pl_publish_rate 1 -method PUT -ignore_io_errors 1 -timeout 2`, inputFlags, outputFlags)),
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
	// An encoder that stops before its first keyframe sends only audio.
	if err != nil && !strings.Contains(messages.String(), "does not contain any stream") {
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
