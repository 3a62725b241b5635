package ingest

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTakeoverInThePauseOfAPublisherRepeatsOneSegment(t *testing.T) {
	const pauseOffset, resumeOffset = 88 * tick, 168 * tick
	for backupCount, expected := range map[int]string{7: "|p0 p1 p2 p3 p4 p5 p6 p7 |q6", 8: "|p0 p1 p2 p3 p4 p5 p6 p7 |q6 q7"} {
		for seed := range uint64(8) {
			runScheduled(t, seed, func(t *testing.T, source *encoder) {
				random := rand.New(rand.NewPCG(seed, 0))
				uploads := append(scheduleBroadcast(t, cutPeriod("p", 0, 8*segmentTicks), testTrack{name: "v"}),
					scheduleBroadcast(t, cutPeriod("q", 0, backupCount*segmentTicks), testTrack{name: "v", directory: "backup/", delay: 27 * tick})...)
				for index, next := range uploads {
					if next.offset > pauseOffset {
						uploads[index].offset = resumeOffset + time.Duration(random.Int64N(int64(70*time.Millisecond)))
					}
				}
				source.pushUploads(uploads, []timedUpload{{offset: pauseOffset, path: "pause"}})
				source.checkLabels(expected, "v")
			})
		}
	}
}
