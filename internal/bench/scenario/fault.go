package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Action is what a fault does to its targets.
type Action string

// The fault actions.
const (
	ActionKill           Action = "kill"
	ActionPause          Action = "pause"
	ActionRestart        Action = "restart"
	ActionRollingRestart Action = "rolling_restart"
	ActionPartition      Action = "partition"
	ActionLimitCapacity  Action = "limit_capacity"
	ActionDegradeNetwork Action = "degrade_network"
	ActionDelayReports   Action = "delay_reports"
	ActionDropReports    Action = "drop_reports"
)

// Disk is the data directory with which a restarted process starts.
type Disk string

// The values of a restart's disk key.
const (
	DiskKeep     Disk = "keep"
	DiskWipe     Disk = "wipe"
	DiskSnapshot Disk = "snapshot"
)

// Fault is one scheduled fault. Fields that its Action does not use are zero.
type Fault struct {
	At     time.Duration
	Action Action
	// Duration is 0 for ActionKill.
	Duration time.Duration
	// Role is empty for all roles, and Region is Any for all regions.
	Role   Role
	Region int
	Count  TargetCount
	// SelectBusiest selects the edges with the most viewers instead of random nodes.
	SelectBusiest bool

	Disk        Disk
	SnapshotAge time.Duration
	// KeepsViewerTraffic is set for a partition with "peers: servers".
	KeepsViewerTraffic bool
	CapacityFactor     float64
	Loss               float64
	Delay              time.Duration
}

// TargetCount is a number of processes or, if Number is 0, a fraction of the matching ones.
type TargetCount struct {
	Number   int
	Fraction float64
}

// roundingTolerance absorbs binary rounding error, so that 7% of 100 is 7 and not 8.
const roundingTolerance = 1e-9

func (c TargetCount) resolveCount(candidateCount int) int {
	if c.Number > 0 {
		return min(c.Number, candidateCount)
	}
	return int(math.Ceil(c.Fraction*float64(candidateCount) - roundingTolerance))
}

// StopsProcess reports whether the fault's targets do not run while it lasts.
func (f *Fault) StopsProcess() bool {
	return f.Action == ActionKill || f.Action == ActionPause || f.Action == ActionRestart
}

func (f *Fault) isActiveAt(at time.Duration) bool {
	return f.At <= at && (f.Action == ActionKill || at < f.At+f.Duration)
}

// SelectTargets returns the sorted node indexes that the next fault hits.
// earlierTargets holds the result for each earlier fault, so its length is the
// fault's index. viewerCounts, by edge index, is read only for SelectBusiest.
func (s *Scenario) SelectTargets(earlierTargets [][]int, viewerCounts []int) []int {
	fault := &s.Faults[len(earlierTargets)]
	isStopped := make([]bool, len(s.Nodes))
	for index, targets := range earlierTargets {
		if earlier := &s.Faults[index]; earlier.StopsProcess() && earlier.isActiveAt(fault.At) {
			for _, node := range targets {
				isStopped[node] = true
			}
		}
	}
	candidates := slices.DeleteFunc(s.ListNodes(fault.Role, fault.Region), func(node int) bool { return isStopped[node] })
	s.NewRandom("fault", len(earlierTargets)).Shuffle(len(candidates), func(i, j int) {
		candidates[i], candidates[j] = candidates[j], candidates[i]
	})
	if fault.SelectBusiest {
		slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(viewerCounts[b], viewerCounts[a]) })
	}
	targets := candidates[:fault.Count.resolveCount(len(candidates))]
	slices.Sort(targets)
	return targets
}
