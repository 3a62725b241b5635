package ingest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const backlogPauseOffset, backlogResumeOffset = 120 * tick, 220 * tick

// addPause postpones the uploads during a pause of the publisher to its end, plus the result of drawDelay. If that is nil, they keep their order.
func addPause(uploads []timedUpload, pauseOffset, resumeOffset time.Duration, drawDelay func() time.Duration) []timedUpload {
	slices.SortStableFunc(uploads, func(a, b timedUpload) int { return cmp.Compare(a.offset, b.offset) })
	for index, next := range uploads {
		if next.offset <= pauseOffset || next.offset >= resumeOffset {
			continue
		}
		if uploads[index].offset = resumeOffset; drawDelay != nil {
			uploads[index].offset += drawDelay()
		}
	}
	return append(uploads, timedUpload{offset: pauseOffset, path: "pause"})
}

func newDelaySource(seed uint64, limit time.Duration) func() time.Duration {
	random := rand.New(rand.NewPCG(seed, 1))
	return func() time.Duration { return time.Duration(random.Int64N(int64(limit))) }
}

func TestEncoderThatRestartsDuringAPauseKeepsAReorderedBacklog(t *testing.T) {
	t.Parallel()
	const expected = "|p0 p1 p2 p3 p4 p5 p6 p7 |q0 q1 q2 q3 q4 q5 q6"
	runScheduled(t, "reversed", func(t *testing.T, source *encoder) {
		uploads := scheduleRestartInPause(t)
		slices.Reverse(uploads)
		source.pushUploads(uploads)
		source.checkLabels(expected, "v")
	})
	for name, tracks := range map[string][]testTrack{
		"MPEG-TS": {{name: "v"}}, "fMP4": {{name: "v", width: 160}}, "AES-128": {{name: "v", isEncrypted: true}}, "all kinds": {{name: "low"}, {name: "high"}, {name: "a"}, {name: "s"}},
	} {
		for seed := range *broadcastCount / 40 {
			runScheduled(t, fmt.Sprint(name, " ", seed), func(t *testing.T, source *encoder) {
				restarted := slices.Clone(tracks)
				for index := range restarted {
					restarted[index].delay = 150 * tick
				}
				uploads := append(scheduleBroadcast(t, cutPeriod("q", 0, 112), restarted...), scheduleBroadcast(t, cutPeriod("p", 0, 128), tracks...)...)
				source.pushUploads(addPause(uploads, backlogPauseOffset, backlogResumeOffset, newDelaySource(seed, 70*time.Millisecond)))
				for _, track := range tracks {
					source.checkLabels(expected, track.name)
				}
			})
		}
	}
}

func TestBacklogWithOnePathForAllSegmentsKeepsItsTags(t *testing.T) {
	runScheduled(t, "query", func(t *testing.T, source *encoder) {
		segments, namePattern := cutPeriod("p", 0, 256), regexp.MustCompile(`(\d+)\.seg`)
		for index := range segments {
			segments[index].tags = fmt.Sprintf("#EXT-X-CUE:%d\n", index)
		}
		uploads := scheduleBroadcast(t, segments, testTrack{name: "v"})
		for index, next := range uploads {
			uploads[index].path, uploads[index].body = namePattern.ReplaceAllString(next.path, "all.seg"), namePattern.ReplaceAll(next.body, []byte("all.seg?number=$1"))
		}
		source.pushUploads(addPause(uploads, backlogPauseOffset, backlogResumeOffset, nil))
		source.checkLabels(joinNames(segments), "v")
		for index, entry := range source.sink.listSubmissions() {
			if entry.Tags != segments[index].tags {
				t.Errorf("entry %d has the tags %q, expected %q", index, entry.Tags, segments[index].tags)
			}
		}
	})
}

func TestTakeoverKeepsAnOvertakenSegmentOfTheBackup(t *testing.T) {
	runScheduled(t, "other directory", func(t *testing.T, source *encoder) {
		backup := scheduleBroadcast(t, cutPeriod("q", 0, 112), testTrack{name: "v", directory: "backup/", delay: tick})
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v"}), delayUpload(backup, "backup/v/3.seg", 20*tick))
		source.checkLabels("|p0 p1 p2 p3 |q3 q4 q5 q6", "v")
	})
}

func TestPauseDoesNotCountTowardsTheWaitForAPlaylist(t *testing.T) {
	runScheduled(t, "50 s", func(t *testing.T, source *encoder) {
		const pauseOffset = 4 * roundDuration
		segments := cutPeriod("p", 0, 512)
		uploads := scheduleBroadcast(t, segments, testTrack{name: "v"})
		for index, next := range uploads {
			if next.offset >= pauseOffset && next.path != "v/3.seg" {
				uploads[index].offset = max(next.offset, pauseOffset+50*time.Second)
			}
		}
		source.pushUploads(uploads, []timedUpload{{offset: pauseOffset, path: "pause"}})
		source.checkLabels(joinNames(segments), "v")
	})
}

func TestAudioWaitsForItsVideoThroughAPauseOfTheEncoder(t *testing.T) {
	for _, pause := range []time.Duration{14 * time.Second, 2 * audioQueueTimeout} {
		runScheduled(t, pause, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 96)
			uploads := scheduleBroadcast(t, segments, testTrack{name: "a"}, testTrack{name: "v", delay: tick})
			for index, next := range uploads {
				if next.offset > 4*roundDuration {
					uploads[index].offset += pause
				}
			}
			source.pushUploads(uploads)
			source.checkLabels(joinNames(segments), "v", "a")
		})
	}
}

