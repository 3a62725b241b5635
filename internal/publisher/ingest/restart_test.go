package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// addDowntime stops the publisher with fault at start, and removes the uploads until end.
func addDowntime(uploads []timedUpload, fault string, start, end time.Duration) []timedUpload {
	return append(slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset > start && next.offset < end }), timedUpload{offset: start, path: fault})
}

// runRestarts runs test for a clean restart and a crash, with clear and encrypted media.
func runRestarts(t *testing.T, test func(t *testing.T, source *encoder, fault string, isEncrypted bool)) {
	for _, fault := range []string{"restart", "crash"} {
		for _, isEncrypted := range []bool{false, true} {
			runScheduled(t, fmt.Sprint(fault, ", encrypted ", isEncrypted), func(t *testing.T, source *encoder) { test(t, source, fault, isEncrypted) })
		}
	}
}

func TestSegmentsSkippedDuringDowntimeBecomeGaps(t *testing.T) {
	for _, skippedCount := range []int{1, 2, 9} {
		runRestarts(t, func(t *testing.T, source *encoder, fault string, isEncrypted bool) {
			segments := cutPeriod("p", 0, (3+skippedCount)*segmentTicks)
			segments[1+skippedCount].tags = "#EXT-X-CUE-IN\n"
			uploads := scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: isEncrypted}, testTrack{name: "a", isEncrypted: isEncrypted})
			source.pushUploads(addDowntime(uploads, fault, 2*roundDuration+tick, time.Duration(3+skippedCount)*roundDuration))
			if source.checkLabels(fmt.Sprint("|p0 p1 |", strings.Repeat("- ", skippedCount), "p", 2+skippedCount), "v", "a"); t.Failed() {
				return
			}
			if !source.sink.listSubmissions()[2].ResumesSource {
				t.Error("the first gap does not resume its source")
			}
			if gap := source.sink.listSubmissions()[1+skippedCount]; gap.Tags != "#EXT-X-CUE-IN\n" || gap.Duration != roundDuration || gap.HoldDuration < roundDuration-tick {
				t.Errorf("the last gap has the tags %q, the duration %v and the age %v, expected those of its segment", gap.Tags, gap.Duration, gap.HoldDuration)
			}
		})
	}
}

func TestEncoderThatRestartsDuringDowntimeGetsNoGaps(t *testing.T) {
	runRestarts(t, func(t *testing.T, source *encoder, fault string, isEncrypted bool) {
		// The second process repeats the bytes of the first.
		later := testTrack{name: "v", delay: 5 * roundDuration, isEncrypted: isEncrypted}.scheduleUploads(t, cutPeriod("p", 0, 64))
		source.pushUploads(addDowntime(append(scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v", isEncrypted: isEncrypted}), later...), fault, 5*roundDuration, 7*roundDuration))
		if source.checkLabels("|p0 p1 p2 p3 |p1 p2 p3", "v"); !t.Failed() && source.sink.listSubmissions()[4].ResumesSource {
			t.Error("the restarted encoder resumes the source")
		}
	})
}

func TestLateAndRepeatedFilesKeepTheirEntriesThroughARestart(t *testing.T) {
	runRestarts(t, func(t *testing.T, source *encoder, fault string, isEncrypted bool) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 112),
			testTrack{name: "low", isEncrypted: isEncrypted}, testTrack{name: "high", delay: 10 * tick, isEncrypted: isEncrypted}, testTrack{name: "a", isEncrypted: isEncrypted})
		retry := uploads[7]
		retry.offset = 74 * tick
		source.pushUploads(delayUpload(delayUpload(uploads, "low/2.seg", 40*tick), "a/2.seg", 40*tick), []timedUpload{{offset: 73 * tick, path: fault}, retry})
		source.checkLabels("|p0 p1 p2 p3 |p4 p5 p6", "low", "high")
		source.checkAudioFiles(cutPeriod("p", 0, 112))
	})
}

func TestLaggingEncryptedRenditionKeepsItsEntriesThroughARestart(t *testing.T) {
	runRestarts(t, func(t *testing.T, source *encoder, fault string, isEncrypted bool) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 192), testTrack{name: "low", isEncrypted: isEncrypted}, testTrack{name: "high", delay: roundDuration, isEncrypted: isEncrypted})
		source.pushUploads(uploads, []timedUpload{{offset: 8*roundDuration + 8*tick, path: fault}})
		source.checkLabels("|p0 p1 p2 p3 p4 p5 p6 p7 |p8 p9 p10 p11", "low", "high")
	})
}

