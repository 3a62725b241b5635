package egress

import (
	"context"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
)

const (
	// unlimitedEdge leaves the CPU as the edge's only limit.
	unlimitedEdge = "capacity: 10000Gbps, max_viewers: 1000000"
	// The audiences of PartDensity and PartOverload are these multiples of Options.ViewerCount.
	densityFactor, overloadBaseFactor, overloadPeakFactor = 32, 24, 140
	// densityRampTime lets the joins of PartDensity end before the measurement.
	densityRampTime = 16 * time.Second
)

// measureDensity plays full-size segments of the lowest rendition from one core.
func (b *benchmark) measureDensity(ctx context.Context) (testbed.Figures, error) {
	curve := fmt.Sprintf("{0s: 100, %s: %d}", densityRampTime, densityFactor*b.ViewerCount)
	plan, err := parseScenario(densityRampTime+b.Duration, unlimitedEdge, curve, scenario.Scale{})
	if err != nil {
		return nil, err
	}
	plan.Channels[0].Renditions = plan.Channels[0].Renditions[:1]
	plan.Windows[0].Start += densityRampTime
	return b.measureAudience(ctx, &edgeRun{plan: plan, coreCount: 1})
}

// measureOverload offers one core about three times the viewers that it can carry, with segments at 1% of their
// size, and then pauses it for 3 s. The measured window begins 10 s after the pause, with the surge still waiting.
func (b *benchmark) measureOverload(ctx context.Context) (testbed.Figures, error) {
	const (
		surgeEndTime, pauseTime, pauseDuration = 16 * time.Second, 28 * time.Second, 3 * time.Second
		recoveryTime                           = pauseTime + pauseDuration + 10*time.Second
		overloadedWindow                       = "overloaded"
	)
	curve := fmt.Sprintf("{0s: 100, 6s: %d, 8s: %[1]d, %s: %d}", overloadBaseFactor*b.ViewerCount, surgeEndTime, overloadPeakFactor*b.ViewerCount)
	plan, err := parseScenario(recoveryTime+b.Duration-settleTime, unlimitedEdge, curve, scenario.Scale{Media: 0.01},
		fmt.Sprintf("faults: [{at: %s, action: pause, role: edge, duration: %s}]", pauseTime, pauseDuration))
	if err != nil {
		return nil, err
	}
	plan.Windows[0].Start = recoveryTime
	plan.Windows = append(plan.Windows, scenario.Window{Name: overloadedWindow, Start: surgeEndTime + 2*time.Second, End: pauseTime})
	// The peak is the best of these windows, each of two segments.
	for start := time.Duration(0); start+settleTime <= pauseTime; start += settleTime / 2 {
		plan.Windows = append(plan.Windows, scenario.Window{Name: "from_" + start.String(), Start: start, End: start + settleTime})
	}
	run := &edgeRun{plan: plan, coreCount: 1, expectsViolations: true}
	recovered, figures, err := b.executeRun(ctx, run)
	if err != nil {
		return nil, err
	}
	for name, window := range run.report.Windows {
		if name != measuredWindow {
			figures["peak_gbps"] = max(figures["peak_gbps"], window.VerifiedGbps)
		}
	}
	if figures["peak_gbps"] == 0 {
		return nil, errNoSegment
	}
	overloaded := run.report.Windows[overloadedWindow]
	figures["overloaded_share_of_peak"] = overloaded.VerifiedGbps / figures["peak_gbps"]
	figures["recovered_share_of_peak"] = recovered.VerifiedGbps / figures["peak_gbps"]
	addFigure(figures, "overloaded_stall_ratio", overloaded.StallRatio)
	return figures, nil
}