func TestBacklogOfALongPauseKeepsOvertakenFiles(t *testing.T) {
	const pauseOffset, resumeOffset = 56 * tick, 56*tick + 100*time.Second
	for seed := range *broadcastCount / 100 {
		runScheduled(t, seed, func(t *testing.T, source *encoder) {
			random, segments := rand.New(rand.NewPCG(seed, 0)), cutPeriod("p", 0, 896)
			uploads := scheduleBroadcast(t, segments, testTrack{name: "low"}, testTrack{name: "high"})
			for index, next := range uploads {
				if next.offset > pauseOffset && next.offset < resumeOffset {
					uploads[index].offset = resumeOffset + next.offset/100
					if random.IntN(8) == 0 {
						uploads[index].offset += time.Duration(random.Int64N(int64(resumeOffset-next.offset) / 100))
					}
				}
			}
			source.pushUploads(uploads, []timedUpload{{offset: pauseOffset, path: "pause"}})
			source.checkLabels(joinNames(segments), "low", "high")
		})
	}
}

func TestBacklogOfALongPauseIsReadInAnyOrder(t *testing.T) {
	for seed := range *broadcastCount / 50 {
		runScheduled(t, seed, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 896)
			uploads := scheduleBroadcast(t, segments, testTrack{name: "low"}, testTrack{name: "high"})
			source.pushUploads(addPause(uploads, 56*tick, 56*tick+100*time.Second, newDelaySource(seed, time.Second)))
			source.checkLabels(joinNames(segments), "low", "high")
		})
	}
}

func TestEncoderThatRestartsDuringAPauseIsDatedFromItsStart(t *testing.T) {
	const pauseOffset, restartOffset, resumeOffset = 56 * tick, 100 * tick, 181 * tick
	runScheduled(t, "16 s", func(t *testing.T, source *encoder) {
		startTime, uploads := time.Now(), scheduleBroadcast(t, cutPeriod("p", 0, 96), testTrack{name: "v", firstSequence: 100})
		uploads = append(uploads, scheduleBroadcast(t, cutPeriod("q", 0, 160), testTrack{name: "v", delay: restartOffset})...)
		for index, next := range uploads {
			if next.offset > pauseOffset {
				uploads[index].offset = max(next.offset, resumeOffset)
			}
		}
		source.pushUploads(uploads, []timedUpload{{offset: pauseOffset, path: "pause"}})
		source.checkLabels("|p0 p1 p2 p3 p4 p5 |q0 q1 q2 q3 q4 q5 q6 q7 q8 q9", "v")
		entries := source.sink.listSubmissions()
		if offset, expected := entries[len(entries)-1].ProgramTime.Sub(startTime), restartOffset+144*tick; (offset - expected).Abs() > roundDuration {
			t.Errorf("the last entry is dated %v after the start, expected %v", offset, expected)
		}
	})
}

// scheduleRestartInPause returns a backlog in which an encoder's last segment, p7, follows four segments of its next process.
func scheduleRestartInPause(t *testing.T) []timedUpload {
	second, first := scheduleBroadcast(t, cutPeriod("q", 0, 112), testTrack{name: "v", delay: 150 * tick}), scheduleBroadcast(t, cutPeriod("p", 0, 128), testTrack{name: "v"})
	return append(addPause(second, backlogPauseOffset, backlogResumeOffset, nil), addPause(first, backlogPauseOffset, backlogResumeOffset, nil)...)
}

func TestEncoderThatRestartsDuringAPauseKeepsItsBacklog(t *testing.T) {
	runScheduled(t, "in order", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleRestartInPause(t))
		source.checkLabels("|p0 p1 p2 p3 p4 p5 p6 p7 |q0 q1 q2 q3 q4 q5 q6", "v")
	})
}

func TestEncodersThatFollowEachOtherDuringAPauseLoseNoSegment(t *testing.T) {
	for _, directoryFormat := range []string{"@%s/", "%.0s"} {
		runScheduled(t, directoryFormat, func(t *testing.T, source *encoder) {
			var uploads []timedUpload
			var expected []string
			for index, prefix := range []string{"p", "q", "x", "y"} {
				template := testTrack{directory: fmt.Sprintf(directoryFormat, prefix), delay: time.Duration(index) * 50 * tick}
				uploads, expected = append(uploads, scheduleFFmpeg(t, prefix, 3, template)...), append(expected, joinNames(cutPeriod(prefix, 0, 48)))
			}
			source.pushUploads(addPause(uploads, 40*tick, 190*tick, nil))
			time.Sleep(maxLateness)
			source.checkLabels(strings.Join(expected, " "), "low", "high")
		})
	}
}

// The origin would take gaps that follow each new segment for the channel's cadence, and delay the remaining ones as early.
func TestGapsOfALongOutageAreSubmittedTogether(t *testing.T) {
	runScheduled(t, "burst", func(t *testing.T, source *encoder) {
		const firstLostIndex, resumeIndex = 4, 4 + maxSlotCount + 8
		const resumeOffset, burstSpeed = (resumeIndex + 1) * roundDuration, 4
		uploads := slices.DeleteFunc(scheduleBroadcast(t, cutPeriod("p", 0, (resumeIndex+8)*segmentTicks), testTrack{name: "v"}), func(next timedUpload) bool {
			return next.offset > firstLostIndex*roundDuration && next.offset < resumeOffset
		})
		for index, next := range uploads {
			if next.offset > resumeOffset {
				uploads[index].offset = resumeOffset + (next.offset-resumeOffset)/burstSpeed
			}
		}
		submissionCounts := make(chan int, 1)
		time.AfterFunc(resumeOffset+roundDuration, func() { submissionCounts <- len(source.sink.listSubmissions()) })
		source.pushUploads(uploads)
		if count := <-submissionCounts; count < resumeIndex {
			t.Errorf("%d entries were submitted one segment duration after the outage, expected at least %d", count, resumeIndex)
		}
	})
}
