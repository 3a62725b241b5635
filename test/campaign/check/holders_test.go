package check

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestHolderChecksFindAnOverlapAndALateTakeover(t *testing.T) {
	const requestInterval = 10 * time.Millisecond
	for firstRequest, expected := range map[uint32][]string{180: {OneHolder}, 181: nil, 300: nil, 301: {Takeover}, 1000: {Takeover, Vacancy}} {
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

func TestVacancyIsExcusedOnlyByTooManyFaults(t *testing.T) {
	const requestInterval = 10 * time.Millisecond
	period := record.Interval{Start: time.Second, End: 5 * time.Second}
	flush := record.Fault{Interval: period, Applied: period, Kind: record.FaultRuleFlush, Node: "edge-1", Role: record.RoleEdge}
	steeringStop := record.Fault{Interval: period, Kind: record.FaultKill, Node: "steering-1", Role: record.RoleSteering, Region: "west"}
	edgeStop := record.Fault{Interval: period, Kind: record.FaultKill, Node: "edge-3", Role: record.RoleEdge, Region: "west"}
	for name, test := range map[string]struct {
		owner          string
		returnRequest  uint32
		faults         []record.Fault
		violationCount int
	}{
		"2 s":                 {"edge-1", 300, []record.Fault{flush}, 0},
		"over 2 s":            {"edge-1", 301, []record.Fault{flush}, 1},
		"without a fault":     {"edge-1", 301, nil, 1},
		"a shield's fault":    {"edge-1", 301, []record.Fault{flush, {Interval: period, Kind: record.FaultKill, Node: "shield-1", Role: record.RoleShield}}, 1},
		"until the end":       {"edge-1", 500, []record.Fault{flush}, 1},
		"two edges":           {"edge-1", 301, []record.Fault{flush, {Interval: period, Kind: record.FaultRuleFlush, Node: "edge-3", Role: record.RoleEdge}}, 0},
		"two of five voters":  {"edge-1", 301, []record.Fault{steeringStop, edgeStop}, 1},
		"two of three voters": {"steering-1", 301, []record.Fault{steeringStop, edgeStop}, 0},
		"another region":      {"steering-3", 301, []record.Fault{steeringStop, edgeStop}, 1},
		"one of three voters": {"steering-1", 301, []record.Fault{steeringStop, flush}, 1},
	} {
		run := &record.Record{Faults: test.faults, EdgeRegions: map[string]string{"edge-1": "west"}, SteeringRegions: map[string]string{"steering-1": "west", "steering-3": "east"}}
		for number := range uint32(500) {
			if run.AddHolderReply("edge-2", "edge-2", number, time.Duration(number)*requestInterval); number <= 100 || number >= test.returnRequest {
				run.AddHolderReply(test.owner, test.owner, number, time.Duration(number)*requestInterval)
			}
		}
		if violations := CheckRecord(run).Violations; len(violations) != test.violationCount || len(violations) > 0 && violations[0].Check != Vacancy {
			t.Errorf("%s: got %v, expected %d of %s", name, violations, test.violationCount, Vacancy)
		}
	}
}
