package workload

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/system/process"
)

const (
	// encoderArguments follow docs/guides/ingest.md, with two small renditions at 10 frames per second.
	encoderArguments = "-loglevel quiet -re -f lavfi -i testsrc2=size=160x90:rate=10 %s -map 0:v -map 0:v " +
		"-c:v libx264 -preset ultrafast -threads 1 -pix_fmt yuv420p -g 20 -sc_threshold 0 -b:v:0 60k -b:v:1 150k " +
		"-f hls -hls_time 2 -master_pl_name master.m3u8 -master_pl_publish_rate 5 -method PUT -ignore_io_errors 1 -timeout 2"
	// decodedFrameCount is one segment.
	decodedFrameCount = 20
	// subtitleHours outlasts any run.
	subtitleHours = 6
	// encoderStopTimeout lets ffmpeg send its last segments and EXT-X-ENDLIST.
	encoderStopTimeout = 3 * time.Second
)

// Container is a format of an encoder's segments.
type Container struct{ audioInputs, arguments, streamMap, extension string }

// The containers that ingest accepts.
var (
	MPEGTS = Container{arguments: "-hls_segment_type mpegts", streamMap: "v:0 v:1", extension: ".ts"}
	FMP4   = Container{arguments: "-hls_segment_type fmp4 -hls_fmp4_init_resend 1", streamMap: "v:0 v:1", extension: ".m4s"}
	// FMP4WithTracks has another tone for each of Languages, and subtitles.
	FMP4WithTracks = Container{
		audioInputs: "-re -f lavfi -i sine=440:r=16000 -re -f lavfi -i sine=880:r=16000 -f webvtt -i pipe:0",
		arguments:   FMP4.arguments + " -map 1:a -map 2:a -map 3:s -c:s webvtt -c:a aac -b:a 16k", extension: FMP4.extension,
		streamMap: "v:0,agroup:a,s:0,sgroup:s,language:fr v:1,agroup:a a:0,agroup:a,language:en,default:yes a:1,agroup:a,language:es",
	}
)

// EncryptedMPEGTS has the audio of FMP4WithTracks, and is encrypted with AES-128 under rotating keys.
var EncryptedMPEGTS = Container{
	audioInputs: "-re -f lavfi -i sine=440:r=16000 -re -f lavfi -i sine=880:r=16000",
	arguments:   MPEGTS.arguments + " -map 1:a -map 2:a -c:a aac -b:a 16k", extension: MPEGTS.extension,
	streamMap: "v:0,agroup:a v:1,agroup:a a:0,agroup:a,language:en,default:yes a:1,agroup:a,language:es",
}

// Encode pushes a test picture to ingestURL until ctx ends. It restarts ffmpeg if that exits.
func Encode(ctx context.Context, ingestURL string, container Container) error {
	arguments := append(strings.Fields(fmt.Sprintf(encoderArguments, container.audioInputs)+" "+container.arguments), "-var_stream_map", container.streamMap,
		"-hls_segment_filename", ingestURL+"/%v/%d"+container.extension, ingestURL+"/%v/index.m3u8")
	if container == EncryptedMPEGTS {
		// ffmpeg still reads the keys while it stops.
		keyContext, removeKeys := context.WithCancel(context.WithoutCancel(ctx))
		defer removeKeys()
		keyArguments, err := rotateKeys(keyContext)
		if err != nil {
			return err
		}
		arguments = slices.Insert(arguments, len(arguments)-1, keyArguments...)
	}
	subtitles := []byte("WEBVTT\n")
	for start := (time.Time{}); start.Hour() < subtitleHours; start = start.Add(time.Second) {
		subtitles = fmt.Appendf(subtitles, "\n%s.000 --> %[1]s.900\n%[1]s\n", start.Format(time.TimeOnly))
	}
	for {
		command := exec.CommandContext(ctx, "ffmpeg", append([]string{"-nostdin"}, arguments...)...)
		command.Stdin = bytes.NewReader(subtitles)
		command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, encoderStopTimeout
		encoder, err := process.Start(command)
		if err != nil {
			return err
		}
		<-encoder.Done()
		if !Sleep(ctx, playlistPollInterval) {
			return nil
		}
	}
}

// DecodeVideo has ffmpeg join channel over HLS and decode its newest segment, without an error.
func (w *Workload) DecodeVideo(ctx context.Context, channel string) error {
	command := exec.CommandContext(ctx, "ffmpeg", "-loglevel", "error", "-xerror", "-live_start_index", "-1",
		"-analyzeduration", "1", "-allowed_extensions", "ALL", "-protocol_whitelist", "https,tls,tcp,crypto,data", "-i", w.formatJoinURL(channel, 0),
		"-map", "0:v:0", "-frames:v", fmt.Sprint(decodedFrameCount), "-f", "framecrc", "-")
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, &errorOutput)
	}
	if frameCount := bytes.Count(output, []byte("\n0, ")); frameCount != decodedFrameCount {
		return fmt.Errorf("ffmpeg decoded %d frames, expected %d: %s", frameCount, decodedFrameCount, &errorOutput)
	}
	return nil
}
