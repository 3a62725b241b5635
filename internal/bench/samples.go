package bench

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/usage"
)

const (
	sampleInterval = 5 * time.Second
	// sampleTimeout is the wait for a node's counters.
	sampleTimeout = time.Second
)

// roleGenerator stands for the bench process, which runs the viewers.
const roleGenerator = "generator"

// Sample is one machine's cumulative counters at one time.
type Sample struct {
	At         time.Duration      `json:"at"`
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
	cluster.Traffic
}

// RoleTotals sums the footprints of one machine's processes of one role at the end of the run.
type RoleTotals struct {
	ProcessCount   int     `json:"process_count"`
	MemoryBytes    float64 `json:"memory_bytes"`
	MaxMemoryBytes float64 `json:"max_memory_bytes"`
	SocketCount    float64 `json:"socket_count"`
	// TransferredBytes is the growth of usage.Footprint.TransferredBytes since the start of the warm-up.
	TransferredBytes float64 `json:"transferred_bytes"`
}

func (t RoleTotals) addTotals(other RoleTotals) RoleTotals {
	return RoleTotals{
		ProcessCount:     t.ProcessCount + other.ProcessCount,
		MemoryBytes:      t.MemoryBytes + other.MemoryBytes,
		MaxMemoryBytes:   max(t.MaxMemoryBytes, other.MaxMemoryBytes),
		SocketCount:      t.SocketCount + other.SocketCount,
		TransferredBytes: t.TransferredBytes + other.TransferredBytes,
	}
}

// listSampleTimes returns the bounds of every window, and regular times between them.
func listSampleTimes(s *scenario.Scenario) []time.Duration {
	times := []time.Duration{s.Duration}
	for at := time.Duration(0); at < s.Duration; at += sampleInterval {
		times = append(times, at)
	}
	for _, window := range s.Windows {
		times = append(times, window.Start, window.End)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

func (r *run) takeSamples(ctx context.Context) error {
	for _, at := range listSampleTimes(r.Scenario) {
		if err := r.sleepUntil(ctx, at); err != nil {
			return err
		}
		sample := Sample{At: at, CPUSeconds: r.cluster.ReadCPUSeconds()}
		generatorTime, err := usage.GetCPUTime(os.Getpid())
		if err != nil {
			return err
		}
		sample.CPUSeconds[roleGenerator] = generatorTime.Seconds()
		readCtx, cancel := context.WithTimeout(ctx, sampleTimeout)
		sample.Traffic = r.cluster.ReadTraffic(readCtx)
		cancel()
		r.partial.Samples = append(r.partial.Samples, sample)
	}
	return nil
}

// readFootprints visits bench itself and each running local node.
func (r *run) readFootprints(visit func(role string, processID int, footprint usage.Footprint)) {
	roles := map[int]string{os.Getpid(): roleGenerator}
	for _, node := range r.cluster.LocalNodes {
		roles[r.cluster.GetProcessID(node)] = string(r.Scenario.Nodes[node].Role)
	}
	for processID, role := range roles {
		// An error means that the process is not running.
		if footprint, err := usage.GetFootprint(processID); err == nil {
			visit(role, processID, footprint)
		}
	}
}

func (r *run) readInitialUsage() {
	r.initialTransferredBytes = map[int]uint64{}
	r.readFootprints(func(_ string, processID int, footprint usage.Footprint) {
		r.initialTransferredBytes[processID] = footprint.TransferredBytes
	})
}

func (r *run) readFinalUsage() {
	r.partial.Roles = map[string]RoleTotals{}
	r.readFootprints(func(role string, processID int, footprint usage.Footprint) {
		r.partial.Roles[role] = r.partial.Roles[role].addTotals(RoleTotals{
			ProcessCount:     1,
			MemoryBytes:      float64(footprint.ProportionalBytes),
			MaxMemoryBytes:   float64(footprint.ProportionalBytes),
			SocketCount:      float64(footprint.SocketCount),
			TransferredBytes: float64(footprint.TransferredBytes) - float64(r.initialTransferredBytes[processID]),
		})
	})
}
