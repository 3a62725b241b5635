package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/publisher/ingest"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// startViewers starts viewers with the subject "fan", and returns the time at which the last one began to join.
func (d *monitoredDeployment) startViewers(count int) time.Time {
	token := d.requireCommand("token", testChannel, "--subject", "fan")
	for range count {
		stream := d.openStream(token, client.TransportUDP)
		go func() {
			for err := error(nil); err == nil; {
				_, err = stream.ReadEvent(d.t.Context())
			}
		}()
	}
	return time.Now()
}

func TestOperatorSeesViewersFreeze(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startMonitoredDeployment(t)
	d.startViewers(12)
	signalPublisher := func(signal syscall.Signal) time.Time {
		testutil.RequireSuccess(t, d.publisher.Signal(signal))
		return time.Now()
	}
	for _, fault := range []struct {
		sendSignal func(syscall.Signal) time.Time
		cause      string
	}{
		{signalPublisher, "Check the publisher"},
		{func(signal syscall.Signal) time.Time { return d.signalNodes(signal, "origin-1", "origin-2") }, "The origin has no quorum"},
		{func(signal syscall.Signal) time.Time {
			return d.signalNodes(signal, "shield-1", "shield-2", "shield-3")
		}, "No shield responds"},
	} {
		d.waitForText("h1", `^Channel final is on air. 12 viewers are playing smoothly.$`)
		d.waitForQuery(`absent(ALERTS{alertname=~"SpillwayChannelIsOffAir|SpillwayViewersAreFrozen"})`)
		func() {
			stopTime := fault.sendSignal(syscall.SIGSTOP)
			defer fault.sendSignal(syscall.SIGCONT)
			d.expectOnPage(stopTime, "#alarms", "viewers are frozen once their buffers are empty. "+fault.cause)
			// A playhead is at most 3 segments behind the newest one.
			d.expectOnPage(stopTime.Add(6*time.Second), "h1", `^Channel final is off air. 12 of 12 viewers are frozen.$`)
			d.waitForAlerts("ChannelIsOffAir", "ViewersAreFrozen")
			if output, _ := d.runCommand("status"); !strings.HasPrefix(output, "Channel final is off air. 12 of 12 viewers are frozen.") {
				t.Errorf("status does not begin with the frozen viewers:\n%s", output)
			}
		}()
	}
}

func TestOperatorSeesNodesFailAndAppear(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startMonitoredDeployment(t)
	d.expectOnPage(d.joinWithHLS(), "#groups", `final, HLS\s+\d\s+0\s+(–|≈ \S+)\s+0.2/s`)
	d.waitForText("h1", "No viewer is connected")
	d.startViewers(24)
	d.waitForText("#joins .value", `^[1-4](\.\d)?/s$`)
	d.waitForText("#audience .value", `^24$`)
	d.waitForText("#joins .value", `^0/s$`)

	restartTime := d.signalNodes(syscall.SIGKILL, "steering-1")
	d.expectOnPage(restartTime, "#events", `steering-1 in main: restarted`)
	for time.Since(restartTime) < 4*time.Second {
		// On a busy machine a report can be late, and the page must then say so.
		if text := d.page.GetText(".charts"); !regexp.MustCompile(`(?s)^Audience\s+(24|\d+ incomplete)\s.*\sjoins\s+(≥ )?0/s `).MatchString(text) {
			t.Fatalf("after the restart of steering-1, expected 24 viewers and 0 joins/s, got:\n%s", text)
		}
	}

	fullest := d.waitForText("#edges tbody", `(edge-\d)\s+active\s+\S+\s+(\d+) of`)
	d.expectOnPage(d.signalNodes(syscall.SIGKILL, fullest[1]), "#events", fmt.Sprintf(`%s in main: \w+. This affects %s viewers?\.`, fullest[1], fullest[2]))
	d.waitForText("#events", fmt.Sprintf(`\b%s viewers? resumed`, fullest[2]))
	d.waitForText("#joins", `Joins\s+refusals\s+moves\s+joins\s+(≥ )?0/s moves [^0]|moves 0\.\d`)
	d.waitForAlerts("NodeRestarted")
	d.waitForText("h1", "24 viewers are playing smoothly.$")

	d.expectOnPage(d.signalNodes(syscall.SIGSTOP, "edge-3"), "#verdict", `The figures are incomplete[\s\S]*edge-3 in main \((silent|down)\)`)
	d.waitForAlerts("EdgeReportsAreMissing")
	d.signalNodes(syscall.SIGCONT, "edge-3")
	d.waitForText("h1", "24 viewers are playing smoothly.$")

	d.replaceInConfig("regions:\n", strings.ReplaceAll(`regions:
  - name: east
    shields: [{name: east-shield, address: "HOST:7209"}]
    steering: [{name: east-steering, address: "HOST:7309", viewer_address: "HOST:8309"}]
    edges: [{name: east-edge, address: "HOST:7409", viewer_address: "HOST:8409", capacity: 1Gbps, max_viewers: 1}]
`, "HOST", d.config.ListNodes()[0].GetHost()))
	d.expectOnPage(d.reloadCluster(), "#regions", `east\s+0`)

	d.expectOnPage(d.signalNodes(syscall.SIGSTOP, "steering-1", "steering-2", "steering-3"), "#audience", `\s0 incomplete`)
	defer d.signalNodes(syscall.SIGCONT, "steering-1", "steering-2", "steering-3")
	d.waitForText("#regions", `main\s+unknown`)
	d.waitForAlerts("RegionHasNoSteering")
}