func TestAudioSurvivesARestartNearASplice(t *testing.T) {
	runScheduled(t, "restored fragment", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, splicePeriods(cutPeriod("p", 8000, 34), cutPeriod("x", 0, 16)), testTrack{name: "a"}, testTrack{name: "v", delay: tick}),
			[]timedUpload{{offset: 34 * tick, path: "crash"}})
		source.checkLabels("|p0 p1 |p2 |x0", "v", "a")
	})
	for name, startTicks := range map[string][2]int{"backward": {8000, 0}, "forward": {0, 8000}, "equal timestamps": {0, 0}} {
		runScheduled(t, "missed audio, "+name, func(t *testing.T, source *encoder) {
			segments := splicePeriods(cutPeriod("o", 4000, 32), cutPeriod("p", startTicks[0], 32), cutPeriod("x", startTicks[1], 48))
			source.pushUploads(addDowntime(scheduleBroadcast(t, segments, testTrack{name: "a"}, testTrack{name: "v", delay: 8 * tick}), "restart", 62*tick, 66*tick))
			source.checkLabels("|o0 o1 |p0 |- |x0 x1 x2", "a")
		})
		runScheduled(t, "new spool, "+name, func(t *testing.T, source *encoder) {
			segments := splicePeriods(cutPeriod("p", startTicks[0], 64), cutPeriod("x", startTicks[1], 48))
			source.pushUploads(addDowntime(scheduleBroadcast(t, segments, testTrack{name: "a"}, testTrack{name: "v", delay: 18 * tick}), "restart", tick, 78*tick))
			source.checkLabels("|- |x0 x1 x2", "a")
		})
	}
}

func TestWaitingSegmentIsSavedIfItsEncoderCrashes(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasPublisherCrash, hasNextEncoder bool
		expected                          string
	}{
		"alone": {false, false, "|p0 p1"}, "with the publisher": {true, false, "|p0 |p1"},
		"and restarts": {false, true, "|p0 p1 |q0 q1"}, "and both restart": {true, true, "|p0 |p1 |q0 q1"},
	} {
		for _, width := range []int{0, 160} {
			runScheduled(t, fmt.Sprint(name, ", width ", width), func(t *testing.T, source *encoder) {
				uploads := scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "v", width: width})
				if uploads = uploads[:len(uploads)-1]; testCase.hasPublisherCrash {
					uploads = append(uploads, timedUpload{offset: 2 * roundDuration, path: "crash"})
				}
				if testCase.hasNextEncoder {
					uploads = append(uploads, testTrack{name: "v", width: 2 * width, delay: 3 * roundDuration}.scheduleUploads(t, cutPeriod("q", 0, 32))...)
				}
				source.pushUploads(uploads)
				time.Sleep(maxLateness)
				if source.checkLabels(testCase.expected, "v"); !t.Failed() && source.sink.listSubmissions()[1].Renditions[0].Width != width {
					t.Error("p1 has the initialization section of the next encoder")
				}
			})
		}
	}
	runScheduled(t, "listed and encrypted", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v", isEncrypted: true}, testTrack{name: "a", delay: 2 * tick, isEncrypted: true})
		source.pushUploads(addDowntime(uploads, "crash", 49*tick, time.Hour))
		source.checkLabels("|p0 p1 |p2", "v")
	})
}

func TestRestoredAudioAndCuesAreNotMixedIntoARestartedEncoder(t *testing.T) {
	runRestarts(t, func(t *testing.T, source *encoder, fault string, isEncrypted bool) {
		schedule := func(prefix string, delay time.Duration) []timedUpload {
			return scheduleBroadcast(t, cutPeriod(prefix, 0, 80), testTrack{name: "a", delay: delay, isEncrypted: isEncrypted},
				testTrack{name: "s", delay: delay}, testTrack{name: "v", delay: delay + 4*tick, isEncrypted: isEncrypted})
		}
		source.pushUploads(addDowntime(schedule("p", 0), fault, 50*tick, time.Hour), schedule("q", 5*roundDuration))
		source.checkLabels("|p0 p1 |q0 q1 q2 q3 q4", "v", "a", "s")
	})
}

func TestShutdownWaitsForTheAudioOfASegment(t *testing.T) {
	runScheduled(t, "audio after video", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v"}, testTrack{name: "a", delay: 2 * tick}), []timedUpload{{offset: 33 * tick, path: "restart"}})
		source.checkLabels("|p0 p1 |p2", "v", "a")
	})
}

