package video_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

var (
	runsWholeMatrix = flag.Bool("matrix", false, "run every case of TestPlayerMatrix")
	matrixPlayers   = flag.String("players", "", "regular expression that selects the players of -matrix")
	matrixLogPath   = flag.String("player-logs", "", "directory for the messages and requests of each player of TestPlayerMatrix")
)

// shortMatrix selects the cases that run without -matrix, and their players. These need no control.
var shortMatrix = map[string]string{
	"full_edge/fmp4/mixed":          "^(hls.js|Chromium|VLC|ffmpeg)$",
	"silent_region/ts/uniform":      "hls.js|video.js",
	"drain_without_stop/ts/uniform": "Chromium|VLC|ffmpeg",
	"gap/ts/uniform":                "VLC|mpv|GStreamer",
}

const (
	// settlingTime lets a player leave the start pathway and reach its highest rendition.
	settlingTime = 10 * time.Second
	// observationTime follows the start of a fault. It exceeds two request timeouts of 10 s, and the recovery after them.
	observationTime = 28 * time.Second
	// fullEdgeSessionCount sessions leave each viewer of an edge with fullEdgeCapacity about fullEdgeShare.
	fullEdgeCapacity, fullEdgeSessionCount, fullEdgeShare = 60 * units.Mbps, 120, 400_000
)

// matrixFault is one column of the matrix. start applies it to the deployment and to each player's plain servers.
type matrixFault struct {
	name string
	// maxFreeze is the longest freeze that counts as playing on. A gap and a restart also cost their lost segment.
	maxFreeze time.Duration
	start     func(*matrixCase)
}

var matrixFaults = []matrixFault{
	{"full_edge", maxFreeze, func(c *matrixCase) {
		c.forEachControl(func(s *plainServers) { s.setMaxBitrate(fullEdgeShare) })
		c.holdSessions(fullEdgeSessionCount)
	}},
	{"silent_edge", resumeLimit, func(c *matrixCase) {
		c.forEachControl(func(s *plainServers) { s.setState(serverUnnoticed, 1) })
		c.startFault(scenario.ActionPause, 0)
	}},
	{"silent_region", resumeLimit, func(c *matrixCase) {
		c.forEachControl(func(s *plainServers) { s.setState(serverUnnoticed, 2) })
		c.StartFault(&cluster.ActiveFault{Fault: scenario.Fault{Action: scenario.ActionPause}, Nodes: c.LocalNodes})
	}},
	{"drain", maxFreeze, func(c *matrixCase) {
		c.forEachControl(func(s *plainServers) { s.setState(serverDraining, 1) })
		c.drainEdge(0)
		time.Sleep(resumeLimit)
		c.forEachControl(func(s *plainServers) { s.setState(serverStopped, 0) })
		c.startFault(scenario.ActionKill, 0)
	}},
	{"drain_without_stop", maxFreeze, func(c *matrixCase) { c.drainEdgeWithin(0, "5s") }},
	{"gap", 2*time.Second + resumeLimit, func(c *matrixCase) {
		c.droppedNumber.Store(c.pushedNumber.Load() + 1)
		testutil.WaitUntil(c.t, "the origin has a gap", func() bool { return slices.ContainsFunc(c.listSavedEntries(), (*media.Entry).HasGap) })
	}},
	{"restart", 2*time.Second + resumeLimit, func(c *matrixCase) {
		c.Encoder.Kill()
		c.startEncoder()
	}},
}

// matrixCase is one deployment, on which all players meet one fault.
type matrixCase struct {
	*deployment
	isMixed, mixesSampleRates bool
	controls                  []*plainServers
	// pushURL forwards the encoder's files to the publisher, except the segments with droppedNumber.
	pushURL                     string
	pushedNumber, droppedNumber atomic.Int64
}

// TestPlayerMatrix requires that no picture is damaged, and that a player plays through each fault unless it also fails behind plainServers.
func TestPlayerMatrix(t *testing.T) {
	t.Parallel()
	for _, fault := range matrixFaults {
		for containerName, container := range containers {
			for _, ladder := range []string{"uniform", "mixed"} {
				if name := path.Join(fault.name, containerName, ladder); *runsWholeMatrix || shortMatrix[name] != "" {
					t.Run(name, func(t *testing.T) {
						reserveCores(t)
						pattern := shortMatrix[name]
						if *runsWholeMatrix {
							pattern = *matrixPlayers
						}
						startMatrixCase(t, fault, container, ladder == "mixed").checkPlayers(fault, regexp.MustCompile(pattern))
					})
				}
			}
		}
	}
}

func startMatrixCase(t *testing.T, fault matrixFault, container media.Container, isMixed bool) *matrixCase {
	c := newMatrixCase(t, fault, container, isMixed)
	c.startEncoder()
	c.waitForLiveWindow()
	return c
}

