package ingest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/bolero-sports/spillway/internal/publisher"
)

func TestFramesThatTheSourceDropsAreNoOutage(t *testing.T) {
	for _, droppedFrames := range [][]int{{35, 135}, {85}, {50}, {75}, {10, 50, 100}} {
		runScheduled(t, droppedFrames, func(t *testing.T, source *encoder) {
			source.putSegment("v", 0, encodeFrames(t, 0, 50, 40*time.Millisecond, 50))
			for index := range 3 {
				time.Sleep(6 * time.Second)
				source.putSegment("v", 2+6*index, encodeFrames(t, 50+150*index, 150, 40*time.Millisecond, 150, droppedFrames...))
			}
			if timeline, expected := source.sink.formatTimeline(), "|2x 2x 2x 2x 6x 6x"; timeline != expected {
				t.Errorf("timeline is %q, expected %q", timeline, expected)
			}
		})
	}
}

func TestEncryptedSegmentsThatGetLongerAreCarried(t *testing.T) {
	video, audio := testTrack{name: "v", isEncrypted: true}, testTrack{name: "a", isEncrypted: true}
	for _, tracks := range [][]testTrack{{video}, {video, audio}, {audio, video}} {
		runScheduled(t, len(tracks), func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 80)
			for index := range 4 {
				segments = append(segments, testSegment{name: fmt.Sprint("q", index), startTick: 80 + 48*index, tickCount: 48})
			}
			source.pushUploads(scheduleBroadcast(t, segments, tracks...))
			for _, track := range tracks {
				source.checkLabels(joinNames(segments), track.name)
			}
			for index, entry := range source.sink.listSubmissions() {
				if len(entry.Tracks) > 0 && (len(entry.Tracks[0].Files) != 1 || entry.Tracks[0].Files[0].Duration != entry.Duration) {
					t.Errorf("entry %d of %v has the audio files %+v, expected one of that duration", index, entry.Duration, entry.Tracks[0].Files)
				}
			}
		})
	}
}

func TestLongEncryptedSegmentIsIntactIfItsAudioHasArrivedMeanwhile(t *testing.T) {
	runScheduled(t, "two omitted keyframes", func(t *testing.T, source *encoder) {
		video, audio := testTrack{name: "v", isEncrypted: true}, testTrack{name: "a", isEncrypted: true}
		segments := slices.Concat(cutPeriod("p", 0, 48), []testSegment{{"long", 48, 48, ""}}, cutPeriod("q", 96, 32))
		source.putFile("master.m3u8", formatMultivariant(video, audio))
		source.pushUploads(video.scheduleUploads(t, segments), audio.scheduleUploads(t, cutPeriod("p", 0, 128)))
		source.checkLabels(joinNames(segments), "v")
	})
}

func TestEncryptedOutageOfAnyDurationBecomesGaps(t *testing.T) {
	for duration := 20500 * time.Millisecond; duration <= 22*time.Second; duration += 250 * time.Millisecond {
		runScheduled(t, duration, func(t *testing.T, source *encoder) {
			track := &timedTrack{name: "v", boundaries: []time.Duration{0, 10 * time.Second}}
			source.putFile("master.m3u8", formatMultivariant(testTrack{name: "v"}))
			source.putFiles(track.cutSegment(10*time.Second + duration))
			time.Sleep(10 * time.Second)
			var total time.Duration
			for _, entry := range source.sink.listSubmissions() {
				if total += entry.Duration; entry.TargetDuration != 10*time.Second {
					t.Errorf("a gap of %v has the target duration %v, expected 10s", entry.Duration, entry.TargetDuration)
				}
			}
			if (total - duration).Abs() > time.Millisecond {
				t.Errorf("the gaps last %v, expected %v", total, duration)
			}
		})
	}
}

type panickingSink struct{ Sink }

func (panickingSink) Submit(context.Context, *publisher.Submission) (uint64, error) { panic("defect") }

func TestPanicInATimerIsConfinedToItsChannel(t *testing.T) {
	runScheduled(t, "sink", func(t *testing.T, source *encoder) {
		setSink := func(sink Sink) {
			source.channel.mutex.Lock()
			defer source.channel.mutex.Unlock()
			source.channel.options.Sink = sink
		}
		setSink(panickingSink{})
		source.putRound(0, "v")
		setSink(source.sink)
		source.putRound(2, "v")
		if timeline, lastError := source.sink.formatTimeline(), source.getStatus().LastError; timeline != "|2x" || !strings.Contains(lastError, "defect") {
			t.Errorf("timeline is %q and the last error %q, expected one entry and the panic", timeline, lastError)
		}
	})
}

func TestTextThatIsNotUTF8IsReplacedAndNamed(t *testing.T) {
	runScheduled(t, "Windows-1251", func(t *testing.T, source *encoder) {
		source.putFile("master.m3u8", append(formatMultivariant(testTrack{name: "v"}), "#EXT-X-SESSION-DATA:DATA-ID=\"t\",VALUE=\"\xd4\xe8\"\n"...))
		source.pushUploads(testTrack{name: "v"}.scheduleUploads(t, []testSegment{{"p0", 0, segmentTicks, "#EXT-X-TITLE:\xc3\xee\xeb 1:0\n"}}))
		entry := source.sink.listSubmissions()[0]
		if entry.Tags != "#EXT-X-TITLE:? 1:0\n" || !utf8.ValidString(entry.Declarations) || len(entry.Omissions) != 2 {
			t.Errorf("the entry has %q and %q and names %q, expected UTF-8 and both tags", entry.Tags, entry.Declarations, entry.Omissions)
		}
	})
}

func TestIntactRenditionDoesNotOverlapTheSegmentBeforeADiscardedKeyframe(t *testing.T) {
	runScheduled(t, "one connection is refused and one upload is lost", func(t *testing.T, source *encoder) {
		const frameDuration = 100 * time.Millisecond
		source.putFile("master.m3u8", formatMultivariant(testTrack{name: "low"}, testTrack{name: "high"}))
		putFrames := func(track string, firstFrame, frameCount int, missingFrames ...int) {
			source.putSegment(track, firstFrame/10, encodeFrames(t, firstFrame, frameCount, frameDuration, 20, missingFrames...))
		}
		putFrames("low", 0, 20)
		putFrames("high", 0, 20)
		time.Sleep(4 * time.Second)
		putFrames("low", 20, 40, 20)
		putFrames("high", 40, 20)
		time.Sleep(2 * time.Second)
		if timeline, expected := source.sink.formatTimeline(), "|2xx 2x- 2-x"; timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
	})
}
