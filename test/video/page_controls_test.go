package video_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"path/filepath"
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
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/steering/player"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

func (d *deployment) getSteeringHost() string {
	return testutil.RequireValue(url.Parse(d.PageURL)).Host
}

func (d *deployment) mintToken(audience auth.Audience, channel string, expiresAt time.Time) string {
	key := testutil.RequireValue(d.GetSecrets().ReadTokenKeys())[0]
	return testutil.RequireValue(auth.MintToken(key, auth.Claims{Audience: audience, Channels: []string{channel}, ExpiresAt: expiresAt}))
}

func (p *playerPage) expectTrue(expression string) {
	p.d.t.Helper()
	if !browsertest.Evaluate[bool](p.Page, "Boolean("+expression+")") {
		p.d.t.Errorf("%s is false", expression)
	}
}

func (p *playerPage) waitForMessage(text string) {
	p.d.t.Helper()
	p.WaitUntil(fmt.Sprintf("message.checkVisibility() && messageText.innerText.includes(%q)", text))
}

// clickControl first shows the controls, because hidden ones take no click.
func (p *playerPage) clickControl(selector string) {
	p.RunScript("video.click()")
	p.Click(selector)
}

func TestPageControlsAndMessages(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerFMP4, 2, units.Gbps, 100)
	page := d.openPage("&replay=LIVE")
	page.waitUntilPlaying(0, 1)
	page.checkLayoutAndSecrets()
	page.checkOutageKeepsBuffer()
	page.checkReplay()
	page.checkSlowLink()
	page.checkControls()

	page.clickControl("#fullScreenButton")
	page.WaitUntil("document.fullscreenElement?.contains(message)")
	testutil.RequireSuccess(t, d.Encoder.Signal(syscall.SIGSTOP))
	page.waitForMessage("The broadcast is interrupted")
	page.WaitUntil("player.getStatus().behindLiveSeconds > 8")
	page.expectTrue("message.checkVisibility()")
	testutil.RequireSuccess(t, d.Encoder.Signal(syscall.SIGCONT))
	page.waitUntilPlaying(0, 1)
	page.WaitUntil("!message.checkVisibility()")
	page.checkTokenErrors()
}

func (p *playerPage) checkLayoutAndSecrets() {
	for _, size := range [][2]int{{844, 390}, {320, 568}} {
		p.SetViewport(size[0], size[1])
		p.RunScript("video.style.width = ''")
		p.expectTrue(`[video, ...controls.children].map((element) => element.getBoundingClientRect()).every(
			({top, left, bottom, right}) => top >= 0 && left >= 0 && bottom <= innerHeight && right <= innerWidth)`)
	}
	p.RunScript("video.style.width = '128px'")
	p.expectTrue(`!/eyJ|127\./.test(document.body.innerText + location.hash)`)
}

func (p *playerPage) checkControls() {
	p.WaitUntil("getComputedStyle(controls).opacity === '0'")
	p.Tap("#seekBar")
	p.WaitUntil("getComputedStyle(controls).opacity === '1'")
	p.expectTrue("player.getStatus().isLive && liveButton.ariaPressed === 'true'")

	p.PressKeys("km")
	p.WaitUntil("video.paused && !video.muted && liveButton.ariaPressed === 'false'")
	p.PressKeys("km")
	p.waitUntilPlaying(0, 0.1)

	// A drag that ends where it began has no event "change".
	p.RunScript("seekBar.dispatchEvent(new Event('input')); seekBar.dispatchEvent(new Event('pointerup'))")
	p.expectTrue("(rewindButton.click(), rewindButton.click(), player.getStatus().behindLiveSeconds > 60)")
	p.WaitUntil("seekBar.value < -30 && player.getStatus().state === 'playing'")
	p.PressKeys("l")
	p.WaitUntil("liveButton.ariaPressed === 'true'")
}

func (p *playerPage) interruptNetwork() {
	p.SetLink(browsertest.Link{IsOffline: true})
	time.Sleep(4 * time.Second)
	p.SetLink(browsertest.Link{})
}

func (p *playerPage) checkOutageKeepsBuffer() {
	p.RunScript("window.emptiedCount = 0; video.addEventListener('emptied', () => emptiedCount++)")
	p.interruptNetwork()
	p.waitUntilPlaying(0, 5)
	p.expectTrue("emptiedCount === 0")
}

