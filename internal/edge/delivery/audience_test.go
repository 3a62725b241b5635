package delivery

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

func TestAudienceAfterASuspensionOmitsViewersThatLeft(t *testing.T) {
	t.Parallel()
	const pauseOffset, resumeOffset, endOffset = 5 * time.Second, 8 * time.Second, 11 * time.Second
	s := newSimulation(t, 1e9, 100, 4e3)
	viewers := s.addViewers(20, time.Second, newFixedLink(20e6, 0))
	s.runUntil(pauseOffset)
	collector := &s.shared.Audience
	s.worker = &slowWorker{simulation: s, pauseEndTime: simulationStart + resumeOffset}
	s.worker.runStep()
	s.runUntil(resumeOffset - 100*time.Millisecond)
	for _, viewer := range viewers[5:] {
		viewer.filterUpstream = func([]byte) bool { return false }
	}
	s.runUntil(endOffset)
	if viewerCount := qoe.SumGroups(collector.ListRecent(s.now)).ViewerCount; viewerCount != 5 || !collector.IsComplete(s.now) {
		t.Errorf("the audience is %d of %d sessions, expected a complete count of 5", viewerCount, len(s.engine.sessions))
	}
}
