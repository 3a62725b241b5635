package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/report"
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

func TestDashboardAgreesWithTheReport(t *testing.T) {
	arguments := strings.Fields(*agreementScenario)
	if len(arguments) == 0 {
		t.Skip("a full-size scenario needs several idle cores; name one with -agreement")
	}
	w := newWorkspace(t)
	arguments[0] = testutil.RequireValue(filepath.Abs(arguments[0]))
	command := w.newCommand(append([]string{"bench", "--dashboard", "--report", "report.json"}, arguments...)...)
	command.Env = append(command.Env, "GOMAXPROCS=")
	output := testutil.RequireValue(os.Create(w.getPath("bench.log")))
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	bench := testutil.RequireValue(process.Start(command))
	t.Cleanup(func() { _ = bench.Stop(time.Minute) }) // The exit code evaluates the promises, which this test does not.
	view := followDashboard(w.waitForDashboardURL("bench.log"))
	<-bench.Done()
	t.Log(w.readFile("bench.log"))

	expectAgreement(t, view, testutil.RequireValue(report.ReadFile(w.getPath("report.json"))))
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
		{"start p50", view.Totals.StartP50, all.Start.P50},
		{"start p99", view.Totals.StartP99, all.Start.P99},
		{"stall ratio", view.Totals.StallRatio, *all.StallRatio},
	} {
		t.Logf("%s: dashboard %.5g, report %.5g", figure.name, figure.shown, figure.reported)
		if figure.shown > 1.1*figure.reported || figure.shown < 0.9*figure.reported {
			t.Errorf("%s differs by more than 10%%", figure.name)
		}
	}
}
