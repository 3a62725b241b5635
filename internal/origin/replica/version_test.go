package replica_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

// versionRecorder makes one replica report olderVersion, and has the highest common version of the commands since.
type versionRecorder struct {
	olderID                     uint64
	olderVersion, commonVersion int
}

func (r *versionRecorder) tamperMessage(message *replica.Message) *replica.Message {
	if message.From == r.olderID {
		message.Report.CommandVersion = r.olderVersion
	}
	// That replica's own proposals get its version too, through the reports that it receives.
	if message.To == r.olderID {
		message.Report.CommandVersion = min(message.Report.CommandVersion, r.olderVersion)
	}
	for _, entry := range message.Raft.GetEntries() {
		var command timeline.Command
		if json.Unmarshal(entry.GetData(), &command) == nil {
			r.commonVersion = max(r.commonVersion, command.CommonVersion)
		}
	}
	return message
}

func TestCommandsHaveTheVersionOfTheOldestReplica(t *testing.T) {
	for _, olderIndex := range []int{1, 2} {
		s := newSimulation(1, newFaultFreeConditions())
		for index, expected := range []int{timeline.CandidateCommandVersion, timeline.CommandVersion} {
			recorder := &versionRecorder{olderID: s.machines[olderIndex].id, olderVersion: expected}
			s.tamperMessage = recorder.tamperMessage
			s.requireWithin(time.Minute, "all replicas are active", s.areAllActive)
			s.runFor(time.Second)
			if s.machines[0].saveSequence(uint64(index + 1)); recorder.commonVersion != expected {
				t.Errorf("got the common version %d, expected %d", recorder.commonVersion, expected)
			}
		}
	}
}

func TestAbsentPeerKeepsTheCommonVersionAtThePreviousRelease(t *testing.T) {
	s := newSimulation(1, newFaultFreeConditions())
	a, b, c := s.machines[0], s.machines[1], s.machines[2]
	recorder := &versionRecorder{olderID: c.id, olderVersion: timeline.CandidateCommandVersion}
	s.tamperMessage = recorder.tamperMessage
	s.requireWithin(time.Minute, "all replicas are active", s.areAllActive)
	c.crashProcess()
	s.requireSuspended(a, c)
	b.crashProcess()
	b.startProcess()
	s.requireWithin(time.Minute, "the replica has recovered", b.isReady)
	if b.saveSequence(1); recorder.commonVersion != timeline.CandidateCommandVersion {
		t.Errorf("got the common version %d, expected %d", recorder.commonVersion, timeline.CandidateCommandVersion)
	}
}
