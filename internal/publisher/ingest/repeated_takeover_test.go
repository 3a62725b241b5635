package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// listNames returns the names of a track's files, in the order of the timeline.
func (e *encoder) listNames(track string) []string {
	return strings.FieldsFunc(e.formatLabels(track), func(character rune) bool { return strings.ContainsRune(" |+-", character) })
}

// A restarted encoder that reads the same input repeats the names, numbers and bytes of its subtitle files.
func TestCuesSurviveRepeatedTakeovers(t *testing.T) {
	t.Parallel()
	for _, textDelay := range []time.Duration{-tick, 0, tick} {
		for _, isEnded := range []bool{false, true} {
			runScheduled(t, fmt.Sprint(textDelay, " ", isEnded), func(t *testing.T, source *encoder) {
				scheduleProcess := func(prefix, directory string, delay time.Duration, segmentCount int) []timedUpload {
					video := testTrack{name: "v", directory: directory, delay: delay, isEnded: isEnded}
					text := testTrack{name: "s", directory: directory, delay: delay + textDelay, isEnded: isEnded}
					return scheduleBroadcast(t, cutPeriod(prefix, 0, segmentCount*segmentTicks), video, text)
				}
				source.pushUploads(scheduleProcess("p", "", 0, 8), scheduleProcess("q", "backup/", 3*tick, 22),
					scheduleProcess("p", "", 17*roundDuration+6*tick, 15), scheduleProcess("q", "backup/", 27*roundDuration+9*tick, 15))
				if cues, videos := source.listNames("s"), source.listNames("v"); !slices.Equal(cues, videos) || len(videos) < 42 {
					t.Errorf("the cues are\n%q, expected those of the video\n%q, and at least 42", cues, videos)
				}
			})
		}
	}
}
