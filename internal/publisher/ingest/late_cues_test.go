package ingest

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// scheduleLateCues returns a broadcast whose subtitle files arrive textDelay after their video.
func scheduleLateCues(t *testing.T, segments []testSegment, video testTrack, textDelay time.Duration) []timedUpload {
	return scheduleBroadcast(t, segments, video, testTrack{name: "s", directory: video.directory, delay: video.delay + textDelay})
}

func TestLateCuesOfAFailedEncoderFollowItsLastVideo(t *testing.T) {
	const restartDelay = 5 * roundDuration
	for _, isEncrypted := range []bool{false, true} {
		video := testTrack{name: "v", isEncrypted: isEncrypted}
		restarted, backup := video, video
		restarted.delay, backup.delay, backup.directory = restartDelay, 13*tick, "backup/"
		for name, c := range map[string]struct {
			successor []timedUpload
			expected  string
		}{
			"end":     {[]timedUpload{{restartDelay, "v/index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n")}}, ""},
			"restart": {scheduleLateCues(t, cutPeriod("q", 0, 32), restarted, -tick), " |q0 q1"},
			"backup":  {scheduleLateCues(t, cutPeriod("q", 0, 96), backup, -tick), " |q3 q4 q5"},
		} {
			runScheduled(t, fmt.Sprint(name, " encrypted=", isEncrypted), func(t *testing.T, source *encoder) {
				source.pushUploads(scheduleLateCues(t, cutPeriod("p", 0, 64), video, time.Second), c.successor)
				time.Sleep(pendingTimeout)
				source.checkLabels("|- p0 p1 p2 p3"+c.expected, "s")
			})
		}
	}
}

func TestCuesWithoutVideoAreNotShownAfterARestart(t *testing.T) {
	runScheduled(t, "restart", func(t *testing.T, source *encoder) {
		first := slices.DeleteFunc(scheduleLateCues(t, cutPeriod("p", 0, 64), testTrack{name: "v"}, -tick), func(next timedUpload) bool { return next.offset == 4*roundDuration })
		source.pushUploads(first, scheduleLateCues(t, cutPeriod("q", 0, 80), testTrack{name: "v", delay: 5 * roundDuration}, -tick))
		source.checkLabels("|p0 p1 p2 |q0 q1 q2 q3 q4", "s")
		time.Sleep(pendingTimeout)
		if omissions := source.getStatus().Omissions; len(omissions) != 1 {
			t.Errorf("Omissions is %q, expected one for the cue p3", omissions)
		}
	})
}

func TestCueThatBeginsAtTheEndOfTheVideoNeedsNoRemainder(t *testing.T) {
	runScheduled(t, "end", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "v", isEnded: true}, testTrack{name: "s", isEnded: true})
		last := &uploads[len(uploads)-2]
		last.body = fmt.Appendf(last.body, "\n00:%06.3f --> 00:03.000\nafter the video\n", roundDuration.Seconds())
		source.pushUploads(uploads)
		time.Sleep(pendingTimeout)
		source.checkLabels("|p0 p1", "v")
	})
}
