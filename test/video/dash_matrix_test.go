package video_test

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"slices"
	"strings"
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
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

const defaultDASHJSScript = "const player = dashjs.MediaPlayer().create(); player.on('error', ({error}) => viewers[0].errors.push(error.message)); player.on('playbackEnded', ({isLast}) => viewers[0].hasEnded = isLast); player.initialize(video, url, true)"

func listDASHPlayers() []stockPlayer {
	return []stockPlayer{{name: "dash.js", script: defaultDASHJSScript}, findStockPlayer("Shaka Player"), findStockPlayer("ffmpeg"), findStockPlayer("VLC")}
}

func (d *deployment) getDASHURL() string {
	return strings.NewReplacer("/hls/", "/dash/", "index.m3u8", "index.mpd").Replace(d.JoinURL)
}

// dashFault is a case of TestPlayerMatrixOverDASH. Only the players that match playerPattern must survive it.
type dashFault struct {
	name, playerPattern string
	maxFreeze           time.Duration
	start               func(*matrixCase)
}

var dashFaults = []dashFault{
	{"none", "", maxFreeze, func(c *matrixCase) {
		// A player that reloads the URL of its join must keep its session.
		metrics := testutil.RequireValue(c.Fetch(c.t.Context(), 0, "/metrics"))
		if count := regexp.MustCompile(`(?m)^spillway_edge_hls_sessions (\d+)`).FindSubmatch(metrics); count == nil || string(count[1]) > "4" || len(count[1]) > 1 {
			c.t.Errorf("the edge has the viewers %q, expected at most 4", count)
		}
	}},
	{"full_edge", "", maxFreeze, func(c *matrixCase) { c.holdSessions(fullEdgeSessionCount) }},
	{"gap", "", 2*time.Second + resumeLimit, func(c *matrixCase) { c.droppedNumber.Store(c.pushedNumber.Load() + 1) }},
	{"restart", "", 2*time.Second + resumeLimit, func(c *matrixCase) { c.Encoder.Kill(); c.startDASHEncoder(0) }},
	{"new_encoding", "dash.js|Shaka", 2*time.Second + resumeLimit, func(c *matrixCase) { c.Encoder.Kill(); c.startDASHEncoder(16) }},
	// After an outage, ffmpeg -re plays each segment in a burst, which getOutcome counts as a stop.
	{"outage", "dash.js|Shaka|VLC", 20*time.Second + resumeLimit, func(c *matrixCase) { c.Encoder.Kill(); time.Sleep(18 * time.Second); c.startDASHEncoder(0) }},
	{"drain", "", maxFreeze, func(c *matrixCase) { c.drainEdgeWithin(0, "5s") }},
	{"dead_edge", "dash.js|Shaka", resumeLimit, func(c *matrixCase) { c.startFault(scenario.ActionKill, 0) }},
	{"silent_edge", "dash.js|Shaka", 2 * resumeLimit, func(c *matrixCase) { c.startFault(scenario.ActionPause, 0) }},
}

func skipWithoutMatrix(t *testing.T) {
	if !*runsWholeMatrix {
		t.Skip("runs with -matrix")
	}
}

// TestPlayerMatrixOverDASH gives each player its default settings.
func TestPlayerMatrixOverDASH(t *testing.T) {
	skipWithoutMatrix(t)
	t.Parallel()
	for _, fault := range dashFaults {
		t.Run(fault.name, func(t *testing.T) {
			reserveCores(t)
			c := startDASHCase(t, fault.name == "full_edge")
			players := c.startDASHPlayers(c.getDASHURL(), fault.playerPattern)
			time.Sleep(settlingTime)
			faultTime := time.Now()
			fault.start(c)
			time.Sleep(time.Until(faultTime.Add(max(observationTime, fault.maxFreeze+settlingTime))))
			c.expectPlayback(players, faultTime, fault.maxFreeze)
		})
	}
}

