// Package broadcasttest pushes a stream with two languages, subtitles and rotating content keys
// from ffmpeg and Shaka Packager, and serves its keys and Clear Key licences.
package broadcasttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/process"
)

// Method is a way to encrypt a stream.
type Method string

// ffmpeg packages AES128 in MPEG-TS. Shaka Packager packages the others: SampleAES in MPEG-TS with packed audio, and the rest in fMP4.
const (
	Clear     Method = "clear"
	AES128    Method = "aes-128"
	SampleAES Method = "sample-aes"
	CENC      Method = "cenc"
	CBCS      Method = "cbcs"
)

const (
	// KeyPeriod is the media time after which each key is replaced.
	KeyPeriod = 6 * time.Second
	// AudioBitrate is that of each of the languages "en", which is the default, and "es".
	AudioBitrate = 48_000
)

// Options describes a stream. Its subtitles in "en" show "Second N".
type Options struct {
	Method Method
	// IngestURL is the channel's directory at the publisher, and KeyURL that of a server with HandleKeyRequest.
	IngestURL, KeyURL string
	// RepositoryRoot contains node_modules, and Directory receives temporary files.
	RepositoryRoot, Directory string
	// Renditions holds each rendition's Width, Height and constant video Bitrate, in ascending order.
	Renditions []media.Rendition
	// Duration is at most 10 minutes, and ClearLead does not apply to AES128.
	Duration, ClearLead time.Duration
	// ChunkDuration, if not 0, divides each fMP4 segment into fragments.
	ChunkDuration time.Duration
	// Niceness is the nice value of the encoder and the packager. With 0, they inherit the caller's.
	Niceness int
	// PackagerFlags are added to the command line of Shaka Packager.
	PackagerFlags []string
	// RewriteUpload, if not nil, returns the body to upload for each file. It is called concurrently.
	RewriteUpload func(path string, body []byte) []byte
	LogOutput     io.Writer
}

// GetPackagerPath returns the executable that npm installs.
func GetPackagerPath(repositoryRoot string) (string, error) {
	return filepath.Abs(filepath.Join(repositoryRoot, "node_modules/shaka-packager/bin", "packager-linux-"+strings.ReplaceAll(runtime.GOARCH, "amd64", "x64")))
}

// PushStream encodes and uploads the stream in real time. It returns when the stream or ctx ends.
func PushStream(ctx context.Context, options Options) error {
	proxy, err := options.startProxy(ctx)
	if err != nil {
		return err
	}
	defer proxy.Close()
	commands, err := options.newCommands(proxy.URL)
	if err != nil {
		return err
	}
	var last *process.Process
	for _, command := range commands {
		command.Dir, command.Stderr = options.Directory, options.LogOutput
		if last, err = process.Start(command); err != nil {
			return err
		}
		defer last.Kill()
		if options.Niceness != 0 {
			_ = syscall.Setpriority(syscall.PRIO_PGRP, last.GetID(), options.Niceness) // A negative value needs CAP_SYS_NICE.
		}
	}
	for period, ticks := 1, time.Tick(KeyPeriod); ; period++ {
		select {
		case <-ctx.Done():
			return nil
		case <-last.Done():
			return last.Wait()
		case <-ticks:
			if err := options.writeKeyInfo(period); err != nil {
				return err
			}
		}
	}
}

func (o *Options) startProxy(ctx context.Context) (*httptest.Server, error) {
	target, err := url.Parse(o.IngestURL)
	if err != nil {
		return nil, err
	}
	return httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		// ffmpeg closes its connection without waiting for the response.
		request.Out = request.Out.WithContext(ctx)
		body, _ := io.ReadAll(request.In.Body) // The publisher reports a truncated file.
		if body = o.signalClearKey(request.In.URL.Path, body); o.RewriteUpload != nil {
			body = o.RewriteUpload(request.In.URL.Path, body)
		}
		request.Out.Body, request.Out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}}), nil
}