func (p *playerPage) checkReplay() {

	const isReplaying = "!player.getStatus().isLive && player.getStatus().behindLiveSeconds > Math.max(11, requestedLag - 2) && liveButton.ariaPressed === 'false'"
	// The first is the page's seek bar, and the second the browser's own.
	for _, seek := range []string{
		"seekBar.value = -14; window.requestedLag = -seekBar.value; seekBar.dispatchEvent(new Event('change'))",
		"window.requestedLag = player.getStatus().behindLiveSeconds + 9; video.currentTime -= 9",
	} {
		p.WaitUntil("video.currentTime > 9.5")
		p.RunScript("emptiedCount = 0;" + seek)
		p.WaitUntil("!player.getStatus().isLive && emptiedCount > 0")
		p.waitUntilPlaying(0, 1)
		p.expectTrue(isReplaying)
		p.d.t.Logf("the replay's lag is %.2f s after a request for %.2f s", p.getNumber("player.getStatus().behindLiveSeconds"), p.getNumber("requestedLag"))

		p.RunScript("video.pause(); window.pausedTime = video.currentTime")
		if strings.HasPrefix(seek, "seekBar") {
			p.RunScript("window.outageTime = Math.floor(performance.now())")
			p.interruptNetwork()
			p.WaitUntil(`notices.some(({kind, time}) => kind === "failover" && time >= outageTime) && player.getStatus().edge`)
		}
		p.expectTrue("video.paused && video.currentTime === pausedTime && " + isReplaying)

		p.clickControl("#liveButton")
		p.WaitUntil("player.getStatus().behindLiveSeconds")
		p.waitUntilPlaying(0, 1)
		p.expectTrue("player.getStatus().isLive && player.getStatus().behindLiveSeconds <= 6")
	}
}

// checkSlowLink gives the page 1.5 times the rate of the lowest rendition, and 400 ms for each request.
func (p *playerPage) checkSlowLink() {
	const maxFreezeCount = 3
	lowest := p.d.listSavedEntries()[1].Renditions[0]
	p.SetLink(browsertest.Link{Bitrate: 1.5 * float64(lowest.Length) * 8 / 2, Latency: 400 * time.Millisecond})
	defer p.SetLink(browsertest.Link{})
	p.RunScript("player.start()")
	p.waitUntilPlaying(0, 0.1)
	p.RunScript("window.freezeCount = 0; video.addEventListener('waiting', () => freezeCount++)")
	p.waitUntilPlaying(0, 20)
	freezeCount := p.getNumber("freezeCount")
	p.d.t.Logf("%v freezes in 20 s on the slow link", freezeCount)
	if freezeCount > maxFreezeCount {
		p.d.t.Errorf("the picture froze %v times, expected at most %d; notices: %s",
			freezeCount, maxFreezeCount, browsertest.Evaluate[string](p.Page, "JSON.stringify(notices)"))
	}
	p.expectTrue("player.getStatus().behindLiveSeconds <= 6.2")
}

func (p *playerPage) checkTokenErrors() {
	d := p.d
	expiredToken := d.mintToken(auth.AudienceHLS, video.Channel, time.Now().Add(-time.Hour))
	for token, expected := range map[string]string{
		d.mintToken(auth.AudienceHLS, "other", time.Now().Add(time.Hour)): "does not include this channel",
		expiredToken: "has expired", "malformed": "does not work", "": "is incomplete",
	} {
		p.Navigate(player.FormatURL(d.getSteeringHost(), token, video.Channel), "")
		p.waitForMessage(expected)
	}

	// Each token is good for a few seconds, so the page must keep asking for the next.
	var requestCount atomic.Int32
	backend := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", request.Header.Get("Origin"))
		writer.Header().Set("Access-Control-Allow-Credentials", "true")
		if request.URL.Path == "/signed-out" {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if request.FormValue("protocol") == "hls" {
			requestCount.Add(1)
			fmt.Fprintln(writer, d.mintToken(auth.AudienceHLS, request.FormValue("channel"), time.Now().Add(5*time.Second)))
		}
	}))
	defer backend.Close()
	p.Navigate(player.FormatURL(d.getSteeringHost(), expiredToken, video.Channel)+"&token_url="+url.QueryEscape(backend.URL+"/signed-out"), "")
	p.waitForMessage("Sign in")
	p.Navigate(player.FormatURL(d.getSteeringHost(), expiredToken, video.Channel)+"&token_url="+url.QueryEscape(backend.URL), "")
	p.waitUntilPlaying(0, 1)
	testutil.WaitUntil(d.t, "the page replaces a token that steering has not denied", func() bool { return requestCount.Load() >= 2 })
}

func TestPageOfPlainBuildRecoversFromEdgeDeath(t *testing.T) {
	reserveCores(t)
	executable := filepath.Join(t.TempDir(), "spillway")
	browsertest.FindChromium(t)
	if output, err := exec.Command("go", "build", "-C", repositoryRoot, "-o", executable, "./cmd/spillway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	d := startDeploymentWithOptions(t, video.Options{
		Cluster: cluster.Options{Executable: executable}, EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, Container: media.ContainerMPEGTS,
	})
	page := d.openPage("")
	page.waitUntilPlaying(0, 1)
	page.expectTrue("player.getStatus().transport === 'native'")
	fault := d.startFault(scenario.ActionPause, 0)
	page.WaitUntil(formatEventCount("failover") + " > 0 && message.checkVisibility()")
	testutil.RequireSuccess(t, d.EndFault(fault))
	page.WaitUntil("player.getStatus().state === 'playing'")
	page.waitUntilPlaying(0, 2)
}
