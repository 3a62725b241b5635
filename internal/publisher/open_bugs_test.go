package publisher

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkReplayLabels is checkLabels once all waits have ended.
func (o *simulatedOrigin) checkReplayLabels(expected string) error {
	time.Sleep(2 * time.Minute)
	return o.checkLabels(expected)
}

// checkLabels returns an error unless the channel has the labels expected.
func (o *simulatedOrigin) checkLabels(expected string) error {
	if actual := strings.Join(o.listLabels(), " "); actual != expected {
		return fmt.Errorf("got %s, expected %s", actual, expected)
	}
	return nil
}

func TestSegmentsSurviveARestartWithAFailedSpoolDisk(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		directory := a.options.SpoolDirectory
		a.submitLabels("a0")
		a.setLinkCut(true)
		testutil.RequireSuccess(origin, os.Rename(directory, directory+".offline"))
		a.submitWithError(ErrNotSynced, "a1", "a2")
		a.stop()
		testutil.RequireSuccess(origin, os.Rename(directory+".offline", directory))
		a.restartAfter(0).submitLabels("a3")
		testutil.ExpectFailure(origin, "failed-spool-loses-segments", "^got a0 a3,", func() error { return origin.checkReplayLabels("a0 a1 a2 a3") })
	})
}

func TestStreamStaysOpenThroughALongOutageOfItsOtherPublisher(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		const segmentCount = 50
		time.AfterFunc(300*time.Millisecond, func() { b.runEncoder("b", strings.Repeat("o", segmentCount)) })
		time.AfterFunc(5*time.Second, func() { b.setLinkCut(true) })
		time.AfterFunc(90*time.Second, func() { b.setLinkCut(false) })
		a.submitLabels(listSegmentLabels("a", 0, 5)...)
		a.submitBurst("end")
		time.Sleep(time.Minute)
		testutil.ExpectFailure(origin, "long-outage-ends-running-stream", "^expected no end", func() error { return origin.checkOpenStream(segmentCount) })
	})
}

func TestEndInADisconnectedSpoolSeparatesTwoStreams(t *testing.T) {
	t.Parallel()
	runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		b.submitBurst("end")
		a.submitBurst("end")
		time.Sleep(20 * time.Second)
		b.submitLabels("c0", "c1", "c2", "c3")
		a.setLinkCut(false)
		testutil.ExpectFailure(origin, "disconnected-end-merges-streams", "^got a0 a1 a2 a3 c0 c1 c2 c3,", func() error { return origin.checkReplayLabels("a0 a1 a2 a3 end c0 c1 c2 c3") })
	})
}

func TestLockedStandbyEndsTheStreamOfAPrimaryThatFailsAtTheLastFrame(t *testing.T) {
	t.Parallel()
	for _, delays := range [][2]time.Duration{{0, 300 * time.Millisecond}, {time.Second, 0}, {0, 8 * time.Second}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			origin.sharesTimestamps = true
			crashPrimaryAtTheEnd(a, b, delays[0], delays[1])
			testutil.ExpectFailure(origin, "crashed-encoder-leaves-stream-open", "^got a0 a1 a2 a3,", func() error { return origin.checkReplayLabels("a0 a1 a2 a3 end") })
		})
	}
}

func TestStandbyEndsTheStreamOfAFailedPrimary(t *testing.T) {
	t.Parallel()
	for _, isPrimaryCut := range []bool{false, true} {
		runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			a.setLinkCut(isPrimaryCut)
			b.submitBurst("end")
			time.Sleep(53 * time.Second)
			testutil.ExpectFailure(origin, "crashed-encoder-leaves-stream-open", "^got a0 a1 a2 a3,", func() error { return origin.checkLabels("a0 a1 a2 a3 end") })
		})
	}
}

func TestUnlockedStandbyEndsTheStreamOfAPrimaryThatFailsAtTheLastFrame(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		crashPrimaryAtTheEnd(a, b, time.Second, 0)
		testutil.ExpectFailure(origin, "crashed-encoder-leaves-stream-open", "^got a0 a1 a2 a3,", func() error { return origin.checkReplayLabels("a0 a1 a2 a3 end") })
	})
}
