package steering

import (
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// firstReportTimeout lets a deployment start its steering nodes before its edges.
const firstReportTimeout = 10 * time.Second

var (
	errNoEdge    = errors.New("no edge of this region or another can take a viewer")
	errTicketKey = errors.New("no edge of this region has this node's ticket key; copy the current ticket.keys to every machine, and run `spillway reload`")
)

// checkReadiness returns an error if every join would be refused for lack of an edge. Full edges count, because a retry succeeds there.
func (s *server) checkReadiness() error {
	isStarting := s.counters.reports.Load() == 0 && time.Since(s.startTime) < firstReportTimeout
	status := s.getStatus()
	if !isStarting && status.CountEdges(placement.EdgeActive)+status.CountEdges(placement.EdgeSilent) == 0 && len(status.Regions) == 0 {
		return errNoEdge
	}
	if names, isEveryEdge := status.ListEdgesWithoutTicketKey(status.TicketKeyID); len(names) > 0 && isEveryEdge {
		return errTicketKey
	}
	return nil
}

// ListEdgesWithoutTicketKey returns the edges that refuse the tickets of keyID, and whether those are all edges with a current report.
func (s *Status) ListEdgesWithoutTicketKey(keyID uint32) (names []string, isEveryEdge bool) {
	var currentCount int
	for index := range s.Edges {
		if edge := &s.Edges[index]; HasCurrentReport(edge) {
			currentCount++
			if edge.LacksTicketKey(keyID) {
				names = append(names, edge.Name)
			}
		}
	}
	return names, len(names) == currentCount
}
