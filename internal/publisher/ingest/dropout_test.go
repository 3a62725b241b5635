package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// pushListedSegments sends each of bodies after its listed duration, with an event playlist that has header.
func (e *encoder) pushListedSegments(header string, bodies [][]byte, durations []time.Duration) {
	playlist := []byte("#EXTM3U\n" + header)
	for index, body := range bodies {
		time.Sleep(durations[index])
		playlist = fmt.Appendf(playlist, "#EXTINF:%f,\n%d.seg\n", durations[index].Seconds(), index)
		e.putFile(fmt.Sprint("v/", index, ".seg"), body)
		e.putFile("v/index.m3u8", bytes.Clone(playlist))
	}
	time.Sleep(time.Second)
}

// expectUnchangedSegments checks that each entry has one of bodies, and that the entries last total.
func (e *encoder) expectUnchangedSegments(bodies [][]byte, total time.Duration) {
	e.t.Helper()
	entries := e.sink.listSubmissions()
	for index, entry := range entries {
		if total -= entry.Duration; len(entries) != len(bodies) || !bytes.HasSuffix(entry.Segments[0], bodies[index]) || entry.Discontinuity != (index == 0) {
			e.t.Fatalf("the timeline is %q with the error %q, expected the encoder's %d segments", e.sink.formatTimeline(), e.getStatus().LastError, len(bodies))
		}
	}
	if total.Abs() > time.Millisecond || len(entries) == 0 {
		e.t.Errorf("the timeline %q is %v too short", e.sink.formatTimeline(), total)
	}
}

// encodePausedStream returns five GOPs of 50 frames. The one at pausedIndex has no frames for pauseCount intervals after its first frameCount.
func encodePausedStream(t *testing.T, pausedIndex, frameCount, pauseCount int) (bodies [][]byte, durations []time.Duration) {
	firstFrame := 0
	for index := range 5 {
		var missingFrames []int
		for offset := 0; index == pausedIndex && offset < pauseCount; offset++ {
			missingFrames = append(missingFrames, frameCount+offset)
		}
		count := 50 + len(missingFrames)
		bodies, durations = append(bodies, encodeFrames(t, firstFrame, count, sampleDuration, count, missingFrames...)), append(durations, time.Duration(count)*sampleDuration)
		firstFrame += count
	}
	return bodies, durations
}

func TestGOPWithAPauseIsOneEntry(t *testing.T) {
	for _, pausedIndex := range []int{0, 2} {
		for _, frameCount := range []int{1, 15, 40, 49} {
			for _, pauseCount := range []int{5, 15, 50, 115, 600} {
				runScheduled(t, fmt.Sprint(pausedIndex, frameCount, pauseCount), func(t *testing.T, source *encoder) {
					bodies, durations := encodePausedStream(t, pausedIndex, frameCount, pauseCount)
					source.pushListedSegments("", bodies, durations)
					source.expectUnchangedSegments(bodies, time.Duration(250+pauseCount)*sampleDuration)
				})
			}
		}
	}
}

func TestFramesAfterAPauseThatExceedsAnEntryAreUnplaced(t *testing.T) {
	runScheduled(t, "40 s", func(t *testing.T, source *encoder) {
		bodies, durations := encodePausedStream(t, 2, 15, 1000)
		source.pushListedSegments("", bodies, durations)
		if timeline, status := source.sink.formatTimeline(), source.getStatus(); !strings.HasSuffix(timeline, "- 2x 2x") || status.UnplacedCount != 1 {
			t.Errorf("the timeline is %q with %d unplaced files, expected gaps until the next keyframe, and 1", timeline, status.UnplacedCount)
		}
	})
}

// listedFragment is an fMP4 segment of one GOP. Its frame at heldIndex lasts heldCount further intervals. The playlist gives it listedCount intervals.
type listedFragment struct{ frameCount, heldIndex, heldCount, listedCount int }

// ffmpeg lists dropped frames as part of their own fMP4 segment, but a later one has their timestamps.
func TestKeyframeAfterDroppedFramesIsCarried(t *testing.T) {
	whole, still, single := listedFragment{50, 0, 0, 50}, listedFragment{1, 0, 0, 50}, listedFragment{1, 0, 0, 1}
	for name, dropout := range map[string][]listedFragment{
		"5 frames":          {{45, 0, 0, 50}, {50, 0, 5, 50}},
		"38 frames":         {{12, 0, 0, 50}, {50, 0, 38, 50}},
		"46 frames":         {{4, 0, 0, 50}, {50, 0, 46, 50}},
		"reordered frames":  {{12, 0, 0, 50}, {50, 1, 38, 50}},
		"two whole GOPs":    {{12, 0, 0, 150}, {50, 0, 138, 50}},
		"still picture":     {still, still, still, still, {50, 0, 196, 50}},
		"overdue keyframes": {{25, 0, 0, 476}, single, single, {22, 0, 451, 22}},
	} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			var bodies [][]byte
			var durations []time.Duration
			decodeTime := 0
			for index, fragment := range slices.Concat([]listedFragment{whole, whole}, dropout, []listedFragment{whole, whole}) {
				track := &fmp4.PartTrack{ID: 1, BaseTime: uint64(decodeTime)}
				for frame := range fragment.frameCount {
					track.Samples = append(track.Samples, &fmp4.Sample{Duration: 40, IsNonSyncSample: frame > 0, Payload: fmt.Append(nil, index, frame)})
				}
				track.Samples[fragment.heldIndex].Duration *= uint32(1 + fragment.heldCount)
				decodeTime += 40 * (fragment.frameCount + fragment.heldCount)
				var buffer seekablebuffer.Buffer
				testutil.RequireSuccess(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{track}}).Marshal(&buffer))
				bodies, durations = append(bodies, buffer.Bytes()), append(durations, time.Duration(fragment.listedCount)*sampleDuration)
			}
			source.putFile("v/init.mp4", encodeInitSection(t, 160))
			source.pushListedSegments("#EXT-X-MAP:URI=\"init.mp4\"\n", bodies, durations)
			source.expectUnchangedSegments(bodies, time.Duration(decodeTime)*time.Millisecond)
		})
	}
}

func TestMPEGTSWithADropoutKeepsItsDuration(t *testing.T) {
	var unevenFrames []int
	for frame := 1; frame < 190; frame++ {
		if frame%3 == 0 || frame > 20 && frame < 160 {
			unevenFrames = append(unevenFrames, frame)
		}
	}
	for name, testCase := range map[string]struct {
		frameCount, listedCount int
		missingFrames           []int
		expected                string
	}{
		"before the last frame": {50, 50, []int{37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48}, "|2x 2x 2x"},
		"18 s after a GOP":      {25, 500, nil, "|2x 2x" + strings.Repeat(" 2-", 9) + " 2x"},
		"variable frame rate":   {200, 200, unevenFrames, "|2x 8x 2x"},
	} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			source.pushListedSegments("", [][]byte{
				encodeFrames(t, 0, 50, sampleDuration, 50), encodeFrames(t, 50, testCase.frameCount, sampleDuration, 500, testCase.missingFrames...),
				encodeFrames(t, 50+testCase.listedCount, 50, sampleDuration, 50),
			}, []time.Duration{2 * time.Second, time.Duration(testCase.listedCount) * sampleDuration, 0})
			if timeline := source.sink.formatTimeline(); timeline != testCase.expected {
				t.Errorf("the timeline is %q, expected %q", timeline, testCase.expected)
			}
		})
	}
}
