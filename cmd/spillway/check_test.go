package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history/historytest"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestCheckAndPlot(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	script := historytest.NewScript(t)
	script.Start(0, 3).Leave(0)
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("good"), script.Encode(t), 0o600))
	script.Join(0).Leave(6 * time.Second)
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("bad"), script.Encode(t), 0o600))
	var file strings.Builder
	testutil.RequireSuccess(t, report.Build(script.Scenario, report.NewResult(), report.Servers{}).WriteJSON(&file))
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("run.json"), []byte(file.String()), 0o600))

	for commandLine, expected := range map[string]struct {
		exitCode int
		output   string
	}{
		"check good":                    {exitSuccess, "silent_stall  ok"},
		"check bad":                     {exitFailure, "silent_stall  VIOLATED (1)"},
		"check run.json":                {exitUsage, "run.json: line 1"},
		"check missing":                 {exitUsage, "no such file"},
		"plot run.json":                 {exitUsage, "[html svg]"},
		"plot good --html page":         {exitUsage, "good: "},
		"plot run.json --html run.html": {exitSuccess, ""},
	} {
		if output, exitCode := w.runCommand(strings.Fields(commandLine)...); exitCode != expected.exitCode || !strings.Contains(output, expected.output) {
			t.Errorf("spillway %s: expected %+v, got exit code %d and output %.300q", commandLine, expected, exitCode, output)
		}
	}
	if page := w.readFile("run.html"); !strings.Contains(page, "<svg") {
		t.Errorf("run.html has no plot: %.300q", page)
	}
}
