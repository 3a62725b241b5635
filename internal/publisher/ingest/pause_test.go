package ingest

import (
	"testing"
	"time"
)

func TestTakeoverInThePauseOfAPublisherRepeatsOneSegment(t *testing.T) {
	const pauseOffset, resumeOffset = 88 * tick, 168 * tick
	for backupCount, expected := range map[int]string{7: "|p0 p1 p2 p3 p4 p5 p6 p7 |q6", 8: "|p0 p1 p2 p3 p4 p5 p6 p7 |q6 q7"} {
		for seed := range uint64(8) {
			runScheduled(t, seed, func(t *testing.T, source *encoder) {
				uploads := append(scheduleBroadcast(t, cutPeriod("p", 0, 8*segmentTicks), testTrack{name: "v"}),
					scheduleBroadcast(t, cutPeriod("q", 0, backupCount*segmentTicks), testTrack{name: "v", directory: "backup/", delay: 27 * tick})...)
				source.pushUploads(addPause(uploads, pauseOffset, resumeOffset, newDelaySource(seed, 70*time.Millisecond)))
				source.checkLabels(expected, "v")
			})
		}
	}
}
