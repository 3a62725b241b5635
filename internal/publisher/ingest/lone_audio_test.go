package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAudioThatOutlastsItsVideoIsSaved(t *testing.T) {
	for _, c := range []struct {
		segmentCount int
		isEnded      bool
	}{{6, true}, {40, true}, {40, false}} {
		runScheduled(t, c, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, c.segmentCount*segmentTicks)
			source.pushUploads(dropUploads(scheduleBroadcast(t, segments, testTrack{name: "v"}, testTrack{name: "a"}), "v/", 4*roundDuration))
			if c.isEnded {
				source.putFile("v/index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n"))
				// The origin must have the audio long before the end.
				time.Sleep(time.Second)
				source.checkLabels(joinNames(segments), "a")
			}
			time.Sleep(2 * audioQueueTimeout)
			source.checkLabels(joinNames(segments), "a")
			if status := source.getStatus(); len(status.Omissions) > 0 || status.ErrorCount > 0 || (source.sink.countEnds() == 1) != c.isEnded {
				t.Errorf("got the omissions %q, the error %q and %d ends", status.Omissions, status.LastError, source.sink.countEnds())
			}
		})
	}
}

func TestAudioOfALongVideoOutageIsSaved(t *testing.T) {
	const firstMissing, missingCount = 3, 30
	for _, isEncrypted := range []bool{false, true} {
		for _, isVideoLost := range []bool{false, true} {
			runScheduled(t, fmt.Sprint("encrypted ", isEncrypted, " lost ", isVideoLost), func(t *testing.T, source *encoder) {
				segments := cutPeriod("p", 0, 40*segmentTicks)
				uploads := scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: isEncrypted}, testTrack{name: "a", isEncrypted: isEncrypted})
				isVideo := func(next timedUpload) bool { return strings.HasPrefix(next.path, "v/") }
				index := slices.IndexFunc(uploads, func(next timedUpload) bool { return next.path == fmt.Sprintf("v/%d.seg", firstMissing) })
				expectedVideo := segments
				if start := uploads[index].offset; isVideoLost {
					uploads = slices.DeleteFunc(uploads, func(next timedUpload) bool {
						return isVideo(next) && next.offset >= start && next.offset < start+missingCount*roundDuration
					})
					expectedVideo = slices.Concat(segments[:firstMissing], segments[firstMissing+missingCount:])
				} else {
					stallUploads(uploads, index, missingCount*roundDuration, isVideo)
				}
				source.pushUploads(uploads)
				source.checkLabelOrder(segments, "a")
				if source.checkLabelOrder(expectedVideo, "v"); strings.Count(source.formatLabels("v"), "|") != 1 {
					t.Errorf("the video is %q, expected no discontinuity", source.formatLabels("v"))
				}
			})
		}
	}
}
