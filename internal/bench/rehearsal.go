package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/loadgen"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
)

// maxBitrateRatio allows for viewers that play one rendition above the one that the scenario expects of their links.
const maxBitrateRatio = 3

// RehearsalOptions describes one machine's part in playing a scenario's audience against a running deployment.
type RehearsalOptions struct {
	// Generator needs Scenario, TokenKey, TrustedAuthorities and MachineIndex.
	Generator loadgen.Config
	// SteeringHosts is the argument of loadgen.NewExternal.
	SteeringHosts [][]string
	MachineCount  int
	// WarmUpStart must be the same on every machine.
	WarmUpStart time.Time
	Observer    Observer
}

// Rehearse runs this machine's share of the audience.
func Rehearse(ctx context.Context, options RehearsalOptions) (*Partial, error) {
	config, plan := options.Generator, options.Generator.Scenario
	config.Start = options.WarmUpStart.Add(scenario.WarmUp)
	config.RegionShares = slices.Repeat([]float64{1 / float64(options.MachineCount)}, len(plan.Regions))
	if err := loadgen.CheckMemory(plan, config.RegionShares); err != nil {
		return nil, err
	}
	generator, err := loadgen.NewExternal(config, options.SteeringHosts)
	if err != nil {
		return nil, err
	}
	progress := run{Options: Options{Scenario: plan, Observer: options.Observer}, generator: generator, start: config.Start}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return generator.Run(ctx) })
	group.Go(func() error { return progress.reportProgress(ctx) })
	runErr := group.Wait()
	viewers, err := generator.Finish()
	return &Partial{
		FormatVersion: partialFormatVersion, MachineIndex: config.MachineIndex, Hardware: readHardware(), Viewers: viewers,
		Run: RunIdentity{
			Version: telemetry.GetVersion(), Seed: plan.Seed, Scale: plan.Scale, ScenarioDigest: computeScenarioDigest(plan),
			WarmUpStartUnixMs: options.WarmUpStart.UnixMilli(), MachineCount: options.MachineCount, IsRehearsal: true, ObservesSaves: true,
		},
	}, errors.Join(runErr, err)
}

// MergeRehearsal is Merge for the results of Rehearse. The report omits what only the servers or the publisher know.
func MergeRehearsal(plan *scenario.Scenario, partials []*Partial) (*report.Report, error) {
	if err := validatePartials(plan, partials); err != nil {
		return nil, err
	}
	viewers := report.NewResult()
	for _, partial := range partials {
		if err := viewers.Merge(partial.Viewers); err != nil {
			return nil, fmt.Errorf("machine %d: %w", partial.MachineIndex, err)
		}
	}
	result := report.Build(plan.WithExternalNodes(nil), viewers, report.Servers{})
	for _, partial := range partials {
		result.CheckMachineHealth(partial.MachineIndex, &partial.Viewers.Health)
	}
	// The checker converts sequence numbers to media time with the scenario's segment duration.
	isLagObservable := partials[0].Run.ObservesSaves && viewers.Health.UnexpectedSegmentDuration == 0
	for _, kind := range checker.Kinds {
		isObservable := kind == checker.Order || kind == checker.SilentStall || kind == checker.LiveLag && isLagObservable
		if !isObservable && !slices.Contains(result.Unchecked, kind) {
			result.Unchecked, result.Violations[kind] = append(result.Unchecked, kind), 0
			delete(result.ViolationExamples, kind)
		}
	}
	for _, window := range result.Windows {
		window.EdgeJoinCounts, window.RemoteViewerRatio = nil, nil
		for _, groups := range []map[string]*report.ViewerMetrics{window.Links, window.Regions, window.Players} {
			for _, group := range groups {
				group.RemoteViewerRatio = nil
			}
		}
	}
	if ratio := result.Windows[report.WholeRun].BitrateRatio; ratio != nil && *ratio > maxBitrateRatio {
		result.Invalidate(fmt.Sprintf("viewers played %.1f times the scenario's bitrate; its renditions must be those of the channel", *ratio))
	}
	if expected := partials[0].Run.MachineCount; len(partials) != expected {
		result.Invalidate(fmt.Sprintf("there are results of %d of %d machines", len(partials), expected))
	}
	return result, nil
}
