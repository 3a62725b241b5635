package ingest

import (
	"bytes"
	"fmt"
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

// ffmpeg lists dropped frames as part of their own fMP4 segment, but the next keyframe has their timestamps.
func TestKeyframeAfterDroppedFramesIsCarried(t *testing.T) {
	for _, droppedCount := range []int{5, 20, 38, 46, 138} {
		runScheduled(t, droppedCount, func(t *testing.T, source *encoder) {
			var bodies [][]byte
			var durations []time.Duration
			decodeTime, omittedGOPCount := 0, droppedCount/50
			for index := range 6 {
				track := &fmp4.PartTrack{ID: 1, BaseTime: uint64(decodeTime)}
				durations = append(durations, 2*time.Second)
				for frame := range 50 {
					sample := &fmp4.Sample{Duration: 40, IsNonSyncSample: frame > 0, Payload: fmt.Append(nil, index, frame)}
					if index == 2 && frame == 50-droppedCount%50 {
						durations[index] *= time.Duration(1 + omittedGOPCount)
						break
					} else if index == 3 && frame == 0 {
						sample.Duration *= uint32(1 + droppedCount)
					}
					track.Samples, decodeTime = append(track.Samples, sample), decodeTime+int(sample.Duration)
				}
				var buffer seekablebuffer.Buffer
				testutil.RequireSuccess(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{track}}).Marshal(&buffer))
				bodies = append(bodies, buffer.Bytes())
			}
			source.putFile("v/init.mp4", encodeInitSection(t, 160))
			source.pushListedSegments("#EXT-X-MAP:URI=\"init.mp4\"\n", bodies, durations)
			source.expectUnchangedSegments(bodies, time.Duration(decodeTime)*time.Millisecond)
		})
	}
}
