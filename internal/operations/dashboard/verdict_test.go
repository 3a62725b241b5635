package dashboard

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

func (s *simulation) expectVerdict(t *testing.T, severity overview.Severity, text string) {
	t.Helper()
	verdict := s.runPoll().Verdict
	if encoded, _ := json.Marshal(verdict); verdict.Severity != severity || !strings.Contains(string(encoded), text) {
		t.Errorf("got %s, expected severity %v and %q", encoded, severity, text)
	}
}

func (s *simulation) stopNodesWithPrefix(prefix string) {
	s.editStatus = func(status *operations.NodeStatus) {
		if strings.HasPrefix(status.Name, prefix) {
			makeUnreachable(status)
		}
	}
}

func TestRegionWithOnlyAnOriginReplicaRaisesNoAlarm(t *testing.T) {
	s := newSimulation(1, 1)
	statuses := s.listStatuses()
	s.regions = append(s.regions, config.Region{Name: "storage"})
	s.addStatuses(statuses)
	if verdict := s.handler.monitor.latest.Assess(); verdict.Severity != overview.SeverityGood {
		t.Errorf("got %+v, expected no alarm", verdict)
	}
}

func TestOffAirAlarmNamesAnOriginThatRefusesUploads(t *testing.T) {
	for fullCount, expected := range map[int]string{1: "Check the publisher", 2: "origin-1 refuses uploads: the disk is full."} {
		s := newSimulation(1, 1)
		s.editSteering = func(_ string, status *steering.Status) { status.Audience.Channels[0].NewestAge *= 10 }
		s.editStatus = func(status *operations.NodeStatus) {
			if status.Role == pki.RoleOrigin && fullCount > 0 {
				status.Details, _ = json.Marshal(origin.Status{HasQuorum: true, UploadError: "the disk is full"})
				fullCount--
			}
		}
		s.expectVerdict(t, overview.SeverityCritical, expected)
	}
}

func TestOneOverloadedEdgeRaisesAnAlarmWithALowerBound(t *testing.T) {
	s := newSimulation(1, 30)
	s.editSteering = func(_ string, status *steering.Status) { status.Edges[2].Demand = 6 * status.Edges[2].Capacity }
	s.expectVerdict(t, overview.SeverityWarning, "Viewers on region-1-edge-3 get lower renditions. Their demand is 6.0 times the edges' capacity or more.")
}

func TestHeadlineAgreesWithTheState(t *testing.T) {
	s := newSimulation(2, 2)
	s.stopNodesWithPrefix("region-2")
	s.expectVerdict(t, overview.SeverityCritical, "2,000 viewers are connected.")
	s.viewerCount = 0
	s.expectVerdict(t, overview.SeverityCritical, "The state of the viewers is unknown.")

	s = newSimulation(1, 1)
	s.editEdge = func(edge *placement.EdgeStatus) {
		edge.Playback[0].StallMilliseconds = edge.Playback[0].WatchMilliseconds
	}
	s.expectVerdict(t, overview.SeverityWarning, "Viewers stalled for 50.01% of the last 6 s.")
}

func TestIncidentKeepsTheCauseThatLastedLongest(t *testing.T) {
	s := newSimulation(1, 1)
	s.editSteering = func(_ string, status *steering.Status) { status.Audience.Channels = nil }
	s.stopNodesWithPrefix("origin")
	s.runPoll()
	s.editStatus = nil
	s.runPolls(20)
	s.stopNodesWithPrefix("region-1-shield")
	s.runPoll()
	if text := s.handler.monitor.events.incidents[0].event.Text; !strings.Contains(text, "Check the publisher") {
		t.Errorf("got the event %q, expected it to name the publisher", text)
	}
}

func TestVerdictNamesNodesWithWrongSecrets(t *testing.T) {
	s := newSimulation(1, 2)
	s.editSteering = func(_ string, status *steering.Status) { status.Edges[1].HasInvalidCertificate = true }
	s.expectVerdict(t, overview.SeverityWarning, "region-1-edge-2 in region-1 (invalid viewer.crt)")

	s.editSteering = func(nodeName string, status *steering.Status) {
		status.TicketKeyID, status.Edges[1].TicketKeyIDs = 3, []uint32{1, 3}
		if nodeName == "region-1-steering-3" {
			status.TicketKeyID = 5
		}
	}
	s.expectVerdict(t, overview.SeverityCritical, "the ticket key of region-1-steering-3 is missing on region-1-edge-2.")
}

func TestVerdictNamesARegionThatMissedATicketRotation(t *testing.T) {
	s := newSimulation(2, 1)
	s.editSteering = func(nodeName string, status *steering.Status) {
		status.TicketKeyID, status.Edges[0].TicketKeyIDs = 3, []uint32{3, 1}
		if strings.HasPrefix(nodeName, "region-2") {
			status.TicketKeyID, status.Edges[0].TicketKeyIDs = 1, []uint32{1}
		}
	}
	s.expectVerdict(t, overview.SeverityCritical, "is missing on region-2-edge-1.")
}

func TestVerdictNamesASteeringNodeWithOtherTokenKeys(t *testing.T) {
	for _, test := range []struct {
		ids      []auth.TokenKeyID
		severity overview.Severity
		text     string
	}{
		{[]auth.TokenKeyID{1, 3}, overview.SeverityGood, ""},
		{[]auth.TokenKeyID{3, 1, 5}, overview.SeverityWarning, "the keys of region-1-steering-1 differ"},
		{[]auth.TokenKeyID{1}, overview.SeverityCritical, "the keys of region-1-steering-1 differ"},
	} {
		s := newSimulation(1, 2)
		s.editSteering = func(nodeName string, status *steering.Status) {
			if status.TokenKeyIDs = []auth.TokenKeyID{3, 1}; nodeName == "region-1-steering-1" {
				status.TokenKeyIDs = test.ids
			}
		}
		s.expectVerdict(t, test.severity, test.text)
	}
}
