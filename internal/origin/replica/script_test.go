package replica_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// startCluster returns a cluster without random faults, whose leader is a. A violation fails the test.
func startCluster(t *testing.T) (s *simulation, a, b, c *machine) {
	return startClusterWith(t, newFaultFreeConditions())
}

func startClusterWith(t *testing.T, initial conditions) (s *simulation, a, b, c *machine) {
	s = newSimulation(1, initial)
	t.Cleanup(func() {
		if s.checker.violation != nil {
			t.Error(s.checker.violation)
		}
	})
	s.requireWithin(time.Second, "three empty replicas elect a leader", func() bool { return s.findLeader() != nil })
	s.runFor(time.Second)
	a = s.findLeader()
	return s, a, s.getMachine(a.id%replica.Count + 1), s.getMachine((a.id+1)%replica.Count + 1)
}

// startUpload returns a function that reports whether the upload has been acknowledged.
func (m *machine) startUpload(sequence uint64) (isAcknowledged func() bool) {
	return m.startEntryUpload(newEntry(1, sequence))
}

func (m *machine) startEntryUpload(entry upload.Entry) (isAcknowledged func() bool) {
	var outcome upload.Outcome
	if !m.process.uploadEntry(entry, time.Minute, func(result upload.Result) { outcome = result.Outcome }) {
		m.checker.reportViolation("replica %d refused the upload of sequence %d", m.id, entry.Sequence)
	}
	return func() bool { return outcome == upload.Saved }
}

func (m *machine) saveSequence(sequence uint64) {
	m.requireWithin(time.Second, "the upload is acknowledged", m.startUpload(sequence))
}

func (m *machine) restartWithDisk(disk simulatedDisk) {
	m.crashProcess()
	m.replaceDisk(disk)
	m.startProcess()
}

func (s *simulation) requireConvergence() {
	s.requireWithin(time.Minute, "all replicas hold exactly the retained files", s.checker.hasConverged)
}
