package wholecore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// contender is one server with its kernel settings and its kind of viewers.
type contender struct {
	name                       string
	isNginx, isTuned, isNative bool
	// congestionControl is empty for an edge, which selects its own.
	congestionControl string
	// isBaseline selects Options.BaselineExecutable.
	isBaseline bool
}

// The ratios refer to the first contender. CUBIC is the default of most distributions, and BBR what a video service selects for its lossy viewers.
var contenders = []contender{
	{name: "nginx-bbr", isNginx: true, congestionControl: "bbr"},
	{name: "nginx-cubic", isNginx: true, congestionControl: "cubic"},
	{name: "nginx-tuned", isNginx: true, isTuned: true, congestionControl: "bbr"},
	{name: "edge"},
	{name: "edge-tuned", isTuned: true},
	{name: "edge-native", isNative: true},
	{name: "baseline", isBaseline: true},
}

// ListContenders returns the valid elements of Options.Contenders.
func ListContenders() (names []string) {
	for _, each := range contenders {
		names = append(names, each.name)
	}
	return names
}

// Options sizes the benchmark.
type Options struct {
	// ScenarioPath supplies the links, the kinds of players and the first channel.
	ScenarioPath string
	// MaxBitrate removes the channel's higher renditions.
	MaxBitrate              units.Rate
	Contenders              []string
	RoundCount, ViewerCount int
	// Duration is the measured time of each run.
	Duration time.Duration
	// Seed is that of the first round. All contenders of a round get the same viewers.
	Seed uint64
	// BaselineExecutable runs the nodes of the contender "baseline", which is left out without it.
	BaselineExecutable string
	// Settings override the nodes' configuration, each as "section.key=value".
	Settings []string
	// ShowsLinks adds the quality figures of each link class.
	ShowsLinks bool
	// IdleLoopArguments make this executable call RunIdleLoop.
	IdleLoopArguments []string
}

// benchmark is the state of the process inside the server namespace.
type benchmark struct {
	Options
	source *scenario.Scenario
	pair   testbed.Pair
	cores  testbed.Cores
	meter  *coreMeter
	output io.Writer
}

// Run prints the comparison. It needs root.
func Run(ctx context.Context, output io.Writer, options Options) error {
	source, err := scenario.Load(options.ScenarioPath, scenario.Overrides{})
	if err != nil {
		return err
	}
	b := &benchmark{Options: options, source: source, output: output}
	selected := slices.DeleteFunc(slices.Clone(contenders), func(each contender) bool {
		return !slices.Contains(options.Contenders, each.name) || each.isBaseline && options.BaselineExecutable == ""
	})
	if len(selected) == 0 {
		return errors.New("no contender is selected; baseline needs an executable")
	}
	for _, each := range selected {
		if _, err := b.buildScenario(each, options.Seed); err != nil {
			return fmt.Errorf("%s: %w", each.name, err)
		}
	}
	return testbed.RunInServerNamespace(ctx, output, func(pair testbed.Pair) error {
		b.pair = pair
		return b.compareContenders(ctx, selected)
	})
}

func (b *benchmark) compareContenders(ctx context.Context, selected []contender) (err error) {
	if b.cores, err = testbed.ReserveCores(1); err != nil {
		return err
	}
	// The kernel would apply what it has learned of an address to the next contender's viewer there.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_no_metrics_save", []byte("1"), 0); err != nil {
		return err
	}
	if b.meter, err = startCoreMeter(b.cores[0], b.IdleLoopArguments); err != nil {
		return err
	}
	defer b.meter.close()
	var measured []testbed.Contender
	for _, each := range selected {
		seed := b.Seed
		measured = append(measured, testbed.Contender{Name: each.name, Measure: func(ctx context.Context) (testbed.Figures, error) {
			defer func() { seed++ }()
			return b.measureContender(ctx, each, seed)
		}})
	}
	return testbed.Compare(ctx, b.output, b.RoundCount, measured...)
}
