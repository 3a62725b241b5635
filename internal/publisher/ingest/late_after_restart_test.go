package ingest

import (
	"fmt"
	"testing"
	"time"
)

func TestOvertakenFilesAreSavedAfterARestart(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		hasSplice    bool
		skippedCount int
		expected     string
	}{
		"short downtime":           {false, 0, "|p0 p1 p2 p3 |p4 p5 p6 p7 p8 p9"},
		"long downtime":            {false, 5, "|p0 p1 p2 p3 |- - - - - p9 p10 p11 p12 p13 p14"},
		"splice":                   {true, 0, "|p0 p1 p2 p3 |p4 p5 |x0 x1 x2 x3"},
		"long downtime and splice": {true, 5, "|p0 p1 p2 p3 |- - - - - p9 p10 |x0 x1 x2 x3"},
	} {
		for _, track := range []string{"high", "a"} {
			t.Run(name+", "+track, func(t *testing.T) {
				runRestarts(t, func(t *testing.T, source *encoder, fault string, isEncrypted bool) {
					first := 4 + testCase.skippedCount
					segments := cutPeriod("p", 0, (first+6)*segmentTicks)
					if testCase.hasSplice {
						segments = splicePeriods(segments[:first+2], cutPeriod("x", 0, 4*segmentTicks))
					}
					var tracks []testTrack
					for _, trackName := range []string{"low", "high", "a"} {
						tracks = append(tracks, testTrack{name: trackName, isEncrypted: isEncrypted})
					}
					uploads := scheduleBroadcast(t, segments, tracks...)
					for index, delay := range []time.Duration{60 * tick, 45 * tick, 30 * tick, 2 * tick} {
						uploads = delayUpload(uploads, fmt.Sprintf("%s/%d.seg", track, first+index), delay)
					}
					source.pushUploads(addDowntime(uploads, fault, 4*roundDuration+8*tick, time.Duration(first)*roundDuration+9*tick))
					if track == "a" && isEncrypted && testCase.skippedCount == 0 {
						// Entries defer encrypted audio until its first file, so later ones carry it.
						source.checkAudioFiles(segments)
					} else {
						source.checkLabels(testCase.expected, "low", "high", "a")
					}
				})
			})
		}
	}
}
