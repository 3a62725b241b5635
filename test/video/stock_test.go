package video_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// stockPage starts players, and records their segments, their errors and how long their pictures stand still.
const stockPage = `<!doctype html>
<script src="hls.js/dist/hls.min.js"></script>
<script src="shaka-player/dist/shaka-player.compiled.js"></script>
<script src="video.js/dist/video.min.js"></script>
<script src="dashjs/dist/modern/umd/dash.all.min.js"></script>
<link rel="stylesheet" href="video.js/dist/video-js.min.css">
<body style="transform: scale(0.2); transform-origin: 0 0"><script>
performance.setResourceTimingBufferSize(1000);
const viewers = [];
function startViewer(code, url) {
  const video = Object.assign(document.body.appendChild(document.createElement("video")), {muted: true, autoplay: true, width: 448, height: 252});
  const player = new Function("video", "url", code + "; return player;")(video, url);
  const viewer = {video, player, segments: [], errors: [], longestFreeze: 0, freezeState: "", frameTimes: [], decodeErrorCount: 0};
  video.addEventListener("error", () => {
    viewer.errors.push(video.error?.message);
    viewer.decodeErrorCount += video.error?.code === MediaError.MEDIA_ERR_DECODE;
  });
  const addSegment = (url) => viewer.segments.push({host: new URL(url).host, time: performance.now()});
  const holdRequest = (url) => viewer.holdsRequest && /\.(ts|m4s)(\?|$)/.test(url) ? new Promise((resolve) => viewer.sendRequest = resolve) : undefined;
  if (player instanceof Hls) {
    player.config.xhrSetup = (_, url) => holdRequest(url);
    player.on(Hls.Events.FRAG_LOADED, (_, {frag}) => addSegment(frag.url));
    player.on(Hls.Events.ERROR, (_, error) => error.fatal && viewer.errors.push(error.details));
  } else if (player instanceof shaka.Player) {
    player.getNetworkingEngine().registerRequestFilter((_, {uris}) => holdRequest(uris[0]));
    player.getNetworkingEngine().registerResponseFilter((_, {uri}) => { if (/\.(ts|m4s)(\?|$)/.test(uri)) addSegment(uri); });
    player.addEventListener("error", ({detail}) => detail.severity === 2 && viewer.errors.push(detail.message));
  }
  let position, progressTime, frameCount = 0;
  setInterval(() => {
    const {totalVideoFrames} = video.getVideoPlaybackQuality();
    if (video.currentTime !== position && totalVideoFrames > frameCount) viewer.frameTimes.push(Date.now());
    frameCount = totalVideoFrames;
    if (video.currentTime !== position || video.played.length === 0) [position, progressTime] = [video.currentTime, performance.now()];
    if (performance.now() - progressTime > viewer.longestFreeze) {
      const bufferEnds = Array.from(video.buffered, (_, index) => (video.buffered.end(index) - position).toFixed(2));
      viewer.longestFreeze = performance.now() - progressTime;
      viewer.freezeState = "from " + (progressTime | 0) + " ms, readyState " + video.readyState + (video.seeking ? ", seeking" : "") + ", buffered ranges end in " + bufferEnds.join(" s, ") + " s";
    }
  }, 100);
  viewers.push(viewer);
}
</script>`

// maxFreeze separates a stall from the pauses of a browser that shares two cores with a cluster and an encoder.
const maxFreeze = time.Second

const defaultShakaName = "Shaka Player, default"

// stockViewer is one unmodified player library on stockPage.
type stockViewer struct {
	*browsertest.Page
	name, variable string
	isRecommended  bool
}

// These start a player with its default settings.
const (
	defaultHLSScript   = "const player = new Hls(); player.attachMedia(video); player.loadSource(url)"
	defaultShakaScript = "const player = new shaka.Player(); player.attach(video).then(() => player.load(url))"
)

func (d *deployment) openStockPage() *browsertest.Page {
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(repositoryRoot+"/node_modules")))
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, stockPage) })
	server := httptest.NewServer(mux)
	d.t.Cleanup(server.Close)
	return browsertest.OpenPage(d.t, server.URL)
}

