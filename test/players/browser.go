package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

const browserProgram = "chromium-headless-shell"

const stockPage = `<!doctype html>
<script src="hls.js/dist/hls.min.js"></script><script src="shaka-player/dist/shaka-player.compiled.js"></script>
<video id="video" autoplay muted></video>`

// startScripts start each stock player with its default settings.
var startScripts = map[string]string{
	"hls.js": "{const player = new Hls(); player.attachMedia(video); player.loadSource(%q)}",
	"shaka":  "{const player = new shaka.Player(); player.attach(video).then(() => player.load(%q))}",
}

// recordFrames runs before a page's scripts. It samples the playhead, because a headless browser skips frames that nobody sees.
const recordFrames = `
	window.shown = [];
	window.startTime = 0;
	let firstPosition;
	const recordFrame = () => {
		const { currentTime, videoHeight, buffered } = document.querySelector("video");
		firstPosition ??= buffered.start(0);
		const Position = Math.round((currentTime - firstPosition) * 1e9);
		if (Position !== shown.at(-1)?.Position) shown.push({ Time: Math.round((performance.now() - startTime) * 1e6), Position, Height: videoHeight });
	};
	addEventListener("playing", ({ target }) => {
		target.style.width = "128px";
		recordFrame();
		setInterval(() => target.readyState > 2 && recordFrame(), 40);
	}, { capture: true, once: true });`

const measureLicence = `{
	const requests = performance.getEntriesByType("resource").filter(({ name, responseEnd }) => /\/(licence|keys\/)/.test(name) && responseEnd - startTime < shown[0]?.Time / 1e6);
	requests.length && Math.max(...requests.map(({ responseEnd }) => responseEnd)) - requests[0].startTime;
}`

// playInBrowser counts a stock player's start from the call that loads its URL, and the page's from the navigation.
func (t *trial) playInBrowser(ctx context.Context, name string) (*recording, error) {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browserProgram), chromedp.NoSandbox, chromedp.DisableGPU,
		chromedp.WindowSize(320, 240))
	options = append(options, browsertest.TrustKey(t.KeyDigest)...)
	if t.ProfileDirectory != "" {
		options = append(options, chromedp.UserDataDir(t.ProfileDirectory))
	}
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	defer cancelAllocator()
	ctx, cancel := chromedp.NewContext(ctx)
	defer cancel()
	// An orderly exit writes the cache and the storage for the next visit.
	defer func() { _ = chromedp.Cancel(ctx) }()
	if _, err := chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: recordFrames}); err != nil {
		return nil, err
	}
	if err := t.startPlayer(ctx, name); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(firstFrameTimeout); evaluateScript[int](ctx, "shown.length") == 0 && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	played := &recording{cpuSeconds: -getTreeCPUSeconds(), licenceTime: time.Duration(evaluateScript[float64](ctx, measureLicence) * float64(time.Millisecond))}
	time.Sleep(t.Duration / 2)
	if t.Duration > 0 {
		t.printGatewayEdge()
		fmt.Println(evaluateScript[string](ctx, "window.player?.getStatus().edge ?? ''"))
	}
	time.Sleep(t.Duration / 2)
	played.cpuSeconds += getTreeCPUSeconds()
	played.frames, played.endTime = evaluateScript[[]frame](ctx, "shown"), time.Now()
	played.startTime = time.UnixMilli(evaluateScript[int64](ctx, "Math.round(performance.timeOrigin + startTime)"))
	if transport := evaluateScript[string](ctx, "window.player?.getStatus().transport ?? ''"); name == "page+udp" && transport != "webtransport" {
		fmt.Fprintf(os.Stderr, "%s ended on the transport %q\n", name, transport)
	}
	return played, nil
}

func (t *trial) startPlayer(ctx context.Context, name string) error {
	if strings.HasPrefix(name, "page") {
		return chromedp.Do(ctx, chromedp.Navigate(t.PageURL+map[string]string{"page+udp": "&udp_token=" + t.Token}[name]))
	}
	if startScripts[name] == "" {
		return fmt.Errorf("the player must be hls.js, shaka, ffmpeg, page or page+udp, got %q", name)
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("node_modules")))
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, stockPage) })
	server := httptest.NewServer(mux)
	defer server.Close()
	return chromedp.Do(ctx, chromedp.Navigate(server.URL), chromedp.Sleep(200*time.Millisecond),
		chromedp.Evaluate[chromedp.Void]("startTime = performance.now();"+fmt.Sprintf(startScripts[name], t.JoinURL)))
}

// evaluateScript returns the zero value after an error, which then shows as a trial without frames.
func evaluateScript[Result any](ctx context.Context, expression string) Result {
	result, err := chromedp.Run(ctx, chromedp.Evaluate[Result](expression))
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	return result
}
