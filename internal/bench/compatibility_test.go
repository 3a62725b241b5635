package bench

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestVersion1HistoryIsJudged(t *testing.T) {
	file, err := os.Open("testdata/version1/history.jsonl")
	testutil.RequireSuccess(t, err)
	defer file.Close()
	result, err := checker.CheckHistory(file)
	testutil.RequireSuccess(t, err)
	if unchecked := result.ListUnchecked(); result.CountViolations() > 0 || len(unchecked) != 1 {
		t.Errorf("result = %+v, expected no violation, and only failover unchecked", result)
	}
}

func TestVersion1PartialGivesTheSameFiguresAsItsReport(t *testing.T) {
	plan, err := scenario.Load("testdata/version1/scenario.yaml", scenario.Overrides{})
	testutil.RequireSuccess(t, err)
	partial, err := ReadPartial("testdata/version1/partial.json")
	testutil.RequireSuccess(t, err)
	merged, _, err := Merge(plan, []*Partial{partial})
	testutil.RequireSuccess(t, err)
	written, err := report.ReadFile("testdata/version1/report.json")
	testutil.RequireSuccess(t, err)
	actual, expected := merged.Windows[report.WholeRun], written.Windows[report.WholeRun]
	if *actual.Join != *expected.Join || *actual.Players["native"].Start != *expected.Join || *actual.OverheadRatio != *expected.OverheadRatio {
		t.Errorf("window = %+v, expected the figures of %+v", actual, expected)
	}
}

func TestStoredMissesOfHLSViewersAreViolations(t *testing.T) {
	plan := testutil.RequireValue(scenario.Load("testdata/version1/scenario.yaml", scenario.Overrides{}))
	partial := testutil.RequireValue(ReadPartial("testdata/version1/partial.json"))
	testutil.RequireSuccess(t, json.Unmarshal([]byte(`{"unpromised_counts":{"silent_stall":13}}`), &partial.Viewers.Checks))
	merged := testutil.RequireValue(MergeRehearsal(plan, []*Partial{partial}))
	if merged.Violations[checker.SilentStall] != 13 || !slices.Contains(merged.Unchecked, checker.LiveLag) {
		t.Errorf("violations = %v, unchecked = %v; expected 13 of silent_stall, and no verdict on live_lag", merged.Violations, merged.Unchecked)
	}
	written := testutil.RequireValue(report.ReadFile("../../results/scale/cup-final-region-loss.json"))
	if count := written.Violations[checker.Failover]; count != 2485+71 {
		t.Errorf("the report has %d violations of failover, expected 2,485 native and 71 HLS ones", count)
	}
}