// openStockViewers starts hls.js and Shaka Player, each with its default settings and with the lines from the manual.
func (d *deployment) openStockViewers() (viewers []*stockViewer) {
	manual := testutil.RequireValue(os.ReadFile(repositoryRoot + "/docs/guides/hls.md"))
	blocks := regexp.MustCompile("(?s)```js\n(.*?)```").FindAllSubmatch(manual, -1)
	page := d.openStockPage()
	for index, player := range []struct{ name, code string }{
		{"hls.js, default", defaultHLSScript},
		{"hls.js, recommended", string(blocks[0][1])},
		{defaultShakaName, defaultShakaScript},
		{"Shaka Player, recommended", string(blocks[1][1])},
	} {
		page.RunScript(fmt.Sprintf("startViewer(%q, %q)", player.code, d.JoinURL))
		viewers = append(viewers, &stockViewer{page, player.name, fmt.Sprintf("viewers[%d]", index), index%2 == 1})
	}
	d.t.Cleanup(func() {
		for _, v := range viewers {
			if errors := v.getText("$.errors.join()"); errors != "" {
				d.t.Logf("%s had the errors %s", v.name, errors)
			}
		}
	})
	return viewers
}

// expandScript replaces $ by the viewer's object.
func (v *stockViewer) expandScript(script string) string {
	return strings.ReplaceAll(script, "$", v.variable)
}

func (v *stockViewer) getNumber(script string) float64 {
	return browsertest.Evaluate[float64](v.Page, v.expandScript(script))
}

func (v *stockViewer) getText(script string) string {
	return browsertest.Evaluate[string](v.Page, v.expandScript(script))
}

func (v *stockViewer) getHost() string { return v.getText("$.segments.at(-1).host") }

func (v *stockViewer) takeLongestFreeze() time.Duration {
	defer v.RunScript(v.expandScript("$.longestFreeze = 0"))
	return time.Duration(v.getNumber("$.longestFreeze")) * time.Millisecond
}

// waitUntilAllPlay returns once every viewer has loaded segmentCount more segments, and its picture moves.
func waitUntilAllPlay(viewers []*stockViewer, segmentCount int) {
	for _, v := range viewers {
		v.RunScript(v.expandScript(fmt.Sprintf("$.expectedCount = $.segments.length + %d", segmentCount)))
	}
	for _, v := range viewers {
		v.WaitUntil(v.expandScript("$.segments.length >= $.expectedCount && $.video.played.length > 0"))
		v.WaitUntil(v.expandScript(fmt.Sprintf("$.video.currentTime > %v", v.getNumber("$.video.currentTime")+0.1)))
	}
}

func (d *deployment) waitUntilOnEdges(viewers []*stockViewer) {
	for _, v := range viewers {
		v.WaitUntil(v.expandScript(fmt.Sprintf("$.segments.length > 3 && !%q.includes($.segments.at(-1).host)", d.JoinURL)))
	}
}

func expectNoFreeze(t *testing.T, viewers []*stockViewer, situation string) {
	t.Helper()
	for _, v := range viewers {
		freeze, errors := v.takeLongestFreeze(), v.getText("$.errors.join()")
		t.Logf("%s, %s: longest freeze %s (%s)", v.name, situation, freeze, v.getText("$.freezeState"))
		if freeze > maxFreeze || errors != "" {
			t.Errorf("%s, %s: a freeze of %s and the errors %q, expected at most %s and none", v.name, situation, freeze, errors, maxFreeze)
			t.Logf("the page's last requests, with their starts and durations in ms:\n%s", v.getText(`performance.getEntriesByType("resource").slice(-200).map((entry) =>
				[entry.startTime | 0, entry.duration | 0, entry.responseStatus, entry.name.replace(/[\w-]{60,}/g, "")].join(" ")).join("\n")`))
		}
	}
}

// holdSessions keeps count sessions admitted that ask for the top rendition, until the test ends.
func (d *deployment) holdSessions(count int) {
	var pollers sync.WaitGroup
	d.t.Cleanup(pollers.Wait)
	for range count {
		playlistURL := listURIs(d.fetchWithCacheControl(d.JoinURL, "no-store"))[len(renditions)-1]
		testutil.WaitUntil(d.t, "the edge admits the session", func() bool {
			_, _, err := d.fetchURL(playlistURL)
			return err == nil
		})
		pollers.Go(func() {
			for segmentURL := ""; d.t.Context().Err() == nil; time.Sleep(time.Second) {
				segmentURL = d.requestNewestSegment(playlistURL, segmentURL)
			}
		})
	}
}

