package main

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRehearsalWithAnotherSegmentDurationJudgesNoLag(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	w := newWorkspace(t)
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("small.yaml"), []byte(smallRehearsal), 0o600))
	arguments := w.startTwoRegions("--renditions", "100kbps,200kbps", "--segment-duration", "1s")
	output, _ := w.runCommand(append(arguments, "small.yaml", "--report", "report.json")...) // A busy machine makes the run invalid.
	result := testutil.RequireValue(report.ReadFile(w.getPath("report.json")))
	if result.Violations[checker.LiveLag] > 0 || !slices.Contains(result.Unchecked, checker.LiveLag) || !strings.Contains(output, "A segment lasted 1 s") {
		t.Errorf("expected no verdict on live_lag, and the real segment duration, got:\n%s", output)
	}
}

func TestRehearsalWithALowerLadderThanTheChannelIsInvalid(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	w := newWorkspace(t)
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("small.yaml"), []byte(smallRehearsal), 0o600))
	output, exitCode := w.runCommand(append(w.startTwoRegions("--renditions", "2Mbps,2500kbps"), "small.yaml")...)
	if exitCode == 0 || !strings.Contains(output, "renditions must be those of the channel") {
		t.Errorf("got the exit code %d, expected an invalid run that names the renditions:\n%s", exitCode, output)
	}
}
