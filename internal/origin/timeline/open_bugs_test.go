package timeline

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkState returns an error unless the candidate label has the state expected.
func (l *testLog) checkState(label string, expected upload.CandidateState) error {
	entry := l.newCandidate(label)
	if actual := l.GetDecision("match", entry.Candidate.GetKey()).State; actual != expected {
		return fmt.Errorf("%s is %s, expected %s", label, actual, expected)
	}
	return nil
}

func TestReturningBacklogEntersTheReplay(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 1, 0), l.scheduleRun("b", 3, 10, 0))
	l.uploadAt(l.now, l.newCandidate("a2", withAge(l.now-4*second)))
	testutil.ExpectFailure(t, "backlog-stays-out-of-replay", "a2 is missed", func() error { return l.checkState("a2", upload.StateAppended) })
}

func TestLongPauseOfACommonPublisherRepeatsNothing(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 2, 0), l.scheduleRun("b", 2, 2, 300*millisecond, usePublisher('a')))
	l.uploadAt(20*second, l.newCandidate("a3", withAge(14*second)))
	testutil.ExpectFailure(t, "publisher-pause-repeats-segment", "b2 is appended", func() error { return l.checkState("b2", upload.StateCovered) })
}

func TestSkewOfATakeoverRaisesNoAlarm(t *testing.T) {
	l := newTestLog(t)
	// b3 follows a2 without a hole, but its encoder has 0.9 s more delay.
	l.uploadRuns(l.scheduleRun("a", 1, 2, 0), l.scheduleRun("b", 3, 10, 900*millisecond))
	l.uploadAt(l.now, l.newCandidate("a3", withAge(l.now-6*second)))
	testutil.ExpectFailure(t, "skew-raises-missed-media-alarm", "a3 is missed", func() error { return l.checkState("a3", upload.StateCovered) })
}

func TestRestoreWithoutAWitnessUsesNoSequenceNumberAgain(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 1, 0))
	backup := l.Clone()
	lost := l.uploadAt(4*second, l.newCandidate("a2")).Decisions[0]
	restored := &testLog{T: t, State: backup, now: 2 * second, retention: l.retention, references: map[upload.Segment]int{}, labels: l.labels}
	for _, segment := range backup.ListSegments() {
		restored.references[segment]++
	}
	restored.applyCommand(Command{ID: 1, Version: CommandVersion, HasNoWitness: true})
	restored.uploadRuns(restored.scheduleRun("b", 30, 40, 0))
	testutil.ExpectFailure(t, "restore-without-witness-reuses-numbers", "^sequence 2 has b30", func() error {
		if rendition := restored.Channels["match"].findEntry(lost.Sequence).Renditions[0]; rendition.HasMedia() {
			return fmt.Errorf("sequence %d has %s, although a2 had it", lost.Sequence, l.labels[rendition.Digest])
		}
		return nil
	})
}
