package dashboard

import (
	"encoding/json"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func (v *view) getLatest() sample { return v.History[len(v.History)-1] }

func TestTotalsCountEachEdgeOnce(t *testing.T) {
	simulated := newSimulation(2, 5)
	simulated.editSteering = func(_ string, status *steering.Status) {
		status.Audience.Joins = []qoe.Group{{Summary: qoe.Summary{Totals: qoe.Totals{RefusalCount: 12, RetryMilliseconds: 60_000}}}}
	}
	for range 99 {
		simulated.runPoll()
	}
	built := simulated.runPoll()
	latest := built.getLatest()
	for name, values := range map[string][2]overview.Figure{
		"viewers": {10_000, latest.Viewers}, "joins": {1000, latest.Joins}, "refusals": {6 * 2, latest.Refusals}, "waiting": {6 * 10, latest.Waiting},
		"origin fetches": {6 * 2, built.OriginFetches}, "shield requests": {6 * 100, built.ShieldRequests}, "repair share": {0.04, latest.RepairShare},
		"median": {120, latest.StartP50}, "p99": {450, latest.StartP99}, "stall ratio": {0.0002, latest.StallRatio}, "bitrate": {5e6, latest.Bitrate},
		"lag": {4000, latest.Lag}, "all joins": {100_000, overview.Figure(built.Totals.Joins)}, "p99 of all joins": {450, built.Totals.StartP99},
	} {
		// Quantiles have the resolution of the histogram.
		if !(math.Abs(float64(values[1]/values[0])-1) < 0.1) {
			t.Errorf("%s: expected %v, got %v", name, values[0], values[1])
		}
	}
}

func TestVerdictNamesEachFault(t *testing.T) {
	stopNodes := func(s *simulation, matches func(*operations.NodeStatus) bool) {
		s.editStatus = func(status *operations.NodeStatus) {
			if matches(status) {
				makeUnreachable(status)
			}
		}
	}
	stopStream := func(s *simulation, prefix string) {
		s.editSteering = func(nodeName string, status *steering.Status) {
			if strings.HasPrefix(nodeName, prefix) {
				status.Audience.Channels[0].NewestAge = 5 * time.Second
			}
		}
	}
	freezeEdges := func(s *simulation, prefix string, frozenCount int) {
		s.editEdge = func(edge *placement.EdgeStatus) {
			if strings.HasPrefix(edge.Name, prefix) {
				edge.Playback[0].FrozenCount, edge.Playback[1].FrozenCount = frozenCount, frozenCount
			}
		}
	}
	for _, test := range []struct {
		inject   func(*simulation)
		severity overview.Severity
		expected string
	}{
		{func(*simulation) {}, overview.SeverityGood, "Channel final is on air. 60,000 viewers are playing smoothly."},
		{func(s *simulation) { freezeEdges(s, "", 2) }, overview.SeverityGood, "playing smoothly"},
		{func(s *simulation) { freezeEdges(s, "", 500) }, overview.SeverityCritical, "60,000 of 60,000 viewers are frozen."},
		{func(s *simulation) { freezeEdges(s, "region-2-edge-7", 500) }, overview.SeverityCritical, "This affects region-2-edge-7."},
		{func(s *simulation) { stopStream(s, "") }, overview.SeverityCritical, "Check the publisher"},
		{func(s *simulation) { stopStream(s, "region-2") }, overview.SeverityCritical, "New segments do not reach region-2."},
		{func(s *simulation) {
			stopStream(s, "")
			stopNodes(s, func(status *operations.NodeStatus) bool { return status.Role == pki.RoleShield })
		}, overview.SeverityCritical, "No shield responds."},
		{func(s *simulation) {
			stopNodes(s, func(status *operations.NodeStatus) bool { return strings.HasPrefix(status.Name, "origin") })
		}, overview.SeverityCritical, "no quorum"},
		{func(s *simulation) {
			stopNodes(s, func(status *operations.NodeStatus) bool { return strings.HasPrefix(status.Name, "region-2-steering") })
		}, overview.SeverityCritical, "The figures are incomplete."},
		{func(s *simulation) { stopNodes(s, func(*operations.NodeStatus) bool { return true }) }, overview.SeverityCritical, `"viewers":null`},
		{func(s *simulation) {
			s.editSteering = func(_ string, status *steering.Status) { status.Edges[3].ReportAge = 4 * time.Second }
		}, overview.SeverityWarning, "Not in service: region-1-edge-4 in region-1 (silent) and region-2-edge-4 in region-2 (silent)."},
		{func(s *simulation) { s.stopEdges("region-2-edge-7") }, overview.SeverityWarning, `region-2-edge-7 in region-2 (down).","region":"region-2","edge":"region-2-edge-7"`},
		{func(s *simulation) {
			s.editEdge = func(edge *placement.EdgeStatus) { edge.Demand = 11 * edge.Capacity }
		}, overview.SeverityWarning, "get lower renditions. Their demand is 11.0 times"},
		{func(s *simulation) { s.addChannel("second", 10*time.Second) }, overview.SeverityWarning, "Channel second is off air."},
		{func(s *simulation) {
			s.refuseViewers(qoe.Totals{DetachedMilliseconds: 5000 * qoe.Window.Milliseconds()})
		},
			overview.SeverityCritical, "30,000 of 90,000 viewers are frozen."},
		{func(s *simulation) {
			s.refuseViewers(qoe.Totals{DetachedMilliseconds: 5000 * qoe.Window.Milliseconds()})
		},
			overview.SeverityCritical, `"stall_ratio":0.333`},
		{(*simulation).makeOriginWait, overview.SeverityCritical, "or run `spillway recover --without origin-1`"},
		{func(s *simulation) {
			s.editSteering = func(nodeName string, status *steering.Status) {
				if strings.HasSuffix(nodeName, "-1") {
					status.Edges[3].Playback, status.Edges[3].HasPlayback = nil, false
				}
			}
		}, overview.SeverityGood, "60,000 viewers are playing smoothly."},
		{func(s *simulation) {
			s.editSteering = func(_ string, status *steering.Status) { status.Regions = []placement.RegionStatus{{Name: "east"}} }
		}, overview.SeverityWarning, "lacks the region east"},
	} {
		simulated := newSimulation(2, 30)
		test.inject(simulated)
		built := simulated.runPoll()
		if encoded, _ := json.Marshal(built); built.Severity != test.severity || !strings.Contains(string(encoded), test.expected) {
			t.Errorf("expected severity %v and %q, got %+v", test.severity, test.expected, built.Verdict)
		}
	}
}

func TestRestartedShieldGivesNoRate(t *testing.T) {
	simulated := newSimulation(1, 1)
	simulated.runPoll()
	simulated.runPoll()
	simulated.editStatus = func(status *operations.NodeStatus) { status.StartTime = time.Unix(2, 0) }
	if built := simulated.runPoll(); built.OriginFetches.IsKnown() {
		t.Errorf("origin fetches are %v/s, expected an unknown rate", built.OriginFetches)
	}
}

func TestHistoryAndEventsAreBounded(t *testing.T) {
	simulated := newSimulation(1, 1)
	simulated.editEdge = func(edge *placement.EdgeStatus) { edge.Incarnation = uint64(simulated.pollCount + 1) }
	for range maxHistoryLength + 1 {
		simulated.addStatuses(simulated.listStatuses())
	}
	built := simulated.runPoll()
	edge, _ := simulated.handler.monitor.buildView(scopeKey{"region-1", "region-1-edge-1"})
	if len(built.History) != maxHistoryLength || len(built.Events) != maxEventCount || len(edge.History) != maxEdgeHistoryLength {
		t.Errorf("%d samples, %d events and %d samples of the edge", len(built.History), len(built.Events), len(edge.History))
	}
}

func TestHandlerRefusesAForeignHostHeader(t *testing.T) {
	for host, expected := range map[string]int{"localhost:8080": 200, "127.0.0.1": 200, "[::1]:80": 200, "rebound.example:8080": 403} {
		recorder := httptest.NewRecorder()
		newPageHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil))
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
	if err := Serve(t.Context(), publicListener{}, ""); err == nil || !strings.Contains(err.Error(), "loopback") {
		t.Errorf("expected a refusal, got %v", err)
	}
}

