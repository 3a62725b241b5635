package video_test

import (
	"bufio"
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// startGateway returns a gateway's URL, and a function that returns its edge.
func (d *deployment) startGateway() (url string, getEdge func() string) {
	var mutex sync.Mutex
	var edge string
	started := testutil.RequireValue(gateway.Start(gateway.Options{
		Stream: client.Options{
			Channel: video.Channel, Token: d.mintToken(auth.AudienceUDP, video.Channel, time.Now().Add(time.Hour)),
			Regions: []client.Region{{Steering: []string{d.getSteeringHost()}}}, Transport: client.TransportUDP,
		},
		HandleEvent: func(event client.Event) {
			if change, isChange := event.(client.EdgeChange); isChange {
				mutex.Lock()
				defer mutex.Unlock()
				edge = change.Edge.String()
			}
		},
		HandleError: func(err error) { d.t.Error(err) },
	}))
	d.t.Cleanup(started.Close)
	return started.GetURL(), func() string {
		mutex.Lock()
		defer mutex.Unlock()
		return edge
	}
}

// playlistReader downloads what a gateway lists, and compares it with the origin's timeline.
type playlistReader struct {
	d            *deployment
	playlistURL  string
	nextSequence uint64
	initSection  []byte
}

func (d *deployment) openPlaylistReader(url string) *playlistReader {
	return &playlistReader{d: d, playlistURL: resolveURI(url, listURIs(d.fetchWithCacheControl(url, "no-store"))[0])}
}

// readSegments returns once count more segments have been listed, each of which must follow the one before.
func (r *playlistReader) readSegments(count int) {
	fetchFile := func(name string) []byte {
		return r.d.fetchWithCacheControl(resolveURI(r.playlistURL, name), "no-store")
	}
	for count > 0 {
		var initName string
		for line := range strings.Lines(string(r.d.fetchWithCacheControl(r.playlistURL, "no-store"))) {
			number, _, _ := strings.Cut(line, ".")
			sequence, err := strconv.ParseUint(number, 10, 64)
			if match := mapPattern.FindStringSubmatch(line); match != nil {
				initName = match[1]
			}
			if err != nil || sequence < r.nextSequence {
				continue
			}
			if r.nextSequence > 0 && sequence != r.nextSequence {
				r.d.t.Errorf("the gateway lists segment %d, expected %d", sequence, r.nextSequence)
			}
			if initName != "" {
				r.initSection = fetchFile(initName)
			}
			r.d.expectSavedDigest(sequence, media.ComputeDigest(slices.Concat(r.initSection, fetchFile(strings.TrimSpace(line)))).String())
			r.nextSequence, count = sequence+1, count-1
		}
	}
}

func TestGatewayCommandKeepsThePromisesAtItsOutput(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerFMP4, 2, units.Gbps, 100)
	command := exec.CommandContext(t.Context(), executablePath, "gateway", video.Channel, "--config", d.GetConfigPath(), "--transport", "udp")
	output, events := testutil.RequireValue(command.StdoutPipe()), bufio.NewScanner(testutil.RequireValue(command.StderrPipe()))
	testutil.RequireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	url := strings.TrimSpace(testutil.RequireValue(bufio.NewReader(output).ReadString('\n')))

	live := d.openPlaylistReader(url)
	live.readSegments(4)
	var edge string
	for edge == "" && events.Scan() {
		edge = regexp.MustCompile(`127[\d.]+:\d+`).FindString(events.Text())
	}
	d.startFault(scenario.ActionPause, d.findEdge(edge))
	for range 3 {
		startTime := time.Now()
		live.readSegments(1)
		if delay := time.Since(startTime); delay > resumeLimit {
			t.Errorf("segment %d took %s, expected at most %s", live.nextSequence-1, delay, resumeLimit)
		}
		if newest := uint64(len(d.listSavedEntries())); newest >= live.nextSequence+media.MaxLiveLagSegments {
			t.Errorf("the gateway's next segment is %d, and the origin has saved %d", live.nextSequence, newest)
		}
	}

	replay := d.openPlaylistReader(url + "?replay=14s")
	replay.readSegments(1)
	if replay.nextSequence+2 > live.nextSequence {
		t.Errorf("a replay of 14 s has reached segment %d, and live playback %d", replay.nextSequence, live.nextSequence)
	}
	replay.readSegments(3)
}

func TestStockPlayersPlayThroughGatewayAcrossEdgeDeath(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerFMP4, 2, units.Gbps, 100)
	page := d.openStockPage()
	var viewers []*stockViewer
	var edgeGetters []func() string
	for index, player := range [][2]string{
		{"hls.js", defaultHLSScript},
		{"Shaka Player", defaultShakaScript},
	} {
		url, getEdge := d.startGateway()
		page.RunScript(fmt.Sprintf("startViewer(%q, %q)", player[1], url))
		viewers = append(viewers, &stockViewer{Page: page, name: player[0], variable: fmt.Sprintf("viewers[%d]", index)})
		edgeGetters = append(edgeGetters, getEdge)
	}
	url, _ := d.startGateway()
	outputPath := filepath.Join(t.TempDir(), "output.ts")
	recorder := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-i", url, "-t", "20", "-c", "copy", outputPath)
	testutil.RequireSuccess(t, recorder.Start())

	waitUntilAllPlay(viewers, 3)
	for _, getEdge := range edgeGetters {
		fault := d.startFault(scenario.ActionPause, d.findEdge(getEdge()))
		waitUntilAllPlay(viewers, 3)
		testutil.RequireSuccess(t, d.EndFault(fault))
		waitUntilAllPlay(viewers, 2)
	}
	expectNoFreeze(t, viewers, "silent edges behind a gateway")
	for _, v := range viewers {
		v.WaitUntil(v.expandScript(fmt.Sprintf("$.video.videoHeight === %d", topHeight)))
	}
	testutil.RequireSuccess(t, recorder.Wait())
	if heights := listFrameHeights(t, outputPath); len(heights) < 19*framesPerSegment/2 || !slices.Contains(heights, strconv.Itoa(topHeight)) {
		t.Errorf("ffmpeg recorded %d frames of the heights %v, expected 20 s that reach height %d", len(heights), slices.Compact(heights), topHeight)
	}
}

func TestGatewayOverflowsToCDN(t *testing.T) {
	d, cdn := startDeploymentWithCDN(t, 1)
	query := "?overflow=" + url.QueryEscape(d.JoinURL)
	admittedURL, _ := d.startGateway()
	testutil.WaitUntil(t, "the first gateway has the only slot", func() bool {
		_, _, err := d.fetchURL(admittedURL)
		return err == nil
	})
	refusedURL, _ := d.startGateway()
	var playlistURL string
	testutil.WaitUntil(t, "the second gateway's player gets a playlist on the CDN", func() bool {
		if playlist, _, err := d.fetchURL(refusedURL + query); err == nil {
			playlistURL = listURIs(playlist)[0]
		}
		return strings.Contains(playlistURL, cdn.Address)
	})
	d.fetchWithCacheControl(playlistURL, "max-age=1")
}