func TestCueWhosePlaylistPrecedesACrashIsOneEntryLate(t *testing.T) {
	runScheduled(t, "crash", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 96), testTrack{name: "v"}, testTrack{name: "s", delay: tick})
		source.pushUploads(delayUpload(uploads, "s/2.seg", 2*tick), []timedUpload{{offset: 3*roundDuration + 2*tick, path: "crash"}})
		if labels := strings.Fields(source.formatLabels("s")); !strings.HasPrefix(labels[3], "p2") {
			t.Errorf("track s is %q, expected p2 in entry 3", labels)
		}
	})
}

func TestShutdownBetweenTwoLateAudioFilesOfAnEntryLosesNeither(t *testing.T) {
	t.Parallel()
	const restartOffset = 80 * tick
	uploads := scheduleBroadcast(t, splicePeriods(cutPeriod("p", 8000, 56), cutPeriod("x", 0, 32)), testTrack{name: "v"}, testTrack{name: "a"})
	delayUpload(uploads, "a/2.seg", 5*time.Second)
	for restartCount := 1; restartCount <= 2; restartCount++ {
		runScheduled(t, restartCount, func(_ *testing.T, source *encoder) {
			source.pushUploads(uploads, slices.Repeat([]timedUpload{{offset: restartOffset, path: "restart"}}, restartCount))
			source.checkLabels("|p0 p1 - p2+p3 |x0 |x1", "a")
		})
	}
	runScheduled(t, "downtime of an hour", func(_ *testing.T, source *encoder) {
		time.AfterFunc(restartOffset, source.channel.closeChannel)
		source.pushUploads(slices.DeleteFunc(slices.Clone(uploads), func(next timedUpload) bool { return next.offset > restartOffset }),
			[]timedUpload{{offset: time.Hour, path: "crash"}})
		source.checkLabels("|p0 p1 - p3 |x0", "a")
	})
}

func TestDatesFollowTheClockThroughADowntime(t *testing.T) {
	const stopOffset, startOffset = 72 * tick, 232 * tick
	for _, fault := range []string{"restart", "crash"} {
		for _, isNewEncoder := range []bool{false, true} {
			runScheduled(t, fmt.Sprint(fault, " ", isNewEncoder), func(t *testing.T, source *encoder) {
				startTime, uploads := time.Now(), scheduleBroadcast(t, cutPeriod("p", 0, 320), testTrack{name: "v"})
				if isNewEncoder {
					uploads = append(uploads[:9], scheduleBroadcast(t, cutPeriod("q", 0, 80), testTrack{name: "v", delay: 240 * tick})...)
				}
				source.pushUploads(addDowntime(uploads, fault, stopOffset, startOffset))
				entries := source.sink.listSubmissions()
				if offset := entries[len(entries)-1].ProgramTime.Sub(startTime); (offset - 304*tick).Abs() > tick {
					t.Errorf("the last entry is dated %v after the start, expected %v", offset, 304*tick)
				}
			})
		}
	}
}

func TestEncryptedRenditionsKeepTheirEntriesThroughALongDowntime(t *testing.T) {
	const stopOffset, startOffset = 88 * tick, 216 * tick
	segments := cutPeriod("p", 0, 320)
	low, high := testTrack{name: "low", isEncrypted: true}, testTrack{name: "high", isEncrypted: true}
	runScheduled(t, "backlog", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, segments, low, high)
		for index, next := range uploads {
			if divisor := 3 + 3*strings.Count(next.path, "low"); next.offset > stopOffset {
				uploads[index].offset = max(next.offset, startOffset+(next.offset-stopOffset)/time.Duration(divisor))
			}
		}
		source.pushUploads(addDowntime(uploads, "restart", stopOffset, startOffset))
		source.checkLabels(strings.Replace(joinNames(segments), "p5", "|p5", 1), "low", "high")
	})
	runScheduled(t, "lagging rendition", func(t *testing.T, source *encoder) {
		lagging := high
		lagging.delay = roundDuration
		source.pushUploads(addDowntime(scheduleBroadcast(t, segments, low, lagging), "restart", stopOffset, startOffset))
		if lowLabels, highLabels := source.formatLabels("low"), source.formatLabels("high"); !strings.HasSuffix(lowLabels, "p18 p19") || !strings.HasSuffix(highLabels, "p18 p19") {
			t.Errorf("the renditions are %q and %q, expected both to end with p18 p19", lowLabels, highLabels)
		}
	})
}

// addRetriedOutage removes the uploads from start to end, except those of the last 6 s, which follow at end.
func addRetriedOutage(uploads []timedUpload, start, end time.Duration) []timedUpload {
	uploads = slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset > start && next.offset < end-6*time.Second })
	for index, next := range uploads {
		if next.offset > start {
			uploads[index].offset = max(next.offset, end)
		}
	}
	return uploads
}

