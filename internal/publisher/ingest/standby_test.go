package ingest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

func TestBackupStandsByBesideAnEncoderWithoutAMultivariantPlaylist(t *testing.T) {
	runScheduled(t, "later timestamps", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 128)
		source.pushUploads(testTrack{name: "v"}.scheduleUploads(t, segments), scheduleBroadcast(t, cutPeriod("q", 800, 64), testTrack{name: "v", directory: "backup/", delay: 5 * time.Second}))
		source.checkLabels(joinNames(segments), "v")
	})
}

func TestSubtitlesAreThoseOfTheEncoderOnAir(t *testing.T) {
	for name, testCase := range map[string]struct {
		delay     time.Duration
		startTick int
		expected  string
	}{
		"standby with other timestamps": {time.Second, 40, "|q4 q5 q6"}, "standby with other numbers": {5 * time.Second, 0, "|q2 q3 q4 q5 q6"},
		"restart": {5 * roundDuration, 0, "|q0 q1 q2 q3 q4 q5 q6"},
	} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 80), testTrack{name: "v"}, testTrack{name: "s"}),
				scheduleBroadcast(t, cutPeriod("q", testCase.startTick, 112), testTrack{name: "v", delay: testCase.delay}, testTrack{name: "s", delay: testCase.delay}))
			source.checkLabels("|p0 p1 p2 p3 p4 "+testCase.expected, "v", "s")
		})
	}
}

func TestPauseOfThePublisherCausesNoTakeover(t *testing.T) {
	t.Parallel()
	for seed := range *broadcastCount / 2 {
		runScheduled(t, seed, func(t *testing.T, source *encoder) {
			random, segments := rand.New(rand.NewPCG(seed, 0)), cutPeriod("p", 0, 320)
			delay, directory, width := 5300*time.Millisecond, []string{"", "backup/"}[seed%2], 160*random.IntN(2)
			uploads := append(scheduleBroadcast(t, segments, testTrack{name: "low", width: width}, testTrack{name: "high", width: width}),
				scheduleBroadcast(t, segments[:16], testTrack{name: "low", width: width, directory: directory, delay: delay}, testTrack{name: "high", width: width, directory: directory, delay: delay})...)
			pauseOffset := 12*time.Second + time.Duration(random.Int64N(int64(roundDuration)))
			source.pushUploads(addPause(uploads, pauseOffset, pauseOffset+8*time.Second, newDelaySource(seed, 70*time.Millisecond)))
			source.checkLabels(joinNames(segments), "low", "high")
		})
	}
}

func TestJumpOfAContinuityCounterLosesNoSegment(t *testing.T) {
	runScheduled(t, "timestamps that overlap by their rounding", func(t *testing.T, source *encoder) {
		counters := remux.Counters{}
		for index := range 8 {
			body := encodeFrames(t, 20*index, 20, 100*time.Millisecond, 20)
			if index == 5 {
				// The segment begins 1 ms before the end of the previous one.
				body = encodeFrames(t, 101, 20, 99*time.Millisecond, 20)
				clear(counters)
			}
			counters.Renumber(body)
			source.putFile(fmt.Sprint(index, ".ts"), body)
			source.putFile("index.m3u8", fmt.Appendf(nil, "#EXTM3U\n#EXTINF:2,\n%d.ts\n", index))
			time.Sleep(2 * time.Second)
		}
		if timeline, expected := source.sink.formatTimeline(), "|2x"+strings.Repeat(" 2x", 7); timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
	})
}

func TestSecondMultivariantPlaylistDropsNoRendition(t *testing.T) {
	low, high := testTrack{name: "low"}, testTrack{name: "high"}
	for name, second := range map[string][]testTrack{"equal": {low, high}, "subset": {low}} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 640), low, high),
				[]timedUpload{{3 * time.Second, "other.m3u8", formatMultivariant(second...)}, {offset: 2*roundDuration + time.Second, path: "restart"}})
			source.checkLabels(strings.Replace(joinNames(cutPeriod("p", 0, 640)), "p2", "|p2", 1), "low", "high")
		})
	}
	runScheduled(t, "next encoder has fewer renditions", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 32), low, high))
		source.pushUploads([]timedUpload{{0, "other.m3u8", formatMultivariant(low)}}, low.scheduleUploads(t, cutPeriod("q", 0, 32)))
		if timeline, expected := source.sink.formatTimeline(), "|2xx 2xx |2x 2x"; timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
	})
}

