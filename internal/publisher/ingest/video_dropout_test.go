package ingest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
