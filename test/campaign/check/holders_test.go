package check

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestHolderChecksFindAnOverlapAndALateTakeover(t *testing.T) {
	const requestInterval = 10 * time.Millisecond
	for firstRequest, expected := range map[uint32][]string{180: {OneHolder}, 181: nil, 300: nil, 301: {Takeover}, 1000: {Takeover}} {
		period := record.Interval{Start: time.Second, End: 5 * time.Second}
		run := &record.Record{Faults: []record.Fault{{Interval: period, Applied: period, Kind: record.FaultPause, Node: "edge-1", Role: record.RoleEdge}}}
		for number := range uint32(500) {
			if number <= 180 {
				run.AddHolderReply("edge-1", "edge-1", number, time.Duration(number)*requestInterval)
			}
			if run.AddHolderReply("edge-2", "edge-2", number, time.Duration(number)*requestInterval); number >= firstRequest {
				run.AddHolderReply("edge-1", "edge-2", number, time.Duration(number)*requestInterval)
			}
		}
		var actual []string
		for _, violation := range CheckRecord(run).Violations {
			actual = append(actual, violation.Check)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("a successor from request %d on violates %v, expected %v", firstRequest, actual, expected)
		}
	}
}
