package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestHomeRegionOfSteeredPlayerIsThatOfItsJoin(t *testing.T) {
	// The player moves from east to west at sequence number 18.
	joinIn := func(region string, joinIndex int) func(*record.Record) {
		return func(run *record.Record) {
			session := run.Sessions[0]
			session.Host, session.Transport, session.HomeRegion = record.HostSteeredHLS, record.TransportHLS, "east"
			run.EdgeRegions = map[string]string{"edge-1": "east", "edge-2": "west"}
			session.Events[18].Edge, session.Events[19].Edge = "edge-2", "edge-2"
			join := record.Event{Time: session.Events[joinIndex].Time - time.Millisecond, Type: record.EventJoin, Detail: region}
			session.Events = slices.Insert(session.Events, joinIndex, join)
		}
	}
	runRecordCases(t, []recordCase{
		{"return to the region of the join", joinIn("west", 0), nil},
		{"move from the region of the join", joinIn("east", 0), []string{check.Bystander}},
		{"move by a new join", joinIn("west", 18), []string{check.Bystander}},
	})
}
