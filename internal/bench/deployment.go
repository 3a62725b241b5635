package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// Deployment is the report's description of the machines and of what each role used.
type Deployment struct {
	RunIdentity
	// MachineCounts maps a description of hardware to the number of such machines.
	MachineCounts map[string]int `json:"machine_counts"`
	// MaxMachineUtilization is the highest share of its cores that the processes of one machine used between two samples.
	MaxMachineUtilization float64 `json:"max_machine_utilization"`
	// Handoffs counts the viewers that moved to their edge's machine.
	Handoffs HandoffCounts        `json:"handoffs,omitzero"`
	Outages  []ObservedOutage     `json:"outages,omitempty"`
	Roles    map[string]RoleUsage `json:"roles"`
}

// RoleUsage is the resource use of one role. Memory and sockets are read at the end of the run.
type RoleUsage struct {
	ProcessCount int `json:"process_count"`
	// MeanCores and PeakCores are for all processes together.
	MeanCores float64 `json:"mean_cores"`
	PeakCores float64 `json:"peak_cores"`
	// The other fields are means per process.
	MemoryMiB    float64 `json:"memory_mib"`
	MaxMemoryMiB float64 `json:"max_memory_mib"`
	SocketCount  float64 `json:"socket_count"`
	// StreamKiBPerSecond is what a process read and wrote, except UDP: TCP between nodes, and files.
	StreamKiBPerSecond float64 `json:"stream_kib_per_second"`
}

func describeDeployment(s *scenario.Scenario, partials []*Partial, samples []Sample) *Deployment {
	deployment := &Deployment{
		RunIdentity:   partials[0].Run,
		MachineCounts: map[string]int{},
		Roles:         map[string]RoleUsage{},
	}
	totals := map[string]RoleTotals{}
	for _, partial := range partials {
		deployment.MachineCounts[partial.Hardware.String()]++
		deployment.Handoffs.Sent += partial.Handoffs.Sent
		deployment.Handoffs.Received += partial.Handoffs.Received
		utilization := computePeakCores(partial.Samples, slices.Collect(maps.Keys(partial.Samples[0].CPUSeconds))...) / float64(partial.Hardware.CoreCount)
		deployment.MaxMachineUtilization = max(deployment.MaxMachineUtilization, utilization)
		deployment.Outages = append(deployment.Outages, partial.Outages...)
		for role, roleTotals := range partial.Roles {
			totals[role] = totals[role].addTotals(roleTotals)
		}
	}
	// Every machine with viewers observes every outage.
	slices.SortStableFunc(deployment.Outages, func(a, b ObservedOutage) int { return a.MachineIndex - b.MachineIndex })
	deployment.Outages = slices.CompactFunc(deployment.Outages, func(a, b ObservedOutage) bool { return a.MachineIndex == b.MachineIndex })
	for role, total := range totals {
		count := float64(total.ProcessCount)
		deployment.Roles[role] = RoleUsage{
			ProcessCount:       total.ProcessCount,
			MeanCores:          computeCores(&samples[0], &samples[len(samples)-1], role),
			PeakCores:          computePeakCores(samples, role),
			MemoryMiB:          total.MemoryBytes / count / float64(units.MiB),
			MaxMemoryMiB:       total.MaxMemoryBytes / float64(units.MiB),
			SocketCount:        total.SocketCount / count,
			StreamKiBPerSecond: total.TransferredBytes / count / float64(units.KiB) / (s.Duration + scenario.WarmUp).Seconds(),
		}
	}
	return deployment
}

// WriteSummary prints the resource use of each role as a table.
func (d *Deployment) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "role\tprocesses\tmean cores\tpeak cores\tMiB each\tsockets each\tTCP and file KiB/s each\t")
	for _, role := range slices.Sorted(maps.Keys(d.Roles)) {
		usage := d.Roles[role]
		fmt.Fprintf(table, "%s\t%d\t%.3f\t%.3f\t%.0f\t%.0f\t%.1f\t\n",
			role, usage.ProcessCount, usage.MeanCores, usage.PeakCores, usage.MemoryMiB, usage.SocketCount, usage.StreamKiBPerSecond)
	}
	fmt.Fprintf(table, "The busiest machine used %.0f%% of its cores at its peak.\n", 100*d.MaxMachineUtilization)
	return table.Flush()
}
