package dashboard

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

var screenshotPath = flag.String("screenshot", "", "write a PNG of the page with 2,400 simulated edges to this file")

// simulation produces statuses with 3 shields and 3 steering nodes per region. In every poll interval, each edge
// gains 100 viewers, of whom 90 join in 100 to 150 ms and 10 in 400 to 500 ms, and each shield makes 2 fetches.
type simulation struct {
	regions        []config.Region
	edgesPerRegion int
	polls          aggregator
}

func newSimulation(regionCount, edgesPerRegion int) *simulation {
	s := &simulation{edgesPerRegion: edgesPerRegion}
	for index := range regionCount {
		s.regions = append(s.regions, config.Region{Name: fmt.Sprintf("region-%d", index+1)})
	}
	return s
}

func newStatus(role pki.Role, region, name string, details any) operations.NodeStatus {
	encoded, _ := json.Marshal(details)
	return operations.NodeStatus{Status: node.Status{Name: name, Role: role, Region: region, IsReady: true, Details: encoded}}
}

func (s *simulation) listEdges(regionName string, step int) (edges []placement.EdgeStatus) {
	for index := range s.edgesPerRegion {
		demand := int64(step) * 700e6
		edges = append(edges, placement.EdgeStatus{
			State: placement.EdgeActive, Load: demand + int64(index%7)*demand/70, Bound: demand * 115 / 100,
			Report: loadreport.Report{
				Name: fmt.Sprintf("%s-edge-%d", regionName, index+1), Incarnation: 1, Uptime: time.Duration(step) * pollInterval,
				Capacity: 25e9, Demand: demand, Egress: demand * 9 / 10, RepairShare: 0.04, ViewerCount: 100 * step, MaxViewers: 6250,
				RenditionViewerCounts: [8]int{5 * step, 5 * step, 10 * step, 20 * step, 60 * step},
				JoinTimeCounts:        loadreport.JoinTimeHistogram{2: uint64(90 * step), 6: uint64(10 * step)},
			},
		})
	}
	if step >= 3 {
		edges[0].State = placement.EdgeUnreachable
	}
	return edges
}

func (s *simulation) listStatuses(step int) []operations.NodeStatus {
	statuses := []operations.NodeStatus{
		newStatus(pki.RoleOrigin, "", "origin-1", origin.Status{HasQuorum: true, Status: replica.Status{Phase: replica.PhaseActive, IsLeader: true}}),
		newStatus(pki.RoleOrigin, "", "origin-2", origin.Status{Status: replica.Status{Phase: replica.PhaseRepairing}}),
		{Status: node.Status{Name: "<b>origin-3", Role: pki.RoleOrigin}, Error: "connection refused"},
	}
	for _, region := range s.regions {
		shield := relay.Report{LiveCache: cache.Statistics{LoadCount: uint64(2 * step), MergedCount: uint64(98 * step)}}
		placer := steering.Status{RefusalCount: uint64(4 * step), Status: placement.Status{
			Algorithm: config.AlgorithmBoundedRings, Edges: s.listEdges(region.Name, step),
		}}
		for index := range 3 {
			statuses = append(statuses,
				newStatus(pki.RoleShield, region.Name, fmt.Sprint(region.Name, "-shield-", index), shield),
				newStatus(pki.RoleSteering, region.Name, fmt.Sprint(region.Name, "-steering-", index), placer))
		}
	}
	return statuses
}

func (s *simulation) addPoll(statuses []operations.NodeStatus) snapshot {
	var previousTime int64
	if history := s.polls.history; len(history) > 0 {
		previousTime = history[len(history)-1].UnixMilliseconds
	}
	return s.polls.addPoll(s.regions, statuses, time.UnixMilli(previousTime).Add(pollInterval))
}

func TestTotalsCountEachEdgeOnceAndOmitUnreachableOnes(t *testing.T) {
	simulated := newSimulation(2, 5)
	simulated.addPoll(simulated.listStatuses(2))
	latest := simulated.addPoll(simulated.listStatuses(3)).History[1]
	for name, values := range map[string][2]float64{
		"viewers":         {8 * 300, float64(latest.ViewerCount)},
		"top rendition":   {8 * 180, float64(latest.RenditionViewerCounts[4])},
		"joins":           {8 * 50, latest.JoinsPerSecond},
		"refusals":        {6 * 2, latest.RefusalsPerSecond},
		"origin fetches":  {6 * 1, latest.OriginFetchesPerSecond},
		"shield requests": {6 * 50, latest.ShieldRequestsPerSecond},
		"repair share":    {0.04, latest.RepairShare},
		"median":          {100 + 50*50.0/90, *latest.JoinTimeP50},
		"p99":             {490, *latest.JoinTimeP99},
	} {
		if math.Abs(values[0]-values[1]) > 1e-6 {
			t.Errorf("%s: expected %v, got %v", name, values[0], values[1])
		}
	}
}