// newMatrixCase starts the deployment without its encoder.
func newMatrixCase(t *testing.T, fault matrixFault, container media.Container, isMixed bool) *matrixCase {
	options := video.Options{
		Cluster: cluster.Options{SharesEdgePort: true}, OmitsEncoder: true, Container: container,
		EdgeCount: 2, RemoteEdgeCount: 2, EdgeCapacity: fullEdgeCapacity, MaxViewers: 200, FirstEdgeFactor: 1000,
	}
	if fault.name == "full_edge" {
		options.EdgeCount, options.RemoteEdgeCount, options.FirstEdgeFactor = 1, 0, 0
	}
	c := &matrixCase{deployment: startDeploymentWithOptions(t, options), isMixed: isMixed, mixesSampleRates: isMixed && container == media.ContainerMPEGTS}
	proxy := httptest.NewServer(http.HandlerFunc(c.forwardPush))
	t.Cleanup(func() { _ = proxy.Config.Close() })
	c.pushURL = proxy.URL
	c.droppedNumber.Store(-1)
	return c
}

func (d *deployment) waitForLiveWindow() {
	testutil.WaitUntil(d.t, "the origin has a live window", func() bool {
		entries, _ := d.ListSavedEntries(d.t.Context())
		return len(entries) > media.MaxLiveLagSegments
	})
}

func (c *matrixCase) forwardPush(_ http.ResponseWriter, request *http.Request) {
	var number int64
	if _, err := fmt.Sscanf(path.Base(request.URL.Path), "%d.", &number); err == nil {
		if c.pushedNumber.Store(number); number == c.droppedNumber.Load() {
			_, _ = io.Copy(io.Discard, request.Body)
			return
		}
	}
	// ffmpeg does not wait for the response, which would cancel the context of request.
	forwarded := testutil.RequireValue(http.NewRequestWithContext(c.t.Context(), request.Method, c.GetIngestURL()+request.URL.Path, request.Body))
	if response, err := http.DefaultClient.Do(forwarded); err == nil {
		_ = response.Body.Close()
	}
}

// startEncoder pushes the test renditions. In the mixed ladder the second is HEVC, and the lowest two have mono audio, with mixesSampleRates at half the sample rate.
func (c *matrixCase) startEncoder() {
	arguments := "-nostdin -loglevel error -re -f lavfi -i testsrc2=size=448x252:rate=25 -re -f lavfi -i sine=sample_rate=48000 " +
		"-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p -g 50 -sc_threshold 0 -c:a aac -b:a 48k -ac 2 "
	var outputs, streamMap []string
	for index, rendition := range renditions {
		outputs = append(outputs, fmt.Sprintf("-map 0:v -map 1:a -s:v:%[1]d %[2]dx%[3]d -b:v:%[1]d %[4]d ", index, rendition.Width, rendition.Height, rendition.Bitrate))
		streamMap = append(streamMap, fmt.Sprintf("v:%[1]d,a:%[1]d", index))
	}
	arguments += strings.Join(outputs, "")
	if c.isMixed {
		arguments += "-c:v:1 libx265 -x265-params:v:1 log-level=error:pools=none:scenecut=0:open-gop=0 -tag:v:1 hvc1 -ac:a:0 1 -ac:a:1 1 "
	}
	if c.mixesSampleRates {
		arguments += "-ar:a:0 24000 -ar:a:1 24000 "
	}
	segmentType, extension := "mpegts", "ts"
	if c.container == media.ContainerFMP4 {
		segmentType, extension = "fmp4", "m4s"
	}
	arguments += "-f hls -hls_time 2 -hls_flags independent_segments -method PUT -ignore_io_errors 1 -master_pl_name master.m3u8 -hls_segment_type " + segmentType
	command := exec.Command("ffmpeg", append(strings.Fields(arguments),
		"-var_stream_map", strings.Join(streamMap, " "), "-hls_segment_filename", c.pushURL+"/%v/%d."+extension, c.pushURL+"/%v/index.m3u8")...)
	command.Stderr = c.t.Output()
	c.Encoder = testutil.RequireValue(process.Start(command))
	_ = syscall.Setpriority(syscall.PRIO_PGRP, c.Encoder.GetID(), encoderNiceness) // needs CAP_SYS_NICE
}

func (c *matrixCase) forEachControl(apply func(*plainServers)) {
	for _, servers := range c.controls {
		apply(servers)
	}
}

