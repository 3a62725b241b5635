package report

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// UsableShare is the part of a link's goodput, and of the edges' capacity, that references may fill.
const UsableShare = 0.85

const bitsPerGigabit = 1e9

// builder holds what all windows of a report share.
type builder struct {
	plan    *scenario.Scenario
	result  *Result
	servers *Servers
	run     *history.Run

	all                     *Network
	links, regions, players []*Network
	sentBytes               history.Series
	// referenceFactors scales each tick's references down to the edges' capacity.
	referenceFactors []float64
	// loadRatios holds each tick's largest load ratio, or 0 without a sample.
	loadRatios []float64
}

// Build computes the report of plan from the merged result of all generators.
func Build(plan *scenario.Scenario, result *Result, servers Servers) *Report {
	b := newBuilder(plan, result, &servers)
	checks := checker.CheckCapacity(plan, result.Edges)
	checks.Merge(checker.CheckCopies(plan, &result.Copies))
	checks.Merge(&result.Checks)
	report := &Report{
		Version: Version, Valid: true, Seed: plan.Seed, Scale: plan.Scale, ProcessCounts: servers.ProcessCounts,
		Violations: make(map[checker.Kind]int64), ViolationExamples: checks.Examples,
		Unchecked: checks.ListUnchecked(), StockSilentStallCount: checks.StockSilentStallCount,
		Windows: make(map[string]*Window), Faults: b.listFaultMarks(), TimeSeries: b.buildTimeSeries(),
	}
	for _, kind := range checker.Kinds {
		report.Violations[kind] = checks.Counts[kind]
	}
	for index, window := range listWindows(plan) {
		report.Windows[window.Name] = b.buildWindow(index, window)
	}
	report.addGeneratorMetrics(&result.Health)
	return report
}

func newBuilder(plan *scenario.Scenario, result *Result, servers *Servers) *builder {
	b := &builder{plan: plan, result: result, servers: servers, run: history.NewRun(plan), all: newNetwork(plan)}
	for _, fault := range result.Faults {
		b.run.AddFault(fault)
	}
	for range plan.Links {
		b.links = append(b.links, newNetwork(plan))
	}
	for range plan.Regions {
		b.regions = append(b.regions, newNetwork(plan))
	}
	for range playerCount {
		b.players = append(b.players, newNetwork(plan))
	}
	for key, network := range result.Networks {
		b.all.merge(network)
		b.links[key%len(plan.Links)].merge(network)
		b.regions[key/len(plan.Links)%len(plan.Regions)].merge(network)
		b.players[key/len(plan.Links)/len(plan.Regions)].merge(network)
	}
	b.sentBytes.Add(result.SteeringMediaBytes)
	for _, load := range result.Edges {
		b.sentBytes.Add(load.SentBytes)
	}
	b.referenceFactors = b.computeReferenceFactors()
	b.loadRatios = b.computeLoadRatios()
	return b
}

func (r *Report) addGeneratorMetrics(health *Health) {
	r.Generator = GeneratorMetrics{
		JoinLateness: health.JoinLateness.Summarize(),
		DeliveryLag:  health.DeliveryLag.Summarize(),
		PacketLag:    health.PacketLag.Summarize(),
		HasTunedTCP:  health.HasTunedTCP,
		DropRatio:    health.getDropRatio(),
		CPUSeconds:   health.CPUSeconds,
		FirstError:   health.FirstError,

		UnexpectedSegmentSeconds: health.UnexpectedSegmentDuration.Seconds(),
	}
	for _, reason := range health.listInvalidReasons("the generator") {
		r.Invalidate(reason)
	}
}