// requestNewestSegment fetches one byte of a playlist's last segment unless its URL is previousURL, and returns that URL.
// A session that requests no segments would hold only its floor. A failure only frees capacity.
func (d *deployment) requestNewestSegment(playlistURL, previousURL string) string {
	playlist, _, err := d.fetchURL(playlistURL)
	uris := listURIs(playlist)
	if err != nil || len(uris) == 0 {
		return previousURL
	}
	segmentURL := testutil.RequireValue(testutil.RequireValue(url.Parse(playlistURL)).Parse(uris[len(uris)-1])).String()
	if segmentURL != previousURL {
		request := testutil.RequireValue(http.NewRequestWithContext(d.t.Context(), http.MethodGet, segmentURL, nil))
		request.Header.Set("Range", "bytes=0-0")
		if response, err := d.client.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
	return segmentURL
}

func TestStockPlayersStartOnNearlyFullEdge(t *testing.T) {
	t.Parallel()
	for name, container := range containers {
		t.Run(name, func(t *testing.T) {
			reserveCores(t)
			d := startDeployment(t, container, 1, 10*units.Mbps, 100)
			d.holdSessions(25)
			viewers := d.openStockViewers()
			// The buffers hold 3 segments, which may be from the steering node.
			d.waitUntilOnEdges(viewers)
			waitUntilAllPlay(viewers, 5)
			for _, v := range viewers {
				if height := int(v.getNumber("$.video.videoHeight")); height > renditions[2].Height {
					t.Errorf("%s plays height %d, expected at most the %d that its share allows", v.name, height, renditions[2].Height)
				}
			}
			expectNoFreeze(t, viewers, "nearly full edge")
		})
	}
}

func TestStockPlayersSurviveSilentEdgeAndRegionDrain(t *testing.T) {
	t.Parallel()
	for name, container := range containers {
		t.Run(name, func(t *testing.T) {
			reserveCores(t)
			d := startDeploymentWithOptions(t, video.Options{
				Cluster: cluster.Options{SharesEdgePort: true}, EdgeCount: 2, RemoteEdgeCount: 2,
				EdgeCapacity: units.Gbps, MaxViewers: 100, Container: container,
			})
			viewers := d.openStockViewers()
			d.waitUntilOnEdges(viewers)
			waitUntilAllPlay(viewers, 3)
			expectNoFreeze(t, viewers, "start")
			for remaining := slices.Clone(viewers); len(remaining) > 0; {
				remaining = d.silenceEdge(viewers, remaining)
			}
			for _, v := range viewers {
				v.takeLongestFreeze()
			}
			d.drainFirstRegion(viewers)
			expectNoFreeze(t, viewers, "region drain")
			checkRecommendedPlayersReturnToLive(t, viewers)
		})
	}
}

func (d *deployment) drainEdge(index int) { d.drainEdgeWithin(index, "") }

// drainEdgeWithin uses edge.drain_timeout if deadline is empty.
func (d *deployment) drainEdgeWithin(index int, deadline string) {
	response, err := d.AdminClient.Post("https://"+d.Config.Regions[0].Edges[index].Address+edge.DrainPath+"?deadline="+deadline, "", nil)
	testutil.RequireSuccess(d.t, err)
	testutil.RequireSuccess(d.t, response.Body.Close())
}

// drainFirstRegion kills the region's edges once the viewers have left them, and plays on beyond the buffers.
func (d *deployment) drainFirstRegion(viewers []*stockViewer) {
	edges := d.Config.Regions[0].Edges
	for index := range edges {
		d.drainEdge(index)
	}
	for _, v := range viewers {
		testutil.WaitUntil(d.t, v.name+" has left the region", func() bool {
			return v.getHost() != edges[0].ViewerAddress && v.getHost() != edges[1].ViewerAddress
		})
	}
	waitUntilAllPlay(viewers, 2)
	d.StartFault(&cluster.ActiveFault{Fault: scenario.Fault{Action: scenario.ActionKill}, Nodes: []int{0, 1}})
	waitUntilAllPlay(viewers, 3)
}

// silenceEdge pauses the edge of remaining[0], checks the viewers on it, and returns the others of remaining.
func (d *deployment) silenceEdge(viewers, remaining []*stockViewer) []*stockViewer {
	host := remaining[0].getHost()
	affected := slices.DeleteFunc(slices.Clone(remaining), func(v *stockViewer) bool { return v.getHost() != host })
	for _, v := range affected {
		v.takeLongestFreeze()
	}
	// The worst moment is between a playlist and its segment, so that request waits until the edge is paused.
	first := remaining[0]
	first.RunScript(first.expandScript("$.holdsRequest = true"))
	first.WaitUntil(first.expandScript("$.sendRequest"))
	faultTime := first.getNumber("performance.now()")
	fault := d.startFault(scenario.ActionPause, d.findEdge(host))
	first.RunScript(first.expandScript("$.holdsRequest = false; $.sendRequest()"))
	segment := fmt.Sprintf("$.segments.find((segment) => segment.time > %v && segment.host !== %q)", faultTime, host)
	for _, v := range affected {
		v.WaitUntil(v.expandScript(segment))
	}
	waitUntilAllPlay(affected, 2)
	for _, v := range affected {
		delay := time.Duration(v.getNumber(segment+".time")-faultTime) * time.Millisecond
		d.t.Logf("%s, silent edge: a segment from another edge after %s, longest freeze %s", v.name, delay, v.takeLongestFreeze())
		limit := resumeLimit
		if v.name == defaultShakaName {
			// Nothing that a server sends ends an open request before its timeout of 10 s.
			limit += 10 * time.Second
		}
		if delay > limit {
			d.t.Errorf("%s resumed after %s, expected at most %s", v.name, delay, limit)
		}
	}
	testutil.RequireSuccess(d.t, d.EndFault(fault))
	waitUntilAllPlay(viewers, 2)
	return slices.DeleteFunc(remaining, func(v *stockViewer) bool { return slices.Contains(affected, v) })
}

// checkRecommendedPlayersReturnToLive seeks back in the buffer, which puts a player behind as a stall would.
func checkRecommendedPlayersReturnToLive(t *testing.T, viewers []*stockViewer) {
	viewers = slices.DeleteFunc(slices.Clone(viewers), func(v *stockViewer) bool { return !v.isRecommended })
	for _, v := range viewers {
		v.RunScript(v.expandScript("$.video.currentTime -= 4"))
	}
	waitUntilAllPlay(viewers, 2)
	for _, v := range viewers {
		// The buffer ends with the newest segment.
		if lag := v.getNumber("$.video.buffered.end($.video.buffered.length - 1) - $.video.currentTime"); lag > 2*media.MaxLiveLagSegments {
			t.Errorf("%s is %.1f s behind the live point, expected at most %d segments", v.name, lag, media.MaxLiveLagSegments)
		}
	}
}

// The first move is to the region's third edge, which the playlist does not list.
func TestHLSJSKeepsItsTracksThroughMoves(t *testing.T) {
	reserveCores(t)
	d := startDeploymentWithOptions(t, video.Options{
		Cluster: cluster.Options{SharesEdgePort: true}, OmitsEncoder: true, EdgeCount: 3, RemoteEdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100,
	})
	d.newBroadcast(t, video.Channel).startEncryptedBroadcast(broadcasttest.Options{Method: broadcasttest.Clear, Duration: 2 * time.Minute})
	d.waitForLiveWindow()
	v := &stockViewer{Page: d.openStockPage(), name: "hls.js", variable: "viewers[0]"}
	viewers := []*stockViewer{v}
	v.RunScript(fmt.Sprintf("startViewer(%q, %q)", defaultHLSScript, d.JoinURL))
	d.waitUntilOnEdges(viewers)
	v.RunScript(v.expandScript(playerScripts[v.name].selectSpanish + "; 0"))
	expectTracks := func() {
		// Each sequence number has three segments, and the buffer must be played out.
		waitUntilAllPlay(viewers, 3*(media.MaxLiveLagSegments+2))
		v.WaitUntil(v.expandScript(fmt.Sprintf(hasActiveCue, "$.video") + ` && $.player.audioTracks[$.player.audioTrack].lang === "es"`))
	}
	expectTracks()
	v.takeLongestFreeze()
	d.drainEdge(d.findEdge(v.getText(`performance.getEntriesByType("resource").map(({name}) => new URL(name).searchParams.get("backup")).find(Boolean)`)))
	waitUntilAllPlay(viewers, 3)
	d.drainEdge(d.findEdge(v.getHost()))
	expectTracks()
	d.startFault(scenario.ActionPause, d.findEdge(v.getHost()))
	expectTracks()
	expectNoFreeze(t, viewers, "a drain and a silent edge")
}
