package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var agreementScenario = flag.String("agreement", "", "compare the dashboard with the report of `bench` for this scenario file, which options may follow")

// dashboardView is the part of the dashboard's view.json that a report also has.
type dashboardView struct {
	History []struct{ Time, Viewers float64 }
	Totals  struct {
		Joins      float64
		Refusals   float64
		StartP50   float64 `json:"start_p50"`
		StartP99   float64 `json:"start_p99"`
		StallRatio float64 `json:"stall_ratio"`
		// A coverage below 1 means that the page says "in apps".
		StartCoverage float64 `json:"start_coverage"`
		StallCoverage float64 `json:"stall_coverage"`
	}
}

// followDashboard returns the last view that the dashboard at url serves.
func followDashboard(url string) (last dashboardView) {
	for shownTime := 0.0; ; shownTime = last.History[len(last.History)-1].Time {
		var view dashboardView
		response, err := http.Get(fmt.Sprintf("%sview.json?after=%.0f", url, shownTime))
		if err != nil {
			return last
		}
		err = json.NewDecoder(response.Body).Decode(&view)
		if response.Body.Close(); err != nil {
			return last
		}
		last = view
	}
}

// parseAgreementScenario returns the scenario's absolute path and its options.
func parseAgreementScenario(t *testing.T) []string {
	arguments := strings.Fields(*agreementScenario)
	if len(arguments) == 0 {
		t.Skip("a full-size scenario needs several idle cores; name one with -agreement")
	}
	arguments[0] = testutil.RequireValue(filepath.Abs(arguments[0]))
	return arguments
}

// startGenerator runs bench or rehearse on all cores, and returns a function that waits for its report.
func (w *workspace) startGenerator(arguments []string) (wait func() *report.Report) {
	command := w.newCommand(append(arguments, "--report", "report.json")...)
	command.Env = append(command.Env, "GOMAXPROCS=")
	output := testutil.RequireValue(os.Create(w.getPath("generator.log")))
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	generator := testutil.RequireValue(process.Start(command))
	w.t.Cleanup(func() { _ = generator.Stop(time.Minute) }) // The exit code evaluates the promises, which these tests do not.
	return func() *report.Report {
		<-generator.Done()
		w.t.Log(w.readFile("generator.log"))
		return testutil.RequireValue(report.ReadFile(w.getPath("report.json")))
	}
}

// The scenario must have the regions north and south.
func TestRehearsalAgreesWithTheDashboard(t *testing.T) {
	arguments, w := parseAgreementScenario(t), newWorkspace(t)
	arguments = append(w.startTwoRegions(), arguments...)
	dashboard, views := w.startCommand("dashboard", "--port", "0"), make(chan dashboardView, 1)
	url := w.waitForDashboardURL("dashboard.log")
	go func() { views <- followDashboard(url) }()
	result := w.startGenerator(arguments)()
	time.Sleep(qoe.Window + 2*loadreport.Interval) // The dashboard's totals trail by this much.
	testutil.RequireSuccess(t, dashboard.Stop(time.Minute))
	expectAgreement(t, <-views, result)
}

func TestDashboardAgreesWithTheReport(t *testing.T) {
	arguments, w := parseAgreementScenario(t), newWorkspace(t)
	view, result := w.runBenchWithDashboard(arguments...)
	w.omitUnfinishedStarts(result.Windows[report.WholeRun])
	expectAgreement(t, view, result)
}

func TestDashboardCoversAllViewersUnderRefusals(t *testing.T) {
	if !*isMachineIdle {
		t.Skip("the test needs -idle-machine")
	}
	w := newWorkspace(t)
	view, result := w.runBenchWithDashboard(testutil.RequireValue(filepath.Abs("testdata/refusals.yaml")))
	all := result.Windows[report.WholeRun]
	testutil.ExpectFailure(t, "dashboard-omits-stock-players", `^start p50 is \d\d\b`, func() error {
		return errors.Join(checkAgreement("start p50", view.Totals.StartP50, all.Start.P50), checkAgreement("start p99", view.Totals.StartP99, all.Start.P99),
			checkAgreement("stall ratio", view.Totals.StallRatio, *all.StallRatio))
	})
	w.omitUnfinishedStarts(all)
	expectAgreement(t, view, result)
}

