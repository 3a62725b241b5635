package dashboard

import (
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

var screenshotDirectory = flag.String("screenshots", "", "write PNG files of the page with 2,400 simulated edges to this directory")

// listUnreadableElements finds text that is small or leaves its panel, and links that are too small for a finger.
const listUnreadableElements = `[...document.body.querySelectorAll("*")].filter((element) => {
	const box = element.getBoundingClientRect(), panel = (element.closest(".panel") ?? document.body).getBoundingClientRect();
	const hasText = box.width > 0 && [...element.childNodes].some((child) => child instanceof Text && child.data.trim());
	return hasText && (parseFloat(getComputedStyle(element).fontSize) < %v || box.right > Math.min(panel.right, innerWidth) + 1)
		|| element.matches("a") && box.height < %v;
}).map((element) => element.outerHTML.slice(0, 200))`

func requireReadable(t *testing.T, page *browsertest.Page, name string) {
	for _, screen := range []struct{ width, height, minFontSize, minLinkHeight int }{{390, 844, 14, 44}, {1024, 768, 14, 0}, {1366, 768, 14, 0}, {1920, 1080, 15, 0}} {
		page.SetViewport(screen.width, screen.height)
		if elements := browsertest.Evaluate[[]string](page, fmt.Sprintf(listUnreadableElements, screen.minFontSize, screen.minLinkHeight)); len(elements) > 0 {
			t.Errorf("%s at %d pixels: %d elements are unreadable, first %s", name, screen.width, len(elements), elements[0])
		}
		if *screenshotDirectory != "" {
			path := filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, screen.width))
			testutil.RequireSuccess(t, os.WriteFile(path, page.CaptureScreenshot(), 0o644))
		}
	}
}

func TestPageFollowsASurgeOn2400Edges(t *testing.T) {
	simulated := newSimulation(40, 60)
	server := httptest.NewServer(simulated.handler)
	defer server.Close()
	page := browsertest.OpenPage(t, server.URL)
	// The page reports old data unless the polls continue.
	waitForText := func(selector, text string) {
		t.Helper()
		testutil.WaitUntil(t, selector+" shows "+text, func() bool {
			simulated.addStatuses(simulated.listStatuses())
			return strings.Contains(page.GetText(selector), text)
		})
	}
	simulated.viewerCount = 200
	waitForText("h1", "Channel final is on air. 480,000 viewers are playing smoothly.")
	simulated.viewerCount = 2500
	simulated.editEdge = func(edge *placement.EdgeStatus) {
		switch edge.Name {
		case "region-1-edge-1":
			edge.State = placement.EdgeUnreachable
		case "region-7-edge-9":
			edge.MaxViewers = edge.ViewerCount
		}
	}
	waitForText("#audience", "5,997,500 incomplete")
	for selector, text := range map[string]string{
		"header": "edge 2,399/2,400", "#events": "region-1-edge-1 in region-1: down", "#origin": "<b>origin-3", "#edges tbody tr": "2,500 of 2,500", "#groups": "final, HLS",
	} {
		waitForText(selector, text)
	}
	page.WaitUntil(`document.querySelectorAll("*").length < 1000`)
	page.WaitUntil(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`)
	requireReadable(t, page, "deployment")

	// The third link is the first region. It keeps the focus through an update.
	page.PressKeys("\t\t\t")
	simulated.viewerCount = 2400
	waitForText("#audience", "5,757,600")
	page.PressKeys("\r")
	waitForText("#audience", "141,600 incomplete")
	requireReadable(t, page, "region")

	page.SetViewport(390, 844)
	page.Tap(`#edges a`)
	waitForText("nav", "region-1-edge-7")
	waitForText("#audience", "2,400 of at most 6,250")
	requireReadable(t, page, "edge")

	server.Close()
	page.WaitUntil(`document.title.startsWith("No current data")`)
	if alarms := page.GetText("#alarms"); !strings.Contains(alarms, "Show region-1-edge-1") {
		t.Errorf("without current data the alarms are %q, expected the last ones and their links to stay", alarms)
	}
}

func TestOverviewOfAnOutageFitsAWallDisplay(t *testing.T) {
	for _, regionCount := range []int{3, 40} {
		simulated := newSimulation(regionCount, 6)
		server := httptest.NewServer(simulated.handler)
		defer server.Close()
		simulated.runPolls(10)
		simulated.pollCount += 10 // The dashboard misses these polls.
		simulated.makeOriginWait()
		simulated.editSteering = func(_ string, status *steering.Status) {
			status.Audience.Channels[0].NewestAge, status.Edges[0].State = time.Minute, placement.EdgeUnreachable
			status.Audience.Joins = []qoe.Group{{Key: status.Edges[1].Playback[0].Key, Summary: qoe.Summary{Totals: qoe.Totals{
				RefusalCount: 900, RetryMilliseconds: 3e6, DetachedMilliseconds: 2e6,
			}}}}
		}
		page := browsertest.OpenPage(t, server.URL)
		page.SetViewport(1920, 1080)
		simulated.runPolls(10)
		testutil.WaitUntil(t, "the page shows the outage", func() bool {
			simulated.runPoll()
			return strings.Contains(page.GetText("#alarms"), "spillway recover")
		})
		if height := browsertest.Evaluate[int](page, "document.documentElement.scrollHeight"); height > 1080 {
			t.Errorf("with %d regions, the page is %d pixels high", regionCount, height)
		}
		if path := browsertest.Evaluate[string](page, `document.querySelector("#audience .line.blue").getAttribute("d")`); strings.Count(path, "M") != 2 {
			t.Errorf("expected the missed polls to interrupt the line, got %s", path)
		}
		requireReadable(t, page, fmt.Sprint("outage-", regionCount))
	}
}

func TestPageShowsEveryRenditionAndKeepsACountBesideItsRegion(t *testing.T) {
	simulated := newSimulation(3, 1)
	simulated.editEdge = func(edge *placement.EdgeStatus) { edge.RenditionViewerCounts[media.MaxRenditionCount-1] = 10 }
	server := httptest.NewServer(simulated.handler)
	defer server.Close()
	simulated.runPolls(3)
	page := browsertest.OpenPage(t, server.URL)
	page.SetViewport(1920, 1080)
	testutil.WaitUntil(t, "the page shows the regions", func() bool {
		simulated.runPoll()
		return browsertest.Evaluate[bool](page, `document.querySelector(".region") !== null`)
	})
	const countColors = `new Set([...document.querySelectorAll("#bitrate .legend li")].map((item) => getComputedStyle(item, "::before").backgroundColor)).size`
	if count := browsertest.Evaluate[int](page, countColors); count != media.MaxRenditionCount {
		t.Errorf("the legend has %d colors, expected %d", count, media.MaxRenditionCount)
	}
	const measureGap = `document.querySelector(".region .note").getBoundingClientRect().left - document.querySelector(".region strong").getBoundingClientRect().right`
	if gap := browsertest.Evaluate[float64](page, measureGap); gap > 20 {
		t.Errorf("a region's count is %.0f pixels from its name, expected at most 20", gap)
	}
	requireReadable(t, page, "renditions")
}
