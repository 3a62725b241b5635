package history

import (
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// Fault is a fault that was injected, with the node indexes that it hit.
type Fault struct {
	At       time.Duration   `json:"at"`
	Action   scenario.Action `json:"action"`
	Duration time.Duration   `json:"duration,omitempty"`
	Nodes    []int           `json:"nodes"`

	// The following are as in scenario.Fault.
	StopsProcess       bool          `json:"stops_process,omitempty"`
	KeepsViewerTraffic bool          `json:"keeps_viewer_traffic,omitempty"`
	CapacityFactor     float64       `json:"capacity_factor,omitempty"`
	Loss               float64       `json:"loss,omitempty"`
	Delay              time.Duration `json:"delay,omitempty"`
}

// NewFault returns the record of fault on nodes.
func NewFault(fault *scenario.Fault, nodes []int) *Fault {
	return &Fault{
		At: fault.At, Action: fault.Action, Duration: fault.Duration, Nodes: slices.Clone(nodes),
		StopsProcess: fault.StopsProcess(), KeepsViewerTraffic: fault.KeepsViewerTraffic,
		CapacityFactor: fault.CapacityFactor, Loss: fault.Loss, Delay: fault.Delay,
	}
}

// GetEnd returns when the fault ends. A kill never does.
func (f *Fault) GetEnd() time.Duration {
	if f.Action == scenario.ActionKill {
		return math.MaxInt64
	}
	return f.At + f.Duration
}

// Overlaps reports whether the fault is active at any time in [start, end].
func (f *Fault) Overlaps(start, end time.Duration) bool { return f.At <= end && start < f.GetEnd() }

// IsOutage reports whether the targets are dead, paused or partitioned.
func (f *Fault) IsOutage() bool { return f.StopsProcess || f.Action == scenario.ActionPartition }

// IsDeath reports whether viewers get no answer from the targets.
func (f *Fault) IsDeath() bool { return f.IsOutage() && !f.KeepsViewerTraffic }