// BenchmarkPoll measures one poll of 2,400 edges with a full history: decoding, aggregation and one page's view.
func BenchmarkPoll(b *testing.B) {
	simulated := newSimulation(40, 60)
	statuses := simulated.listStatuses()
	simulated.addStatuses(statuses)
	for range maxHistoryLength {
		simulated.handler.addOverview(time.Unix(1.8e9, 0), simulated.handler.monitor.latest, nil)
	}
	var viewSize int
	for b.Loop() {
		simulated.addStatuses(statuses)
		recorder := httptest.NewRecorder()
		simulated.handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost/view.json", nil))
		viewSize = recorder.Body.Len()
	}
	b.ReportMetric(float64(viewSize), "view-bytes")
}

func TestFiguresWithUnobservedDelaysAreLowerBounds(t *testing.T) {
	for name, test := range map[string]struct {
		totals                     qoe.Totals
		isStartBound, isStallBound bool
	}{
		"reporting viewers":   {},
		"modelled start":      {totals: qoe.Totals{ModelledStartCount: 1}, isStartBound: true},
		"refused viewer":      {totals: qoe.Totals{RetryMilliseconds: 1000}, isStartBound: true},
		"modelled watch time": {totals: qoe.Totals{ModelledMilliseconds: 1e6, WatchMilliseconds: 1e6, StallMilliseconds: 1e6}, isStallBound: true},
	} {
		simulated := newSimulation(1, 2)
		simulated.editSteering = func(_ string, status *steering.Status) {
			status.Audience.Joins = []qoe.Group{{Summary: qoe.Summary{Totals: test.totals}}}
		}
		built := simulated.runPoll()
		latest, expected := built.getLatest(), [2]bool{test.isStartBound, test.isStallBound}
		if [2]bool{latest.IsStartBound, latest.IsStallEstimate} != expected || [2]bool{built.Totals.IsStartBound, built.Totals.IsStallEstimate} != expected {
			t.Errorf("%s: got %+v and %+v, expected the start and stall bounds %v", name, latest.Figures, built.Totals, expected)
		}
	}
}

