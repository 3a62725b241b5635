package replica_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

func TestCommandsHaveTheVersionOfTheOldestReplica(t *testing.T) {
	s := newSimulation(1, newFaultFreeConditions())
	a := s.machines[0]
	for index, expected := range []int{timeline.CandidateCommandVersion, timeline.CommandVersion} {
		var version, commonVersion int
		s.tamperMessage = func(message *replica.Message) *replica.Message {
			// One replica is older, and that one proposes by the version that it hears.
			if older := s.machines[2]; message.From == older.id || message.To == older.id {
				message.Report.CommandVersion = expected
			}
			for _, entry := range message.Raft.GetEntries() {
				var command timeline.Command
				if json.Unmarshal(entry.GetData(), &command) == nil {
					version, commonVersion = max(version, command.Version), max(commonVersion, command.CommonVersion)
				}
			}
			return message
		}
		s.requireWithin(time.Minute, "all replicas are active", s.areAllActive)
		s.runFor(time.Second)
		if a.saveSequence(uint64(index + 1)); version != expected || commonVersion != expected {
			t.Errorf("got the version %d and the common version %d, expected %d", version, commonVersion, expected)
		}
	}
}
