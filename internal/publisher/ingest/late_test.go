package ingest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestFileThatArrivesAsItsSlotExpiresFillsItsGap(t *testing.T) {
	for delay := 10300 * time.Millisecond; delay < 13*time.Second; delay += 500 * time.Millisecond {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			// The slot of p2 expires between two uploads.
			segments := append(cutPeriod("p", 0, 60), cutPeriod("q", 60, 112)...)
			source.pushUploads(delayUpload(scheduleBroadcast(t, segments, testTrack{name: "low"}, testTrack{name: "high"}), "high/2.seg", delay))
			source.checkLabels(joinNames(segments), "low", "high")
		})
	}
}

// stallBeyondExpiredSlots delays the track v from its third segment on, until the aligner has forgotten the slots of refusedCount segments.
func stallBeyondExpiredSlots(t *testing.T, segments []testSegment, refusedCount int) []timedUpload {
	uploads := scheduleBroadcast(t, segments, testTrack{name: "low"}, testTrack{name: "v"})
	index := slices.IndexFunc(uploads, func(next timedUpload) bool { return next.path == "v/2.seg" })
	duration := maxLateness + time.Duration(maxListedSegments+refusedCount-1)*roundDuration + roundDuration/2
	return stallUploads(uploads, index, duration, func(next timedUpload) bool { return strings.HasPrefix(next.path, "v/") })
}

func TestFileThatIsTooLateBeginsNoEntry(t *testing.T) {
	program, advertisement := cutPeriod("p", 0, 4*segmentTicks), cutPeriod("q", 0, 46*segmentTicks)
	for name, segments := range map[string][]testSegment{
		"short segment":   slices.Concat(cutPeriod("p", 0, 60), cutPeriod("q", 60, 46*segmentTicks)),
		"marked splice":   splicePeriods(program, advertisement),
		"unmarked splice": slices.Concat(program, advertisement),
	} {
		// The last refused file is up to two segments before or after the splice.
		for refusedCount := 1; refusedCount <= 4; refusedCount++ {
			runScheduled(t, fmt.Sprint(name, " ", refusedCount), func(t *testing.T, source *encoder) {
				source.pushUploads(stallBeyondExpiredSlots(t, segments, refusedCount))
				source.checkLabelOrder(segments, "low")
				source.checkLabelOrder(slices.Concat(segments[:2], segments[2+refusedCount:]), "v")
				if count := len(source.sink.listSubmissions()); count != len(segments) {
					t.Errorf("got %d entries, expected %d", count, len(segments))
				}
				if status := source.getStatus(); status.UnplacedCount != refusedCount || !strings.Contains(status.LastError, "segments late") {
					t.Errorf("the status is %+v, expected %d files that the aligner has refused", status, refusedCount)
				}
			})
		}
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

func TestLateAudioTakesThePlaceOfItsGap(t *testing.T) {
	for _, stall := range []time.Duration{3200 * time.Millisecond, 7 * time.Second} {
		runScheduled(t, stall, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 192)
			uploads := scheduleBroadcast(t, segments, testTrack{name: "v"}, testTrack{name: "a"})
			for index, next := range uploads {
				if next.path[0] == 'a' && next.offset >= 5*roundDuration {
					uploads[index].offset = max(next.offset, 5*roundDuration+stall)
				}
			}
			source.pushUploads(uploads)
			var total time.Duration
			var fileCount int
			for _, entry := range source.sink.listSubmissions() {
				for _, file := range entry.Tracks[0].Files {
					total, fileCount = total+file.Duration, fileCount+min(1, file.Length)
				}
			}
			if total != 192*tick || fileCount != len(segments) {
				t.Errorf("the audio %q lasts %v with %d files, expected %v with %d", source.formatLabels("a"), total, fileCount, 192*tick, len(segments))
			}
		})
	}
}

func TestLongOutageOfAnEncryptedStreamBecomesGaps(t *testing.T) {
	runScheduled(t, "40 segments", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 44*segmentTicks), testTrack{name: "v", isEncrypted: true})
		source.pushUploads(uploads[:5], uploads[85:])
		source.checkLabels("|p0 p1"+strings.Repeat(" -", 41)+" p42 p43", "v")
	})
}

func TestWaitingAudioAndCuesSurviveARestart(t *testing.T) {
	for _, fault := range []string{"restart", "crash"} {
		runScheduled(t, fault, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 80), testTrack{name: "a"}, testTrack{name: "s"}, testTrack{name: "v", delay: 1600 * time.Millisecond}),
				[]timedUpload{{offset: 3*roundDuration + tick, path: fault}})
			source.checkLabels("|p0 p1 |p2 p3 p4", "v", "a", "s")
			if files, err := os.ReadDir(source.channel.options.StateDirectory + "/final.waiting"); len(files) > 0 || err != nil {
				t.Errorf("%d files still wait, with the error %v", len(files), err)
			}
		})
	}
}

