package ingest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestDropoutAtKeyframeKeepsItsDuration(t *testing.T) {
	const frameDuration, frameCount = 100 * time.Millisecond, 20
	for dropoutFrameCount := 1; dropoutFrameCount < frameCount; dropoutFrameCount++ {
		t.Run(fmt.Sprint(dropoutFrameCount, " frames"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options, sink := newTestOptions(t)
				source := &encoder{t, newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory}), sink}
				firstFrame := 0
				for index := range 8 {
					count := frameCount
					if index == 3 {
						count += dropoutFrameCount
					}
					duration := time.Duration(count) * frameDuration
					time.Sleep(duration)
					source.putFile(fmt.Sprintf("video/%d.ts", index), encodeFrames(t, firstFrame, frameCount, frameDuration, frameCount))
					source.putFile("video/index.m3u8", fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:%f,\n%[1]d.ts\n", index, duration.Seconds()))
					firstFrame += count
				}
				time.Sleep(time.Second)
				var total time.Duration
				for _, submission := range sink.listSubmissions() {
					total += submission.Duration
				}
				if expected := time.Duration(firstFrame) * frameDuration; total != expected {
					t.Errorf("the entries last %v, expected %v", total, expected)
				}
			})
		})
	}
}

// pushLongSegment sends 6 segments of 2 s, except that the fourth has frameCount frames and lasts for longDuration.
func pushLongSegment(t *testing.T, frameDuration time.Duration, frameCount int, longDuration time.Duration) []*publisher.Submission {
	options, sink := newTestOptions(t)
	source := &encoder{t, newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory}), sink}
	firstFrame := 0
	for index := range 6 {
		count, duration := int(2*time.Second/frameDuration), 2*time.Second
		if index == 3 {
			count, duration = frameCount, longDuration
		}
		time.Sleep(duration)
		source.putFile(fmt.Sprintf("video/%d.ts", index), encodeFrames(t, firstFrame, count, frameDuration, count))
		source.putFile("video/index.m3u8", fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:%f,\n%[1]d.ts\n", index, duration.Seconds()))
		firstFrame += int(duration / frameDuration)
	}
	time.Sleep(time.Second)
	return sink.listSubmissions()
}

func TestSegmentNearMaxDurationCausesNoGap(t *testing.T) {
	for _, frameDuration := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		maxFrameCount := int(getMaxDuration(2*time.Second) / frameDuration)
		for frameCount := maxFrameCount; frameCount <= maxFrameCount+2; frameCount++ {
			t.Run(fmt.Sprint(frameCount, " frames of ", frameDuration), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var total time.Duration
					longDuration := time.Duration(frameCount) * frameDuration
					for index, submission := range pushLongSegment(t, frameDuration, frameCount, longDuration) {
						if total += submission.Duration; len(submission.Segments[0]) == 0 || submission.Renditions[0].IsFiller {
							t.Errorf("entry %d of %v has no media", index, submission.Duration)
						}
					}
					if expected := 10*time.Second + longDuration; total != expected {
						t.Errorf("the entries last %v, expected %v", total, expected)
					}
				})
			})
		}
	}
}

func TestGapAfterHeldFrameOverlapsNoFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameDuration, frameCount = 100 * time.Millisecond, 23
		entry := pushLongSegment(t, frameDuration, frameCount, 3200*time.Millisecond)[3]
		testutil.ExpectFailure(t, "gap-overlaps-frames-before-dropout", "has frames for 2.3s", func() error {
			if duration := testutil.RequireValue(remux.ParseMPEGTS(entry.Segments[0], 0)).GetDuration(); duration > entry.Duration {
				return fmt.Errorf("the entry of %v before the gap has frames for %v", entry.Duration, duration)
			}
			return nil
		})
	})
}
