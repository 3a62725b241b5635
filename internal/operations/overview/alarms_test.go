package overview

import (
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
)

func TestLostSegmentsRaiseAWarning(t *testing.T) {
	for name, test := range map[string]struct {
		status       origin.Status
		expectsAlarm bool
	}{
		"file that a peer has": {origin.Status{Status: replica.Status{MissingFileCount: 1}}, false},
		"lost file":            {origin.Status{Status: replica.Status{MissingFileCount: 1, LostFileCount: 1}}, true},
		"lost entry":           {origin.Status{LostEntryCount: 1}, true},
	} {
		var node Node
		node.Origin = &test.status
		alarms := (&Overview{Nodes: []Node{node}}).Assess().Alarms
		if hasAlarm := slices.ContainsFunc(alarms, func(alarm Alarm) bool { return alarm.Name == "lost segments" }); hasAlarm != test.expectsAlarm {
			t.Errorf("%s: got the alarms %v, expectsAlarm is %t", name, alarms, test.expectsAlarm)
		}
	}
}