func TestOutageOfBothEncodersBecomesGaps(t *testing.T) {
	runScheduled(t, "5 segments", func(t *testing.T, source *encoder) {
		uploads := append(scheduleBroadcast(t, cutPeriod("p", 0, 176), testTrack{name: "v"}), scheduleBroadcast(t, cutPeriod("q", 0, 160), testTrack{name: "v", directory: "backup/", delay: tick})...)
		source.pushUploads(slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset >= 4*roundDuration && next.offset < 9*roundDuration }))
		var total time.Duration
		for _, entry := range source.sink.listSubmissions() {
			if entry.Segments[0] == nil {
				total += entry.Duration
			}
		}
		if (total - 5*roundDuration).Abs() > time.Millisecond {
			t.Errorf("%q has %v of gaps, expected %v", source.formatLabels("v"), total, 5*roundDuration)
		}
	})
}

func TestHungUploadOfAnInitSectionStopsNoOtherEncoder(t *testing.T) {
	runScheduled(t, "same name", func(t *testing.T, source *encoder) {
		time.AfterFunc(3*time.Second, func() { source.channel.beginUpload("v/init.mp4") })
		source.pushUploads(scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v", width: 160}))
		source.checkLabels("|p0 p1 p2 p3", "v")
	})
}

func TestRestartsOfABackupEvictNoPlaylistOnAir(t *testing.T) {
	runScheduled(t, "new directories", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 256)
		uploads := scheduleBroadcast(t, segments, testTrack{name: "v"})
		for index := range maxMultivariantCount + 1 {
			uploads = append(uploads, scheduleBroadcast(t, cutPeriod("q", 800, 32), testTrack{name: "v", directory: fmt.Sprint(index, "/"), delay: time.Duration(1+5*index) * time.Second})...)
		}
		source.pushUploads(uploads)
		source.checkLabels(joinNames(segments), "v")
	})
}

func TestEncodersWithEqualNamesAndTimestampsAreToldApartBySender(t *testing.T) {
	runScheduled(t, "late segment on air", func(t *testing.T, source *encoder) {
		go func() {
			startTime := time.Now()
			for _, next := range (testTrack{name: "v", width: 160, delay: 4 * tick}).scheduleUploads(t, cutPeriod("q", 0, 96)) {
				time.Sleep(max(time.Microsecond, time.Until(startTime.Add(next.offset))))
				if err := source.channel.addUpload(upload{path: next.path, body: next.body, arrivalTime: time.Now(), sender: 2}); err != nil {
					t.Error(err)
				}
			}
		}()
		source.pushUploads(delayUpload(scheduleBroadcast(t, cutPeriod("p", 0, 64), testTrack{name: "v", width: 160}), "v/2.seg", 7*tick))
		time.Sleep(roundDuration)
		source.checkLabels("|p0 p1 p2 p3 |q3 q4 q5", "v")
	})
}

func TestTakeoverNearASpliceLosesNoSegment(t *testing.T) {
	segments := splicePeriods(cutPeriod("p", 8000, 64), cutPeriod("x", 0, 32), cutPeriod("y", 0, 32), cutPeriod("q", 8400, 64))
	for lastIndex := 1; lastIndex < 10; lastIndex++ {
		runScheduled(t, segments[lastIndex].name, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleBroadcast(t, segments[:lastIndex+1], testTrack{name: "v"}, testTrack{name: "a"}),
				scheduleBroadcast(t, segments, testTrack{name: "v", directory: "backup/", delay: 3 * tick}, testTrack{name: "a", directory: "backup/", delay: 3 * tick}))
			expected := strings.ReplaceAll(joinNames(slices.Concat(segments[:lastIndex+1], segments[lastIndex:])), "|", "")
			for _, track := range []string{"v", "a"} {
				if labels := strings.ReplaceAll(source.formatLabels(track), "|", ""); labels != expected {
					t.Errorf("track %s is %q, expected %q", track, labels, expected)
				}
			}
		})
	}
}