func startDASHCase(t *testing.T, hasOneEdge bool) *matrixCase {
	options := video.Options{
		Cluster: cluster.Options{SharesEdgePort: true}, OmitsEncoder: true, EdgeCount: 2, RemoteEdgeCount: 2, EdgeCapacity: fullEdgeCapacity, MaxViewers: 200, FirstEdgeFactor: 1000,
	}
	if hasOneEdge {
		options.EdgeCount, options.RemoteEdgeCount, options.FirstEdgeFactor = 1, 0, 0
	}
	c := &matrixCase{deployment: startDeploymentWithOptions(t, options)}
	proxy := httptest.NewServer(http.HandlerFunc(c.forwardPush))
	t.Cleanup(func() { _ = proxy.Config.Close() })
	c.pushURL = proxy.URL
	c.droppedNumber.Store(-1)
	c.startDASHEncoder(0)
	c.waitForEntries(vlcEntryCount)
	return c
}

// VLC starts vlcEntryCount entries before the live point, and stalls on a younger stream.
const vlcEntryCount = 7

func (c *matrixCase) waitForEntries(count int) {
	testutil.WaitUntil(c.t, fmt.Sprintf("the origin has %d entries", count), func() bool {
		entries, _ := c.ListSavedEntries(c.t.Context())
		return len(entries) >= count
	})
}

func (c *matrixCase) waitForStreamEnd() {
	testutil.WaitUntil(c.t, "the stream ends", func() bool {
		return slices.ContainsFunc(c.listSavedEntries(), func(entry *media.Entry) bool { return entry.IsEnd })
	})
}

func expectWithin(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %.2f, expected %.2f within %v", name, actual, expected, tolerance)
	}
}

// startDASHEncoder pushes the renditions with B-frames and separate audio. addedWidth changes their encoding.
func (c *matrixCase) startDASHEncoder(addedWidth int) {
	arguments := "-nostdin -loglevel error -re -f lavfi -i testsrc2=size=448x252:rate=25 -re -f lavfi -i sine=sample_rate=48000 " +
		"-c:v libx264 -preset ultrafast -bf 2 -threads 1 -pix_fmt yuv420p -g 50 -sc_threshold 0 -c:a aac -b:a 48k -ac 2 -map 1:a "
	outputs, streamMap := []string(nil), []string{"a:0,agroup:audio,language:en"}
	for index, rendition := range renditions {
		outputs = append(outputs, fmt.Sprintf("-map 0:v -s:v:%[1]d %[2]dx%[3]d -b:v:%[1]d %[4]d ", index, rendition.Width+addedWidth, rendition.Height, rendition.Bitrate))
		streamMap = append(streamMap, fmt.Sprintf("v:%d,agroup:audio", index))
	}
	arguments += strings.Join(outputs, "") + "-f hls -hls_time 2 -hls_segment_type fmp4 -method PUT -ignore_io_errors 1 -master_pl_name master.m3u8"
	command := exec.Command("ffmpeg", append(strings.Fields(arguments), "-var_stream_map", strings.Join(streamMap, " "), "-hls_segment_filename", c.pushURL+"/%v/%d.m4s", c.pushURL+"/%v/index.m3u8")...)
	command.Stderr = c.t.Output()
	c.Encoder = testutil.RequireValue(process.Start(command))
	_ = syscall.Setpriority(syscall.PRIO_PGRP, c.Encoder.GetID(), encoderNiceness) // needs CAP_SYS_NICE
}

func (c *matrixCase) startDASHPlayers(url, playerPattern string) (players []*runningPlayer) {
	browser := c.openStockPage()
	for _, player := range listDASHPlayers() {
		if regexp.MustCompile(playerPattern).MatchString(player.name) && regexp.MustCompile(*matrixPlayers).MatchString(player.name) {
			players = append(players, c.startPlayer(player, url, browser))
		}
	}
	return players
}

func (c *matrixCase) expectPlayback(players []*runningPlayer, since time.Time, maxFreeze time.Duration) {
	c.t.Helper()
	for _, player := range players {
		if actual := c.reportOutcome(player, "dash", since); actual.decodeErrorCount > 0 || actual.hasStopped || actual.longestFreeze > maxFreeze {
			c.t.Errorf("%s: %s, expected an undamaged picture and a freeze of at most %s", player.name, actual, maxFreeze)
		}
	}
}

func getPosition(player *runningPlayer) float64 {
	return browsertest.Evaluate[float64](player.page, "viewers[0].video.currentTime")
}

