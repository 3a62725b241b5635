package bench

import (
	"errors"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRehearsalJudgesTheLagOfViewers(t *testing.T) {
	plan := testutil.RequireValue(scenario.Load("testdata/version1/scenario.yaml", scenario.Overrides{}))
	partial := testutil.RequireValue(ReadPartial("testdata/version1/partial.json"))
	testutil.ExpectFailure(t, "rehearsal-judges-two-promises", func() error {
		if slices.Contains(testutil.RequireValue(MergeRehearsal(plan, []*Partial{partial})).Unchecked, checker.LiveLag) {
			return errors.New("a rehearsal gives no verdict on the lag of its viewers")
		}
		return nil
	})
}
