package ingest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestKnownIssues(t *testing.T) {
	runScheduled(t, "restart of one AES-128 track", func(t *testing.T, source *encoder) {
		uploads, restartedUploads, expectedNames := scheduleTrackRestart(t, testTrack{name: "high", isEncrypted: true}, 1)
		source.pushUploads(uploads, restartedUploads)
		testutil.ExpectFailure(t, "restarted-encrypted-track-stays-standby", `has \[p0 p1 p2( p8)?\]`, func() error {
			if names := source.listNames("high"); !slices.Equal(names, expectedNames) {
				return fmt.Errorf("track high has %v, expected %v", names, expectedNames)
			}
			return nil
		})
	})
	runScheduled(t, "indistinguishable encoders with two encodings", func(t *testing.T, source *encoder) {
		source.pushFromSenders(func(int) uint32 { return 1 },
			scheduleFFmpeg(t, "p", 5, testTrack{width: 160}), scheduleFFmpeg(t, "q", 8, testTrack{width: 320, delay: 45 * time.Millisecond}))
		source.checkLabels("|p0 p1 p2 p3 p4 q5 q6 q7", "low")
		testutil.ExpectFailure(t, "refused-encoder-gets-other-init-section", "the width 160,", func() error {
			if entries := source.sink.listSubmissions(); entries[len(entries)-1].Renditions[0].Width != 320 {
				return fmt.Errorf("the last entry has the width %d, expected 320", entries[len(entries)-1].Renditions[0].Width)
			}
			return nil
		})
	})
	runScheduled(t, "primary without audio", func(t *testing.T, source *encoder) {
		source.pushUploads(dropUploads(scheduleFFmpeg(t, "p", 16, testTrack{}), "a/", 4*roundDuration), scheduleFFmpeg(t, "q", 16, testTrack{directory: "@backup/", delay: tick}))
		testutil.ExpectFailure(t, "primary-without-audio-stays-active", `\[p0 p1 p2( q15)?\]`, func() error {
			if names := source.listNames("a"); !slices.Contains(names, "q12") {
				return fmt.Errorf("track a has %v, expected the standby's q12", names)
			}
			return nil
		})
	})
	runScheduled(t, "CMAF track under another name", func(t *testing.T, source *encoder) {
		body := encodeInitSection(t, 160)
		for _, segment := range cutPeriod("p", 0, 4*segmentTicks) {
			body = append(body, testTrack{name: "v", width: 160}.encodeSegment(t, segment)...)
		}
		testutil.ExpectFailure(t, "cmaf-ingest-fails-late", "no media playlist lists the segment", func() error {
			if isAccepted := source.channel.addUpload(upload{path: "video.cmfv", body: body, arrivalTime: time.Now()}) == nil; isAccepted {
				time.Sleep(pendingTimeout + tick)
				return fmt.Errorf("the upload is accepted, and the error after %v is %q", pendingTimeout, source.getStatus().LastError)
			}
			return nil
		})
	})
}
