package ingest

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

var recordsPushes = flag.Bool("record-pushes", false, "replace testdata/pushes by new recordings of ffmpeg, GStreamer and Shaka Packager")

// In these commands, '~' is a space inside an argument.
const (
	recordedSource = `ffmpeg -v error -nostdin -re -f lavfi -i testsrc2=size=64x36:rate=25 -re -f lavfi -i anoisesrc=sample_rate=48000:seed=1 INPUTS -t 16
		-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 8k -c:a aac -b:a 8k `
	recordedHLSOutput = ` -f hls -hls_time 2 -master_pl_name master.m3u8 -master_pl_publish_rate 1 -method PUT URL/%v/index.m3u8`
	recordedFeed      = recordedSource + "-f mpegts udp://127.0.0.1:PORT?pkt_size=1316"
	recordedPackager  = `PACKAGER --quiet --segment_duration 2
		in=udp://127.0.0.1:PORT,stream=video,init_segment=URL/video/init.mp4,segment_template=URL/video/$Number$.m4s,playlist_name=video/index.m3u8
		in=udp://127.0.0.1:PORT,stream=audio,init_segment=URL/audio/init.mp4,segment_template=URL/audio/$Number$.m4s,playlist_name=audio/index.m3u8 `
)

// recordedPushes has the commands of each recording. It lasts until the last one exits.
var recordedPushes = map[string][]string{
	"ffmpeg-mpegts": {recordedSource + `-map 0:v -map 0:v -map 1:a -s:v:1 96x54 -b:v:1 12k -var_stream_map v:0,agroup:a~v:1,agroup:a~a:0,agroup:a
		-hls_segment_filename URL/%v/%d.ts` + recordedHLSOutput},
	"ffmpeg-fmp4-subtitles": {strings.Replace(recordedSource, "INPUTS", "-i CUES", 1) + `-map 0:v -map 1:a -map 2:s -c:s webvtt -var_stream_map v:0,agroup:a,s:0,sgroup:s~a:0,agroup:a
		-hls_segment_type fmp4 -hls_fmp4_init_resend 1 -hls_segment_filename URL/%v/%d.m4s` + recordedHLSOutput},
	"ffmpeg-dash": {recordedSource + `-map 0:v -map 0:v -map 1:a -s:v:1 96x54 -b:v:1 12k -f dash -seg_duration 2 -window_size 5
		-adaptation_sets id=0,streams=v~id=1,streams=a -method PUT URL/live.mpd`},
	"gstreamer-hls": {`gst-launch-1.0 -q hlssink2 name=sink target-duration=2 max-files=0 location=DIRECTORY/%d.ts playlist-location=DIRECTORY/index.m3u8
		videotestsrc is-live=true num-buffers=600 pattern=ball ! video/x-raw,width=64,height=36,framerate=25/1 ! openh264enc gop-size=50 bitrate=8000 ! h264parse ! sink.video
		audiotestsrc is-live=true num-buffers=375 wave=white-noise ! audio/x-raw,rate=16000,channels=1 ! avenc_aac bitrate=8000 ! aacparse ! sink.audio`},
	"shaka-hls": {recordedPackager + "--hls_master_playlist_output URL/master.m3u8 --hls_playlist_type LIVE", recordedFeed},
	// A feed with a high bitrate fills the packager's probe before the first segment ends.
	"shaka-hls-padded": {recordedPackager + "--hls_master_playlist_output URL/master.m3u8 --hls_playlist_type LIVE", recordedSource + "-muxrate 500k -f mpegts udp://127.0.0.1:PORT?pkt_size=1316"},
	"shaka-dash":       {recordedPackager + "--mpd_output URL/live.mpd", recordedFeed},
}

func getRecordingPath(name string) string { return filepath.Join("testdata", "pushes", name+".tar.gz") }

// readRecording returns the uploads of a push in the order of their completion.
func readRecording(t *testing.T, name string) (uploads []timedUpload) {
	file := testutil.RequireValue(os.Open(getRecordingPath(name)))
	defer file.Close()
	archive := tar.NewReader(testutil.RequireValue(gzip.NewReader(file)))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return uploads
		}
		testutil.RequireSuccess(t, err)
		uploads = append(uploads, timedUpload{header.ModTime.Sub(time.Unix(0, 0)), header.Name, testutil.RequireValue(io.ReadAll(archive))})
	}
}

func TestRecordPushes(t *testing.T) {
	if !*recordsPushes {
		t.Skip("-record-pushes is not set")
	}
	for name, commands := range recordedPushes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recordPush(t, name, commands)
		})
	}
}

func recordPush(t *testing.T, name string, commands []string) {
	file := testutil.RequireValue(os.Create(getRecordingPath(name)))
	compressor := gzip.NewWriter(file)
	archive, startTime := tar.NewWriter(compressor), time.Now()
	var mutex sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || request.Method == http.MethodDelete {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		err = archive.WriteHeader(&tar.Header{
			Name: strings.TrimPrefix(request.URL.Path, "/"), Size: int64(len(body)), Mode: 0o600, ModTime: time.Unix(0, 0).Add(time.Since(startTime)), Format: tar.FormatPAX,
		})
		if _, writeErr := archive.Write(body); errors.Join(err, writeErr) != nil {
			t.Error(err, writeErr)
		}
	}))
	directory := t.TempDir()
	go forwardDirectory(t, directory, server.URL)
	packagerPath := testutil.RequireValue(broadcasttest.GetPackagerPath("../../.."))
	replacer := strings.NewReplacer("~", " ", "URL", server.URL, "PORT", server.URL[strings.LastIndex(server.URL, ":")+1:], "CUES", "testdata/pushes/cues.srt", "PACKAGER", packagerPath, "DIRECTORY", directory)
	var process *exec.Cmd
	for _, command := range commands {
		arguments := strings.Fields(strings.Replace(command, "INPUTS", "", 1))
		for index, argument := range arguments {
			arguments[index] = replacer.Replace(argument)
		}
		process = exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		process.Stderr = os.Stderr
		testutil.RequireSuccess(t, process.Start())
		started := process
		t.Cleanup(func() { _ = started.Wait() }) // The test's context has killed the packager by then.
		// The packager must have bound its socket before the feed starts.
		time.Sleep(time.Second)
	}
	testutil.RequireSuccess(t, process.Wait())
	// ffmpeg waits for no response.
	time.Sleep(time.Second)
	server.Close()
	testutil.RequireSuccess(t, errors.Join(archive.Close(), compressor.Close(), file.Close()))
}

// forwardDirectory uploads each version of a playlist after its new segments. GStreamer's hlssink2 leaves that to its application.
func forwardDirectory(t *testing.T, directory, address string) {
	sent := map[string]string{}
	for wait.Sleep(t.Context(), 10*time.Millisecond) == nil {
		playlist, _ := os.ReadFile(filepath.Join(directory, "index.m3u8")) // It does not exist at first.
		for _, name := range append(strings.Fields(string(playlist)), "index.m3u8") {
			if body, err := os.ReadFile(filepath.Join(directory, name)); err == nil && len(body) > 0 && sent[name] != string(body) {
				sent[name] = string(body)
				request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPut, address+"/"+name, strings.NewReader(sent[name])))
				_ = testutil.RequireValue(http.DefaultClient.Do(request)).Body.Close() // The response is empty.
			}
		}
	}
}
