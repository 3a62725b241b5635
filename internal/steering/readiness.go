package steering

import (
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// firstReportTimeout lets a deployment start its steering nodes before its edges.
const firstReportTimeout = 10 * time.Second

var errNoEdge = errors.New("no edge of this region or another can take a viewer")

// checkReadiness returns an error if every join would be refused for lack of an edge. Full edges count, because a retry succeeds there.
func (s *server) checkReadiness() error {
	isStarting := s.counters.reports.Load() == 0 && time.Since(s.startTime) < firstReportTimeout
	if status := s.getStatus(); !isStarting && status.CountEdges(placement.EdgeActive)+status.CountEdges(placement.EdgeSilent) == 0 && len(status.Regions) == 0 {
		return errNoEdge
	}
	return nil
}
