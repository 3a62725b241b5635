package ingest

import (
	"fmt"
	"testing"
	"time"
)

func TestFileThatIsTooLateBeginsNoEntry(t *testing.T) {
	for delay := 10300 * time.Millisecond; delay < 13*time.Second; delay += 500 * time.Millisecond {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			// The slot of p2 expires between two uploads.
			segments := append(cutPeriod("p", 0, 60), cutPeriod("q", 60, 112)...)
			source.pushUploads(delayUpload(scheduleBroadcast(t, segments, testTrack{name: "low"}, testTrack{name: "high"}), "high/2.seg", delay))
			source.checkLabels(joinNames(segments), "low")
			source.checkLabels("|p0 p1 - p3 q0 q1 q2 q3 q4 q5 q6", "high")
		})
	}
}

func TestSegmentsThatAreListedInAdvanceAreCarried(t *testing.T) {
	runScheduled(t, "one playlist", func(t *testing.T, source *encoder) {
		segments, uploads := cutPeriod("p", 0, 160), []timedUpload{{0, "index.m3u8", []byte("#EXTM3U\n")}}
		for index, segment := range segments {
			uploads[0].body = fmt.Appendf(uploads[0].body, "#EXTINF:2.048,\n%s\n", segment.name)
			uploads = append(uploads, timedUpload{time.Duration(index) * roundDuration, segment.name, testTrack{name: "v"}.encodeSegment(t, segment)})
		}
		source.pushUploads(uploads)
		source.checkLabels(joinNames(segments), "v")
	})
}
