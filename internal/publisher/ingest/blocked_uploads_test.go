package ingest

import (
	"fmt"
	"sync/atomic"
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
		time.AfterFunc(blockOffset+time.Millisecond, func() {
			source.sink.origin.isPaused.Store(isSpoolBlocked)
			if !isSpoolBlocked {
				// Simulated time would stop while a real sync held the mutex.
				source.channel.mutex.Lock()
				defer source.channel.mutex.Unlock()
				time.AfterFunc(5*time.Second-2*time.Millisecond, source.channel.beginSync())
			}
		})
		source.pushUploads(addPause(uploads, blockOffset, blockOffset+5*time.Second, nil))
		if labels, expected := source.formatLabels("v"), joinNames(segments); labels != expected {
			return fmt.Errorf("got %s, expected %s", labels, expected)
		}
		return nil
	}
	runScheduled(t, "ingest and spool", func(t *testing.T, source *encoder) { testutil.RequireSuccess(t, checkBlockedUploads(source, true)) })
	runScheduled(t, "only ingest", func(t *testing.T, source *encoder) { testutil.RequireSuccess(t, checkBlockedUploads(source, false)) })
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

func TestChannelAnnouncesItsSyncsOnlyWithSeveralEncoders(t *testing.T) {
	t.Parallel()
	for _, directories := range [][]string{{""}, {"", "backup/"}} {
		runScheduled(t, len(directories), func(t *testing.T, source *encoder) {
			var syncCount, uploadSyncCount atomic.Int32
			source.channel.options.BeginSourceSync = func(string) func() { return func() { syncCount.Add(1) } }
			var uploads []timedUpload
			for index, directory := range directories {
				uploads = append(uploads, scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v", directory: directory, delay: time.Duration(index) * tick})...)
			}
			time.AfterFunc(3*roundDuration+tick/2, func() {
				previousCount := syncCount.Load()
				source.channel.syncWaitingUpload("v/index.m3u8", nil)
				uploadSyncCount.Store(syncCount.Load() - previousCount)
			})
			source.pushUploads(uploads)
			writeCount := syncCount.Load() - uploadSyncCount.Load()
			if expected := int32(len(directories) - 1); uploadSyncCount.Load() != expected || min(writeCount, 1) != expected {
				t.Errorf("got %d announced syncs of an upload and %d of the state, expected %d of each, or more of the state", uploadSyncCount.Load(), writeCount, expected)
			}
		})
	}
}
