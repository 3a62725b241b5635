package egress

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
)

const (
	floodRequestCount = 40_000
	floodInterval     = 2 * time.Second / floodRequestCount
	// freeSlotCount is max_viewers less the viewers that the edge already has.
	freeSlotCount = 4000
	// floodObservationTime follows the start of the flood.
	floodObservationTime = 8 * time.Second
)

// measureFlood sends 40,000 attach requests in 2 s to an edge that has 1,000
// viewers and may have 5,000. The first 4,000 come from real viewers, which go
// on to play. The rest are bare requests, because steering would refuse a real
// viewer before it reached the edge. stall_ratio is that of the original 1,000.
func (b *benchmark) measureFlood(ctx context.Context) (testbed.Figures, error) {
	plan, err := parseScenario(floodObservationTime, "capacity: 10Gbps, max_viewers: 5000", "{0s: 1000}", scenario.Scale{})
	if err != nil {
		return nil, err
	}
	run := &edgeRun{plan: plan, coreCount: 1}
	var joiningViewers *report.Report
	var answers *attachAnswers
	var group errgroup.Group
	run.actions = map[time.Duration]func(){0: func() {
		group.Go(func() (err error) {
			joiningViewers, err = b.runJoiningViewers(ctx, run)
			return err
		})
		group.Go(func() (err error) {
			start := run.viewers.Start.Add(settleTime + freeSlotCount*floodInterval)
			answers, err = b.sendAttachRequests(ctx, run, start, floodRequestCount-freeSlotCount)
			return err
		})
	}}
	window, figures, err := b.executeRun(ctx, run)
	if err = errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	delays, joined := answers.delays.Summarize(), joiningViewers.Windows[measuredWindow]
	figures["viewers"] = float64(window.PeakViewerCount + joined.PeakViewerCount)
	figures["refusals"] = float64(answers.refusalCount)
	figures["unanswered"], figures["client_drops"] = float64(answers.unansweredCount), float64(answers.dropCount)
	figures["answer_ms_p50"], figures["answer_ms_p99"] = delays.P50, delays.P99
	figures["newcomer_join_ms_p99"] = cmp.Or(joined.Join, &report.Distribution{}).P99
	addFigure(figures, "newcomer_stall_ratio", joined.StallRatio)
	if !joiningViewers.Valid {
		figures["passed"] = 0
	}
	return figures, nil
}

// runJoiningViewers runs the viewers that fill the edge, in a generator of their own.
func (b *benchmark) runJoiningViewers(ctx context.Context, run *edgeRun) (*report.Report, error) {
	config, plan := run.viewers, *run.plan
	curve := []scenario.CurvePoint{{At: settleTime}, {At: settleTime + freeSlotCount*floodInterval, ViewerCount: freeSlotCount}}
	plan.Audience = []scenario.Group{{Viewers: curve}}
	config.Scenario, config.MachineIndex = &plan, 1
	generator, err := b.newGenerator(config)
	if err != nil {
		return nil, err
	}
	runErr := generator.Run(ctx)
	result, err := generator.Finish()
	if err = errors.Join(runErr, err); err != nil {
		return nil, err
	}
	return report.Build(&plan, result, report.Servers{}), nil
}