func TestFiguresThatNoServerKnowsOmitStockPlayers(t *testing.T) {
	apps := qoe.Group{Key: qoe.Key{Channel: "final", Player: "native"}}
	stock := qoe.Group{Key: qoe.Key{Channel: "final", Player: "hls"}}
	apps.Totals = qoe.Totals{WatchMilliseconds: 1000, StallMilliseconds: 2}
	stock.Totals = qoe.Totals{WatchMilliseconds: 3000, ModelledMilliseconds: 3000, StallMilliseconds: 1, ModelledStallMilliseconds: 1, RetryMilliseconds: 1000}
	apps.ObserveStart(10 * time.Second)
	stock.ObserveStart(time.Second)
	latest := &overview.Overview{}
	latest.Groups = []qoe.Group{apps, stock}
	latest.Summary = qoe.SumGroups(latest.Groups)
	var m monitor
	m.addOverview(time.Now(), latest, nil)
	if totals := m.sumPeriods(); totals.StallRatio != 0.002 || totals.StallCoverage != 0.25 || totals.StartP50 < 9500 || totals.StartCoverage != 0.5 {
		t.Errorf("got %+v, expected the stall ratio and start time of the apps, with their shares", totals)
	}
	if ratio := overview.ComputeFigures(&stock.Summary, false).StallRatio; ratio.IsKnown() {
		t.Errorf("stock players have the stall ratio %v, expected an unknown one", ratio)
	}
}

func TestHandlerAllowsOnlyGETAndHEAD(t *testing.T) {
	for method, expected := range map[string]int{http.MethodHead: 200, http.MethodPost: 405, http.MethodDelete: 405} {
		recorder := httptest.NewRecorder()
		if newPageHandler().ServeHTTP(recorder, httptest.NewRequest(method, "http://LocalHost/", nil)); recorder.Code != expected {
			t.Errorf("%s: expected status %d, got %d", method, expected, recorder.Code)
		}
	}
}
