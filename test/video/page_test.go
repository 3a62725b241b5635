package video_test

import (
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// resumeLimit is the promise for a viewer whose edge fails.
const resumeLimit = 5 * time.Second

// playerPage is a page with the globals video and player.
type playerPage struct {
	*browsertest.Page
	d *deployment
}

// recordNotices runs before a page's own scripts, and collects its player's notices in the global notices.
const recordNotices = `
	window.notices = [];
	const { dispatchEvent: dispatch } = EventTarget.prototype;
	EventTarget.prototype.dispatchEvent = function (event) {
		if (event.type === "notice") notices.push({ ...event.detail, time: Math.round(performance.now()) });
		return dispatch.call(this, event);
	};`

func openRecordedPage(t *testing.T, url, setupScript string, options ...chromedp.ExecAllocatorOption) *browsertest.Page {
	page := browsertest.OpenPage(t, "about:blank", options...)
	page.Navigate(url, recordNotices+setupScript)
	// Without a GPU, scaling the picture to the window costs more than everything else together.
	page.RunScript("video.style.width = '128px'")
	t.Cleanup(func() {
		t.Logf("status and notices: %s", browsertest.Evaluate[string](page, "JSON.stringify([window.player?.getStatus(), notices])"))
	})
	return page
}

func (d *deployment) openPage(parameters string) *playerPage {
	return &playerPage{openRecordedPage(d.t, d.PageURL+parameters, ""), d}
}

// waitUntilPlaying returns once the picture has height rows, if that is not 0, and has then advanced by seconds.
func (p *playerPage) waitUntilPlaying(height int, seconds float64) {
	p.d.t.Helper()
	p.WaitUntil(fmt.Sprintf("video.played.length > 0 && [0, video.videoHeight].includes(%d)", height))
	p.WaitUntil(fmt.Sprintf("video.currentTime > %v && !video.seeking && video.readyState > 2", p.getNumber("video.currentTime")+seconds))
}

func (p *playerPage) getNumber(expression string) float64 {
	return browsertest.Evaluate[float64](p.Page, expression)
}

func formatEventCount(kind string) string {
	return fmt.Sprintf("notices.filter(({kind}) => kind === %q).length", kind)
}

// findEdge returns the node index of the page's edge.
func (p *playerPage) findEdge() int {
	return p.d.findEdge(browsertest.Evaluate[string](p.Page, "player.getStatus().edge"))
}

func (d *deployment) findEdge(viewerAddress string) int {
	return slices.Index(d.ViewerAddresses, netip.MustParseAddrPort(viewerAddress))
}

func (d *deployment) startFault(action scenario.Action, edge int) *cluster.ActiveFault {
	fault := &cluster.ActiveFault{Fault: scenario.Fault{Action: action}, Nodes: []int{edge}}
	d.StartFault(fault)
	return fault
}

// expectResumption applies action to the page's edge, and checks that another edge delivers media in time.
func (p *playerPage) expectResumption(action scenario.Action) {
	t, failedEdge := p.d.t, p.findEdge()
	t.Helper()
	p.RunScript("performance.clearResourceTimings(); window.faultTime = performance.now()")
	p.d.startFault(action, failedEdge)
	segmentFromOtherEdge := fmt.Sprintf(`performance.getEntriesByType("resource").find(
		(entry) => /\.(ts|m4s)(\?|$)/.test(entry.name) && !entry.name.includes(%q) && entry.responseStatus === 200)`, p.d.ViewerAddresses[failedEdge])
	p.WaitUntil(segmentFromOtherEdge)
	delay := time.Duration(p.getNumber(segmentFromOtherEdge+".responseEnd - faultTime")) * time.Millisecond
	t.Logf("%v: the first segment from another edge was complete after %s", action, delay)
	if delay > resumeLimit {
		t.Errorf("the page resumed after %s, expected at most %s", delay, resumeLimit)
	}
	// This is longer than the buffer, so it needs the new edge's segments.
	p.waitUntilPlaying(0, 6)
	if p.findEdge() == failedEdge {
		t.Error("the page still uses the failed edge")
	}
	if rangeCount := p.getNumber("video.buffered.length"); rangeCount != 1 {
		t.Errorf("the buffer has %v ranges, expected the new edge to continue at the next segment", rangeCount)
	}
}

func TestPageResumesAfterItsEdgeFails(t *testing.T) {
	t.Parallel()
	// The first fault moves the page to its backup edge. The second leaves it none, so it joins again.
	for name, actions := range map[string][]scenario.Action{
		"ts": {scenario.ActionKill, scenario.ActionPause}, "fmp4": {scenario.ActionPause, scenario.ActionKill},
	} {
		t.Run(name, func(t *testing.T) {
			reserveCores(t)
			page := startDeployment(t, containers[name], 3, units.Gbps, 100).openPage("")
			page.waitUntilPlaying(topHeight, 1)
			page.expectResumption(actions[0])
			page.expectResumption(actions[1])
		})
	}
}

// checkSteeringManifestDemotesPausedEdge covers the only way for a stock player to leave an edge that hangs.
func (d *deployment) checkSteeringManifestDemotesPausedEdge() {
	playlist := d.fetchWithCacheControl(d.JoinURL+"?start=edge", "no-store")
	match := regexp.MustCompile(`SERVER-URI="(.*?)",PATHWAY-ID="(.*?)"`).FindStringSubmatch(string(playlist))
	isPrimaryFirst := func() bool {
		return strings.Contains(string(d.fetchWithCacheControl(match[1], "no-store")), `["`+match[2])
	}
	primaryURL, err := url.Parse(listURIs(playlist)[0])
	testutil.RequireSuccess(d.t, err)
	testutil.WaitUntil(d.t, "the manifest prefers the primary edge", isPrimaryFirst)
	fault := d.startFault(scenario.ActionPause, d.findEdge(primaryURL.Host))
	testutil.WaitUntil(d.t, "the manifest prefers the backup edge", func() bool { return !isPrimaryFirst() })
	testutil.RequireSuccess(d.t, d.EndFault(fault))
}

// addViewers keeps count HLS viewers of the top rendition admitted, until the returned function is called.
func (d *deployment) addViewers(count int) (stop func()) {
	var viewers sync.WaitGroup
	done := make(chan struct{})
	for range count {
		playlistURL := listURIs(d.fetchWithCacheControl(d.JoinURL, "no-store"))[len(renditions)-1]
		d.fetchWithCacheControl(playlistURL, "max-age=1")
		viewers.Go(func() {
			for isDone := false; !isDone; {
				// The edge refuses most of these segments, but counts them as demand.
				if playlist, _, err := d.fetchURL(playlistURL); err == nil {
					names := listURIs(playlist)
					_, _, _ = d.fetchURL(resolveURI(playlistURL, names[len(names)-1]))
				}
				select {
				case <-done:
					isDone = true
				case <-time.After(2 * time.Second):
				}
			}
		})
	}
	stop = sync.OnceFunc(func() { close(done); viewers.Wait() })
	d.t.Cleanup(stop)
	return stop
}

func TestPageStepsDownWithoutStallWhenEdgeFills(t *testing.T) {
	t.Parallel()
	for name, container := range containers {
		t.Run(name, func(t *testing.T) {
			reserveCores(t)
			d := startDeployment(t, container, 1, 10*units.Mbps, 100)
			page := d.openPage("")
			page.waitUntilPlaying(topHeight, 1)
			stallCount := page.getNumber(formatEventCount("stall"))
			d.addViewers(15)
			page.WaitUntil(fmt.Sprintf("video.videoHeight < %d", topHeight))
			page.waitUntilPlaying(0, 4)
			if newStallCount := page.getNumber(formatEventCount("stall")) - stallCount; newStallCount > 0 {
				t.Errorf("the page stalled %v times", newStallCount)
			}
			if page.getNumber(formatEventCount("rendition")) == 0 {
				t.Error("the page did not tell the viewer why the quality fell")
			}
		})
	}
}

func TestPageStartsAfterRefusalAndJumpsAfterPause(t *testing.T) {
	reserveCores(t)
	d := startDeployment(t, media.ContainerMPEGTS, 1, units.Gbps, 1)
	stopViewer := d.addViewers(1)
	page := d.openPage("")
	page.WaitUntil(formatEventCount("refusal"))
	page.WaitUntil("messageText.innerText.includes('as soon as there is room')")
	if page.getNumber("video.played.length") > 0 {
		t.Fatal("the page plays although the edge is full")
	}
	stopViewer()
	page.waitUntilPlaying(0, 1)

	const maxLagSeconds = 2 * media.MaxLiveLagSegments
	jumpCount := page.getNumber(formatEventCount("jump"))
	page.RunScript("video.pause()")
	page.WaitUntil(fmt.Sprintf("player.getStatus().behindLiveSeconds > %d", maxLagSeconds+2))
	page.RunScript("video.play()")
	page.WaitUntil(fmt.Sprintf("%s > %v && player.getStatus().behindLiveSeconds <= %d", formatEventCount("jump"), jumpCount, maxLagSeconds))
	page.waitUntilPlaying(0, 1)
}