func (w *workspace) runBenchWithDashboard(arguments ...string) (dashboardView, *report.Report) {
	wait := w.startGenerator(append([]string{"bench", "--dashboard", "--history", "history.jsonl"}, arguments...))
	view := followDashboard(w.waitForDashboardURL("generator.log"))
	return view, wait()
}

func checkAgreement(name string, shown, reported float64) error {
	if shown > 1.1*reported || shown < 0.9*reported {
		return fmt.Errorf("%s is %.5g on the dashboard, expected within 10%% of the report's %.5g", name, shown, reported)
	}
	return nil
}

// omitUnfinishedStarts reads the start times again from the history. A report gives a viewer that
// never starts an infinite one, whereas the dashboard shows it among the waiting viewers.
func (w *workspace) omitUnfinishedStarts(window *report.Window) {
	var run *history.Run
	var all, apps report.Sketch
	sessions := map[uint64]history.ViewerState{}
	testutil.RequireSuccess(w.t, history.ReadRecords(strings.NewReader(w.readFile("history.jsonl")), func(record *history.Record) error {
		if record.Header != nil {
			run = history.NewRun(record.Header.Scenario)
		}
		if record.Event == nil {
			return nil
		}
		event, session, step := record.Event, sessions[record.Event.Viewer], history.Step{}
		if session.Apply(run, event, &step); step.IsStart && session.JoinTime >= 0 {
			startTime := max(session.PlayingSince, event.Time+event.Lag) - session.JoinTime
			if all.AddDuration(startTime); !session.IsHLS {
				apps.AddDuration(startTime)
			}
		}
		sessions[event.Viewer] = session
		return nil
	}))
	window.Start, window.Players["native"].Start = all.Summarize(), apps.Summarize()
}

func expectAgreement(t *testing.T, view dashboardView, result *report.Report) {
	all := result.Windows[report.WholeRun]
	var peakViewerCount, shownViewerSeconds, reportedViewerSeconds float64
	for _, sample := range view.History {
		peakViewerCount, shownViewerSeconds = max(peakViewerCount, sample.Viewers), shownViewerSeconds+sample.Viewers
	}
	for _, viewerCount := range result.TimeSeries.ViewerCount {
		reportedViewerSeconds += *viewerCount
	}
	selectViewers := func(coverage float64) *report.ViewerMetrics {
		if coverage < 1 {
			return all.Players["native"]
		}
		return &all.ViewerMetrics
	}
	var refusalCount float64
	for _, count := range result.TimeSeries.RefusalCount {
		refusalCount += *count
	}
	for _, figure := range []struct {
		name            string
		shown, reported float64
	}{
		{"peak viewers", peakViewerCount, float64(all.PeakViewerCount)},
		{"viewer seconds", shownViewerSeconds, reportedViewerSeconds},
		{"joins", view.Totals.Joins, float64(all.JoinCount - all.UnfinishedJoinCount)},
		{"refusals", view.Totals.Refusals, refusalCount},
		{"start p50", view.Totals.StartP50, selectViewers(view.Totals.StartCoverage).Start.P50},
		{"start p99", view.Totals.StartP99, selectViewers(view.Totals.StartCoverage).Start.P99},
		{"stall ratio", view.Totals.StallRatio, *selectViewers(view.Totals.StallCoverage).StallRatio},
	} {
		t.Logf("%s: dashboard %.5g, report %.5g", figure.name, figure.shown, figure.reported)
		if err := checkAgreement(figure.name, figure.shown, figure.reported); err != nil {
			t.Error(err)
		}
	}
}
