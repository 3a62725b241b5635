package main

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

func TestDashboardFollowsASurgeOfRealViewers(t *testing.T) {
	t.Parallel()
	browsertest.FindChromium(t)
	d := startDeployment(t)
	d.startCommand("dashboard", "--port", "0")
	var url string
	testutil.WaitUntil(t, "the dashboard prints its address", func() bool {
		url = regexp.MustCompile(`http://\S+/`).FindString(d.readFile("dashboard.log"))
		return url != ""
	})
	page := browsertest.OpenPage(t, url)
	page.WaitUntil(`/Audience\s+0\s*of at most 3,000/.test(document.body.innerText)`)

	d.startViewer().waitForSegment()
	for range 19 {
		d.startViewer()
	}
	for _, pattern := range []string{`Audience\s+20\s`, `edge 3\/3`, `origin-\d\s+leader`, `final is on air`} {
		page.WaitUntil("/" + pattern + "/.test(document.body.innerText)")
	}
	d.requireCommand("drain", "edge-2")
	page.WaitUntil(`document.body.innerText.includes("edge-2: draining")`)
}

func TestAlertRulesAndManualNameOnlyExistingMetrics(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.startViewer().waitForSegment()
	httpClient, err := node.NewClient(d.config, pki.RoleMonitor, nil)
	testutil.RequireSuccess(t, err)
	var exposition strings.Builder
	for _, target := range d.config.ListNodes() {
		_, body := sendRequest(t, httpClient, http.MethodGet, "https://"+target.Address+node.MetricsPath)
		exposition.WriteString(body)
	}
	for _, path := range []string{"../../packaging/prometheus/alerts.yaml", "../../docs/guides/operations.md"} {
		text, err := os.ReadFile(path)
		testutil.RequireSuccess(t, err)
		for _, name := range regexp.MustCompile(`spillway_[a-z_]+`).FindAllString(string(text), -1) {
			if !strings.Contains(exposition.String(), "# TYPE "+name+" ") {
				t.Errorf("%s names the metric %s, which no node exports", path, name)
			}
		}
	}
}
