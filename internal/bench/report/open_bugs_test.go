package report

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOneLateGeneratorInvalidatesTheRun(t *testing.T) {
	testutil.ExpectFailure(t, "validity-hides-one-late-generator", func() error {
		var health Health
		for range 199 {
			health.JoinLateness.AddDuration(time.Millisecond)
		}
		health.JoinLateness.AddDuration(17 * time.Second)
		report := Report{Valid: true}
		if report.addGeneratorMetrics(&health); report.Valid {
			return errors.New("the run is valid, although 1 of 200 generators was 17 s late")
		}
		return nil
	})
}