func TestPauseBeforeAStandbysSecondSegmentCausesNoTakeover(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Second, 9 * time.Second} {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			const pauseOffset, resumeOffset = 66 * tick, 130 * tick
			segments := cutPeriod("p", 0, 192)
			uploads := append(scheduleBroadcast(t, cutPeriod("q", 0, 96), testTrack{name: "v", directory: "backup/", delay: delay}), scheduleBroadcast(t, segments, testTrack{name: "v"})...)
			for index, next := range uploads {
				if next.offset > pauseOffset {
					uploads[index].offset = max(next.offset, resumeOffset)
				}
			}
			source.pushUploads(uploads, []timedUpload{{offset: pauseOffset, path: "pause"}})
			source.checkLabels(joinNames(segments), "v")
		})
	}
}

// The overtaken segment continues the standby's run, and the standby's own copy then has the same bytes.
func TestOvertakenSegmentIsSavedBesideAStandbyWithEqualBytes(t *testing.T) {
	runScheduled(t, "same names", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 192)
		source.pushUploads(delayUpload(scheduleBroadcast(t, segments, testTrack{name: "low"}, testTrack{name: "high"}), "high/5.seg", 4*time.Second),
			scheduleBroadcast(t, segments[:8], testTrack{name: "low", delay: 5 * time.Second}, testTrack{name: "high", delay: 5 * time.Second}))
		source.checkLabels(joinNames(segments), "low", "high")
	})
}

// scheduleTakeover returns the uploads of an encoder that fails at failureOffset, and of a backup that ends the stream.
func scheduleTakeover(t *testing.T, segments []testSegment, audioLag, backupDelay, failureOffset time.Duration) []timedUpload {
	uploads := scheduleBroadcast(t, segments, testTrack{name: "v"}, testTrack{name: "a", delay: audioLag})
	return append(slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset > failureOffset }), scheduleBroadcast(t, segments,
		testTrack{name: "v", directory: "backup/", delay: backupDelay, isEnded: true}, testTrack{name: "a", directory: "backup/", delay: backupDelay + audioLag, isEnded: true})...)
}

func TestTakeoverNearASpliceLosesNoTrailingAudio(t *testing.T) {
	t.Parallel()
	segments := splicePeriods(cutPeriod("p", 8000, 60), cutPeriod("x", 0, 40), cutPeriod("y", 0, 48), cutPeriod("q", 8400, 96))
	for _, lag := range []time.Duration{tick / 2, 4 * tick, time.Second} {
		for _, delay := range []time.Duration{3 * tick, 11 * tick} {
			for failureOffset := 5 * time.Second; failureOffset < 24*time.Second; failureOffset += 700 * time.Millisecond {
				runScheduled(t, fmt.Sprint(lag, " ", delay, " ", failureOffset), func(t *testing.T, source *encoder) {
					sampleIfShort(t)
					source.pushUploads(scheduleTakeover(t, segments, lag, delay, failureOffset))
					for _, track := range []string{"v", "a"} {
						labels := source.formatLabels(track)
						if slices.ContainsFunc(segments, func(segment testSegment) bool { return !strings.Contains(labels, segment.name) }) {
							t.Errorf("track %s lacks a segment: video %q, audio %q", track, source.formatLabels("v"), source.formatLabels("a"))
						}
					}
				})
			}
		}
	}
}

func TestTakeoverLosesNoAudioThatTrailsByASegment(t *testing.T) {
	segments := cutPeriod("p", 0, 112)
	for _, failureOffset := range []time.Duration{39 * tick, 50 * tick, 60 * tick} {
		runScheduled(t, failureOffset, func(t *testing.T, source *encoder) {
			source.pushUploads(scheduleTakeover(t, segments, 3*time.Second, 3*tick, failureOffset))
			names := source.listNames("a")
			if expected := joinNames(segments); "|"+strings.Join(names, " ") != expected {
				t.Errorf("track a is %q beside the video %q, expected the files of %q", source.formatLabels("a"), source.formatLabels("v"), expected)
			}
		})
	}
}
