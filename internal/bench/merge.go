package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// Merge builds the report of s from the partial results of its machines.
// A run is invalid without the result of a machine, unless that machine had an observed outage and no viewers.
func Merge(s *scenario.Scenario, partials []*Partial) (*report.Report, *Deployment, error) {
	if err := validatePartials(s, partials); err != nil {
		return nil, nil, err
	}
	layout, err := cluster.NewLayout(s, partials[0].Run.MachineCount, partials[0].Run.ViewerMachineCount)
	if err != nil {
		return nil, nil, err
	}
	samples := mergeSamples(partials)
	deployment := describeDeployment(s, partials, samples)
	viewers, invalidReasons := report.NewResult(), listMissingMachines(layout, partials, deployment.Outages)
	for _, partial := range partials {
		if err := viewers.Merge(partial.Viewers); err != nil {
			return nil, nil, fmt.Errorf("machine %d: %w", partial.MachineIndex, err)
		}
		invalidReasons = append(invalidReasons, partial.InvalidReasons...)
	}
	if handoffs := deployment.Handoffs; handoffs.Sent != handoffs.Received {
		invalidReasons = append(invalidReasons, fmt.Sprintf("generators handed off %d viewers and received %d", handoffs.Sent, handoffs.Received))
	}
	result := report.Build(s, viewers, report.Servers{ProcessCounts: countProcesses(s), Samples: convertSamples(samples)})
	result.Deployment = deployment
	for _, partial := range partials {
		result.CheckMachineHealth(partial.MachineIndex, &partial.Viewers.Health)
	}
	for _, reason := range invalidReasons {
		result.Invalidate(reason)
	}
	return result, deployment, nil
}

// BuildFailureReport returns the invalid report of a run that ended with cause.
func BuildFailureReport(s *scenario.Scenario, cause error) *report.Report {
	result := report.Build(s, report.NewResult(), report.Servers{ProcessCounts: countProcesses(s)})
	result.Invalidate("the run did not finish: " + cause.Error())
	return result
}

func countProcesses(s *scenario.Scenario) map[string]int {
	counts := map[string]int{}
	for _, node := range s.Nodes {
		if node.Role != scenario.RolePublisher {
			counts[string(node.Role)]++
		}
	}
	return counts
}

func listMissingMachines(layout *cluster.Layout, partials []*Partial, outages []ObservedOutage) (reasons []string) {
	viewerMachines := layout.ListViewerMachines(scenario.Any)
	for machine := range partials[0].Run.MachineCount {
		hasResult := slices.ContainsFunc(partials, func(partial *Partial) bool { return partial.MachineIndex == machine })
		hadOutage := slices.ContainsFunc(outages, func(outage ObservedOutage) bool { return outage.MachineIndex == machine })
		if !hasResult && (!hadOutage || slices.Contains(viewerMachines, machine)) {
			reasons = append(reasons, fmt.Sprintf("the result of machine %d is missing", machine))
		}
	}
	return reasons
}

func validatePartials(s *scenario.Scenario, partials []*Partial) error {
	first, sampleCount := partials[0], len(listSampleTimes(s))
	if digest := computeScenarioDigest(s); first.Run.ScenarioDigest != digest {
		return fmt.Errorf("the results are of another scenario: scenario_digest is %s, expected %s", first.Run.ScenarioDigest, digest)
	}
	isSeen := map[int]bool{}
	for _, partial := range partials {
		switch {
		case partial.Run != first.Run:
			return fmt.Errorf("machines %d and %d are of different runs: %+v and %+v", first.MachineIndex, partial.MachineIndex, first.Run, partial.Run)
		case isSeen[partial.MachineIndex]:
			return fmt.Errorf("machine %d has two results", partial.MachineIndex)
		case len(partial.Samples) != sampleCount && !partial.Run.IsRehearsal:
			return fmt.Errorf("machine %d has %d samples, expected %d", partial.MachineIndex, len(partial.Samples), sampleCount)
		}
		isSeen[partial.MachineIndex] = true
	}
	return nil
}

// mergeSamples sums the machines' samples of each time. A segment is new only the first time that any replica lists it.
func mergeSamples(partials []*Partial) []Sample {
	samples := make([]Sample, len(partials[0].Samples))
	isRequested := map[string]bool{}
	for index := range samples {
		total := Sample{At: partials[0].Samples[index].At, CPUSeconds: map[string]float64{}}
		for _, partial := range partials {
			sample := &partial.Samples[index]
			total.Origin, total.Shield = total.Origin.Add(sample.Origin), total.Shield.Add(sample.Shield)
			for role, seconds := range sample.CPUSeconds {
				total.CPUSeconds[role] += seconds
			}
			for _, segment := range sample.NewSegments {
				if !isRequested[segment] {
					isRequested[segment] = true
					total.NewSegments = append(total.NewSegments, segment)
				}
			}
		}
		samples[index] = total
	}
	return samples
}

func convertSamples(samples []Sample) []report.ServerSample {
	var converted []report.ServerSample
	distinctCount := 0
	for _, sample := range samples {
		distinctCount += len(sample.NewSegments)
		converted = append(converted, report.ServerSample{
			Time:                 sample.At,
			EdgeCPUSeconds:       sample.CPUSeconds[string(scenario.RoleEdge)],
			SteeringCPUSeconds:   sample.CPUSeconds[string(scenario.RoleSteering)],
			OriginSegmentCount:   sample.Origin.SegmentCount,
			DistinctSegmentCount: float64(distinctCount),
			FillBytes:            sample.Shield.SegmentBytes,
		})
	}
	return converted
}

// computePeakCores returns the most cores that roles used together between two samples.
func computePeakCores(samples []Sample, roles ...string) (peak float64) {
	for index := 1; index < len(samples); index++ {
		if samples[index].At-samples[index-1].At >= time.Second {
			peak = max(peak, computeCores(&samples[index-1], &samples[index], roles...))
		}
	}
	return peak
}

// computeCores returns the mean number of cores that roles used together from first to last.
func computeCores(first, last *Sample, roles ...string) float64 {
	var seconds float64
	for _, role := range roles {
		seconds += last.CPUSeconds[role] - first.CPUSeconds[role]
	}
	return seconds / (last.At - first.At).Seconds()
}
