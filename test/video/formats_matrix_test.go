package video_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// formatOutputs has the options of the ingest guide for each format. '~' is a space inside an argument.
var formatOutputs = map[string]string{
	"cmaf": "-map 0:v VIDEO CMAF+frag_keyframe URL/Streams(high.cmfv) -map 0:v VIDEO -s 224x126 -b:v 100k CMAF+frag_keyframe URL/Streams(low.cmfv) " +
		"-map 1:a AUDIO CMAF -frag_duration 500000 URL/Streams(audio.cmfa)",
	"dash": "LADDER -f dash -seg_duration 2 -window_size 5 -adaptation_sets id=0,streams=v~id=1,streams=a -method PUT -ignore_io_errors 1 URL/live.mpd",
	"pull": "LADDER -f hls -hls_time 2 -hls_segment_type fmp4 -hls_flags temp_file -master_pl_name master.m3u8 -var_stream_map v:0,agroup:a~v:1,agroup:a~a:0,agroup:a " +
		"-hls_segment_filename URL/%v/ID-%d.m4s URL/%v/index.m3u8",
}

func (c *matrixCase) startFormatEncoder(format, url string) {
	outputs := strings.Replace(formatOutputs[format], "LADDER", "-map 0:v -map 0:v -map 1:a VIDEO -s:v:1 224x126 -b:v:1 100k AUDIO", 1)
	arguments := strings.Fields("-nostdin -loglevel error -re -f lavfi -i testsrc2=size=448x252:rate=25 -re -f lavfi -i sine=sample_rate=48000 " + strings.NewReplacer(
		"VIDEO", "-c:v libx264 -preset ultrafast -bf 2 -threads 1 -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 300k", "AUDIO", "-c:a aac -b:a 48k -ac 2",
		"CMAF", "-f mp4 -method POST -movflags cmaf+delay_moov", "URL", url, "ID", rand.Text()).Replace(outputs))
	for index := range arguments {
		arguments[index] = strings.ReplaceAll(arguments[index], "~", " ")
	}
	command := exec.Command("ffmpeg", arguments...)
	command.Stderr = c.t.Output()
	c.Encoder = testutil.RequireValue(process.Start(command))
}

// startPullingPublisher returns the directory from which it pulls.
func (c *matrixCase) startPullingPublisher() string {
	directory := c.t.TempDir()
	origin := httptest.NewServer(http.FileServer(http.Dir(directory)))
	c.t.Cleanup(origin.Close)
	command := exec.Command(executablePath, "publish", "--config", c.GetConfigPath(), "--spool", c.t.TempDir(), "--channel", video.Channel, "--pull", origin.URL+"/master.m3u8")
	command.Stderr = c.t.Output()
	publisher := testutil.RequireValue(process.Start(command))
	c.t.Cleanup(func() { _ = publisher.Stop(time.Second) })
	return directory
}

// TestPlayerMatrixWithEachIngestFormat plays HLS and DASH through a crash of the encoder, which starts again with the same URLs and pictures.
func TestPlayerMatrixWithEachIngestFormat(t *testing.T) {
	skipWithoutMatrix(t)
	t.Parallel()
	for format := range formatOutputs {
		t.Run(format, func(t *testing.T) {
			reserveCores(t)
			c := &matrixCase{deployment: startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})}
			url := c.GetIngestURL()
			if format == "pull" {
				url = c.startPullingPublisher()
			}
			c.startFormatEncoder(format, url)
			c.waitForEntries(vlcEntryCount)
			players := append(c.startDASHPlayers(c.getDASHURL(), "dash.js"), c.startPlayer(findStockPlayer("hls.js"), c.JoinURL, c.openStockPage()))
			time.Sleep(settlingTime / 2)
			since := time.Now()
			time.Sleep(settlingTime)
			c.expectPlayback(players, since, maxFreeze)
			for _, entry := range c.listSavedEntries() {
				if len(entry.Renditions) != 2 || len(entry.Tracks) != 1 || slices.ContainsFunc(entry.Renditions, func(rendition media.Rendition) bool { return rendition.Length == 0 }) {
					t.Errorf("got the entry %s, expected two renditions and an audio track", fmt.Sprint(entry))
				}
			}
			c.Encoder.Kill()
			c.startFormatEncoder(format, url)
			time.Sleep(observationTime)
			c.expectPlayback(players, since, 2*time.Second+resumeLimit)
		})
	}
}
