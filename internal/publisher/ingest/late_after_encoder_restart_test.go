package ingest

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// scheduleEncoderRestart returns the renditions low and high with p0 to p7 from one encoder process, and x0 to x7 from the next.
// The files of the first process are numbered from 100, and those of the second from 0.
func scheduleEncoderRestart(t *testing.T, isEncrypted bool) []timedUpload {
	scheduleProcess := func(prefix string, firstSequence int, delay time.Duration) []timedUpload {
		low := testTrack{name: "low", firstSequence: firstSequence, delay: delay, isEncrypted: isEncrypted}
		high := low
		high.name = "high"
		return scheduleBroadcast(t, cutPeriod(prefix, 0, 8*segmentTicks), low, high)
	}
	return append(scheduleProcess("p", 100, 0), scheduleProcess("x", 0, 8*roundDuration+tick)...)
}

// delayLowRendition postpones the uploads of low by 3.7 s from p6 on, unless isControl.
func delayLowRendition(uploads []timedUpload, isControl bool) []timedUpload {
	for index, next := range uploads {
		if !isControl && strings.HasPrefix(next.path, "low/") && next.offset >= 7*roundDuration {
			uploads[index].offset += 29 * tick
		}
	}
	return uploads
}

func TestLateRenditionNearEncoderRestart(t *testing.T) {
	t.Parallel()
	// Between these offsets, the second process sends its first playlists and goes on air.
	const beforeRestart, afterTakeover = 9*roundDuration - tick, 9*roundDuration + 12*tick
	addCrash := func(uploads []timedUpload) []timedUpload {
		return addDowntime(uploads, "crash", 4*roundDuration+8*tick, 6*roundDuration+8*tick)
	}
	for name, testCase := range map[string]struct {
		expectedLabels string
		isEncrypted    bool
		addFaults      func(uploads []timedUpload, isControl bool) []timedUpload
	}{
		// x3 overtakes x1 and x2. The control has no downtime.
		"first upload overtakes two segments": {"x1 x2 x3 x4 x5 x6 x7", false, func(uploads []timedUpload, isControl bool) []timedUpload {
			uploads = delayUpload(delayUpload(uploads, "high/1.seg", 40*tick), "high/2.seg", 25*tick)
			if isControl {
				return uploads
			}
			return addDowntime(uploads, "restart", 4*roundDuration+8*tick, afterTakeover)
		}},
		// x0 overtakes p6 and p7. In the control, they are late but arrive before x0.
		"restart overtakes two segments": {"p6 p7 |x0 x1 x2 x3 x4 x5 x6 x7", false, func(uploads []timedUpload, isControl bool) []timedUpload {
			arrivalOffset := map[bool]time.Duration{true: beforeRestart, false: afterTakeover}[isControl]
			return delayUpload(delayUpload(uploads, "high/106.seg", arrivalOffset-7*roundDuration), "high/107.seg", arrivalOffset-8*roundDuration)
		}},
		// p6 and p7 are the publisher's first files of high. The control has no downtime.
		"old segments arrive after the restart": {"|x0 x1 x2 x3 x4 x5 x6 x7", false, func(uploads []timedUpload, isControl bool) []timedUpload {
			for index, next := range uploads {
				if strings.HasPrefix(next.path, "high/") && next.offset >= 7*roundDuration {
					uploads[index].offset = max(next.offset, afterTakeover)
				}
			}
			if isControl {
				return uploads
			}
			return addCrash(uploads)
		}},
		// p7 of low arrives after x0 of high. The control has no delay.
		"rendition lags across the restart": {"p7 |x0 x1", false, delayLowRendition},
		// A segment of the second process must not fill a gap of the downtime. The control has no delay.
		"encrypted restart after a gap": {"p3 |- - p6 p7", true, func(uploads []timedUpload, isControl bool) []timedUpload {
			return addCrash(delayLowRendition(uploads, isControl))
		}},
	} {
		for _, isControl := range []bool{true, false} {
			runScheduled(t, fmt.Sprint(name, ", control ", isControl), func(t *testing.T, source *encoder) {
				source.pushUploads(testCase.addFaults(scheduleEncoderRestart(t, testCase.isEncrypted), isControl))
				if labels := source.formatLabels("high"); !strings.Contains(labels, testCase.expectedLabels) {
					t.Errorf("track high is %q, expected it to contain %q; track low is %q", labels, testCase.expectedLabels, source.formatLabels("low"))
				}
			})
		}
	}
}