func TestRatesSurviveARepeatedReportAndACounterReset(t *testing.T) {
	simulated := newSimulation(1, 1)
	simulated.addPoll(simulated.listStatuses(1))
	simulated.addPoll(simulated.listStatuses(2))
	restarted := simulated.listStatuses(1)
	for index := range restarted {
		restarted[index].StartTime = time.Unix(1, 0)
	}
	latest := simulated.addPoll(restarted).History[2]
	if latest.JoinsPerSecond != 50 || latest.OriginFetchesPerSecond != 0 || latest.RefusalsPerSecond != 0 {
		t.Errorf("unexpected rates in %+v", latest)
	}
}

func TestHistoryIsBounded(t *testing.T) {
	simulated := newSimulation(1, 1)
	for range 2 * maxHistoryLength {
		simulated.addPoll(nil)
	}
	if length := len(simulated.addPoll(nil).History); length != maxHistoryLength {
		t.Errorf("expected %d samples, got %d", maxHistoryLength, length)
	}
}

func TestHandlerRefusesAForeignHostHeader(t *testing.T) {
	for host, expected := range map[string]int{"localhost:8080": 200, "127.0.0.1": 200, "[::1]:80": 200, "rebound.example:8080": 403} {
		recorder := httptest.NewRecorder()
		new(pageHandler).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil))
		if recorder.Code != expected {
			t.Errorf("host %s: expected status %d, got %d", host, expected, recorder.Code)
		}
	}
}

// publicListener reports a public address and has no socket.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 8080} }
func (publicListener) Close() error   { return nil }

func TestServeRefusesAPublicListener(t *testing.T) {
	if err := Serve(t.Context(), publicListener{}, config.NewDefault()); err == nil || !strings.Contains(err.Error(), "loopback") {
		t.Errorf("expected a refusal, got %v", err)
	}
}

func TestPageFollowsASurgeOn2400Edges(t *testing.T) {
	simulated := newSimulation(40, 60)
	var handler pageHandler
	advance := func(steps ...int) {
		for _, step := range steps {
			if err := handler.setSnapshot(simulated.addPoll(simulated.listStatuses(step))); err != nil {
				t.Fatal(err)
			}
		}
	}
	server := httptest.NewServer(&handler)
	defer server.Close()
	page := browsertest.OpenPage(t, server.URL)
	waitForText := func(text string) { page.WaitUntil(fmt.Sprintf("document.body.innerText.includes(%q)", text)) }

	waitForText("the first poll is in progress")
	advance(1, 2)
	waitForText("480,000")
	advance(10, 24, 25)
	for _, text := range []string{"5,900,000", "490 ms", "edge 2,360/2,400", "region-1-edge-1: unreachable", "recovering", "<b>origin-3"} {
		waitForText(text)
	}
	page.WaitUntil(`document.querySelectorAll("*").length < 600`)
	page.WaitUntil(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`)
	page.RunScript(`{
		const canvas = document.querySelector("#regions canvas");
		const { right, top } = canvas.getBoundingClientRect();
		canvas.dispatchEvent(new PointerEvent("pointermove", { clientX: right - 2, clientY: top + 1 }));
	}`)
	waitForText("region-1-edge-60: active")
	if *screenshotPath != "" {
		if err := os.WriteFile(*screenshotPath, page.CaptureScreenshot(), 0o644); err != nil {
			t.Error(err)
		}
	}
	server.Close()
	waitForText("No current data")
}

// BenchmarkPoll measures the decoding, aggregation and encoding of one poll of 2,400 edges.
func BenchmarkPoll(b *testing.B) {
	simulated := newSimulation(40, 60)
	statuses := simulated.listStatuses(25)
	var handler pageHandler
	for b.Loop() {
		if err := handler.setSnapshot(simulated.addPoll(statuses)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(*handler.snapshotJSON.Load())), "snapshot-bytes")
}