// joinWithHLS fetches the playlists and one segment as a stock player would, and returns the time afterward.
func (d *monitoredDeployment) joinWithHLS() time.Time {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	token := d.requireCommand("token", testChannel, "--protocol", "hls")
	location := testutil.RequireValue(url.Parse(hlsformat.FormatJoinURL(d.config.Regions[0].Steering[0].ViewerAddress, token, testChannel)))
	for range 3 {
		status, body := sendRequest(d.t, httpClient, http.MethodGet, location.String())
		if status != http.StatusOK {
			d.t.Fatalf("%s has status %d", location.Path, status)
		}
		if strings.HasPrefix(body, "#EXTM3U") {
			location = testutil.RequireValue(location.Parse(regexp.MustCompile(`(?m)^[^#\n].*$`).FindString(body)))
		}
	}
	return time.Now()
}

func TestOperatorSeesRefusedViewersAndTheirWait(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startMonitoredDeployment(t)
	text := d.readFile("spillway.yaml")
	for _, limit := range []string{"60", "60", "10"} {
		text = strings.Replace(text, "max_viewers: 1000", "max_viewers: "+limit, 1)
	}
	d.replaceInConfig(d.readFile("spillway.yaml"), text)
	d.reloadCluster()
	d.waitForText("#audience", "of at most 130")

	joinTime := d.startViewers(220)
	d.expectOnPage(joinTime, "h1", `About \d+ viewers cannot get in`)
	d.waitForAlerts("ViewersAreRefused")
	d.waitForText("#audience .value", "^130$")
	d.waitForText("#edges tbody", `edge-3\s+active\s+100%\s+10 of 10`)
	time.Sleep(time.Until(joinTime.Add(15 * time.Second)))
	shown := d.waitForText("#start", `≥ ([\d.]+) s about (\d+) viewers still wait`)
	t.Log(shown[0], "after", time.Since(joinTime))
	testutil.ExpectNear(t, "the wait in seconds", testutil.RequireValue(strconv.ParseFloat(shown[1], 64)), time.Since(joinTime).Seconds(), 0.3)
	testutil.ExpectNear(t, "the waiting viewers", testutil.RequireValue(strconv.ParseFloat(shown[2], 64)), 90, 0.3)
}

func TestEdgeLogsEachSessionWithoutItsCredential(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	token := d.requireCommand("token", testChannel, "--subject", "fan-7")
	testutil.RequireSuccess(t, readFirstSegment(t, d.openStream(token, client.TransportUDP)))
	type sessionRecord struct {
		Subject, Channel, Player, Network string
		EndReason                         string `json:"end_reason"`
	}
	var records []sessionRecord
	testutil.WaitUntil(t, "an edge logs the session", func() bool {
		records = listLogRecords[sessionRecord](d, "session ended")
		return len(records) > 0
	})
	if expected := (sessionRecord{"fan-7", testChannel, "native", "127.0.0.0/24", "closed"}); records[0] != expected {
		t.Errorf("the record is %+v, expected %+v", records[0], expected)
	}
	for part := range strings.SplitSeq(token, ".") {
		if strings.Contains(d.readFile("cluster.log"), part) {
			t.Errorf("the log contains the part %s of the token", part)
		}
	}
}

// fetchIngestMetrics returns the metrics of an ingest server with one channel.
func fetchIngestMetrics(t *testing.T) string {
	listener := testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	options := ingest.Options{Token: "test", StateDirectory: t.TempDir(), SegmentDuration: time.Second, RenditionDeadline: time.Second, Logger: slog.New(slog.DiscardHandler)}
	result := make(chan error)
	go func() { result <- ingest.Serve(t.Context(), listener, options) }()
	t.Cleanup(func() { testutil.RequireSuccess(t, <-result) })
	prefix := "http://" + listener.Addr().String() + "/token/test"
	sendRequest(t, http.DefaultClient, http.MethodPut, prefix+"/ingest/"+testChannel+"/0.ts")
	_, body := sendRequest(t, http.DefaultClient, http.MethodGet, prefix+"/metrics")
	return body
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
	exposition.WriteString(fetchIngestMetrics(t))
	for _, path := range []string{"../../packaging/prometheus/alerts.yaml", "../../docs/guides/operations.md", "../../docs/reference/monitoring.md"} {
		text, err := os.ReadFile(path)
		testutil.RequireSuccess(t, err)
		for _, name := range regexp.MustCompile(`spillway_[a-z_]+`).FindAllString(string(text), -1) {
			family := strings.TrimSuffix(strings.TrimSuffix(name, "_bucket"), "_count")
			if !strings.Contains(exposition.String(), "# TYPE "+family+" ") {
				t.Errorf("%s names the metric %s, which no node exports", path, name)
			}
		}
	}
}

func TestOperatorSeesViewersThatLostTheirEdgeAndFindNoRoom(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startMonitoredDeployment(t)
	d.replaceInConfig("max_viewers: 1000", "max_viewers: 7")
	d.reloadCluster()
	d.waitForText("#audience", "of at most 21")
	d.startViewers(21)
	d.waitForText("h1", "21 viewers are playing smoothly.$")
	defer d.signalNodes(syscall.SIGCONT, "edge-3")
	d.signalNodes(syscall.SIGSTOP, "edge-3")
	d.waitForText("#verdict", `7 of 21 viewers are frozen[\s\S]*About 7 lost their edge[\s\S]*edge-3 in main \(down\)`)
	d.waitForText("#stalls .value", `^3\d(\.\d+)?%$`)
	d.waitForAlerts("ViewersFindNoEdge")
	if events := d.page.GetText("#events"); strings.Contains(events, "resumed") {
		t.Errorf("no viewer has resumed, but the events are:\n%s", events)
	}
}