func TestPlayerMatrixOverDASHPausesAndRewinds(t *testing.T) {
	skipWithoutMatrix(t)
	reserveCores(t)
	c := startDASHCase(t, true)
	players := c.startDASHPlayers(c.getDASHURL()+"?dvr=30m", "dash.js|Shaka")
	time.Sleep(2 * settlingTime)
	// continueFrom runs script in each player, which must then play on from its position plus offset.
	continueFrom := func(script string, offset float64, delay time.Duration) {
		var positions []float64
		for _, player := range players {
			positions = append(positions, getPosition(player))
			player.page.RunScript(script)
		}
		time.Sleep(delay + maxFreeze)
		since := time.Now()
		time.Sleep(settlingTime)
		c.expectPlayback(players, since, maxFreeze)
		for index, player := range players {
			expectWithin(t, player.name+": position after "+script, getPosition(player), positions[index]+offset+(settlingTime+maxFreeze).Seconds(), 2)
		}
	}
	continueFrom("viewers[0].video.pause(); setTimeout(() => viewers[0].video.play(), 60000)", 0, time.Minute)
	continueFrom("viewers[0].video.currentTime -= 25", -25, 0)
}

func TestPlayerMatrixOverDASHPlaysReplaysToTheirEnd(t *testing.T) {
	skipWithoutMatrix(t)
	reserveCores(t)
	c := startDASHCase(t, true)
	time.Sleep(2 * settlingTime)
	live := c.startDASHPlayers(c.getDASHURL(), "dash.js|Shaka")
	players := c.startDASHPlayers(c.getDASHURL()+"?replay=26s", "")
	time.Sleep(settlingTime)
	since := time.Now()
	for _, player := range players {
		if player.page != nil {
			entries := c.listSavedEntries()
			expectWithin(t, player.name+": position", getPosition(player), entries[len(entries)-1].GetEnd().Seconds()-26, 3)
		}
	}
	_ = c.Encoder.Stop(time.Second) // ffmpeg ends its playlists, and exits with an error status.
	time.Sleep(settlingTime)
	c.expectPlayback(players, since, maxFreeze)
	c.waitForStreamEnd()
	static, joinTime := c.startDASHPlayers(c.getDASHURL()+"?replay=16s", ""), time.Now()
	time.Sleep(settlingTime)
	c.expectPlayback(static, joinTime.Add(settlingTime/2), maxFreeze)
	for _, player := range slices.Concat(live, players, static) {
		if player.page != nil {
			t.Logf("waiting for the end in %s", player.name)
			player.page.WaitUntil(hasEndedScript)
		}
	}
}

const hasEndedScript = "viewers[0].video.ended || viewers[0].hasEnded === true"

func TestPlayerMatrixOverDASHDecryptsWithClearKey(t *testing.T) {
	skipWithoutMatrix(t)
	t.Parallel()
	for name, options := range map[string]broadcasttest.Options{
		"rotating_cenc": {Method: broadcasttest.CENC},
		"cenc":          {Method: broadcasttest.CENC, PackagerFlags: []string{"--crypto_period_duration=0"}},
		"cbcs":          {Method: broadcasttest.CBCS, ClearLead: 10 * time.Second, PackagerFlags: []string{"--crypto_period_duration=0"}},
	} {
		t.Run(name, func(t *testing.T) {
			reserveCores(t)
			c := &matrixCase{deployment: startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})}
			options.Duration = 2 * time.Minute
			keyURL, _ := c.newBroadcast(t, video.Channel).startEncryptedBroadcast(options)
			c.waitForLiveWindow()
			browser, licenceURL := c.openStockPage(), keyURL+broadcasttest.LicencePath
			players := []*runningPlayer{
				c.startPlayer(stockPlayer{name: "dash.js", script: fmt.Sprintf(`%s; player.setProtectionData({"org.w3.clearkey": {serverURL: %q}})`, defaultDASHJSScript, licenceURL)}, c.getDASHURL(), browser),
				c.startPlayer(stockPlayer{name: "Shaka Player", script: fmt.Sprintf(`const player = new shaka.Player(); player.configure({drm: {servers: {"org.w3.clearkey": %q}}});
					player.attach(video).then(() => player.load(url)).then(() => player.selectTextTrack(player.getTextTracks()[0]), (error) => viewers[0].errors.push(error.message))`, licenceURL)}, c.getDASHURL(), browser),
			}
			if name == "rotating_cenc" {
				players = players[1:] // dash.js 5.3 cannot request a Clear Key licence for the pssh box of a segment.
			}
			time.Sleep(settlingTime / 2)
			since := time.Now()
			time.Sleep(2 * settlingTime)
			c.expectPlayback(players, since, maxFreeze)
			for _, player := range players {
				player.page.WaitUntil(`[...viewers[0].video.textTracks].some((track) => track.activeCues?.length > 0)`)
				// The packager's first picture is at 0 s, and the cue "Second N" lasts from N s to N.9 s.
				offset := browsertest.Evaluate[float64](player.page, `((cue) => cue.startTime - cue.text.match(/\d+/)[0])([...viewers[0].video.textTracks].flatMap((track) => [...track.cues ?? []]).at(-1))`)
				expectWithin(t, player.name+": offset of a cue", offset, 0, 0.2)
				if !browsertest.Evaluate[bool](player.page, "viewers[0].video.mediaKeys !== null") {
					t.Errorf("%s has no media keys", player.name)
				}
			}
		})
	}
}