func TestRestoredFileMatchesNoListingOfALaterEncoder(t *testing.T) {
	runScheduled(t, "playlist first", func(t *testing.T, source *encoder) {
		later := testTrack{name: "v", delay: 4 * roundDuration}.scheduleUploads(t, cutPeriod("q", 0, 64))
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v"})[:6],
			[]timedUpload{{offset: 3*roundDuration + tick, path: "crash"}}, delayUpload(later, "v/2.seg", tick))
		source.checkLabels("|p0 p1 |p2 |q0 q1 q2 q3", "v")
	})
}

func TestLateSegmentOfAnyDurationFindsItsGap(t *testing.T) {
	for _, tickCount := range []int{6, 19} {
		runScheduled(t, tickCount, func(t *testing.T, source *encoder) {
			segments := slices.Concat(cutPeriod("p", 0, 48), []testSegment{{"late", 48, tickCount, ""}}, cutPeriod("q", 48+tickCount, 48))
			source.pushUploads(delayUpload(scheduleBroadcast(t, segments, testTrack{name: "v"}), "v/3.seg", 3500*time.Millisecond))
			source.checkLabels(joinNames(segments), "v")
		})
	}
}

func TestOvertakenSegmentOfALongBurstIsSaved(t *testing.T) {
	for name, testCase := range map[string]struct{ segmentCount, delayedIndex int }{"first of 3": {3, 0}, "first of 60": {60, 0}, "fifth of 60": {60, 4}} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, testCase.segmentCount*segmentTicks)
			uploads := scheduleBroadcast(t, segments, testTrack{name: "v"})
			for index := range uploads {
				uploads[index].offset = 0
			}
			source.pushUploads(delayUpload(uploads, fmt.Sprintf("v/%d.seg", testCase.delayedIndex), 2*maxUploadSkew))
			source.checkLabels(joinNames(segments), "v")
		})
	}
}

func TestFirstSegmentThatIsOvertakenIsSavedOrNamed(t *testing.T) {
	runScheduled(t, "3 s", func(t *testing.T, source *encoder) {
		source.pushUploads(delayUpload(scheduleBroadcast(t, cutPeriod("p", 0, 96), testTrack{name: "v"}, testTrack{name: "a"}), "v/0.seg", 3*time.Second))
		source.checkLabels("|p0 p1 p2 p3 p4 p5", "v", "a")
	})
	runScheduled(t, "after the timeout", func(t *testing.T, source *encoder) {
		source.pushUploads(delayUpload(scheduleBroadcast(t, cutPeriod("p", 0, 112), testTrack{name: "v"}), "v/0.seg", predecessorTimeout+time.Millisecond))
		if source.checkLabels("|p1 p2 p3 p4 p5 p6", "v"); source.getStatus().UnplacedCount != 1 || !strings.HasPrefix(source.getStatus().LastError, "v/0.seg") {
			t.Errorf("the status is %+v, expected it to name the segment", source.getStatus())
		}
	})
}

func TestRestoredSegmentStatesItsAge(t *testing.T) {
	runScheduled(t, "crash before its playlist", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 48), testTrack{name: "v"})
		uploads[4].path = "crash"
		source.pushUploads(uploads)
		if source.checkLabels("|p0 |p1 p2", "v"); source.sink.listSubmissions()[1].HoldDuration < roundDuration {
			t.Errorf("the hold duration is %v, expected at least %v", source.sink.listSubmissions()[1].HoldDuration, roundDuration)
		}
	})
}

