package publisher

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// newDelaySchedule returns the delays of an encoder whose intervals are real time, except for those from segment 3 on.
func newDelaySchedule(intervalMilliseconds ...int) func(index int) time.Duration {
	return func(index int) (delay time.Duration) {
		for _, interval := range intervalMilliseconds[:min(max(0, index-2), len(intervalMilliseconds))] {
			delay += time.Duration(interval)*time.Millisecond - segmentDuration
		}
		return delay
	}
}

// submitWithSplice is submitWithDelays with a discontinuity at spliceIndex, and a restart there if isRestart.
func (p *simulatedPublisher) submitWithSplice(labels []string, spliceIndex int, isRestart bool, getDelay func(int) time.Duration) {
	for index, label := range labels {
		submission := newLiveSubmission(label)
		if submission.Discontinuity = index == spliceIndex; submission.Discontinuity && isRestart {
			p, submission.ResumesSource = p.restartAfter(0), true
		}
		testutil.RequireValue(p.Submit(p.link.Context(), submission))
		time.Sleep(segmentDuration + getDelay(index+1) - getDelay(index))
	}
}

// runWithDelayedEncoder checks a takeover after primaryCount segments, with getDelay for the encoder of each publisher in turn.
// A delayed standby needs shared timestamps.
func runWithDelayedEncoder(t *testing.T, getDelay func(int) time.Duration, primaryCount, spliceIndex int, isRestart bool) {
	for delayedIndex, role := range []string{"primary", "standby"} {
		t.Run(fmt.Sprint(role, ", takeover ", primaryCount, ", splice ", spliceIndex, ", restart ", isRestart), func(t *testing.T) {
			schedules := [2]func(int) time.Duration{newDelaySchedule(), newDelaySchedule()}
			schedules[delayedIndex] = getDelay
			takeover := func(a, b *simulatedPublisher) {
				go a.submitWithSplice(listSegmentLabels("a", 0, primaryCount), spliceIndex, isRestart, schedules[0])
				time.Sleep(500 * time.Millisecond)
				b.submitWithSplice(append(listSegmentLabels("b", 0, 22), "end"), spliceIndex, isRestart, schedules[1])
			}
			if role == "standby" {
				requireSharedTimestamps(t, 22, takeover)
				return
			}
			requireExactTakeover(t, 22, takeover)
			runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
				takeover(a, b)
				origin.requireWholeStream(22)
			})
		})
	}
}

func TestEncoderThatFallsBehindAfterADiscontinuityKeepsItsLag(t *testing.T) {
	t.Parallel()
	getDelay := newDelaySchedule(2800, 2800, 2800, 2800, 2800, 2800, 2800, 2800, 2800)
	for _, primaryCount := range []int{11, 14} {
		runWithDelayedEncoder(t, getDelay, primaryCount, 3, false)
		runWithDelayedEncoder(t, getDelay, primaryCount, 6, true)
	}
}

func TestOneRealTimeIntervalDoesNotEndABacklog(t *testing.T) {
	t.Parallel()
	getDelay := newDelaySchedule(14000, 1000, 2000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000)
	runWithDelayedEncoder(t, getDelay, 12, -1, false)
	// The standby is disconnected while the primary saves a part of its backlog.
	requireSharedTimestamps(t, 20, func(a, b *simulatedPublisher) {
		b.setLinkCut(true)
		time.AfterFunc(25*time.Second, func() { b.setLinkCut(false) })
		go a.submitWithDelays(listSegmentLabels("a", 0, 8), -1, getDelay)
		time.Sleep(500 * time.Millisecond)
		b.submitLabels(append(listSegmentLabels("b", 0, 20), "end")...)
	})
}

// The standby's segments arrive at the same times in both runs. In the second, its encoder has dropped 5 segments during the stall.
func TestStandbyWhoseEncoderCatchesUpSlowly(t *testing.T) {
	t.Parallel()
	getDelay := newDelaySchedule(14000, 1700, 1700, 1700, 1700, 1700, 1700)
	for _, droppedCount := range []int{0, 5} {
		takeover := func(a, b *simulatedPublisher) {
			go a.submitLabels(listSegmentLabels("a", 0, 13)...)
			time.Sleep(500 * time.Millisecond)
			b.submitWithDelays(append(listSegmentLabels("b", 0, 3), listSegmentLabels("b", 3+droppedCount, 22)...), -1, getDelay)
		}
		if requireExactTakeover(t, 22, takeover); droppedCount == 0 {
			requireSharedTimestamps(t, 22, takeover)
		}
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			takeover(a, b)
			testutil.RequireSuccess(origin, origin.checkNoLoss(22))
		})
	}
}

// checkNoLoss returns an error unless the timeline has count different segments. It permits repeats.
func (o *simulatedOrigin) checkNoLoss(count int) error {
	time.Sleep(time.Minute)
	isSaved := map[string]bool{}
	for _, label := range o.listLabels() {
		isSaved[label[1:]] = true
	}
	if len(isSaved) != count {
		return fmt.Errorf("expected %d different segments, got %v", count, o.listLabels())
	}
	return nil
}

// The common source pauses for 8 s, and the standby's encoder resumes 3 s late.
func TestTakeoverKeepsAnUnevenBurstAfterASourceOutage(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		go a.submitWithDelays(listSegmentLabels("a", 0, 6), -1, newDelaySchedule(10000))
		time.Sleep(500 * time.Millisecond)
		b.submitWithDelays(listSegmentLabels("b", 0, 13), -1, newDelaySchedule(13000, 500, 2000, 1200, 2000, 1300))
		testutil.RequireSuccess(origin, origin.checkNoLoss(13))
	})
}

func TestTakeoverByAStandbyWithInputDropouts(t *testing.T) {
	t.Parallel()
	newTakeover := func(spliceIndex int) func(a, b *simulatedPublisher) {
		return func(a, b *simulatedPublisher) {
			go a.submitLabels(listSegmentLabels("a", 0, 14)...)
			time.Sleep(500 * time.Millisecond)
			labels := append([]string{"b0", "b1", "b2", "b4", "b6", "b8"}, listSegmentLabels("b", 10, 20)...)
			b.submitWithSplice(labels, spliceIndex, false, newDelaySchedule(4000, 4000, 4000, 4000))
		}
	}
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		newTakeover(3)(a, b)
		testutil.RequireSuccess(origin, origin.checkNoLoss(20))
	})
	// Without a discontinuity, the dropouts count as lag.
	requireSharedTimestamps(t, 20, newTakeover(-1))
}

// The stalls of the common source count as lag of the first encoder, but not of the second, which starts after them.
func TestStallsOfTheSourceLoseNothingWhenTheFirstEncoderTakesOverAgain(t *testing.T) {
	t.Parallel()
	const standbyIndex = 8
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		time.AfterFunc(standbyIndex*segmentDuration+getStallDelay(standbyIndex)+800*time.Millisecond, func() { b.submitLabels(listSegmentLabels("b", standbyIndex, 25)...) })
		time.AfterFunc(31*time.Second, func() { a.setLinkCut(true) })
		time.AfterFunc(41*time.Second, func() { a.setLinkCut(false) })
		a.submitWithDelays(listSegmentLabels("a", 0, 35), -1, getStallDelay)
		testutil.RequireSuccess(origin, origin.checkNoLoss(35))
	})
}
