// Package demo is a small kickoff that sizes itself to the machine.
package demo

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/bolero-sports/spillway/internal/bench"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	// fullSizeCoreCount gives each core 100 viewers, or 0.7 Gbit/s, which leaves most of it idle.
	fullSizeCoreCount = 20
	progressInterval  = 2 * time.Second
)

//go:embed demo.yaml
var scenarioText []byte

// Run plays the demo and prints its progress, figures and verdicts. It returns an error if a promise
// is violated or a process crashes. A machine that is too busy for exact timing only gets a note.
func Run(ctx context.Context, output io.Writer) error {
	coreCount := runtime.GOMAXPROCS(0)
	s, err := scenario.Parse(scenarioText, scenario.Overrides{Scale: scenario.Scale{Viewers: min(1, float64(coreCount)/fullSizeCoreCount)}})
	if err != nil {
		return err
	}
	curve := s.Audience[0].Viewers
	fmt.Fprintf(output, "A kickoff on %d cores: the audience grows from %d to %d viewers, a fifth of them on links\n"+
		"with 2%% to 8%% loss. At %v the busiest of %d edges is killed. This takes under a minute.\n\n",
		coreCount, curve[0].ViewerCount, curve[len(curve)-1].ViewerCount, s.Faults[0].At, s.EdgeCount)
	partial, err := bench.Run(ctx, bench.Options{
		Scenario: s, Observer: &bench.Printer{Output: output, Interval: progressInterval}, ServesDashboard: true,
	})
	if err != nil {
		return err
	}
	result, _, err := bench.Merge(s, []*bench.Partial{partial})
	if err != nil {
		return err
	}
	if err := writeResult(output, result); err != nil {
		return err
	}
	if len(partial.InvalidReasons) > 0 || countViolations(result) > 0 {
		return errors.New("a process crashed or a promise is violated")
	}
	return nil
}