func TestAudioFilesThatOutlastSeveralEntriesAreCarried(t *testing.T) {
	t.Parallel()
	const totalTicks = 480
	for _, fileTicks := range []int{24, 32, 40, 48, 80} {
		for _, delay := range []time.Duration{0, time.Second} {
			for _, isEncrypted := range []bool{false, true} {
				runScheduled(t, fmt.Sprint(fileTicks, " ticks, delay ", delay, ", encrypted ", isEncrypted), func(t *testing.T, source *encoder) {
					sampleIfShort(t)
					video, audio := testTrack{name: "v", isEncrypted: isEncrypted, isEnded: true}, testTrack{name: "a", delay: delay, isEncrypted: isEncrypted, isEnded: true}
					var files []testSegment
					for startTick := 0; startTick < totalTicks; startTick += fileTicks {
						files = append(files, testSegment{name: fmt.Sprint("p", len(files)), startTick: startTick, tickCount: fileTicks})
					}
					uploads := audio.scheduleUploads(t, files)
					for index, file := range files {
						if tickMillis := int(tick / time.Millisecond); !isEncrypted {
							uploads[2*index].body = encodeAudioPackets(t, file.startTick*tickMillis, fileTicks*tickMillis, 2*tickMillis)
						}
					}
					source.pushUploads([]timedUpload{{0, "master.m3u8", formatMultivariant(video, audio)}}, video.scheduleUploads(t, cutPeriod("p", 0, totalTicks)), uploads)
					var savedDuration, gapDuration time.Duration
					for _, entry := range source.sink.listSubmissions() {
						for _, file := range entry.Tracks[0].Files {
							if file.Length > 0 {
								savedDuration += file.Duration
							} else {
								gapDuration += file.Duration
							}
						}
					}
					// Only an encrypted first file cannot fill the gaps that were listed before its duration was known.
					var maxGapDuration time.Duration
					if isEncrypted {
						maxGapDuration = time.Duration(fileTicks) * tick
					}
					if (savedDuration-totalTicks*tick).Abs() > minAudioSpan || gapDuration > maxGapDuration {
						t.Errorf("the audio has %v of files and %v of gaps, expected %v and at most %v", savedDuration, gapDuration, totalTicks*tick, maxGapDuration)
					}
				})
			}
		}
	}
}

// An encoder that reads a file sends each upload on its own connection, and waits for no response.
func TestOvertakenUploadOfABurstIsCarried(t *testing.T) {
	segments := cutPeriod("p", 0, 128)
	for _, isEncrypted := range []bool{false, true} {
		for delayedIndex := range 4 {
			runScheduled(t, fmt.Sprint("upload ", delayedIndex, ", encrypted ", isEncrypted), func(t *testing.T, source *encoder) {
				for range 2 {
					uploads := scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: isEncrypted, isEnded: true})
					for index := range uploads {
						uploads[index].offset = time.Duration(index) * time.Millisecond
					}
					uploads[1+delayedIndex].offset += 6 * time.Millisecond
					source.pushUploads(uploads)
					time.Sleep(2 * roundDuration)
				}
				source.checkLabels(joinNames(segments)+" "+joinNames(segments), "v")
			})
		}
	}
}

func TestUploadBeginsWhileItsChannelIsLocked(t *testing.T) {
	source, begun := newEncoder(t), make(chan struct{})
	source.channel.mutex.Lock()
	defer source.channel.mutex.Unlock()
	go func() {
		source.channel.beginUpload("v/0.seg")
		close(begun)
	}()
	select {
	case <-begun:
	case <-time.After(30 * time.Second):
		t.Error("beginUpload waits for the channel's mutex")
	}
}

// checkAudioFiles requires each of segments once and in order, in a playlist of their total duration without gaps.
func (e *encoder) checkAudioFiles(segments []testSegment) {
	e.t.Helper()
	var expected []string
	var missing time.Duration
	for _, segment := range segments {
		expected, missing = append(expected, segment.name), missing+time.Duration(segment.tickCount)*tick
	}
	gapCount := 0
	for _, entry := range e.sink.listSubmissions() {
		gapCount += entry.Tracks[0].CountFiles()
		for _, file := range entry.Tracks[0].Files {
			missing, gapCount = missing-file.Duration, gapCount-min(1, file.Length)
		}
	}
	names := strings.FieldsFunc(e.formatLabels("a"), func(character rune) bool { return strings.ContainsRune(" |+-", character) })
	if !slices.Equal(names, expected) || missing.Abs() > audioEndTolerance || gapCount > 0 {
		e.t.Errorf("the audio is %q with %d gaps and lacks %v, expected %q", e.formatLabels("a"), gapCount, missing, expected)
	}
}

func TestLateAudioFileIsSavedAtAnyPosition(t *testing.T) {
	t.Parallel()
	segments := splicePeriods(cutPeriod("p", 8000, 70), cutPeriod("x", 0, 48), cutPeriod("q", 8400, 70))
	for index := range segments {
		for _, delay := range []time.Duration{time.Second, 3500 * time.Millisecond, 7 * time.Second} {
			for _, isEncrypted := range []bool{false, true} {
				runScheduled(t, fmt.Sprint(segments[index].name, " by ", delay, ", encrypted ", isEncrypted), func(t *testing.T, source *encoder) {
					sampleIfShort(t)
					uploads := scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: isEncrypted, isEnded: true}, testTrack{name: "a", isEncrypted: isEncrypted, isEnded: true})
					source.pushUploads(delayUpload(uploads, fmt.Sprintf("a/%d.seg", index), delay))
					source.checkAudioFiles(segments)
				})
			}
		}
	}
}