func (b *builder) buildWindow(index int, interval scenario.Window) *Window {
	window := &Window{
		StartSeconds: interval.Start.Seconds(), EndSeconds: interval.End.Seconds(),
		ViewerMetrics: *b.buildViewerMetrics(b.all, index, interval),
		CapacityRatio: b.computeCapacityRatio(interval.Start, interval.End),
		MaxLoadRatio:  b.findMaxLoadRatio(interval.Start, interval.End),
		Links:         make(map[string]*ViewerMetrics), Regions: make(map[string]*ViewerMetrics),
		Players: make(map[string]*ViewerMetrics), EdgeJoinCounts: make(map[string]int64),
	}
	verifiedBytes := float64(b.all.Windows[index].VerifiedBytes)
	// The servers' own counts include what they sent to viewers that had left.
	window.OverheadRatio = computeRatio(float64(b.sentBytes.Sum(interval.Start, interval.End))-verifiedBytes, verifiedBytes)
	if usage, isKnown := b.servers.measureInterval(interval.Start, interval.End); isKnown {
		window.OriginFetchesPerSegment = computeRatio(usage.OriginSegmentCount, usage.DistinctSegmentCount)
		window.FillRatio = computeRatio(usage.FillBytes, verifiedBytes)
		cpuSeconds := usage.EdgeCPUSeconds
		if b.result.SteeringMediaBytes.Sum(-scenario.WarmUp, b.plan.Duration) > 0 {
			cpuSeconds += usage.SteeringCPUSeconds
		}
		window.EdgeGbpsPerCore = computeRatio(8*verifiedBytes/bitsPerGigabit, cpuSeconds)
	}
	if index < len(b.result.Uploads) {
		window.Upload = b.result.Uploads[index].Summarize()
	}
	for link, network := range b.links {
		window.Links[b.plan.Links[link].Name] = b.buildViewerMetrics(network, index, interval)
	}
	for region, network := range b.regions {
		window.Regions[b.plan.Regions[region].Name] = b.buildViewerMetrics(network, index, interval)
	}
	for name, networks := range listPlayerGroups(b.players) {
		group := newNetwork(b.plan)
		for _, network := range networks {
			group.merge(network)
		}
		window.Players[name] = b.buildViewerMetrics(group, index, interval)
	}
	for edge := 0; edge < b.plan.EdgeCount && index < len(b.result.EdgeJoinCounts); edge++ {
		window.EdgeJoinCounts[b.plan.Nodes[edge].Name] = b.result.EdgeJoinCounts[index][edge]
	}
	return window
}

func (b *builder) buildViewerMetrics(network *Network, index int, interval scenario.Window) *ViewerMetrics {
	totals := &network.Windows[index]
	return &ViewerMetrics{
		Join:                    totals.Join.Summarize(),
		Start:                   totals.Start.Summarize(),
		JoinOverFloor:           totals.JoinOverFloor.Summarize(),
		JoinCount:               totals.JoinCount,
		UnfinishedJoinCount:     totals.UnfinishedJoinCount,
		RefusedViewerCount:      totals.RefusedViewerCount,
		FirstRefusal:            totals.FirstRefusal.Summarize(),
		FailedViewerCount:       totals.FailedViewerCount,
		PeakViewerCount:         findMax(network.ViewerChanges.ComputeLevels(), interval.Start, interval.End),
		StallRatio:              computeRatio(totals.FrozenSeconds+totals.SkippedSeconds, totals.WatchSeconds),
		StalledViewerRatio:      computeRatio(float64(totals.StalledViewerCount), float64(totals.PlayingViewerCount)),
		EarlyStalledViewerRatio: computeRatio(float64(totals.EarlyStalledViewerCount), float64(totals.StartedViewerCount)),
		AdjustedSpeedRatio:      computeRatio(totals.AdjustedSpeedSeconds, totals.WatchSeconds-totals.FrozenSeconds),
		FrozenSeconds:           roundSignificant(totals.FrozenSeconds),
		SkippedSeconds:          roundSignificant(totals.SkippedSeconds),
		LateNoticeCount:         totals.LateNoticeCount,
		BitrateRatio:            b.computeBitrateRatio(network.PlayedChanges.ComputeLevels(), network.ReferenceChanges.ComputeLevels(), interval.Start, interval.End),
		RenditionSwitchCount:    totals.RenditionSwitchCount,
		OverheadRatio:           computeRatio(float64(totals.SentBytes-totals.VerifiedBytes), float64(totals.VerifiedBytes)),
		VerifiedGbps:            roundSignificant(computeGbps(totals.VerifiedBytes, interval.End-interval.Start)),
		Failover:                totals.Failover.Summarize(),
		RegionLossResume:        totals.RegionLossResume.Summarize(),
		MovedViewerCount:        totals.MovedViewerCount,
		MovedStalledViewerCount: totals.MovedStalledViewerCount,
		RebalancedViewerCount:   totals.RebalancedViewerCount,
		RemoteViewerRatio:       computeRatio(totals.RemoteSeconds, totals.WatchSeconds),
	}
}

