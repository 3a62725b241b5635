package overview

import (
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

func TestMissedMediaRaisesAWarning(t *testing.T) {
	var node Node
	node.Origin = &origin.Status{Missed: map[string]timeline.MissedMedia{"final": {}}}
	expected := "The replay of final lacks media that arrived too late. Play final.missed before it expires."
	if alarms := (&Overview{Nodes: []Node{node, node}}).Assess().Alarms; !slices.ContainsFunc(alarms, func(alarm Alarm) bool { return alarm.Text == expected }) {
		t.Errorf("expected the alarm %q, got %v", expected, alarms)
	}
}
