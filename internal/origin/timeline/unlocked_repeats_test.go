package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkRedundantClip uploads the same clip from two unlocked encoders, 100 ms apart. Its last segment has 1 s.
func checkRedundantClip(t *testing.T, segmentCount int) error {
	l := newTestLog(t)
	scheduleClip := func(session string, delay time.Duration) []scheduledUpload {
		endTime := time.Duration(segmentCount)*2*second - second + delay
		return append(l.scheduleRun(session, 1, segmentCount-1, delay),
			scheduledUpload{endTime, l.newCandidate(fmt.Sprint(session, segmentCount), withDuration(second))},
			scheduledUpload{endTime + 12*second, l.newCandidate(fmt.Sprint(session, segmentCount+1), makeEnd)})
	}
	l.uploadRuns(scheduleClip("a", 0), scheduleClip("b", 100*millisecond))
	l.advanceTo(time.Minute)
	testutil.RequireSuccess(t, l.checkState(fmt.Sprint("a", segmentCount), upload.StateAppended))
	return l.checkState(fmt.Sprint("b", segmentCount), upload.StateCovered)
}

func TestRedundantClipPlaysOnce(t *testing.T) {
	testutil.RequireSuccess(t, checkRedundantClip(t, 2))
	testutil.ExpectFailure(t, "redundant-clip-plays-twice", "^b1 is appended", func() error { return checkRedundantClip(t, 1) })
}

// checkBacklogAfterLeaderRestart stops the leader and the primary after a5. At 16 s the leader returns with clockError,
// and is elected again. The standby then uploads its backlog from b4 on, of which b4 only repeats the primary.
func checkBacklogAfterLeaderRestart(t *testing.T, clockError time.Duration) error {
	const leaderID, standbyDelay = 1, 300 * millisecond
	l, clockErrors := newTestLog(t), map[uint64]time.Duration{}
	getTime := func(replicaID uint64) time.Time { return l.getWallTime().Add(clockErrors[replicaID]) }
	proposeCommand := func(command Command) {
		command.SavedAt, command.Time = getTime(leaderID), l.ReadTime(leaderID, getTime)
		l.applyCommand(command)
	}
	runUploads := func(uploads []scheduledUpload) {
		for ; len(uploads) > 0; l.now += 100 * millisecond {
			if l.now%ClockStep == 0 {
				proposeCommand(NewClockStep(1, l.retention, time.Time{}))
			}
			uploads = slices.DeleteFunc(uploads, func(next scheduledUpload) bool {
				if next.time <= l.now {
					withAge(l.now - next.time)(&next.entry)
					proposeCommand(NewCommand(1, []upload.Entry{next.entry}, l.retention))
				}
				return next.time <= l.now
			})
		}
	}
	runUploads(slices.Concat(l.scheduleRun("a", 1, 5, 0), l.scheduleRun("b", 1, 3, standbyDelay)))
	l.now, clockErrors[leaderID] = 16*second, clockError
	runUploads(l.scheduleRun("b", 4, 20, standbyDelay))
	testutil.RequireSuccess(t, l.checkState("b6", upload.StateAppended))
	return l.checkState("b4", upload.StateCovered)
}

func TestLeaderThatRestartsWithAnotherClockRepeatsNoBacklog(t *testing.T) {
	testutil.RequireSuccess(t, checkBacklogAfterLeaderRestart(t, 0))
	testutil.ExpectFailure(t, "restarted-leader-clock-misplaces-backlog", "^b4 is appended", func() error { return checkBacklogAfterLeaderRestart(t, time.Minute) })
}