func (b *builder) listFaultMarks() []FaultMark {
	var marks []FaultMark
	for _, fault := range b.result.Faults {
		mark := FaultMark{AtSeconds: fault.At.Seconds(), DurationSeconds: fault.Duration.Seconds(), Action: fault.Action}
		for _, node := range fault.Nodes {
			mark.Nodes = append(mark.Nodes, b.plan.Nodes[node].Name)
		}
		marks = append(marks, mark)
	}
	return marks
}

func (b *builder) buildTimeSeries() TimeSeries {
	var series TimeSeries
	viewerCounts := b.all.ViewerChanges.ComputeLevels()
	played, references := b.all.PlayedChanges.ComputeLevels(), b.all.ReferenceChanges.ComputeLevels()
	for index := range b.result.Seconds {
		second := &b.result.Seconds[index]
		start := time.Duration(index) * time.Second
		end := min(start+time.Second, b.plan.Duration)
		appendQuantiles(&series.StartP50, &series.StartP99, second.Start.Summarize())
		appendQuantiles(&series.JoinP50, &series.JoinP99, second.Join.Summarize())
		series.ViewerCount = append(series.ViewerCount, new(float64(findMax(viewerCounts, start, end))))
		series.JoinCount = append(series.JoinCount, new(float64(second.JoinCount)))
		series.RefusalCount = append(series.RefusalCount, new(float64(second.RefusalCount)))
		series.MoveCount = append(series.MoveCount, new(float64(second.MoveCount)))
		series.StalledViewerCount = append(series.StalledViewerCount, computeRatio(second.StallSeconds, (end-start).Seconds()))
		series.BitrateRatio = append(series.BitrateRatio, b.computeBitrateRatio(played, references, start, end))
		series.SentGbps = append(series.SentGbps, new(roundSignificant(computeGbps(b.sentBytes.Sum(start, end), end-start))))
		series.MaxLoadRatio = append(series.MaxLoadRatio, b.findMaxLoadRatio(start, end))
	}
	return series
}

// appendQuantiles appends nil to both series if distribution is nil.
func appendQuantiles(p50, p99 *[]*float64, distribution *Distribution) {
	if distribution == nil {
		*p50, *p99 = append(*p50, nil), append(*p99, nil)
	} else {
		*p50, *p99 = append(*p50, &distribution.P50), append(*p99, &distribution.P99)
	}
}

// findMax returns the largest value, or 0, among the ticks in [start, end).
func findMax[S ~[]T, T int64 | float64](values S, start, end time.Duration) T {
	var largest T
	for tick := history.GetNextTick(start); tick < min(history.GetNextTick(end), len(values)); tick++ {
		largest = max(largest, values[tick])
	}
	return largest
}

func computeGbps(byteCount int64, interval time.Duration) float64 {
	return 8 * float64(byteCount) / bitsPerGigabit / interval.Seconds()
}

// computeRatio returns nil if denominator is not positive.
func computeRatio(numerator, denominator float64) *float64 {
	if denominator <= 0 {
		return nil
	}
	return new(roundSignificant(numerator / denominator))
}

// roundSignificant keeps six digits, which hides the order of floating-point additions.
func roundSignificant(value float64) float64 {
	if value == 0 {
		return 0
	}
	scale := math.Pow(10, 5-math.Floor(math.Log10(math.Abs(value))))
	return math.Round(value*scale) / scale
}