// newCommands writes the input files, and returns a pipeline.
func (o *Options) newCommands(uploadURL string) ([]*exec.Cmd, error) {
	subtitles := []byte("WEBVTT\n")
	for second := range int(o.Duration.Seconds()) {
		subtitles = fmt.Appendf(subtitles, "\n%02d:%02d.000 --> %02[1]d:%02[2]d.900\nSecond %d\n", second/60, second%60, second)
	}
	if err := errors.Join(os.WriteFile(filepath.Join(o.Directory, "in.vtt"), subtitles, 0o600), o.writeKeyInfo(0)); err != nil {
		return nil, err
	}
	top := o.Renditions[len(o.Renditions)-1]
	encoding := fmt.Appendf(nil, `-nostdin -v error -re -f lavfi -i testsrc2=size=%dx%d:rate=25 -f lavfi -i sine=440:r=48000 -f lavfi -i sine=880:r=48000 -i in.vtt
		-t %v -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p -sc_threshold 0 -g 50 -nal-hrd cbr`, top.Width, top.Height, o.Duration.Seconds())
	var streamMap []string
	for index, rendition := range o.Renditions {
		encoding = fmt.Appendf(encoding, " -map 0 -s:v:%[1]d %[2]dx%[3]d -b:v:%[1]d %[4]d -maxrate:v:%[1]d %[4]d -bufsize:v:%[1]d %[5]d",
			index, rendition.Width, rendition.Height, rendition.Bitrate, rendition.Bitrate/2)
		streamMap = append(streamMap, fmt.Sprintf("v:%d,agroup:a", index))
	}
	encoder := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("%s -map 1 -map 2 -c:a aac -b:a %d", encoding, AudioBitrate))...)
	if o.Method == AES128 {
		streamMap[0] += ",s:0,sgroup:s,language:en"
		encoder.Args = append(encoder.Args, strings.Fields(`-map 3 -c:s webvtt -muxdelay 0 -f hls -hls_time 2 -hls_list_size 10 -method PUT -master_pl_name master.m3u8
			-hls_key_info_file key.info -hls_flags periodic_rekey -hls_segment_filename `+uploadURL+"/%v/%d.ts -var_stream_map")...)
		encoder.Args = append(encoder.Args, strings.Join(streamMap, " ")+" a:0,agroup:a,language:en,default:yes a:1,agroup:a,language:es", uploadURL+"/%v/index.m3u8")
		return []*exec.Cmd{encoder}, nil
	}
	encoder.Args = append(encoder.Args, strings.Fields("-muxdelay 0 -f mpegts -")...)
	packager, err := o.newPackager(uploadURL)
	if err == nil {
		packager.Stdin, err = encoder.StdoutPipe()
	}
	return []*exec.Cmd{encoder, packager}, err
}

func (o *Options) newPackager(uploadURL string) (*exec.Cmd, error) {
	path, err := GetPackagerPath(o.RepositoryRoot)
	packager := exec.Command(path, strings.Fields("--minloglevel 2 --io_block_size 1880 --segment_duration 2 --default_language en --hls_playlist_type LIVE "+
		"--time_shift_buffer_depth 3600 --hls_master_playlist_output "+uploadURL+"/master.m3u8 "+
		"in=in.vtt,stream=text,lang=en,hls_name=English,playlist_name=text/index.m3u8,segment_template="+uploadURL+"/text/$Number$.vtt")...)
	if o.ChunkDuration > 0 {
		packager.Args = append(packager.Args, fmt.Sprint("--fragment_duration=", o.ChunkDuration.Seconds()), "--fragment_sap_aligned=false")
	}
	for index := range len(o.Renditions) + 2 {
		extension, details := "ts", "drm_label=video"
		if index >= len(o.Renditions) {
			extension, details = "aac", fmt.Sprintf("drm_label=%[1]s,lang=%[1]s,hls_name=%[1]s", []string{"en", "es"}[index-len(o.Renditions)])
		}
		if o.Method != SampleAES {
			extension, details = "m4s", fmt.Sprintf("%s,init_segment=%s/%d/init.mp4", details, uploadURL, index)
		}
		packager.Args = append(packager.Args, fmt.Sprintf("in=/dev/stdin,stream=%[1]d,playlist_name=%[1]d/index.m3u8,segment_template=%[2]s/%[1]d/$Number$.%[3]s,%[4]s", index, uploadURL, extension, details))
	}
	if o.Method != Clear {
		packager.Args = append(packager.Args, o.listEncryptionFlags()...)
	}
	packager.Args = append(packager.Args, o.PackagerFlags...)
	return packager, err
}
