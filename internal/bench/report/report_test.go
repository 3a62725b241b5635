package report_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
)

// recordViewers measures viewers as one generator would.
func recordViewers(script *historytest.Script, viewers []*historytest.Viewer) *report.Result {
	run, recorder := history.NewRun(script.Scenario), report.NewRecorder(script.Scenario)
	for _, fault := range script.Faults {
		run.AddFault(fault)
	}
	for _, upload := range script.Uploads {
		run.AddUpload(upload)
	}
	for _, viewer := range viewers {
		var session history.ViewerState
		var state report.Viewer
		var step history.Step
		for _, event := range viewer.Events {
			session.Apply(run, event, &step)
			recorder.Observe(&state, &step)
		}
	}
	result := recorder.GetResult()
	result.SetSharedResults(run)
	return result
}

func buildReport(script *historytest.Script) *report.Report {
	return report.Build(script.Scenario, recordViewers(script, script.Viewers), report.Servers{})
}

func expectNear[T int64 | float64](t *testing.T, name string, actual *T, expected float64) {
	t.Helper()
	if actual == nil {
		t.Errorf("%s is null, expected %g", name, expected)
	} else if math.Abs(float64(*actual)-expected) > 0.003*math.Abs(expected) {
		t.Errorf("%s = %v, expected %g", name, *actual, expected)
	}
}

func TestJoinTimes(t *testing.T) {
	script := historytest.NewScript(t)
	crossing := script.Join(19900 * millisecond)
	crossing.Attach(20*second, 1)
	crossing.Deliver(20195*millisecond, 9).Lag = 5 * millisecond
	crossing.Leave(0)
	refused := script.Join(30 * second)
	refused.Events[0].Profile.Link, refused.Events[0].Profile.Region = 1, 1
	refused.Add(history.KindRetryAfter, 30040*millisecond)
	refused.Add(history.KindRetryAfter, 31*second)
	refused.Leave(0)
	script.Join(40 * second).Leave(999 * millisecond)
	script.Join(-3 * second).Leave(2 * second)

	windows := buildReport(script).Windows
	early, late := windows["early"], windows["late"]
	expectNear(t, "early join_ms", &early.Join.P99, 300)
	// The floor is 40 ms and 2 Mbit at 20 Mbit/s.
	expectNear(t, "early join_over_floor_ms", &early.JoinOverFloor.Max, 160)
	expectNear(t, "joins at edge 2", new(early.EdgeJoinCounts["north-edge-2"]), 1)
	expectNear(t, "all join_count", &windows["all"].JoinCount, 3)
	expectNear(t, "late join samples", &late.Join.Count, 1)
	expectNear(t, "late join_ms", &late.Join.P50, 1e9)
	expectNear(t, "first_refusal_ms", &late.FirstRefusal.Max, 40)
	expectNear(t, "mobile refused_viewer_count", &late.Links["mobile"].RefusedViewerCount, 1)
	expectNear(t, "south refused_viewer_count", &late.Regions["south"].RefusedViewerCount, 1)
	expectNear(t, "north refused_viewer_count", &late.Regions["north"].RefusedViewerCount, 0)
}

func TestStallRatio(t *testing.T) {
	// Each viewer plays from 2.5 s, runs out of media at 8.5 s and leaves at 12.5 s.
	for name, testCase := range map[string]struct {
		build           func(*historytest.Viewer)
		expectedSeconds float64
	}{
		"no stall":             {func(v *historytest.Viewer) { v.Play(4, 5) }, 0},
		"frozen until leaving": {func(*historytest.Viewer) {}, 4},
		"late segment": {func(v *historytest.Viewer) {
			v.Deliver(9*second, 4)
			v.Play(5, 5)
		}, 0.5},
		"skip without a freeze": {func(v *historytest.Viewer) {
			v.Skip(8*second, 4, 4)
			v.Deliver(8*second, 5)
			v.Deliver(10*second, 6)
		}, 2},
		"freeze, then a longer skip": {func(v *historytest.Viewer) {
			v.Skip(9*second, 4, 4)
			v.Deliver(9*second, 5)
			v.Deliver(10*second, 6)
		}, 2},
		"gap that is waited out": {func(v *historytest.Viewer) {
			v.Skip(8*second, 4, 4)
			v.Play(5, 5)
		}, 2},
		"freeze, then a jump that catches up": {func(v *historytest.Viewer) {
			v.Deliver(9500*millisecond, 4)
			v.Deliver(10*second, 5)
			v.Add(history.KindJump, 10500*millisecond).Sequence = 5
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			script := historytest.NewScript(t)
			viewer := script.Start(0, 3)
			testCase.build(viewer)
			viewer.Add(history.KindLeave, 12500*millisecond)
			all := buildReport(script).Windows["all"]
			expectNear(t, "stall_ratio", all.StallRatio, testCase.expectedSeconds/10)
			expectNear(t, "stalled_viewer_ratio", all.StalledViewerRatio, min(1, 10*testCase.expectedSeconds))
		})
	}
}

