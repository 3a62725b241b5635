package bench

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOneUnhealthyGeneratorInvalidatesTheRun(t *testing.T) {
	plan := testutil.RequireValue(scenario.Load("testdata/version1/scenario.yaml", scenario.Overrides{}))
	for name, modifyHealth := range map[string]func(*report.Health){
		"healthy":       func(*report.Health) {},
		"late join":     func(health *report.Health) { health.JoinLateness.AddDuration(100 * time.Millisecond) },
		"late delivery": func(health *report.Health) { health.DeliveryLag.AddDuration(17 * time.Second) },
		"drops":         func(health *report.Health) { health.DatagramCount, health.DroppedDatagramCount = 1000, 500 },
	} {
		var partials []*Partial
		for index := range 2 {
			partial := testutil.RequireValue(ReadPartial("testdata/version1/partial.json"))
			partial.MachineIndex, partial.Run.MachineCount, partial.Viewers.Health = index, 2, report.Health{}
			partials = append(partials, partial)
		}
		healthy := &partials[0].Viewers.Health
		healthy.DatagramCount = 1e6
		for range 1000 {
			healthy.JoinLateness.AddDuration(time.Millisecond)
		}
		modifyHealth(&partials[1].Viewers.Health)
		benchmark, _, err := Merge(plan, partials)
		testutil.RequireSuccess(t, err)
		for _, result := range []*report.Report{benchmark, testutil.RequireValue(MergeRehearsal(plan, partials))} {
			if result.Valid != (name == "healthy") {
				t.Errorf("%s: valid = %t, with the reasons %q", name, result.Valid, result.InvalidReasons)
			}
		}
	}
}
