package ingest

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkWidths requires that each entry has the initialization section of the encoder whose prefix its label has.
func (e *encoder) checkWidths(widths map[byte]int) {
	for index, entry := range e.sink.listSubmissions() {
		if label := labelPattern.FindSubmatch(entry.Segments[0]); label != nil && !bytes.HasPrefix(entry.Segments[0], encodeInitSection(e.t, widths[label[2][0]])) {
			e.t.Errorf("entry %d with %s has the initialization section of width %d", index, label[2], entry.Renditions[0].Width)
		}
	}
}

func TestRestartedPackagerThatContinuesTimestampsKeepsItsInitSection(t *testing.T) {
	for _, firstSequence := range []int{0, 3} {
		runScheduled(t, firstSequence, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", width: 160}),
				testTrack{name: "v", width: 320, delay: 3 * roundDuration, firstSequence: firstSequence}.scheduleUploads(t, cutPeriod("q", 48, 48)))
			source.checkLabels("|p0 p1 p2 |q0 q1 q2", "v")
			source.checkWidths(map[byte]int{'p': 160, 'q': 320})
		})
	}
}

func TestEncodersWithTheSameNamesKeepTheirInitSectionsAfterAPublisherRestart(t *testing.T) {
	for _, fault := range []string{"restart", "crash"} {
		runScheduled(t, fault, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 160), testTrack{name: "v", width: 160}),
				testTrack{name: "v", width: 320, delay: 7 * time.Second}.scheduleUploads(t, cutPeriod("q", 0, 144)),
				[]timedUpload{{offset: 8*roundDuration - tick, path: fault}})
			source.checkLabels("|p0 p1 p2 p3 p4 p5 p6 |p7 p8 p9 |q6 q7 q8", "v")
			source.checkWidths(map[byte]int{'p': 160, 'q': 320})
		})
	}
}

func TestInitSectionOutlastsThoseOfAdvertisements(t *testing.T) {
	runScheduled(t, "breaks", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 48)
		uploads := scheduleBroadcast(t, segments, testTrack{name: "v", width: 160})
		for index := range 100 {
			uploads = append(uploads, timedUpload{roundDuration + tick, fmt.Sprintf("ad%d.mp4", index), encodeInitSection(t, 128)})
		}
		source.pushUploads(uploads)
		source.checkLabels(joinNames(segments), "v")
	})
}

func TestCrashDuringAFirstSegmentReportsTheMissedInitSection(t *testing.T) {
	for name, c := range map[string]struct {
		resendsInit        bool
		expectedLabels     string
		expectedErrorCount int
	}{"single upload": {false, "|p0 p1 p2 p3", 1}, "resent section": {true, "|p0 p1 p2 p3 |q0", 0}} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			source.pushUploads(testTrack{name: "v", width: 160}.scheduleUploads(t, cutPeriod("p", 0, 64)))
			uploads := testTrack{name: "v", width: 320}.scheduleUploads(t, cutPeriod("q", 0, 16))
			if uploads[0].offset += tick; !c.resendsInit {
				uploads = uploads[1:]
			}
			source.pushUploads(uploads, []timedUpload{{offset: 10 * tick, path: "crash"}})
			source.checkLabels(c.expectedLabels, "v")
			if status := source.getStatus(); status.ErrorCount != c.expectedErrorCount || !c.resendsInit && !strings.Contains(status.LastError, "restart the encoder") {
				t.Errorf("ErrorCount is %d and LastError %q, expected %d errors about the initialization section", status.ErrorCount, status.LastError, c.expectedErrorCount)
			}
		})
	}
}

// ffmpeg opens the only upload of its initialization section at its start, and completes it with the first segment.
func TestCrashDuringTheOnlyUploadOfAnInitSection(t *testing.T) {
	runScheduled(t, "without -hls_fmp4_init_resend", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 4*segmentTicks)
		uploads := dropUploads(scheduleBroadcast(t, segments, testTrack{name: "v", width: 160}), "v/init.mp4", 0)
		source.pushUploads(uploads, []timedUpload{{offset: tick, path: "crash"}})
		time.Sleep(pendingTimeout)
		testutil.ExpectFailure(t, "lost-init-section-stops-fmp4", `^4 segments are unplaced: .*initialization section is missing`, func() error {
			if source.formatLabels("v") == joinNames(segments) {
				return nil
			}
			return fmt.Errorf("%d segments are unplaced: %s", source.getStatus().UnplacedCount, source.getStatus().LastError)
		})
	})
}
