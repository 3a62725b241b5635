package ingest

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// scheduleSplitSegment returns a broadcast whose v/3.seg is split. Its first part is submitted at tick 69, and the second waits for audio.
func scheduleSplitSegment(t *testing.T, width int) []timedUpload {
	video, audio := testTrack{name: "v", width: width}, testTrack{name: "a"}
	segments := slices.Concat(cutPeriod("p", 0, 48), []testSegment{{"long", 48, 21, ""}, {"short", 69, 11, ""}}, cutPeriod("q", 80, 32))
	return slices.Concat([]timedUpload{{0, "master.m3u8", formatMultivariant(video, audio)}}, audio.scheduleUploads(t, cutPeriod("p", 0, 112)), video.scheduleUploads(t, segments))
}

func TestCrashBetweenPartsOfSplitSegmentKeepsItsFile(t *testing.T) {
	for _, testCase := range []struct {
		fault                  string
		faultTick, repeatCount int
		expectedUnplacedCount  int
	}{{"crash", 70, 1, 1}, {"crash", 70, 2, 1}, {"restart", 70, 1, 0}, {"crash", 66, 1, 0}, {"crash", 81, 1, 0}} {
		for _, width := range []int{0, 160} {
			runScheduled(t, fmt.Sprint(testCase, " width ", width), func(t *testing.T, source *encoder) {
				uploads := scheduleSplitSegment(t, width)
				source.pushUploads(uploads, slices.Repeat([]timedUpload{{offset: time.Duration(testCase.faultTick) * tick, path: testCase.fault}}, testCase.repeatCount))
				time.Sleep(2 * pendingTimeout)
				// The second part has 5 ticks.
				if duration := source.measureVideoDuration(); duration > 112*tick || duration < time.Duration(112-5*testCase.expectedUnplacedCount)*tick {
					t.Errorf("the video lasts %v of %v: %s", duration, 112*tick, source.sink.formatTimeline())
				}
				status := source.getStatus()
				if status.UnplacedCount != testCase.expectedUnplacedCount {
					t.Fatalf("the status is %+v, expected %d unplaced files", status, testCase.expectedUnplacedCount)
				}
				expected := uploads[slices.IndexFunc(uploads, func(next timedUpload) bool { return next.path == "v/3.seg" })].body
				_, keptPath, _ := strings.Cut(status.LastError, "kept as ")
				if body, err := os.ReadFile(keptPath); status.UnplacedCount > 0 && !bytes.Equal(body, expected) {
					t.Errorf("the file of %q has %d bytes with the error %v, expected v/3.seg", status.LastError, len(body), err)
				}
			})
		}
	}
}

// measureVideoDuration returns the duration of the entries that have the first rendition.
func (e *encoder) measureVideoDuration() (total time.Duration) {
	for _, entry := range e.sink.listSubmissions() {
		if entry.Segments[0] != nil {
			total += entry.Duration
		}
	}
	return total
}

func TestCrashBetweenPartsOfSplitSegmentAirsBoth(t *testing.T) {
	runScheduled(t, "crash", func(t *testing.T, source *encoder) {
		source.pushUploads(scheduleSplitSegment(t, 0), []timedUpload{{offset: 70 * tick, path: "crash"}})
		testutil.ExpectFailure(t, "crash-leaves-split-segment-unplaced", "the video lasts 13.696s", func() error {
			if duration := source.measureVideoDuration(); duration != 112*tick {
				return fmt.Errorf("the video lasts %v, expected %v", duration, 112*tick)
			}
			return nil
		})
	})
}

func TestLadderWithTwoFrameRatesGetsNoGapNearMaxDuration(t *testing.T) {
	runScheduled(t, "25 and 50 frames per second", func(t *testing.T, source *encoder) {
		uploads := []timedUpload{{0, "master.m3u8", formatMultivariant(testTrack{name: "low"}, testTrack{name: "high"})}}
		for _, rendition := range []struct {
			name                   string
			frameMillis, cutMillis int
		}{{"low", 40, 8480}, {"high", 20, 8500}} {
			playlist, startMillis := "#EXTM3U\n", 0
			for index, endMillis := range []int{2000, 4000, 6000, rendition.cutMillis, 10000, 12000} {
				frameCount, offset := (endMillis-startMillis)/rendition.frameMillis, time.Duration(endMillis)*time.Millisecond
				body := encodeFrames(t, startMillis/rendition.frameMillis, frameCount, time.Duration(rendition.frameMillis)*time.Millisecond, frameCount)
				playlist, startMillis = playlist+fmt.Sprintf("#EXTINF:%.3f,\n%d.ts\n", float64(endMillis-startMillis)/1000, index), endMillis
				uploads = append(uploads, timedUpload{offset, fmt.Sprintf("%s/%d.ts", rendition.name, index), body}, timedUpload{offset, rendition.name + "/index.m3u8", []byte(playlist)})
			}
		}
		source.pushUploads(uploads)
		testutil.ExpectFailure(t, "half-rate-ladder-gets-false-gap", "2.5xx 0.5-x", func() error {
			if timeline := source.sink.formatTimeline(); strings.Contains(timeline, "-") {
				return fmt.Errorf("the timeline is %q, expected no gap", timeline)
			}
			return nil
		})
	})
}