func TestAudioThatTrailsTheVideoIsSavedThroughSplicesAndTheEnd(t *testing.T) {
	for name, segments := range map[string][]testSegment{
		"plain": cutPeriod("p", 0, 128), "spliced": splicePeriods(cutPeriod("p", 8000, 70), cutPeriod("x", 0, 48), cutPeriod("q", 8400, 70)),
	} {
		for _, delay := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second} {
			for _, isEncrypted := range []bool{false, true} {
				runScheduled(t, fmt.Sprint(name, " by ", delay, ", encrypted ", isEncrypted), func(t *testing.T, source *encoder) {
					source.pushUploads(scheduleBroadcast(t, segments,
						testTrack{name: "v", isEncrypted: isEncrypted, isEnded: true}, testTrack{name: "a", delay: delay, isEncrypted: isEncrypted, isEnded: true}))
					if source.checkAudioFiles(segments); name == "plain" {
						source.checkLabels(joinNames(segments), "v")
					}
				})
			}
		}
	}
}

func TestLongEncryptedAudioFilesKeepTheVideosDuration(t *testing.T) {
	files := []testSegment{{"p0", 0, 48, ""}, {"p1", 48, 48, ""}, {"x0", 96, 48, discontinuityTag}, {"x1", 144, 48, ""}}
	for _, delay := range []time.Duration{0, time.Second, 3 * time.Second} {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			video, audio := testTrack{name: "v", isEncrypted: true, isEnded: true}, testTrack{name: "a", delay: delay, isEncrypted: true, isEnded: true}
			source.pushUploads([]timedUpload{{0, "master.m3u8", formatMultivariant(video, audio)}},
				video.scheduleUploads(t, splicePeriods(cutPeriod("p", 0, 96), cutPeriod("x", 0, 96))), audio.scheduleUploads(t, files))
			source.checkAudioFiles(files)
		})
	}
}

func TestLateCueBeforeASpliceIsSaved(t *testing.T) {
	runScheduled(t, "1 s", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, splicePeriods(cutPeriod("p", 8000, 48), cutPeriod("x", 0, 48)), testTrack{name: "v"}, testTrack{name: "s", delay: time.Second})[:23])
		source.checkLabels("|- p0 p1 p2 |- x0 x1", "s")
	})
}

func TestOneLateSubtitleFileDelaysNoLaterCues(t *testing.T) {
	runScheduled(t, "1 s", func(t *testing.T, source *encoder) {
		source.pushUploads(delayUpload(scheduleBroadcast(t, cutPeriod("p", 0, 112), testTrack{name: "v"}, testTrack{name: "s", delay: tick}), "s/2.seg", time.Second))
		source.checkLabels("|p0 p1 - p2 p3+p4 p5 p6", "s")
	})
}

// Live playlists keep a gap that a late file has filled, and players stall at it.
func TestTrailingAudioIsNoGapAfterASplice(t *testing.T) {
	segments := splicePeriods(cutPeriod("p", 8000, 64), cutPeriod("x", 0, 48), cutPeriod("q", 8400, 48))
	for _, isEncrypted := range []bool{false, true} {
		runScheduled(t, isEncrypted, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, segments,
				testTrack{name: "v", isEncrypted: isEncrypted, isEnded: true}, testTrack{name: "a", delay: time.Second, isEncrypted: isEncrypted, isEnded: true}))
			source.checkAudioFiles(segments)
			source.checkLabels("|p0 - p1 p2 p3 |- x0 x1 x2 |- q0 q1+q2", "a")
		})
	}
}

func TestCueThatASpliceOvertakesIsSavedBeforeIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		tickCount   int
		path        string
		lag         time.Duration
		isEncrypted bool
		expected    string
	}{
		"full segment":  {48, "s/2.seg", 0, false, "|p0 p1 p2 |x0 x1 x2"},
		"short segment": {40, "s/2.seg", 0, false, "|p0 p1 p2 |x0 x1 x2"},
		"AES-128":       {48, "s/2.seg", 0, true, "|p0 p1 p2 |x0 x1 x2"},
		"trailing":      {64, "", 3 * time.Second, false, "|- - p0 p1 p2 p3 |- - x0"},
	} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			segments := splicePeriods(cutPeriod("p", 800, testCase.tickCount), cutPeriod("x", 0, 48))
			uploads := scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: testCase.isEncrypted}, testTrack{name: "s", delay: testCase.lag})
			source.pushUploads(delayUpload(uploads, testCase.path, 3500*time.Millisecond))
			source.checkLabels(testCase.expected, "s")
		})
	}
}
