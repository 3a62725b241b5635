package ingest

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestLastAudioFileBeforeASpliceIsCarried(t *testing.T) {
	for _, isEncrypted := range []bool{false, true} {
		for _, lastTicks := range []int{2, 8, 13} {
			runScheduled(t, fmt.Sprint(isEncrypted, lastTicks), func(t *testing.T, source *encoder) {
				segments := splicePeriods(cutPeriod("p", 8000, 32+lastTicks), cutPeriod("x", 0, 16+lastTicks), cutPeriod("q", 8100, 16+lastTicks))
				source.pushUploads(scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: isEncrypted}, testTrack{name: "a", isEncrypted: isEncrypted, delay: 500 * time.Millisecond}))
				source.checkLabels(joinNames(segments), "v", "a")
			})
		}
		runScheduled(t, fmt.Sprint(isEncrypted, " with other cuts than the video"), func(t *testing.T, source *encoder) {
			video, audio := testTrack{name: "v", isEncrypted: isEncrypted}, testTrack{name: "a", isEncrypted: isEncrypted, delay: 50 * time.Millisecond}
			source.putFile("master.m3u8", formatMultivariant(video, audio))
			cutAudio := func(prefix string, start int) []testSegment {
				return []testSegment{{prefix + "0", start, 19, ""}, {prefix + "1", start + 19, 16, ""}, {prefix + "2", start + 35, 13, ""}}
			}
			source.pushUploads(video.scheduleUploads(t, splicePeriods(cutPeriod("p", 8000, 48), cutPeriod("x", 0, 48))),
				audio.scheduleUploads(t, splicePeriods(cutAudio("p", 8000), cutAudio("x", 0))))
			source.checkLabels("|p0 - p1+p2 |x0 - x1+x2", "a")
		})
	}
}

func TestClearTracksFollowEncryptedVideo(t *testing.T) {
	for _, startTick := range []int{0, 80, 2400} {
		for _, delay := range []time.Duration{0, 2 * tick} {
			runScheduled(t, fmt.Sprint(startTick, delay), func(t *testing.T, source *encoder) {
				segments := splicePeriods(cutPeriod("p", startTick, 160), cutPeriod("x", 0, 32))
				source.pushUploads(scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: true, delay: tick}, testTrack{name: "a", delay: delay}, testTrack{name: "s", delay: delay}),
					[]timedUpload{{offset: 8*roundDuration + time.Second, path: "restart"}})
				source.checkLabels("|p0 p1 p2 p3 p4 p5 p6 p7 |p8 p9 |x0 x1", "v", "a", "s")
			})
		}
	}
}

func TestRestartWithContinuedNumbersIsADiscontinuityInEveryTrack(t *testing.T) {
	for _, isEncrypted := range []bool{false, true} {
		for _, tags := range []string{"", discontinuityTag} {
			for _, audioDelay := range []time.Duration{-tick, tick} {
				runScheduled(t, fmt.Sprint(isEncrypted, len(tags), audioDelay), func(t *testing.T, source *encoder) {
					video, audio := testTrack{name: "v", isEncrypted: isEncrypted, isEnded: true}, testTrack{name: "a", isEncrypted: isEncrypted, isEnded: true, delay: -tick}
					source.putFile("master.m3u8", formatMultivariant(video, audio))
					// The audio ends with a file of one frame.
					first := slices.Concat(audio.scheduleUploads(t, cutPeriod("p", 0, 49)), video.scheduleUploads(t, cutPeriod("p", 0, 48)))
					second := cutPeriod("q", 0, 64)
					second[0].tags, video.firstSequence, audio.firstSequence, video.delay, audio.delay = tags, 3, 3, 3*roundDuration, 3*roundDuration+audioDelay
					source.pushUploads(first, video.scheduleUploads(t, second), audio.scheduleUploads(t, second))
					source.checkLabels("|p0 p1 p2 |q0 q1 q2 q3", "v")
					source.checkLabels("|p0 p1 p2+p3 |q0 q1 q2 q3", "a")
				})
			}
		}
	}
}

func TestEarlyRestartFillsNoGapOfThePreviousProcess(t *testing.T) {
	for _, delay := range []time.Duration{-tick, tick} {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			first := scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "low"}, testTrack{name: "high"})
			source.pushUploads(slices.DeleteFunc(first, func(next timedUpload) bool { return next.path == "high/0.seg" }),
				scheduleBroadcast(t, cutPeriod("q", 0, 48), testTrack{name: "low", delay: 2 * roundDuration}, testTrack{name: "high", delay: 2*roundDuration + delay}))
			source.checkLabels("|p0 p1 |q0 q1 q2", "low")
			source.checkLabels("|- p1 |q0 q1 q2", "high")
		})
	}
}

func TestPublisherThatStartsAtASpliceKeepsTheAudio(t *testing.T) {
	for _, startTick := range []int{0, 9000} {
		runScheduled(t, startTick, func(t *testing.T, source *encoder) {
			segments := splicePeriods(cutPeriod("p", 8000, 32), cutPeriod("x", startTick, 48))
			source.putFile("master.m3u8", formatMultivariant(testTrack{name: "v"}, testTrack{name: "a"}))
			source.pushUploads(testTrack{name: "v"}.scheduleUploads(t, segments)[4:], testTrack{name: "a", delay: tick}.scheduleUploads(t, segments)[2:])
			source.checkLabels("|x0 x1 x2", "v", "a")
		})
	}
}

func TestAudioThatReachesASpliceBeforeTheFirstVideoIsCarried(t *testing.T) {
	for _, startTick := range []int{0, 9000} {
		runScheduled(t, startTick, func(t *testing.T, source *encoder) {
			segments := splicePeriods(cutPeriod("p", 8000, 32), cutPeriod("x", startTick, 48))
			source.putFile("master.m3u8", formatMultivariant(testTrack{name: "v"}, testTrack{name: "a"}))
			source.pushUploads(testTrack{name: "v", delay: tick}.scheduleUploads(t, segments)[4:], testTrack{name: "a"}.scheduleUploads(t, segments)[2:])
			source.checkLabels("|x0 x1 x2", "v", "a")
		})
	}
}
