package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSegmentWithoutAnEntryIsKeptAndNamed(t *testing.T) {
	encrypted, longPeriod := testTrack{name: "v", isEncrypted: true}, cutPeriod("p", 0, 50*segmentTicks)
	for name, testCase := range map[string]struct {
		expectedLabels, expectedError string
		uploads                       []timedUpload
	}{
		"encrypted and never listed": {"|p0 p1", "no media playlist lists", scheduleBroadcast(t, cutPeriod("p", 0, 48), encrypted)[:6]},
		"encrypted and as long as an outage": {"|p0 p1 - - - q0 q1", "cannot be split",
			scheduleBroadcast(t, slices.Concat(cutPeriod("p", 0, 32), []testSegment{{"long", 32, 48, ""}}, cutPeriod("q", 80, 32)), encrypted)},
		"initialization section never received": {"", "-hls_fmp4_init_resend 1",
			addDowntime(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", width: 160}), "restart", tick, 40*tick)},
		"too late": {"|p0 p1 - p3 p4 p5 p6 p7 p8 p9 p10 p11", "no media playlist lists",
			delayUpload(scheduleBroadcast(t, cutPeriod("p", 0, 192), testTrack{name: "v"}), "v/2.seg", 30*time.Second)},
		"listed, and too late for the aligner": {strings.Replace(joinNames(longPeriod), " p2 ", " - ", 1), "at most 32 segments late", stallBeyondExpiredSlots(t, longPeriod, 1)},
	} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			source.pushUploads(testCase.uploads)
			time.Sleep(pendingTimeout)
			source.checkLabels(testCase.expectedLabels, "v")
			expected := testCase.uploads[slices.IndexFunc(testCase.uploads, func(next timedUpload) bool { return next.path == "v/2.seg" })].body
			status := source.getStatus()
			_, keptPath, _ := strings.Cut(status.LastError, "kept as ")
			if body, err := os.ReadFile(keptPath); !bytes.Equal(body, expected) || status.UnplacedCount != 1 || !strings.Contains(status.LastError, testCase.expectedError) {
				t.Errorf("the status is %+v, and its file has %d bytes with the error %v; expected v/2.seg and %q", status, len(body), err, testCase.expectedError)
			}
		})
	}
}

// The origin takes any entry for a running encoder's, so one without video would cancel another encoder's end or delay its takeover.
func TestAudioWithoutVideoIsNamedAndBeginsNoEntry(t *testing.T) {
	const videoCount, audioCount = 3, 40
	runScheduled(t, "80 s", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, audioCount*segmentTicks)
		source.pushUploads(dropUploads(scheduleBroadcast(t, segments, testTrack{name: "v"}, testTrack{name: "a"}), "v/", (videoCount+1)*roundDuration))
		time.Sleep(2 * audioQueueTimeout)
		source.checkLabels(joinNames(segments[:videoCount]), "v", "a")
		if omissions := source.getStatus().Omissions; !slices.Contains(omissions, lostAudioOmission) {
			t.Errorf("got the omissions %q, expected %q", omissions, lostAudioOmission)
		}
	})
}

func TestOldestUnplacedFilesYieldToTheLimits(t *testing.T) {
	for name, testCase := range map[string]struct{ fileCount, fileLength, expectedCount int }{
		"count": {maxUnplacedCount, 1, maxUnplacedCount}, "length": {4, maxUnplacedLength / 4, 4},
	} {
		store := unplacedStore{directory: t.TempDir()}
		for index := range testCase.fileCount {
			path := fmt.Sprintf("%s/1%04d", store.directory, index)
			testutil.RequireSuccess(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, int64(testCase.fileLength))))
		}
		path := testutil.RequireValue(store.keepFile("final", upload{path: "../" + strings.Repeat("é", maxPathLength/2), body: []byte{1}, arrivalTime: time.Now()}))
		entries := testutil.RequireValue(os.ReadDir(store.directory))
		if len(entries) != testCase.expectedCount || entries[0].Name() != "10001" || filepath.Join(store.directory, entries[len(entries)-1].Name()) != path {
			t.Errorf("%s: got %d files from %s on, expected %d from 10001 to %s", name, len(entries), entries[0].Name(), testCase.expectedCount, path)
		}
	}
}
