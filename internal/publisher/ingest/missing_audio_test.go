package ingest

import (
	"slices"
	"testing"
	"time"
)

// sumAudioDurations returns the listed duration of the first track's files and gaps before the second discontinuity, and that of the video.
func (e *encoder) sumAudioDurations() (audioDuration, videoDuration time.Duration) {
	for index, entry := range e.sink.listSubmissions() {
		if index > 0 && entry.Discontinuity {
			break
		}
		videoDuration += entry.Duration
		for _, file := range entry.Tracks[0].ListFiles(entry.Duration) {
			audioDuration += file.Duration
		}
	}
	return audioDuration, videoDuration
}

func TestAudioThatAKilledEncoderHasNotUploadedIsAGap(t *testing.T) {
	const restartDelay = 5 * roundDuration
	for name, successor := range map[string][]timedUpload{
		"end":     {{restartDelay, "v/index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n")}},
		"restart": scheduleBroadcast(t, cutPeriod("q", 0, 32), testTrack{name: "v", delay: restartDelay}, testTrack{name: "a", delay: restartDelay}),
	} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			first := scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v"}, testTrack{name: "a", delay: time.Millisecond})
			source.pushUploads(slices.DeleteFunc(first, func(next timedUpload) bool { return next.offset > 4*roundDuration }), successor)
			time.Sleep(pendingTimeout)
			if audioDuration, videoDuration := source.sumAudioDurations(); audioDuration != videoDuration {
				t.Errorf("the audio lists %v, expected the video's %v: %s", audioDuration, videoDuration, source.formatLabels("a"))
			}
		})
	}
}
