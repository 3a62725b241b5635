package video_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const framesPerSegment = 50

func TestPlaybackAcrossEncoderRestart(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]os.Signal{"ts": syscall.SIGKILL, "fmp4": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			reserveCores(t)
			d := startDeployment(t, containers[name], 2, units.Gbps, 100)
			if _, _, err := d.fetchURL(strings.Replace(d.JoinURL, "/"+video.Channel+"/", "/other/", 1)); err == nil || !strings.Contains(err.Error(), "403") {
				t.Errorf("join with another channel's token: error %v, expected status 403", err)
			}
			d.checkFFmpegPlaysEveryRendition()
			d.checkWatchPlaysEveryRendition()
			page := d.openPage("")
			page.waitUntilPlaying(topHeight, 1)

			testutil.RequireSuccess(t, d.Encoder.Signal(signal))
			<-d.Encoder.Done()
			before := d.listSavedEntries()
			testutil.RequireSuccess(t, d.StartEncoder())
			testutil.WaitUntil(t, "a segment follows the filler of the pause", func() bool {
				added := d.listSavedEntries()[len(before):]
				index := slices.IndexFunc(added, func(entry *media.Entry) bool { return entry.BeginsEncoder })
				return index > 0 && added[index-1].Renditions[0].IsFiller && added[index].Renditions[0].HasMedia()
			})
			// This is longer than the buffer, so it needs the new encoder's segments.
			page.waitUntilPlaying(topHeight, 8)
			if count := page.getNumber(formatEventCount("refusal")); count > 0 {
				t.Errorf("the page joined again %v times, expected it to play through the restart", count)
			}
			d.checkReplayEqualsSavedSegments()
			page.checkStockLibraryPlaysEveryRendition()
			d.checkSteeringManifestDemotesPausedEdge()
		})
	}
}

// listFrameHeights decodes the first video stream of a file, and fails on any decoding error.
func listFrameHeights(t *testing.T, path string) []string {
	t.Helper()
	runProgram(t, "ffmpeg", "-nostdin", "-loglevel", "warning", "-xerror", "-err_detect", "explode", "-i", path, "-map", "0:v", "-f", "null", "-")
	output := runProgram(t, "ffprobe", "-select_streams", "v:0", "-show_entries", "frame=height", "-of", "default=nokey=1:noprint_wrappers=1", path)
	return strings.Fields(string(output))
}

func expectFrames(t *testing.T, path string, height int) {
	t.Helper()
	heights := listFrameHeights(t, path)
	if !strings.Contains(" "+strings.Join(heights, " "), strings.Repeat(" "+strconv.Itoa(height), framesPerSegment)) {
		t.Errorf("%s has %d frames of heights %v, expected a run of %d of height %d",
			filepath.Base(path), len(heights), slices.Compact(heights), framesPerSegment, height)
	}
}

func (d *deployment) checkFFmpegPlaysEveryRendition() {
	directory := d.t.TempDir()
	formatPath := func(index int) string { return filepath.Join(directory, fmt.Sprintf("ffmpeg-%d.ts", index)) }
	arguments := []string{"-nostdin", "-tls_verify", "1", "-ca_file", d.GetSecrets().GetTrustPath(), "-i", d.JoinURL}
	for index := range renditions {
		arguments = append(arguments, "-map", fmt.Sprintf("0:p:%d", index), "-t", "3", "-c", "copy", formatPath(index))
	}
	runProgram(d.t, "ffmpeg", arguments...)
	for index, rendition := range renditions {
		expectFrames(d.t, formatPath(index), rendition.Height)
	}
}

func (d *deployment) checkWatchPlaysEveryRendition() {
	var cases sync.WaitGroup
	for index, rendition := range d.listSavedEntries()[0].Renditions {
		cases.Go(func() {
			d.t.Run("watch/"+strconv.Itoa(index), func(t *testing.T) {
				outputPath := filepath.Join(t.TempDir(), "watch.ts")
				d.watchUntilBitrate(t, rendition.Bitrate, "--output", outputPath, "--transport", []string{"udp", "https"}[index%2])
				expectFrames(t, outputPath, renditions[index].Height)
			})
		})
	}
	cases.Wait()
}

