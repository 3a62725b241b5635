package timeline

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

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

// restoreDuringRuns backs up the log at 7.5 s, loses its entries up to 26 s, and returns the restored log, which has had the later uploads from 36 s on.
func (l *testLog) restoreDuringRuns(isShield bool, runs ...[]scheduledUpload) *testLog {
	const backupTime, lossTime = 7500 * millisecond, 26 * second
	selectUploads := func(start, end time.Duration) []scheduledUpload {
		return slices.DeleteFunc(slices.Concat(runs...), func(next scheduledUpload) bool { return next.time <= start || next.time > end })
	}
	l.applyCommand(NewCommand(1, nil, time.Hour))
	l.uploadRuns(selectUploads(0, backupTime))
	restored := &testLog{T: l.T, State: l.Clone(), now: 36 * second, retention: l.retention, references: maps.Clone(l.references), labels: l.labels}
	l.uploadRuns(selectUploads(backupTime, lossTime))
	restored.uploadSpooledRuns(selectUploads(lossTime, time.Hour), restored.reportLoss(l, isShield))
	restored.advanceTo(restored.now + 10*second)
	return restored
}

func TestLockedInputThatRestartsAtARestoreGoesOnAir(t *testing.T) {
	for _, isShield := range []bool{false, true} {
		l := newTestLog(t)
		restored := l.restoreDuringRuns(isShield, l.scheduleRun("a", 1, 13, 0, lockTo(0)), l.scheduleRun("c", 1, 15, 27*second, lockTo(0), usePublisher('a')))
		testutil.ExpectFailure(t, "restore-misses-restarted-input", "^c1 is missed", func() error { return restored.checkState("c1", upload.StateAppended) })
	}
}

func TestLockedInputThatRestartsAtARestoreRaisesNoAlarmForSavedPictures(t *testing.T) {
	for _, isShield := range []bool{false, true} {
		l := newTestLog(t)
		// The standby is 5 s behind in both inputs.
		restored := l.restoreDuringRuns(isShield,
			l.scheduleRun("a", 1, 13, 0, lockTo(0)), l.scheduleRun("c", 1, 20, 30*second, lockTo(0), usePublisher('a')),
			l.scheduleRun("b", 1, 13, 5*second, lockTo(0)), l.scheduleRun("d", 1, 20, 35*second, lockTo(0), usePublisher('b')))
		testutil.ExpectFailure(t, "restore-misses-restarted-input", "^c1 is missed, and d1 is appended", func() error {
			getState := func(session uint64) upload.CandidateState {
				return restored.GetDecision("match", upload.CandidateKey{Session: session, Index: 1}).State
			}
			if states := []upload.CandidateState{getState('c'), getState('d')}; !slices.Contains(states, upload.StateAppended) || !slices.Contains(states, upload.StateCovered) {
				return fmt.Errorf("c1 is %s, and d1 is %s, expected one appended and one covered", states[0], states[1])
			}
			return nil
		})
	}
}
