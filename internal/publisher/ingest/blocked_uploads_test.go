package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestTakeoverWaitsForBlockedUploads(t *testing.T) {
	t.Parallel()
	const blockOffset = 5*roundDuration - tick/2
	segments := cutPeriod("p", 0, 256)
	scheduleStandby := func(t *testing.T) []timedUpload {
		return scheduleBroadcast(t, cutPeriod("q", 0, 240), testTrack{name: "v", directory: "backup/", delay: roundDuration - tick})
	}
	// Unless isSpoolBlocked, the spool's idle timers run while the uploads wait, as when only a sync of the ingest state is slow.
	checkBlockedUploads := func(source *encoder, isSpoolBlocked bool) error {
		uploads := append(scheduleBroadcast(source.t, segments, testTrack{name: "v"}), scheduleStandby(source.t)...)
		time.AfterFunc(blockOffset+time.Millisecond, func() { source.sink.origin.isPaused.Store(isSpoolBlocked) })
		source.pushUploads(addPause(uploads, blockOffset, blockOffset+5*time.Second, nil))
		if labels, expected := source.formatLabels("v"), joinNames(segments); labels != expected {
			return fmt.Errorf("got %s, expected %s", labels, expected)
		}
		return nil
	}
	runScheduled(t, "ingest and spool", func(t *testing.T, source *encoder) { testutil.RequireSuccess(t, checkBlockedUploads(source, true)) })
	runScheduled(t, "only ingest", func(t *testing.T, source *encoder) {
		testutil.ExpectFailure(t, "blocked-ingest-repeats-segment", `^got \|p0 p1 p2 p3 \|q3 \|p4 `, func() error { return checkBlockedUploads(source, false) })
	})
	runScheduled(t, "only the encoder on air, beyond maxLateness", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, segments, testTrack{name: "v"})
		for index, next := range uploads {
			if next.offset > blockOffset {
				uploads[index].offset = max(next.offset, blockOffset+2*maxLateness)
			}
		}
		source.channel.blockedUploadCount.Store(1)
		source.pushUploads(uploads, scheduleStandby(t))
		if labels, expected := source.formatLabels("v"), "|p0 p1 p2 p3 |q3 q4 q5 q6 q7 q8 q9 q10 q11 q12 q13 q14 |p15"; labels != expected {
			t.Errorf("got %s, expected %s", labels, expected)
		}
	})
}
