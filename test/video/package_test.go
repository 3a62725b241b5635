package video_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// applicationPage is a broadcaster's own page. Its fragment holds the player's options.
const applicationPage = `<!doctype html>
<script type="importmap">{"imports": {"hls.js": "./hls.js/dist/hls.mjs", "player": "./package/dist/package/index.js"}}</script>
<video id="video" autoplay muted></video>
<script type="module">
import { Player } from "player";
const options = JSON.parse(decodeURIComponent(location.hash.slice(1)));
window.player = new Player(video, { ...options, getToken: (protocol) => options.tokens[protocol], ...window.extraOptions });
</script>`

// recordSegments collects the digest and arrival time of each segment that a worker hands to the page, and the page's largest lag.
const recordSegments = `
	window.segments = [];
	window.maxLag = 0;
	setInterval(() => (maxLag = Math.max(maxLag, window.player?.getStatus().behindLiveSeconds ?? 0)), 100);
	window.Worker = class extends Worker {
		constructor(...parameters) {
			super(...parameters);
			this.addEventListener("message", async ({ data }) => {
				if (data.kind !== "segment") return;
				const segment = { sequence: data.sequence, time: performance.now(), edge: player.getStatus().edge };
				const digest = new Blob(Object.keys(data.files).filter((name) => /^(init|\d)/.test(name)).sort().reverse().map((name) => data.files[name]))
					.arrayBuffer().then((bytes) => crypto.subtle.digest("SHA-256", bytes));
				segment.digest = [...new Uint8Array(await digest)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
				segments.push(segment);
				segments.sort((a, b) => a.time - b.time);
			});
		}
	};`

// reportLoss makes every edge response claim a lossy link.
const reportLoss = `
	const { get: getHeader } = Headers.prototype;
	Headers.prototype.get = function (name) { return name === "Spillway-Loss" ? "0.05" : getHeader.call(this, name); };`

// servePackedApplication serves applicationPage from another origin, with the package as `npm pack` makes it.
func (d *deployment) servePackedApplication() (formatURL func(transport string) string) {
	directory := d.t.TempDir()
	archive := runProgram(d.t, "npm", "pack", "--silent", "--pack-destination", directory, repositoryRoot+"/web")
	runProgram(d.t, "tar", "-xf", filepath.Join(directory, strings.TrimSpace(string(archive))), "-C", directory)
	testutil.RequireSuccess(d.t, os.Symlink(testutil.RequireValue(filepath.Abs(repositoryRoot+"/node_modules/hls.js")), directory+"/hls.js"))
	testutil.RequireSuccess(d.t, os.WriteFile(directory+"/index.html", []byte(applicationPage), 0o600))
	testutil.RequireValue(os.Stat(directory + "/package/dist/package/types/index.d.ts"))
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	d.t.Cleanup(server.Close)
	expiresAt := time.Now().Add(time.Hour)
	return func(transport string) string {
		return server.URL + "/#" + string(testutil.RequireValue(json.Marshal(map[string]any{
			"steering": []string{d.getSteeringHost()}, "channel": video.Channel, "transport": transport,
			"tokens": map[string]string{
				"hls": d.mintToken(auth.AudienceHLS, video.Channel, expiresAt), "udp": d.mintToken(auth.AudienceUDP, video.Channel, expiresAt),
			},
		})))
	}
}

func (d *deployment) openApplication(url, setupScript string) *playerPage {
	keyDigest := testutil.RequireValue(browsertest.FetchKeyDigest(d.getSteeringHost()))
	return &playerPage{openRecordedPage(d.t, url, setupScript, browsertest.TrustKey(keyDigest)...), d}
}

func (p *playerPage) waitForTransport(transport string) {
	p.d.t.Helper()
	p.WaitUntil(fmt.Sprintf("player.getStatus().transport === %q && player.getStatus().state === 'playing'", transport))
}

func TestPackagePlaysOverWebTransport(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerFMP4, 2, units.Gbps, 100)
	formatURL := d.servePackedApplication()
	page := d.openApplication(formatURL("auto"), reportLoss)
	page.waitForTransport("webtransport")
	page.waitUntilPlaying(topHeight, 1)

	page.Navigate(formatURL("auto"), recordSegments)
	page.waitForTransport("webtransport")
	page.expectTrue("!performance.getEntriesByType('resource').some(({name}) => name.includes('.m3u8'))")
	page.waitUntilPlaying(topHeight, 3)
	page.checkPromisesAcrossEdgeDeath()

	page.RunScript("video.pause(); notices.length = 0")
	page.WaitUntil("player.getStatus().behindLiveSeconds > 8")
	page.RunScript("video.play()")
	page.WaitUntil(formatEventCount("jump") + " > 0 && player.getStatus().behindLiveSeconds <= 6")
	page.waitUntilPlaying(0, 1)
}

func (p *playerPage) checkPromisesAcrossEdgeDeath() {
	t := p.d.t
	faultTime, failedEdge := p.getNumber("performance.now()"), browsertest.Evaluate[string](p.Page, "player.getStatus().edge")
	p.d.startFault(scenario.ActionPause, p.d.findEdge(failedEdge))
	firstFromOtherEdge := fmt.Sprintf("segments.find(({edge, time}) => time > %v && edge !== %q)", faultTime, failedEdge)
	p.WaitUntil(firstFromOtherEdge)
	delay := time.Duration(p.getNumber(firstFromOtherEdge+".time")-faultTime) * time.Millisecond
	t.Logf("the first segment from another edge arrived after %s", delay)
	if delay > resumeLimit {
		t.Errorf("the viewer resumed after %s, expected at most %s", delay, resumeLimit)
	}
	p.waitUntilPlaying(0, 6)
	p.expectTrue("player.getStatus().transport === 'webtransport' && (maxLag <= 6 || " + formatEventCount("jump") + " > 0)")
	segments := browsertest.Evaluate[[]struct {
		Sequence uint64 `json:"sequence"`
		Digest   string `json:"digest"`
	}](p.Page, "segments")
	for index, segment := range segments {
		if expected := segments[0].Sequence + uint64(index); segment.Sequence != expected {
			t.Errorf("segment %d arrived, expected %d", segment.Sequence, expected)
		}
		p.d.expectSavedDigest(segment.Sequence, segment.Digest)
	}
}

func (d *deployment) expectSavedDigest(sequence uint64, digest string) {
	d.t.Helper()
	if !slices.ContainsFunc(d.waitForSavedEntry(sequence).Renditions, func(saved media.Rendition) bool { return saved.Digest.String() == digest }) {
		d.t.Errorf("segment %d has the digest %s, which the origin has not saved", sequence, digest)
	}
}

func TestPackageFallsBackToHLS(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerMPEGTS, 1, units.Gbps, 3)
	url := d.servePackedApplication()("webtransport")
	stopViewer := d.addViewers(3)
	page := d.openApplication(url, "")
	page.WaitUntil("player.getStatus().state === 'refused'")
	stopViewer()
	page.waitUntilPlaying(0, 1)

	for _, setupScript := range []string{
		// The transport worker's sessions never open, as when UDP is blocked.
		`window.Worker = class extends Worker {
			constructor(url, options) { super(String(url).includes("transport") ? URL.createObjectURL(new Blob([""])) : url, options); }
		};`,
		"delete window.WebTransport",
	} {
		page.Navigate(url, setupScript)
		page.waitForTransport("hls")
	}
}
