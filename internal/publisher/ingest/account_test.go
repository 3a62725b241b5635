package ingest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestAuditKeepsAndNamesMediaThatAnyStageDrops(t *testing.T) {
	for name, testCase := range map[string]struct {
		drop          func(a *assembler)
		expectedError string
	}{
		"video": {func(a *assembler) { delete(a.aligner.findPendingSlot().parts, "low/index.m3u8") }, "16 of 16 samples or cues of the track low/index.m3u8 are in no entry"},
		"audio": {func(a *assembler) {
			clear(a.aligner.findPendingSlot().files)
			delete(a.aligner.findPendingSlot().parts, "a/index.m3u8")
		}, "1 of 1 samples or cues of the track a/index.m3u8 are in no entry"},
		"cue": {func(a *assembler) { clear(a.textQueues) }, "1 of 1 samples or cues of the track s/index.m3u8 are in no entry"},
	} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			uploads := delayUpload(scheduleFFmpeg(t, "p", 4, testTrack{}), "high/2.seg", 3*tick)
			time.AfterFunc(3*roundDuration+tick, func() {
				source.channel.mutex.Lock()
				defer source.channel.mutex.Unlock()
				testCase.drop(source.channel.sessions[0].assembler)
			})
			source.pushUploads(uploads)
			paths := testutil.RequireValue(filepath.Glob(filepath.Join(source.channel.options.StateDirectory, "unplaced", "*")))
			if status := source.getStatus(); status.UnplacedCount != 1 || !strings.Contains(status.LastError, testCase.expectedError) ||
				len(paths) != 1 || !bytes.Contains(testutil.RequireValue(os.ReadFile(paths[0])), []byte(":p2>>")) {
				t.Errorf("%v are kept with the error %q, expected the third file and %q", paths, status.LastError, testCase.expectedError)
			}
			if count := len(source.channel.receipts); count > 0 {
				t.Errorf("%d receipts are open, expected none", count)
			}
		})
	}
}

func TestTrackOutsideTheLadderIsUnplacedOnceAndThenNamed(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 5*segmentTicks)
			source.pushUploads(scheduleBroadcast(t, segments, testTrack{name: "v", directory: "@1/"}), testTrack{name: "extra", directory: "@1/", delay: delay}.scheduleUploads(t, segments))
			if status := source.getStatus(); status.UnplacedCount != 1 || !slices.Equal(status.Omissions, []string{"the track extra/index.m3u8, which is not in the channel's ladder"}) {
				t.Errorf("%d files are unplaced and %q is not carried, expected 1 and the track", status.UnplacedCount, status.Omissions)
			}
		})
	}
}

// A comparison of each cue with each other takes an hour.
func TestManySimultaneousCuesAreCarriedOnce(t *testing.T) {
	runScheduled(t, "20,000 cues", func(t *testing.T, source *encoder) {
		const cueCount = 20_000
		body := []byte("WEBVTT\n")
		for index := range 2 * cueCount {
			body = fmt.Appendf(body, "\n00:02.100 --> 00:02.200\n#%d\n", index%cueCount)
		}
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 3*segmentTicks), testTrack{name: "s"}, testTrack{name: "v"})
		uploads[slices.IndexFunc(uploads, func(next timedUpload) bool { return next.path == "s/1.seg" })].body = body
		source.pushUploads(uploads)
		if count := bytes.Count(source.sink.listSubmissions()[1].Segments[1], []byte("#")); count != cueCount {
			t.Errorf("the entry has %d cues, expected %d", count, cueCount)
		}
	})
}
