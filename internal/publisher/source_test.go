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
func runWithDelayedEncoder(t *testing.T, getDelay func(int) time.Duration, primaryCount, spliceIndex int, isRestart bool) {
	for delayedIndex, role := range []string{"primary", "standby"} {
		t.Run(fmt.Sprint(role, ", takeover ", primaryCount, ", splice ", spliceIndex, ", restart ", isRestart), func(t *testing.T) {
			schedules := [2]func(int) time.Duration{newDelaySchedule(), newDelaySchedule()}
			schedules[delayedIndex] = getDelay
			runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
				go a.submitWithSplice(listSegmentLabels("a", 0, primaryCount), spliceIndex, isRestart, schedules[0])
				time.Sleep(500 * time.Millisecond)
				b.submitWithSplice(append(listSegmentLabels("b", 0, 22), "end"), spliceIndex, isRestart, schedules[1])
				origin.requireWholeStream(22)
			})
		})
	}
}

func TestEncoderThatFallsBehindAfterADiscontinuityKeepsItsLag(t *testing.T) {
	getDelay := newDelaySchedule(2800, 2800, 2800, 2800, 2800, 2800, 2800, 2800, 2800)
	for _, primaryCount := range []int{11, 14} {
		runWithDelayedEncoder(t, getDelay, primaryCount, 3, false)
		runWithDelayedEncoder(t, getDelay, primaryCount, 6, true)
	}
}

func TestOneRealTimeIntervalDoesNotEndABacklog(t *testing.T) {
	getDelay := newDelaySchedule(14000, 1000, 2000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000)
	runWithDelayedEncoder(t, getDelay, 12, -1, false)
	// The standby is disconnected while the primary saves a part of its backlog.
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		b.setLinkCut(true)
		time.AfterFunc(25*time.Second, func() { b.setLinkCut(false) })
		go a.submitWithDelays(listSegmentLabels("a", 0, 8), -1, getDelay)
		time.Sleep(500 * time.Millisecond)
		b.submitLabels(append(listSegmentLabels("b", 0, 20), "end")...)
		origin.requireWholeStream(20)
	})
}

// The standby's segments arrive at the same times in both runs. In the second, its encoder has dropped 5 segments during the stall.
func TestStandbyWhoseEncoderCatchesUpSlowly(t *testing.T) {
	getDelay := newDelaySchedule(14000, 1700, 1700, 1700, 1700, 1700, 1700)
	for _, droppedCount := range []int{0, 5} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			go a.submitLabels(listSegmentLabels("a", 0, 13)...)
			time.Sleep(500 * time.Millisecond)
			b.submitWithDelays(append(listSegmentLabels("b", 0, 3), listSegmentLabels("b", 3+droppedCount, 22)...), -1, getDelay)
			if err := origin.checkSegmentCounts(22); droppedCount == 0 {
				testutil.ExpectFailure(origin, "takeover-misjudges-encoder-delay", func() error { return err })
			}
			isSaved := map[string]bool{}
			for _, label := range origin.listLabels() {
				isSaved[label[1:]] = true
			}
			if len(isSaved) != 22 {
				origin.Errorf("expected 22 different segments with droppedCount %d, got %v", droppedCount, origin.listLabels())
			}
		})
	}
}
