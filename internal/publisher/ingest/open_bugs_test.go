package ingest

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// expectLabelFailure expects the bug name to give track other labels than expected, which match symptom.
func (e *encoder) expectLabelFailure(name, track, expected, symptom string) {
	e.t.Helper()
	time.Sleep(2 * pendingTimeout)
	testutil.ExpectFailure(e.t, name, "^got "+symptom+",", func() error {
		if actual := e.formatLabels(track); actual != expected {
			return fmt.Errorf("got %s, expected %s", actual, expected)
		}
		return nil
	})
}

func TestSegmentThatHasLongLeftItsPlaylistIsSavedForReplay(t *testing.T) {
	runScheduled(t, "40 s", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 24*segmentTicks)
		source.pushUploads(delayUpload(scheduleBroadcast(t, segments, testTrack{name: "v"}), "v/2.seg", 40*time.Second))
		source.expectLabelFailure("late-segment-is-unplaced", "v", joinNames(segments), `\|p0 p1 - p3 .* p23`)
	})
}

func TestEncryptedSegmentWithoutItsPlaylistIsPlayed(t *testing.T) {
	runScheduled(t, "AES-128", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 3*segmentTicks)
		source.pushUploads(dropUploads(scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: true}), "v/index.m3u8", 3*roundDuration))
		source.expectLabelFailure("unlisted-encrypted-segment-is-unplaced", "v", joinNames(segments), `\|p0 p1`)
	})
}

func TestSingleLongEncryptedSegmentIsPlayed(t *testing.T) {
	runScheduled(t, "three usual durations", func(t *testing.T, source *encoder) {
		segments := slices.Concat(cutPeriod("p", 0, 32), []testSegment{{"long", 32, 48, ""}}, cutPeriod("q", 80, 32))
		source.pushUploads(scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: true}))
		source.expectLabelFailure("long-encrypted-segment-becomes-gaps", "v", joinNames(segments), `\|p0 p1 - - - q0 q1`)
	})
}

func TestLaggingEncryptedRenditionIsAlignedWithoutDates(t *testing.T) {
	runScheduled(t, "one segment", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 192), testTrack{name: "low", isEncrypted: true}, testTrack{name: "high", isEncrypted: true, delay: roundDuration})
		source.pushUploads(slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset > 0 && next.offset < 11*roundDuration }))
		source.expectLabelFailure("undated-encrypted-rendition-is-misplaced", "high", "|p10 p11", `\|p9 p10 p11`)
	})
}

func TestAudioThatOutlastsItsVideoIsSaved(t *testing.T) {
	runScheduled(t, "three segments", func(t *testing.T, source *encoder) {
		source.pushUploads(dropUploads(scheduleBroadcast(t, cutPeriod("p", 0, 6*segmentTicks), testTrack{name: "v"}, testTrack{name: "a"}), "v/", 4*roundDuration))
		time.Sleep(2 * audioQueueTimeout)
		testutil.ExpectFailure(t, "audio-without-video-is-dropped", `^the audio is \|p0 p1 p2$`, func() error {
			if labels := source.formatLabels("a"); !strings.Contains(labels, "p5") {
				return errors.New("the audio is " + labels)
			}
			return nil
		})
	})
}

func TestEncodersWithoutAnyDifferenceAreKeptApart(t *testing.T) {
	runScheduled(t, "one sender with one cadence", func(t *testing.T, source *encoder) {
		primary, backup := scheduleFFmpeg(t, "p", 5, testTrack{width: 160}), scheduleFFmpeg(t, "q", 8, testTrack{width: 160, delay: 45 * time.Millisecond})
		_ = source.pushFromSenders(func(int) uint32 { return 1 }, primary, backup) // The later playlists are refused.
		source.expectLabelFailure("equal-encoders-are-mixed", "low", "|p0 p1 p2 p3 p4 |q5 q6 q7", `\|p0 p1 p2 p3 p4 q5 q6 q7`)
	})
}

func TestEarlyAudioWithoutTimestampsBeginsWithItsVideo(t *testing.T) {
	runScheduled(t, "video from 1.4 s", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 11, 6*segmentTicks)
		source.pushUploads(scheduleADTSBroadcast(t, segments, 0, roundDuration+tick))
		testutil.ExpectFailure(t, "audio-without-timestamps-is-early", "^the audio", func() error { return source.comparePackedAudio(joinNames(segments)) })
	})
}

