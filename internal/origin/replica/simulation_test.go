package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const traceMultiplier = 1_000_003

// simulation runs three replicas on a virtual clock, network and disks. The seed determines everything.
type simulation struct {
	random *rand.Rand
	now    time.Duration
	events testutil.EventQueue
	// trace is a polynomial hash of all messages.
	trace uint64

	conditions conditions
	machines   [replica.Count]*machine
	// isBlocked is indexed by the sender's and the receiver's machine index.
	isBlocked [replica.Count][replica.Count]bool
	// tamperMessage lets a test change or drop (nil) a message.
	tamperMessage func(*replica.Message) *replica.Message
	checker       *checker
	// candidates is nil unless the workload has encoders.
	candidates *candidateChecker
	// otherShields holds the answers of stale and foreign shields, which precede that of a current one.
	otherShields []upload.ChannelStatus
}

// conditions are the parameters that do not change during a phase of the simulation.
type conditions struct {
	maxDelay, maxSyncDelay time.Duration
	// lossRate also gives the rates of duplicated and of very late messages, and of failed fetches.
	lossRate         float64
	retention        time.Duration
	compactionLength int
	suspensionDelay  time.Duration
	// The last two break the host's contract, to show that the checker notices.
	dropsFetchedFiles, skipsLogSync bool
}

func newFaultFreeConditions() conditions {
	return conditions{
		maxDelay: 2 * time.Millisecond, maxSyncDelay: 2 * time.Millisecond, retention: time.Hour, compactionLength: 1 << 20,
		suspensionDelay: replica.SuspensionDelay,
	}
}

// measureSnapshotGrowth returns the bytes that a snapshot has gained since version 3 of the log.
// Their lengths time the snapshots, so every new field would otherwise change the schedule of each seed.
var measureSnapshotGrowth = sync.OnceValue(func() int {
	const version3Length = 1395
	state := testutil.RequireValue(timeline.Decode(nil))
	state.Apply(&timeline.Command{ID: 1, Entries: []upload.Entry{newEntry(1, 1)}, SavedAt: time.Unix(1_800_000_000, 0).UTC()})
	return len(testutil.RequireValue(state.Encode())) - version3Length
})

func newSimulation(seed uint64, initial conditions) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), conditions: initial}
	s.checker = newChecker(s)
	for index := range s.machines {
		s.machines[index] = &machine{simulation: s, id: uint64(index + 1), disk: newSimulatedDisk()}
	}
	for _, machine := range s.machines {
		machine.startProcess()
	}
	return s
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.events.Schedule(s.now+delay, run)
}

// runUntil runs events until isDone, a violation or the timeout, and reports whether isDone became true.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for s.checker.violation == nil && !isDone() {
		if !s.events.HasDueEvent(deadline) {
			s.now = deadline
			return false
		}
		next := s.events.PopEarliest()
		s.now = next.DueTime
		next.Run()
	}
	return s.checker.violation == nil
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// requireWithin records a violation unless isDone becomes true within timeout.
func (s *simulation) requireWithin(timeout time.Duration, description string, isDone func() bool) {
	if s.runUntil(timeout, isDone) {
		return
	}
	var statuses strings.Builder
	for _, machine := range s.machines {
		if machine.isRunning() {
			fmt.Fprintf(&statuses, "\n  %d: %+v", machine.id, machine.process.replica.GetStatus())
		}
	}
	s.checker.reportViolation("liveness: not within %s: %s%s", timeout, description, &statuses)
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) drawEvent(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawMachine() *machine { return s.machines[s.random.IntN(replica.Count)] }

func (s *simulation) getMachine(id uint64) *machine { return s.machines[id-1] }

func (s *simulation) canSend(from, to uint64) bool { return !s.isBlocked[from-1][to-1] }

func (s *simulation) setIsolated(isolated *machine, isIsolated bool) {
	for other := range s.machines {
		s.isBlocked[isolated.id-1][other], s.isBlocked[other][isolated.id-1] = isIsolated, isIsolated
	}
}

// findLeader returns a running leader, or nil.
func (s *simulation) findLeader() *machine {
	for _, machine := range s.machines {
		if machine.isRunning() && !machine.process.isPaused && machine.process.replica.GetStatus().IsLeader {
			return machine
		}
	}
	return nil
}

func (s *simulation) areAllActive() bool {
	return s.machines[0].isActive() && s.machines[1].isActive() && s.machines[2].isActive()
}

// areAllMembers also requires that no replica is suspended.
func (s *simulation) areAllMembers() bool {
	return !slices.ContainsFunc(s.machines[:], func(m *machine) bool { return !m.isActive() || m.process.replica.GetStatus().SuspendedID != 0 })
}
