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

// Conditions is the combined effect of one node's faults at one time.
type Conditions struct {
	// IsWorking is false during an outage.
	IsWorking bool
	// CapacityFactor multiplies the configured egress capacity.
	CapacityFactor float64
	// Loss and Delay apply in each direction between the node and its viewers.
	Loss  float64
	Delay time.Duration
}

// GetConditions returns the conditions of node at time now.
func (r *Run) GetConditions(node int, now time.Duration) Conditions {
	conditions := Conditions{IsWorking: true, CapacityFactor: 1}
	for _, fault := range r.ListNodeFaults(node) {
		if !fault.Overlaps(now, now) {
			continue
		}
		conditions.IsWorking = conditions.IsWorking && !fault.IsOutage()
		switch {
		case fault.Action == scenario.ActionLimitCapacity:
			conditions.CapacityFactor = min(conditions.CapacityFactor, fault.CapacityFactor)
		case fault.Action == scenario.ActionDegradeNetwork:
			conditions.Loss += (1 - conditions.Loss) * fault.Loss
			conditions.Delay += fault.Delay
		case fault.Action == scenario.ActionPartition && fault.IsDeath():
			conditions.Loss = 1
		}
	}
	return conditions
}

// GetRealCapacity returns the rate at which edge can send at time now, in bit/s; 0 during an outage.
func (r *Run) GetRealCapacity(edge int, now time.Duration) float64 {
	conditions := r.GetConditions(edge, now)
	if !conditions.IsWorking {
		return 0
	}
	return float64(r.Scenario.Nodes[edge].Capacity) * conditions.CapacityFactor
}
