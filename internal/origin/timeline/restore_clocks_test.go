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

// checkRestoreWithClocks restores the log after a20, which is saved at 40 s by the clock clockOffsets[0], and checks the encoder b.
// That has restarted its input at 44 s, or else is a delayed standby.
func checkRestoreWithClocks(t *testing.T, clockOffsets []time.Duration, downtime time.Duration, isShield, isRestart bool) error {
	l := newTestLog(t)
	l.applyCommand(NewCommand(1, nil, time.Hour))
	l.uploadRuns(l.scheduleRun("a", 1, 5, 0, lockTo(0)))
	restored := &testLog{T: t, State: l.Clone(), now: 40*second + downtime, retention: l.retention, references: maps.Clone(l.references), labels: l.labels, clockOffsets: clockOffsets}
	l.uploadRuns(l.scheduleRun("a", 6, 20, 0, lockTo(0)))
	newest := l.Channels["match"].findEntry(20)
	newest.SavedAt = newest.SavedAt.Add(clockOffsets[0])
	known := restored.reportLoss(l, isShield)
	if isRestart {
		restored.uploadSpooledRuns(l.scheduleRun("b", 1, 25, 44*second, lockTo(0), usePublisher('a')), known)
		return restored.checkState("b1", upload.StateAppended)
	}
	restored.uploadSpooledRuns(slices.Concat(l.scheduleRun("b", 14, 25, 13*second, lockTo(0)), l.scheduleRun("a", 21, 30, 0, lockTo(0))), known)
	return restored.checkState("b14", upload.StateMissed)
}

func TestRestoreNeedsNoAgreementOfTheReplicasClocks(t *testing.T) {
	t.Parallel()
	for _, clockOffsets := range [][]time.Duration{
		{0, 0, 0}, {2 * time.Minute, 0, 0}, {-time.Minute, 0, 0}, {0, time.Hour, -time.Hour}, {time.Hour, 0, 2 * time.Hour}, {-time.Hour, 0, -2 * time.Hour},
	} {
		for variant := range 4 {
			isShield, isRestart := variant&1 != 0, variant&2 != 0
			t.Run(fmt.Sprint(clockOffsets, isShield, isRestart), func(t *testing.T) {
				testutil.RequireSuccess(t, checkRestoreWithClocks(t, clockOffsets, 6*second, isShield, isRestart))
			})
		}
	}
}

func TestRestoreIgnoresAClockThatIsBehindByLessThanTheDowntime(t *testing.T) {
	testutil.ExpectFailure(t, "restore-compares-replica-clocks", "^b1 is missed", func() error {
		return checkRestoreWithClocks(t, []time.Duration{2 * time.Minute, 0, 0}, 125*second, true, true)
	})
}

func TestUploadWithoutALossKeepsTheProposersClock(t *testing.T) {
	l := newTestLog(t)
	l.uploadRuns(l.scheduleRun("a", 1, 2, 0, lockTo(0)))
	l.clockOffsets = []time.Duration{-2 * second, 0, time.Hour}
	l.uploadAt(6*second, l.newCandidate("a3", lockTo(0)(3), func(entry *upload.Entry) { entry.Known = l.GetChannelStatus("match") }))
	if savedAt := l.Channels["match"].findEntry(3).SavedAt; !savedAt.Equal(l.getWallTime()) {
		t.Errorf("SavedAt is %v, expected %v", savedAt, l.getWallTime())
	}
}