// checkSampleCount returns an error unless the entries have expectedCount samples of source.
func (p *formatPublisher) checkSampleCount(source cmafSource, expectedCount int) error {
	count := 0
	for _, submission := range p.sink.listSubmissions() {
		count += strings.Count(string(slices.Concat(submission.Segments...)), "<<"+source.name+":")
	}
	if count != expectedCount {
		return fmt.Errorf("the entries have %d of %d samples", count, expectedCount)
	}
	return nil
}

func TestCMAFEncoderThatRestartsEarlyOnTheSameFileIsPlayedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(dashSegmentLength, 0)
		p.sendCMAFRun(sources, 2, 0)
		p.sendCMAFRun(sources, 6, 0)
		time.Sleep(time.Minute)
		testutil.ExpectFailure(t, "early-cmaf-restart-is-discarded", "^the entries have 300 of 400 samples$", func() error { return p.checkSampleCount(sources[0], 8*dashSegmentLength) })
	})
}

func TestPullSavesASegmentThatFailsUntilAfterTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Segment 18 is listed from 38 s on, and stays in the ended playlist.
		origin := newRunOrigin(encoderRun{segmentCount: 20})
		origin.getView = func(request *http.Request, elapsed time.Duration) originView {
			return originView{fails: request.URL.Path == "/live/high/18.m4s" && elapsed < 60*time.Second}
		}
		p := pullRuns(t, origin, 0, 0)
		testutil.ExpectFailure(t, "pull-loses-segment-after-long-failure", "^the entries have 950 of 1000 samples$", func() error {
			return p.checkSampleCount(cmafSource{name: "high"}, 20*dashSegmentLength)
		})
	})
}

func TestMoveToALaggingBackupWithoutDatesRepeatsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := newServerPair(20)
		servers.backup.startTime = time.Now().Add(4300 * time.Millisecond)
		servers.primary.failBetween("/", 15*time.Second, time.Hour)
		p := servers.pullFrom(t, 3*time.Second)
		testutil.ExpectFailure(t, "undated-pull-repeats-lag-of-backup", "^the entries have 1[01][05]0 of 1000 samples$", func() error {
			return p.checkSampleCount(cmafSource{name: "low"}, 20*dashSegmentLength)
		})
	})
}

func TestPullNoticesAnUnseenRestartWithTheSameBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The playlists fail until the second run has filled its window.
		origin := newRunOrigin(encoderRun{segmentCount: 15}, encoderRun{start: 31 * time.Second, segmentCount: 20})
		origin.failBetween("/", 30900*time.Millisecond, 41500*time.Millisecond)
		p := pullRuns(t, origin, 0, 0)
		testutil.ExpectFailure(t, "undated-pull-misses-restart-with-equal-bytes", "^the entries have 1000 of 1750 samples$", func() error {
			return p.checkSampleCount(cmafSource{name: "low"}, 35*dashSegmentLength)
		})
	})
}

func TestPullSavesARenditionThatFailedBeforeTheBackupReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := newServerPair(20)
		servers.backup.startTime = time.Now().Add(-300 * time.Millisecond)
		servers.primary.failBetween("/low/", 15*time.Second, time.Hour)
		servers.backup.failBetween("/", -1, 22*time.Second)
		p := servers.pullFrom(t, 3*time.Second)
		testutil.ExpectFailure(t, "pull-loses-backlog-behind-leading-rendition", `^the entries have \d{3} of 1000 samples$`, func() error {
			return p.checkSampleCount(cmafSource{name: "low"}, 20*dashSegmentLength)
		})
	})
}

func TestMoveToABackupWithEqualTimestampsAndALongLagRepeatsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := newServerPair(20)
		servers.backup.runs[0].firstTimestamp, servers.backup.startTime = 0, time.Now().Add(11300*time.Millisecond)
		servers.primary.failBetween("/", 25*time.Second, time.Hour)
		p := servers.pullFrom(t, 3*time.Second)
		testutil.ExpectFailure(t, "undated-pull-repeats-lag-of-backup", `^the entries have 1[1-3][05]0 of 1000 samples$`, func() error {
			return p.checkSampleCount(cmafSource{name: "low"}, 20*dashSegmentLength)
		})
	})
}
