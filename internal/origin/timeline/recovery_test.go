package timeline

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

func TestPanicOfASelectionKeepsItsMediaAndTheChannelContinues(t *testing.T) {
	for name, triggerPanic := range map[string]func(l *testLog){
		"clock step": func(l *testLog) { l.advanceTo(5 * second) },
		"upload": func(l *testLog) {
			if result := l.uploadAt(l.now, l.newCandidate("a2")); result.Outcome != upload.ChannelBusy || result.SavedCount != 0 {
				l.Errorf("expected a result for which the publisher repeats its upload, got %+v", result)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLog(t)
			l.uploadRuns(l.scheduleRun("a", 1, 2, 0), l.scheduleRun("b", 2, 2, 300*millisecond))
			l.Selections["match"].Sessions[0] = nil
			triggerPanic(l)
			l.uploadRuns(l.scheduleRun("a", 3, 5, 0))
			l.requireLabels("match", "a1 a2 | a3 a4 a5")
			l.requireLabels(missedName, "b2")
		})
	}
}