func TestStallIsDividedAmongWindows(t *testing.T) {
	script := historytest.NewScript(t)
	viewer := script.Start(0, 8)
	viewer.Deliver(21*second, 9)
	viewer.Leave(2 * second)
	script.Start(1, 3).Leave(0)
	windows := buildReport(script).Windows
	expectNear(t, "early frozen_seconds", &windows["early"].FrozenSeconds, 1.5)
	expectNear(t, "early stalled_viewer_ratio", windows["early"].StalledViewerRatio, 0.5)
	expectNear(t, "early peak_viewer_count", &windows["early"].PeakViewerCount, 2)
	expectNear(t, "late stall_ratio", windows["late"].StallRatio, 1.0/3)
	expectNear(t, "late stalled_viewer_ratio", windows["late"].StalledViewerRatio, 1)
	expectNear(t, "late peak_viewer_count", &windows["late"].PeakViewerCount, 1)
}

func TestBitrateRatio(t *testing.T) {
	script := historytest.NewScript(t)
	viewer := script.Start(0, 0)
	viewer.Bitrate = historytest.LowBitrate
	viewer.Play(1, 5)
	viewer.Bitrate = historytest.HighBitrate
	viewer.Play(6, 7)
	viewer.Leave(2 * second)
	all := buildReport(script).Windows["all"]
	expectNear(t, "bitrate_ratio", all.BitrateRatio, (1+1+4+4)/16.0)
	expectNear(t, "rendition_switch_count", &all.RenditionSwitchCount, 1)

	script.AddFault(scenario.Fault{Action: scenario.ActionKill}, 1, 2, 3)
	script.AddFault(scenario.Fault{Action: scenario.ActionLimitCapacity, Duration: time.Minute, CapacityFactor: 0.004}, 0)
	expectNear(t, "bitrate_ratio at 4 Mbit/s of capacity", buildReport(script).Windows["all"].BitrateRatio, (1+1+4+4)/(0.85*16))

	script.AddFault(scenario.Fault{At: 12 * second, Action: scenario.ActionKill}, 0)
	if all := buildReport(script).Windows["all"]; all.BitrateRatio != nil || all.CapacityRatio == nil {
		t.Errorf("without any edge, bitrate_ratio is %v and capacity_ratio %v, expected only the latter", all.BitrateRatio, all.CapacityRatio)
	}
}

func TestMaxLoadRatio(t *testing.T) {
	script := historytest.NewScript(t)
	addViewers := func(edge, count int) {
		for range count {
			script.Start(edge, 5).Leave(0)
		}
	}
	addViewers(0, 150)
	addViewers(1, 149)
	if ratio := buildReport(script).Windows["all"].MaxLoadRatio; ratio != nil {
		t.Errorf("max_load_ratio = %g below 100 viewers per edge, expected null", *ratio)
	}
	addViewers(1, 1)
	expectNear(t, "max_load_ratio with an idle edge", buildReport(script).Windows["all"].MaxLoadRatio, 1.5)
	script.AddFault(scenario.Fault{Action: scenario.ActionKill}, 2)
	expectNear(t, "max_load_ratio with a dead edge", buildReport(script).Windows["all"].MaxLoadRatio, 1)
}

func TestEdgeKeepsItsLoadUntilItDies(t *testing.T) {
	script := historytest.NewScript(t)
	script.AddFault(scenario.Fault{At: 20 * second, Action: scenario.ActionKill}, 0)
	for range 150 {
		// The last event before the death is at 18.5 s.
		moved := script.Start(0, 9)
		moved.Attach(21*second, 3)
		moved.Leave(second)
		script.Start(1, 12).Leave(0)
		script.Start(2, 12).Leave(0)
	}
	expectNear(t, "max_load_ratio", buildReport(script).Windows["all"].MaxLoadRatio, 1)
}

func buildFailoverScript(t *testing.T) *historytest.Script {
	script := historytest.NewScript(t)
	script.AddFault(scenario.Fault{At: 19 * second, Action: scenario.ActionKill}, 0)
	for _, resumeTime := range []time.Duration{20 * second, 21 * second} {
		viewer := script.Start(0, 9)
		viewer.Attach(resumeTime, 1)
		viewer.Deliver(resumeTime, 10)
		viewer.Leave(second)
	}
	script.Start(1, 12).Leave(0)
	return script
}

func TestFailoverMetrics(t *testing.T) {
	windows := buildReport(buildFailoverScript(t)).Windows
	expectNear(t, "failover_ms.p50", &windows["early"].Failover.P50, 1000)
	expectNear(t, "failover_ms.max", &windows["early"].Failover.Max, 2000)
	expectNear(t, "moved_viewer_count", &windows["all"].MovedViewerCount, 2)
	expectNear(t, "moved_stalled_viewer_count", &windows["all"].MovedStalledViewerCount, 1)
	if failover := windows["late"].Failover; failover != nil {
		t.Errorf("failover_ms = %+v in a window without a fault, expected null", failover)
	}
}

