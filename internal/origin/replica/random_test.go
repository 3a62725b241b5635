package replica_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

var (
	seedCount = flag.Uint64("seeds", 8, "number of seeds that TestRandomFaults simulates")
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
)

func drawConditions(random *rand.Rand) conditions {
	return conditions{
		maxDelay:         []time.Duration{time.Millisecond, 35 * time.Millisecond, 100 * time.Millisecond}[random.IntN(3)],
		maxSyncDelay:     []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)],
		lossRate:         []float64{0, 0.02, 0.2}[random.IntN(3)],
		retention:        []time.Duration{5 * time.Second, time.Hour}[random.IntN(2)],
		compactionLength: []int{200, 4000, 1 << 20}[random.IntN(3)],
		suspensionDelay:  []time.Duration{500 * time.Millisecond, 2 * time.Second, replica.SuspensionDelay}[random.IntN(3)],
	}
}

// simulateSeed runs 30 s of faults. It then requires recovery, progress under a
// fault that never heals, and finally three copies of exactly the retained files.
func simulateSeed(seed uint64, hasEncoders bool) (s *simulation, faultCounts map[string]int) {
	s = newSimulation(seed, drawConditions(rand.New(rand.NewPCG(seed, 1))))
	defer func() {
		if cause := recover(); cause != nil {
			s.checker.reportViolation("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	publishers := []*publisher{s.startPublisher(1), s.startPublisher(2)}
	injector := &faultInjector{simulation: s, publishers: publishers, meanInterval: 300*time.Millisecond + s.drawDuration(2*time.Second), counts: map[string]int{}}
	injector.foreignDisks, injector.hasOperator = listForeignDisks(), seed%4 != 0
	s.scheduleEvent(s.drawDuration(time.Second), injector.injectNext)
	if seed%3 != 1 {
		startWitnessFaults(injector, seed)
	}
	stopEncoders := func() {}
	if hasEncoders {
		stopEncoders = s.startEncoders(seed)
	}
	s.runFor(30 * time.Second)

	injector.isStopped, s.conditions.lossRate = true, 0
	s.runFor(longOutageDuration)
	s.requireWithin(time.Minute, "all replicas are active", s.areAllActive)

	if !s.areAllMembers() {
		injector.counts["permanent fault before a readmission"]++
		s.requireProgressDuringPartition(true)
		s.requireWithin(time.Minute, "the suspended replica is readmitted", s.areAllMembers)
	}
	s.requireProgressDuringPartition(false)
	for _, publisher := range publishers {
		publisher.isStopped = true
	}
	stopEncoders()
	s.runFor(2 * uploadTimeout)
	s.requireWithin(time.Minute, "all replicas hold exactly the retained files", s.checker.hasConverged)
	if hasEncoders {
		s.candidates.checkCompleteness(injector.counts)
	}
	return s, injector.counts
}

// requireProgressDuringPartition cuts one direction of a random replica's links. Beside a suspended replica no protocol can
// continue safely by itself (journal/origin-loss.md), so an operator then stops the faulty one and recovers, without accepting a loss.
func (s *simulation) requireProgressDuringPartition(hasSuspension bool) {
	faulty, isSendBlocked := s.drawMachine(), s.drawEvent(0.5)
	var suspendedIDs []uint64
	for other, m := range s.machines {
		if m.isActive() {
			suspendedIDs = append(suspendedIDs, m.process.replica.GetStatus().SuspendedID)
		}
		s.isBlocked[faulty.id-1][other], s.isBlocked[other][faulty.id-1] = isSendBlocked, !isSendBlocked
	}
	expectedSequence := uint64(len(s.checker.visible)) + 5
	hasProgressed := func() bool { return s.checker.lastAcknowledgedSequence >= expectedSequence }
	if hasSuspension && !s.runUntil(30*time.Second, hasProgressed) {
		if !slices.ContainsFunc(faulty.listPeers(), func(m *machine) bool { return slices.Contains(suspendedIDs, m.id) }) {
			s.checker.reportViolation("liveness: uploads wait for replica %d, although neither other one was suspended", faulty.id)
		}
		faulty.crashProcess()
		defer faulty.startProcess()
		s.runFor(2 * time.Second)
		if err := s.recoverWithout(faulty, false); err != nil {
			s.checker.reportViolation("liveness: recover refused: %v", err)
		}
	}
	s.requireWithin(time.Minute, "uploads succeed during a one-way partition", hasProgressed)
	s.setIsolated(faulty, false)
}

func TestRandomFaults(t *testing.T) {
	var mutex sync.Mutex
	totals := make(map[string]int)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		workers.Go(func() error {
			s, faultCounts := simulateSeed(seed, true)
			mutex.Lock()
			defer mutex.Unlock()
			if s.checker.violation != nil {
				t.Errorf("-first-seed=%d -seeds=1: %v", seed, s.checker.violation)
			}
			totals["saved entry"] += len(s.checker.visible)
			totals["lost entry"] += s.checker.lostCount
			totals["suspension"] += s.checker.suspensionCount
			totals["recovery without the third replica"] += s.checker.pairRecoveryCount
			for _, machine := range s.machines {
				totals["archived disk"] += len(machine.archives)
			}
			totals["election"] += len(s.checker.leaderByTerm)
			totals["simulated second"] += int(s.now.Seconds())
			for name, count := range faultCounts {
				totals[name] += count
			}
			return nil
		})
	}
	_ = workers.Wait()
	t.Logf("totals: %v", totals)
}

// In this seed a file is corrupted beside a suspended replica, and the other two are then wiped one after the other.
func TestWipesAfterACorruptionLoseNoSegment(t *testing.T) {
	if s, _ := simulateSeed(19480, false); s.checker.violation != nil {
		t.Error(s.checker.violation)
	}
}

// In this seed a survivor restarts before it learns that its new branch is committed, and meets only the replica that was given up.
func TestAbandonedReplicaDoesNotOverwriteANewBranch(t *testing.T) {
	if s, _ := simulateSeed(27250, true); s.checker.violation != nil {
		t.Error(s.checker.violation)
	}
}

// This seed needs candidateChecker.isExpiredMissedMedia.
func TestUploadFromBeforeALossMayBeSavedAgainAfterItsExpiry(t *testing.T) {
	if s, _ := simulateSeed(27178, true); s.checker.violation != nil {
		t.Error(s.checker.violation)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	getTrace := func(seed uint64) uint64 {
		s, _ := simulateSeed(seed, true)
		return s.trace
	}
	first, repeated, other := getTrace(1), getTrace(1), getTrace(2)
	if first != repeated || first == other {
		t.Errorf("expected only equal seeds to give equal traces, got %x, %x and %x", first, repeated, other)
	}
}

func TestCheckerDetectsBrokenHost(t *testing.T) {
	for name, breakHost := range map[string]func(*conditions){
		"fetched files are not stored": func(c *conditions) { c.dropsFetchedFiles = true },
		"the log is not synced":        func(c *conditions) { c.skipsLogSync = true },
	} {
		broken := newFaultFreeConditions()
		breakHost(&broken)
		s := newSimulation(1, broken)
		s.startPublisher(1)
		s.runFor(5 * time.Second)
		if !strings.Contains(fmt.Sprint(s.checker.violation), "durability") {
			t.Errorf("%s: expected a durability violation, got %v", name, s.checker.violation)
		}
	}
}