func TestPlayerMatrixOverDASHOnTheCDN(t *testing.T) {
	skipWithoutMatrix(t)
	reserveCores(t)
	d, cdn := startDeploymentWithCDN(t, 100)
	c := &matrixCase{deployment: d, pushURL: d.GetIngestURL() + "/@separate_audio"}
	// The second stream's period does not start at 0.
	_ = c.Encoder.Stop(time.Second) // ffmpeg ends its playlists, and exits with an error status.
	c.waitForStreamEnd()
	c.startDASHEncoder(0)
	c.waitForEntries(len(c.listSavedEntries()) + 2*vlcEntryCount + 4)
	players := c.startDASHPlayers(c.getDASHURL()+"?start=cdn", "")
	time.Sleep(settlingTime)
	since, requestCount := time.Now(), cdn.countRequests(`(?m)^HIT 200`)
	time.Sleep(settlingTime)
	c.expectPlayback(players, since, maxFreeze)
	if cdn.countRequests(`(?m)^HIT 200`) == requestCount {
		t.Error("the CDN has answered no request from its cache")
	}
	replays := c.startDASHPlayers(c.getDASHURL()+"?start=cdn&replay=30s", "dash.js|Shaka")
	time.Sleep(settlingTime / 2)
	_ = c.Encoder.Stop(time.Second) // ffmpeg ends its playlists, and exits with an error status.
	for _, player := range []*runningPlayer{players[0], players[1], replays[0]} {
		player.page.WaitUntil(hasEndedScript)
	}
	endPosition := getPosition(players[1])
	expectWithin(t, "the end of the replay in dash.js", getPosition(replays[0]), endPosition, 1)
	replays[1].page.WaitUntil(fmt.Sprintf("viewers[0].video.currentTime > %f", endPosition-1))
	testutil.ExpectFailure(t, "shaka-misses-end-of-dash-replay-on-cdn", "has not ended", func() error {
		if time.Sleep(settlingTime); !browsertest.Evaluate[bool](replays[1].page, hasEndedScript) {
			return fmt.Errorf("%s has not ended %s after its last picture", replays[1].name, settlingTime)
		}
		return nil
	})
}

func TestPlayerMatrixOverDASHReplaysAStreamThatHadMultiplexedAudio(t *testing.T) {
	skipWithoutMatrix(t)
	reserveCores(t)
	d, _ := startDeploymentWithCDN(t, 100)
	c := &matrixCase{deployment: d, pushURL: d.GetIngestURL() + "/@separate_audio"}
	c.Encoder.Kill()
	c.startDASHEncoder(0)
	c.waitForEntries(len(c.listSavedEntries()) + 2*vlcEntryCount)
	const hasPlayedScript = "viewers[0].video.getVideoPlaybackQuality().totalVideoFrames > 50"
	replay := c.startDASHPlayers(c.getDASHURL()+"?replay=16s", "Shaka")[0].page
	c.startDASHPlayers(c.getDASHURL(), "Shaka")[0].page.WaitUntil(hasPlayedScript)
	testutil.ExpectFailure(t, "shaka-fails-dash-replay-after-multiplexed-audio", "has not played", func() error {
		if time.Sleep(settlingTime); !browsertest.Evaluate[bool](replay, hasPlayedScript) {
			return fmt.Errorf("the replay has not played %s after a live player, errors: %s", settlingTime, browsertest.Evaluate[string](replay, "viewers[0].errors.join()"))
		}
		return nil
	})
}