func (c *matrixCase) checkPlayers(fault matrixFault, playerPattern *regexp.Regexp) {
	var players, controlPlayers []*runningPlayer
	browser := c.openStockPage()
	for _, player := range listStockPlayers() {
		if !playerPattern.MatchString(player.name) {
			continue
		}
		players = append(players, c.startPlayer(player, c.JoinURL, browser))
		if *runsWholeMatrix {
			servers := c.startPlainServers()
			c.controls, controlPlayers = append(c.controls, servers), append(controlPlayers, c.startPlayer(player, servers.getJoinURL(), browser))
		}
	}
	time.Sleep(settlingTime)
	faultTime := time.Now()
	fault.start(c)
	time.Sleep(time.Until(faultTime.Add(observationTime)))
	hasFailed := func(o outcome) bool {
		return o.hasStopped || o.longestFreeze > fault.maxFreeze || o.decodeErrorCount > 0
	}
	for index, player := range players {
		actual, control := c.reportOutcome(player, "spillway", faultTime), outcome{}
		if *runsWholeMatrix {
			control = c.reportOutcome(controlPlayers[index], "plain", faultTime)
		}
		if strings.HasPrefix(player.name, "hls.js") && fault.name == "silent_edge" && actual.longestFreeze > maxFreeze {
			c.t.Errorf("%s: %s, expected no freeze", player.name, actual)
		}
		// The two players meet the fault with buffers that differ by up to one segment.
		isExcused := hasFailed(control) || fault.maxFreeze >= resumeLimit && actual.longestFreeze <= control.longestFreeze+2*time.Second
		if actual.decodeErrorCount > 0 || actual.startDelay == 0 || hasFailed(actual) && !isExcused || actual.hasStopped && !control.hasStopped {
			c.t.Errorf("%s: %s, expected an undamaged picture and a freeze of at most %s", player.name, actual, fault.maxFreeze)
		}
	}
}

func (c *matrixCase) reportOutcome(player *runningPlayer, servers string, faultTime time.Time) outcome {
	result := player.getOutcome(faultTime)
	c.t.Logf("%s | %s | %s | %s | start %.1f s", c.t.Name(), player.name, servers, result, result.startDelay.Seconds())
	if *matrixLogPath != "" {
		player.mutex.Lock()
		defer player.mutex.Unlock()
		name := regexp.MustCompile(`\W+`).ReplaceAllString(path.Join(c.t.Name(), player.name, servers), "-") + ".log"
		text := fmt.Sprintf("fault at %.2f\n%s\n", faultTime.Sub(player.startTime).Seconds(), strings.Join(player.messages, "\n"))
		testutil.RequireSuccess(c.t, os.WriteFile(filepath.Join(*matrixLogPath, name), []byte(text), 0o644))
	}
	return result
}

// The gateway's first segment is of a low rendition, so every playback has a change of the initialization section.
func TestVLCPlaysRenditionChangeThroughGateway(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerFMP4, 1, units.Gbps, 100)
	url, _ := d.startGateway()
	players := listStockPlayers()
	player := d.startPlayer(players[slices.IndexFunc(players, func(player stockPlayer) bool { return player.name == "VLC" })], url, nil)
	time.Sleep(settlingTime)
	since := time.Now()
	time.Sleep(resumeLimit)
	if result := player.getOutcome(since); result.longestFreeze > maxFreeze || result.decodeErrorCount > 0 {
		t.Errorf("VLC %s, expected an undamaged picture without a freeze", result)
	}
}

// Playback starts once Chromium has buffered every listed segment, which with autoplay happens only by chance.
func TestChromiumStartsAfterBufferingWholePlaylist(t *testing.T) {
	const script = `const player = Object.assign(video, {autoplay: false, preload: "auto", src: url});
		video.onloadedmetadata = () => setTimeout(() => video.play(), %d)`
	t.Parallel()
	for _, hasTracks := range []bool{false, true} {
		t.Run(fmt.Sprint("hasTracks=", hasTracks), func(t *testing.T) {
			reserveCores(t)
			d := startDeploymentWithOptions(t, video.Options{Container: media.ContainerMPEGTS, EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: hasTracks})
			if hasTracks {
				b := d.newBroadcast(t, video.Channel)
				b.startProgram(b.newFFmpeg(b.encodeBroadcast("fmp4")...))
			}
			d.waitForLiveWindow()
			page := d.openStockPage()
			for _, delayMilliseconds := range []int{300, 700, 2300} {
				page.RunScript(fmt.Sprintf("startViewer(%q, %q)", fmt.Sprintf(script, delayMilliseconds), fmt.Sprint(d.JoinURL, "?viewer=", delayMilliseconds)))
				time.Sleep(700 * time.Millisecond) // The joins cover one segment interval.
			}
			page.WaitUntil("viewers.every(({errors, frameTimes}) => errors.length > 0 || frameTimes.length > 40)")
			if messages := browsertest.Evaluate[[]string](page, "viewers.flatMap(({errors}) => errors)"); len(messages) > 0 {
				t.Errorf("Chromium reported %q, expected no error", messages)
			}
		})
	}
}
