package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

func TestPageStatesWhatViewersGot(t *testing.T) {
	for _, test := range []struct {
		edit     func(*Report)
		expected []string
	}{
		{func(*Report) {}, []string{"benchmark: herd.yaml", `verdict passed`, "Kept</td><td>Every delivered segment", "Not tested by this run</td><td>When an edge dies"}},
		{func(r *Report) {
			r.Date, r.Windows[WholeRun].EndSeconds, r.TimeSeries.StartP99 = time.Unix(1.8e9, 0), 50, []*float64{new(120.0)}
		}, []string{"15 January 2027, 08:00 UTC", "all, 0–50 s", "start p99 (ms)", "Time to the start of playback (ms)"}},
		{func(r *Report) { r.Windows[WholeRun].StallRatio = new(0.36) }, []string{`verdict warning`, "for 36% of their time"}},
		{func(r *Report) { r.Windows[WholeRun].UnfinishedJoinCount = 9 }, []string{`verdict warning`, "9 joins never finished"}},
		{func(r *Report) { r.Windows[WholeRun].CapacityRatio = new(0.085) }, []string{`verdict warning`, "had capacity for 8.5%"}},
		{func(r *Report) {
			r.Unchecked, r.Windows[WholeRun].Failover = nil, &Distribution{Max: UnfinishedMilliseconds}
		}, []string{"Kept where it applies</td><td>When an edge dies", "Kept where it applies</td><td>A viewer trails", "never resumed"}},
		{func(r *Report) {
			r.Unchecked, r.Windows[WholeRun].Failover = nil, &Distribution{Max: 21_000}
		}, []string{"Kept where it applies</td><td>When an edge dies", "resumed only after up to 21.0 s", "no room"}},
		{func(r *Report) { r.Violations[checker.Order] = 2 }, []string{`verdict failed`, "violated: “Segments arrive in order", "Violated (2)</td><td>Segments arrive in order"}},
		{func(r *Report) {
			r.Windows[WholeRun].StallRatio, r.TimeSeries.StalledViewerCount = new(0.1), slices.Repeat([]*float64{new(30.0)}, 20)
		}, []string{"Kept where it applies</td><td>A viewer trails", "stalled for 20 s in a row"}},
		{func(r *Report) { r.Windows[WholeRun].BitrateRatio = new(0.101) }, []string{"10.1% of the bitrate that their links allowed"}},
		{func(r *Report) {
			r.ProcessCounts, r.Windows[WholeRun].BitrateRatio = map[string]int{"edge": 4}, new(0.101)
		}, []string{"10.1% of the bitrate that links and capacity allowed"}},
		{func(r *Report) { r.Invalidate("the generator was late") }, []string{`verdict failed`, "the generator was late"}},
		{func(r *Report) {
			r.Faults = []FaultMark{{AtSeconds: 1, DurationSeconds: 5, Action: scenario.ActionDropReports, Nodes: []string{"edge-3", "edge-4"}}}
		}, []string{"At 1.0 s: drop reports edge-3, edge-4, for 5.0 s", "drop reports edge-3 &#43;1</text>"}},
	} {
		report := &Report{
			Scenario: "herd.yaml", Valid: true, Violations: map[checker.Kind]int64{}, Unchecked: []checker.Kind{checker.Failover},
			Windows: map[string]*Window{WholeRun: {ViewerMetrics: ViewerMetrics{PeakViewerCount: 150, StallRatio: new(0.0001)}}},
		}
		test.edit(report)
		var page strings.Builder
		if err := WriteHTML(&page, report); err != nil {
			t.Fatal(err)
		}
		for _, expected := range test.expected {
			if !strings.Contains(page.String(), expected) {
				t.Errorf("the page lacks %q", expected)
			}
		}
	}
	for _, kind := range checker.Kinds {
		if promiseTexts[kind] == "" {
			t.Errorf("the promise %s has no text", kind)
		}
	}
}

func TestUnfinishedJoinIsNotDrawnAsATime(t *testing.T) {
	values := []*float64{new(100.0), new(UnfinishedMilliseconds), new(200.0)}
	drawn := layOutChart("", "", "", []line{{values: values}}, nil)
	if path := drawn.Paths[0]; strings.Contains(path.Data, "L") || strings.Count(path.Crosses, "M") != 1 || !drawn.HasUnfinished {
		t.Errorf("the path is %+v, expected two separate points and one cross", path)
	}
}

func TestStalledViewersAreNotPlottedAsPlaying(t *testing.T) {
	series := &TimeSeries{ViewerCount: []*float64{new(110.0), new(110.0)}, StalledViewerCount: []*float64{nil, new(30.0)}}
	if counts := timePlots[0].getValues(series); *counts[0] != 110 || *counts[1] != 80 || *series.ViewerCount[1] != 110 {
		t.Errorf("got %g and %g playing viewers, expected 110 and 80", *counts[0], *counts[1])
	}
}
