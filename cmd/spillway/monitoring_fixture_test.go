package main

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

var maxPageDelay = flag.Duration("max-page-delay", 0, "if not 0, the time within which the dashboard must show each fault")

// monitoredDeployment is a deployment with its dashboard open in a browser, and a Prometheus server with the packaged alert rules.
type monitoredDeployment struct {
	*testDeployment
	page          *browsertest.Page
	prometheusURL string
}

func startMonitoredDeployment(t *testing.T) *monitoredDeployment {
	browsertest.FindChromium(t)
	testutil.SkipWithoutPrograms(t, "prometheus")
	d := &monitoredDeployment{testDeployment: startDeployment(t)}
	d.startPrometheus()
	d.startCommand("dashboard", "--port", "0")
	d.page = browsertest.OpenPage(t, d.waitForDashboardURL("dashboard.log"))
	d.waitForText("h1", "Channel final is on air. No viewer is connected.")
	return d
}

func (w *workspace) waitForDashboardURL(logName string) (url string) {
	testutil.WaitUntil(w.t, logName+" has the dashboard's address", func() bool {
		url = regexp.MustCompile(`http://\S+/`).FindString(w.readFile(logName))
		return url != ""
	})
	return url
}

// startPrometheus uses the packaged configuration, with this deployment's paths and shorter intervals.
func (d *monitoredDeployment) startPrometheus() {
	packaging := testutil.RequireValue(filepath.Abs("../../packaging/prometheus"))
	configuration := strings.NewReplacer("/usr/share/spillway", packaging, "/etc/prometheus/spillway", d.getPath("secrets"), ": 5s", ": 1s").
		Replace(string(testutil.RequireValue(os.ReadFile(filepath.Join(packaging, "prometheus.yaml")))))
	testutil.RequireSuccess(d.t, os.WriteFile(d.getPath("prometheus.yaml"), []byte(configuration), 0o600))
	d.writePrometheusTargets()
	address := net.JoinHostPort(d.config.ListNodes()[0].GetHost(), "9090")
	server, err := process.Start(exec.Command("prometheus",
		"--config.file", d.getPath("prometheus.yaml"), "--storage.tsdb.path", d.getPath("prometheus"), "--web.listen-address", address))
	testutil.RequireSuccess(d.t, err)
	d.t.Cleanup(func() { testutil.RequireSuccess(d.t, server.Stop(time.Minute)) })
	d.prometheusURL = "http://" + address
	d.waitForQuery(fmt.Sprintf("count(up == 1) == %d", len(d.config.ListNodes())))
}

func (d *monitoredDeployment) writePrometheusTargets() {
	testutil.RequireSuccess(d.t, os.WriteFile(d.getPath("secrets/targets.json"), []byte(d.requireCommand("config", "--prometheus-targets")), 0o600))
}

// waitForQuery waits until a PromQL expression has a result.
func (d *monitoredDeployment) waitForQuery(expression string) {
	d.t.Helper()
	testutil.WaitUntil(d.t, "Prometheus has a result for "+expression, func() bool {
		time.Sleep(100 * time.Millisecond)
		response, err := http.PostForm(d.prometheusURL+"/api/v1/query", map[string][]string{"query": {expression}})
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), `"value"`)
	})
}

func (d *monitoredDeployment) waitForAlerts(names ...string) {
	d.t.Helper()
	for _, name := range names {
		d.waitForQuery(fmt.Sprintf(`ALERTS{alertname="Spillway%s", alertstate="firing"}`, name))
	}
}

// waitForText waits until the element that selector finds matches pattern, and returns the submatches.
func (d *monitoredDeployment) waitForText(selector, pattern string) (submatches []string) {
	d.t.Helper()
	defer func() {
		if submatches == nil {
			d.t.Log(d.page.GetText("body"))
		}
	}()
	expression := regexp.MustCompile(pattern)
	testutil.WaitUntil(d.t, fmt.Sprintf("%s matches %s", selector, pattern), func() bool {
		submatches = expression.FindStringSubmatch(d.page.GetText(selector))
		return submatches != nil
	})
	return submatches
}

// expectOnPage is waitForText for the result of something that happened at causeTime.
func (d *monitoredDeployment) expectOnPage(causeTime time.Time, selector, pattern string) {
	d.t.Helper()
	text := d.waitForText(selector, pattern)[0]
	delay := time.Since(causeTime).Round(100 * time.Millisecond)
	d.t.Logf("after %v: %q", delay, text)
	if *maxPageDelay > 0 && delay > *maxPageDelay {
		d.t.Errorf("the page showed %q after %v, expected at most %v", text, delay, *maxPageDelay)
	}
}

// signalNodes sends signal to the current processes of the nodes, and returns the time.
func (d *testDeployment) signalNodes(signal syscall.Signal, names ...string) time.Time {
	type startRecord struct {
		Node string `json:"node"`
		PID  int    `json:"pid"`
	}
	records := listLogRecords[startRecord](d, "started node")
	slices.Reverse(records)
	for _, name := range names {
		processID := records[slices.IndexFunc(records, func(record startRecord) bool { return record.Node == name })].PID
		testutil.RequireSuccess(d.t, syscall.Kill(processID, signal))
	}
	return time.Now()
}

// reloadCluster applies the configuration file to the running nodes and starts new ones.
func (d *monitoredDeployment) reloadCluster() time.Time {
	testutil.RequireSuccess(d.t, d.cluster.Signal(syscall.SIGHUP))
	return time.Now()
}