// watchUntilBitrate runs watch until it has delivered two segments of bitrate, and compares each digest with the origin's.
func (d *deployment) watchUntilBitrate(t *testing.T, bitrate int64, arguments ...string) {
	command := exec.CommandContext(t.Context(), executablePath, append([]string{"watch", video.Channel,
		"--config", d.GetConfigPath(), "--json", "--duration", "1m", "--max-bitrate", strconv.FormatInt(bitrate, 10) + "bps"}, arguments...)...)
	command.Stderr = t.Output()
	events, err := command.StdoutPipe()
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, command.Start())
	matchCount := 0
	for decoder := json.NewDecoder(events); decoder.More(); {
		var event struct {
			Sequence uint64
			Bitrate  int64
			Digest   *media.Digest
		}
		testutil.RequireSuccess(t, decoder.Decode(&event))
		if event.Digest == nil {
			continue
		}
		saved := d.waitForSavedEntry(event.Sequence).Renditions
		if !slices.ContainsFunc(saved, func(rendition media.Rendition) bool { return rendition.Digest == *event.Digest }) {
			t.Errorf("segment %d has the digest %s, which the origin has not saved", event.Sequence, event.Digest)
		}
		if event.Bitrate != bitrate {
			continue
		}
		if matchCount++; matchCount == 2 {
			testutil.RequireSuccess(t, command.Process.Signal(os.Interrupt))
		}
	}
	if err := command.Wait(); err != nil || matchCount < 2 {
		t.Errorf("watch delivered %d segments of %d bit/s, error %v", matchCount, bitrate, err)
	}
}

func resolveURI(playlistURL, name string) string {
	return strings.TrimSuffix(playlistURL, path.Base(playlistURL)) + name
}

var mapPattern = regexp.MustCompile(`^#EXT-X-MAP:URI="(.*)"`)

// checkReplayEqualsSavedSegments downloads every rendition from both edges, from the first segment on.
func (d *deployment) checkReplayEqualsSavedSegments() {
	for variant := range 2 * len(renditions) {
		// A session may download only a little faster than it plays, so each variant has its own.
		playlistURL := listURIs(d.fetchWithCacheControl(d.JoinURL+"?replay=1h", "no-store"))[variant]
		playlist := d.fetchWithCacheControl(playlistURL, "max-age=1")
		fetchFile := func(name string) []byte {
			return d.fetchWithCacheControl(resolveURI(playlistURL, name), "max-age=7200, immutable")
		}
		var initSection []byte
		var sequence uint64
		for line := range strings.Lines(string(playlist)) {
			if match := mapPattern.FindStringSubmatch(line); match != nil {
				initSection = fetchFile(match[1])
			} else if !strings.HasPrefix(line, "#") {
				sequence++
				saved := d.waitForSavedEntry(sequence).Renditions[variant%len(renditions)]
				if !saved.IsGap() && media.ComputeDigest(slices.Concat(initSection, fetchFile(strings.TrimSpace(line)))) != saved.Digest {
					d.t.Errorf("variant %d: %s differs from saved segment %d", variant, line, sequence)
				}
			}
		}
		if bytes.Contains(playlist, []byte("#EXT-X-DISCONTINUITY\n")) || !bytes.Contains(playlist, []byte("#EXT-X-SPILLWAY-FILLER\n")) {
			d.t.Errorf("variant %d has a discontinuity, or no filler:\n%s", variant, playlist)
		}
	}
}

// checkStockLibraryPlaysEveryRendition runs hls.js with its default settings beside the page's own player.
func (p *playerPage) checkStockLibraryPlaysEveryRendition() {
	p.RunScript(string(testutil.RequireValue(os.ReadFile(repositoryRoot + "/node_modules/hls.js/dist/hls.min.js"))))
	p.RunScript(fmt.Sprintf(`
		video.pause();
		window.stockVideo = Object.assign(document.body.appendChild(document.createElement("video")), {muted: true, autoplay: true});
		window.stock = new Hls({enableWorker: false}); // The page's policy forbids a worker from a blob.
		stock.loadSource(%q);
		stock.attachMedia(stockVideo);`, p.d.JoinURL))
	p.WaitUntil("stockVideo.played.length")
	for index, rendition := range renditions {
		p.RunScript(fmt.Sprintf("stock.currentLevel = %d", index))
		p.WaitUntil(fmt.Sprintf("stockVideo.videoHeight === %d", rendition.Height))
		p.WaitUntil(fmt.Sprintf("stockVideo.currentTime > %v", p.getNumber("stockVideo.currentTime")+0.3))
	}
}