func TestServerRatios(t *testing.T) {
	script := historytest.NewScript(t)
	script.Start(0, 5).Leave(0)
	result := recordViewers(script, script.Viewers)
	result.Edges[0].SentBytes[history.GetTick(3*second)] = 5.5e6
	early := report.Build(script.Scenario, result, report.Servers{Samples: []report.ServerSample{
		{EdgeCPUSeconds: 7},
		{Time: 40 * second, EdgeCPUSeconds: 7.02, OriginSegmentCount: 60, DistinctSegmentCount: 20, FillBytes: 2e6},
	}}).Windows["early"]
	expectNear(t, "overhead_ratio", early.OverheadRatio, 0.1)
	expectNear(t, "origin_fetches_per_segment", early.OriginFetchesPerSegment, 3)
	expectNear(t, "fill_ratio", early.FillRatio, 0.2)
	expectNear(t, "edge_gbps_per_core", early.EdgeGbpsPerCore, 4)
}

func TestUploadTimes(t *testing.T) {
	script := historytest.NewScript(t)
	script.Uploads[10].StartTime = 19 * second
	windows := buildReport(script).Windows
	expectNear(t, "early upload_ms.max", &windows["early"].Upload.Max, 1000)
	expectNear(t, "late upload_ms.max", &windows["late"].Upload.Max, 10)
}

func TestValidity(t *testing.T) {
	for _, testCase := range []struct {
		lateness  time.Duration
		dropCount int64
		expected  bool
	}{{19 * millisecond, 100, true}, {21 * millisecond, 0, false}, {0, 101, false}} {
		script := historytest.NewScript(t)
		script.Start(0, 1).Events[0].Lag = testCase.lateness
		result := recordViewers(script, script.Viewers)
		result.Health.DatagramCount, result.Health.DroppedDatagramCount = 100_000, testCase.dropCount
		if built := report.Build(script.Scenario, result, report.Servers{}); built.Valid != testCase.expected || built.IsPassing() != testCase.expected {
			t.Errorf("%+v: valid = %t, passing = %t", testCase, built.Valid, built.IsPassing())
		}
	}
}

func TestMergedResultsEqualOneResult(t *testing.T) {
	script := buildFailoverScript(t)
	// Only the sum of the generators exceeds max_viewers.
	for range 201 {
		script.Start(2, 4).Leave(0)
	}
	merged := report.NewResult()
	for viewers := range slices.Chunk(script.Viewers, 70) {
		encoded, err := json.Marshal(recordViewers(script, viewers))
		if err != nil {
			t.Fatal(err)
		}
		var decoded report.Result
		if err := json.Unmarshal(encoded, &decoded); err != nil {
			t.Fatal(err)
		}
		if err := merged.Merge(&decoded); err != nil {
			t.Fatal(err)
		}
	}
	built := report.Build(script.Scenario, merged, report.Servers{})
	var actual, expected bytes.Buffer
	if err := built.WriteJSON(&actual); err != nil {
		t.Fatal(err)
	}
	if err := buildReport(script).WriteJSON(&expected); err != nil {
		t.Fatal(err)
	}
	if actual.String() != expected.String() {
		t.Errorf("merged report:\n%s\nexpected:\n%s", &actual, &expected)
	}
	if built.Violations[checker.Capacity] != 1 || built.IsPassing() {
		t.Errorf("violations = %v, expected one of capacity", built.Violations)
	}
}

func TestSketchMatchesExactQuantiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, 2, 3, 100, 101, 5000} {
		var sketch report.Sketch
		var values []float64
		for range count {
			value := 10 + 100*random.ExpFloat64()
			values = append(values, value)
			sketch.AddDuration(time.Duration(value * float64(millisecond)))
		}
		slices.Sort(values)
		distribution := sketch.Summarize()
		for perMille, actual := range map[int]*float64{500: &distribution.P50, 990: &distribution.P99, 999: &distribution.P999, 1000: &distribution.Max} {
			expectNear(t, "quantile", actual, values[(count*perMille+999)/1000-1])
		}
	}
}

func TestOutputFormats(t *testing.T) {
	built := buildReport(buildFailoverScript(t))
	built.Name = "<script>"
	directory := t.TempDir()
	var file, page, summary bytes.Buffer
	if err := built.WriteJSON(&file); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "run.json")
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	loaded, err := report.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := loaded.WriteSummary(&summary); err != nil || !strings.Contains(summary.String(), "live_lag      not checked") {
		t.Errorf("summary = %q, error = %v", &summary, err)
	}
	if err := report.WriteHTML(&page, built, loaded); err != nil {
		t.Fatal(err)
	}
	if text := page.String(); strings.Contains(text, "<script>") || !strings.Contains(text, "&lt;script&gt; p99") {
		t.Errorf("page does not show the report's name as text:\n%s", text)
	}
	if err := report.WriteSVGFiles(directory, built, loaded); err != nil {
		t.Fatal(err)
	}
	image, err := os.ReadFile(filepath.Join(directory, "viewers.svg"))
	if err != nil {
		t.Fatal(err)
	}
	var svg struct {
		Title string     `xml:"title"`
		Lines []struct{} `xml:"g"`
	}
	if err := xml.Unmarshal(image, &svg); err != nil || svg.Title != "Viewers playing" || len(svg.Lines) != 2 {
		t.Errorf("viewers.svg = %+v, error = %v; expected its title and 2 lines", svg, err)
	}
}
