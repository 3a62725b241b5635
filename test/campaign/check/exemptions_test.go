package check_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestBystanderFollowsARebalancedViewer(t *testing.T) {
	// The viewer is rebalanced to edge-2, and gets its next segment from edge-4.
	killEdge := func(name string) func(*record.Record) {
		return func(run *record.Record) {
			addFault(run, record.RoleEdge, name)
			rebalanceViewer(run, 8500*time.Millisecond)
			for index, event := range run.Sessions[0].Events {
				if event.Type == record.EventSegment && event.Edge == "edge-2" {
					run.Sessions[0].Events[index].Edge = "edge-4"
				}
			}
		}
	}
	runRecordCases(t, []recordCase{
		{name: "destination dies", modify: killEdge("edge-2")},
		{name: "another edge dies", modify: killEdge("edge-3"), expected: []string{check.Bystander}},
	})
}

func TestRetentionCountsFromTheFirstProofOfASave(t *testing.T) {
	// Sequence number 0 is delivered at 0.1 s, acknowledged at 1.5 s, and missing at 40 s.
	expireSegment := func(retention time.Duration) func(*record.Record) {
		return func(run *record.Record) {
			run.Retention, run.Uploads[0].Time, run.Readbacks[0].Error = retention, 1500*time.Millisecond, "status 410"
		}
	}
	runRecordCases(t, []recordCase{
		{name: "after the retention", modify: expireSegment(39 * time.Second)},
		{name: "within the retention", modify: expireSegment(40 * time.Second), expected: []string{check.Durability}},
	})
}

func TestMobileViewerIsABystanderToo(t *testing.T) {
	runRecordCases(t, []recordCase{{name: "another edge dies", expected: []string{check.Bystander}, modify: func(run *record.Record) {
		run.Sessions[0].Host = record.HostMobile
		addFault(run, record.RoleEdge, "edge-3")
		moveViewer(run)
	}}})
}