func TestRetriesAfterAnOutageAreSavedBehindItsGaps(t *testing.T) {
	const start, end = 88 * tick, 232 * tick
	segments := cutPeriod("p", 0, 256)
	runScheduled(t, "AES-128 after a restart", func(t *testing.T, source *encoder) {
		source.pushUploads(addRetriedOutage(scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: true}), start, end), []timedUpload{{offset: start, path: "restart"}})
		source.checkLabels("|p0 p1 p2 p3 p4 |- - - - - - p11 p12 p13 p14 p15", "v")
	})
	runScheduled(t, "overtaken audio after a restart", func(t *testing.T, source *encoder) {
		uploads := addRetriedOutage(scheduleBroadcast(t, segments, testTrack{name: "v"}, testTrack{name: "a"}), start, end)
		source.pushUploads(delayUpload(uploads, "a/11.seg", 3*tick), []timedUpload{{offset: start, path: "restart"}})
		source.checkLabels("|p0 p1 p2 p3 p4 |- - - - - - p11 p12 p13 p14 p15", "v", "a")
	})
	runScheduled(t, "audio after its video", func(t *testing.T, source *encoder) {
		source.pushUploads(addRetriedOutage(scheduleBroadcast(t, segments, testTrack{name: "v"}, testTrack{name: "a"}), start, end))
		source.checkLabels("|p0 p1 p2 p3 p4 - - - - - - - p11 p12 p13 p14 p15", "v", "a")
	})
}

func TestEncoderThatStartsInADowntimeGetsNoEarlierInitSection(t *testing.T) {
	for _, isEnded := range []bool{false, true} {
		runScheduled(t, isEnded, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v", width: 160, isEnded: isEnded}))
			source.channel.closeChannel()
			uploads := testTrack{name: "v", width: 320}.scheduleUploads(t, cutPeriod("q", 0, 112))
			source.pushUploads(slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset < 40*tick }), []timedUpload{{offset: 40 * tick, path: "crash"}})
			source.checkLabels("|p0 p1 p2 p3", "v")
			source.putFile("v/init.mp4", encodeInitSection(t, 320))
			source.checkLabels("|p0 p1 p2 p3 |q2 q3 q4 q5 q6", "v")
		})
	}
}

func TestSavedGapsTakeNoFilesOfTheNextEncoder(t *testing.T) {
	for _, restartOffsets := range [][]time.Duration{{156 * tick}, {120 * tick, 156 * tick}} {
		runScheduled(t, restartOffsets, func(t *testing.T, source *encoder) {
			uploads := slices.DeleteFunc(scheduleBroadcast(t, cutPeriod("p", 0, 112), testTrack{name: "v"}), func(next timedUpload) bool { return next.path == "v/4.seg" })
			for _, offset := range restartOffsets {
				uploads = append(uploads, timedUpload{offset: offset, path: "restart"})
			}
			source.pushUploads(uploads, testTrack{name: "v", delay: 120 * tick}.scheduleUploads(t, cutPeriod("q", 0, 96)))
			if labels, expected := strings.ReplaceAll(source.formatLabels("v"), "|", ""), "p0 p1 p2 p3 - p5 p6 q0 q1 q2 q3 q4 q5"; labels != expected {
				t.Errorf("track v is %q, expected %q", labels, expected)
			}
		})
	}
}

func TestCrashBetweenEncryptedRenditionsLosesNoRetriedFile(t *testing.T) {
	const crashOffset, startOffset = 64*tick + tick/2, 232 * tick
	runScheduled(t, "21 s", func(t *testing.T, source *encoder) {
		low, high := testTrack{name: "low", isEncrypted: true}, testTrack{name: "high", isEncrypted: true, delay: 2 * tick}
		segments := cutPeriod("p", 0, 320)
		source.pushUploads([]timedUpload{{0, "master.m3u8", formatMultivariant(low, high)}, {offset: crashOffset, path: "pause"}, {offset: startOffset, path: "crash"}},
			addRetriedOutage(low.scheduleUploads(t, segments), crashOffset, startOffset), addRetriedOutage(high.scheduleUploads(t, segments), crashOffset, startOffset+2*tick))
		for _, track := range []string{"low", "high"} {
			if labels, expected := source.formatLabels(track), "- p11 p12 p13 p14 p15 p16 p17 p18 p19"; !strings.HasSuffix(labels, expected) {
				t.Errorf("track %s is %q, expected the suffix %q", track, labels, expected)
			}
		}
	})
}
