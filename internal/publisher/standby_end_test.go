package publisher

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// runWithStoppedStandby gives the primary primaryCount segments and the standby 2. It disconnects
// the primary at 7 s, after a3, and calls test at 14.3 s, when the standby's end is due.
func runWithStoppedStandby(t *testing.T, primaryCount int, test func(origin *simulatedOrigin, a, b *simulatedPublisher)) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		go a.runEncoder("a", strings.Repeat("o", primaryCount))
		time.AfterFunc(7*time.Second, func() { a.setLinkCut(true) })
		time.Sleep(300 * time.Millisecond)
		b.submitLabels("b0", "b1")
		time.Sleep(10 * time.Second)
		test(origin, a, b)
	})
}

// checkOpenStream expects every segment below count, in the channel or its missed media, and no end.
func (o *simulatedOrigin) checkOpenStream(count int) error {
	time.Sleep(time.Minute)
	replay := o.listReplay()
	if slices.Contains(replay, "end") {
		return fmt.Errorf("expected no end, got %v", replay)
	}
	return checkReplay(replay, o.listMissed(), [2]publisherSchedule{{pattern: strings.Repeat("o", count)}})
}

func TestStoppedStandbyDoesNotEndARunningStream(t *testing.T) {
	t.Parallel()
	for _, standbyOutage := range []time.Duration{0, 4 * time.Second, 70 * time.Second} {
		segmentCount := 12 + int(standbyOutage/segmentDuration)
		runWithStoppedStandby(t, segmentCount, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			b.setLinkCut(standbyOutage > 0)
			b.submitBurst("end")
			time.Sleep(standbyOutage)
			b.setLinkCut(false)
			time.Sleep(2 * time.Second)
			a.setLinkCut(false)
			testutil.RequireSuccess(origin, origin.checkOpenStream(segmentCount))
		})
	}
}

func TestRestartedStandbyContinuesTheStreamInPlaceOfItsEnd(t *testing.T) {
	t.Parallel()
	for _, restartIndex := range []int{20, 40} {
		runWithStoppedStandby(t, restartIndex+2, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			b.submitBurst("end")
			time.Sleep(time.Duration(restartIndex-7) * segmentDuration)
			b.submitLabels(listSegmentLabels("b", restartIndex, restartIndex+2)...)
			a.setLinkCut(false)
			testutil.RequireSuccess(origin, origin.checkOpenStream(restartIndex+2))
		})
	}
}

func TestOnlyAnOperatorEndsTheStreamOfAFailedPrimary(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ isPrimaryCut, usesNewSpool bool }{
		"primary is connected and has no segment": {}, "primary never returns": {true, false}, "operator uses a new spool": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
				a.setLinkCut(testCase.isPrimaryCut)
				if b.submitBurst("end"); testCase.usesNewSpool {
					b = origin.startPublisher(origin.TempDir(), 0)
				} else {
					origin.requireLabels("a0 a1 a2 a3")
				}
				time.AfterFunc(time.Millisecond, func() { b.submitBurst("operator") })
				origin.requireSavesWithin(time.Second, 1, 1)
				origin.requireLabels("a0 a1 a2 a3 end")
			})
		})
	}
}

// crashPrimaryAtTheEnd gives both encoders 4 segments, each after its delay. Only the standby ends the stream.
func crashPrimaryAtTheEnd(a, b *simulatedPublisher, primaryDelay, standbyDelay time.Duration) {
	time.AfterFunc(primaryDelay, func() { a.submitLabels(listSegmentLabels("a", 0, 4)...) })
	time.Sleep(standbyDelay + segmentDuration)
	b.submitLabels(listSegmentLabels("b", 1, 4)...)
	time.Sleep(10 * time.Second)
	b.submitBurst("end")
}

func TestLockedStandbysEndInAPauseOfTheInputLeavesTheStreamOpen(t *testing.T) {
	t.Parallel()
	for _, delays := range [][2]time.Duration{{0, 300 * time.Millisecond}, {time.Second, 0}, {0, 8 * time.Second}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			origin.sharesTimestamps = true
			crashPrimaryAtTheEnd(a, b, delays[0], delays[1])
			time.Sleep(5 * time.Second)
			a.submitLabels(listSegmentLabels("a", 4, 8)...)
			testutil.RequireSuccess(origin, origin.checkOpenStream(8))
		})
	}
}

func TestLockedStandbysEndYieldsToTheBacklogOfADisconnectedPrimary(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		origin.sharesTimestamps = true
		time.AfterFunc(7*time.Second, func() { a.setLinkCut(true) })
		time.AfterFunc(8*time.Second, func() { a.submitLabels(listSegmentLabels("a", 4, 50)...) })
		crashPrimaryAtTheEnd(a, b, 0, 300*time.Millisecond)
		time.Sleep(90 * time.Second)
		a.setLinkCut(false)
		testutil.RequireSuccess(origin, origin.checkOpenStream(50))
	})
}

func TestStandbySavesAGapOnlyForUnsavedTime(t *testing.T) {
	t.Parallel()
	for expected, labels := range map[string][]string{"a0 a1 a2 b3": {"b0", "b1", "", "b3"}, "a0 a1 a2 gap b4": {"b0", "b1", "", "", "b4"}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			go a.submitLabels("a0", "a1", "a2")
			time.Sleep(300 * time.Millisecond)
			b.submitLabels(labels...)
			origin.requireLabels(expected)
		})
	}
}

func TestStandbysEndDoesNotDelayItsLiveSegments(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		time.AfterFunc(300*time.Millisecond, func() { b.submitLabels("b0", "b1") })
		a.submitLabels(listSegmentLabels("a", 0, 7)...)
		a.stop()
		b.submitBurst("end", "b7")
		origin.requireSavesWithin(3*time.Second, 1, 1)
		origin.requireLabels("a0 a1 a2 a3 a4 a5 a6 b7")
	})
}

func TestOperatorsEndIsKeptThroughAnOutage(t *testing.T) {
	t.Parallel()
	runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, _, b *simulatedPublisher) {
		b.setLinkCut(true)
		b.submitBurst("end", "operator")
		time.Sleep(time.Minute)
		b.submitLabels("b37")
		b.setLinkCut(false)
		origin.requireLabels("a0 a1 a2 a3 end b37")
	})
}

func TestEndOfAStreamWhoseSuccessorStartsWithoutThePrimary(t *testing.T) {
	t.Parallel()
	for expected, stopPrimary := range map[string]func(a, b *simulatedPublisher){
		// The origin cannot know of an end in a disconnected spool. See journal/bug-standby-ends-running-stream.md.
		"a0 a1 a2 a3 c0 c1 c2 c3": func(a, _ *simulatedPublisher) { a.submitBurst("end") },
		"a0 a1 a2 a3 end c0 c1 c2 c3": func(a, b *simulatedPublisher) {
			a.stop()
			b.submitBurst("operator")
		},
	} {
		for _, breakDuration := range []time.Duration{20 * time.Second, time.Minute} {
			runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
				b.submitBurst("end")
				stopPrimary(a, b)
				time.Sleep(breakDuration)
				b.submitLabels("c0", "c1", "c2", "c3")
				a.setLinkCut(false)
				origin.requireLabels(expected)
			})
		}
	}
}

func TestPrimaryThatReturnsWithinTheReconnectTimeoutEndsItsStream(t *testing.T) {
	t.Parallel()
	runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitBurst("end")
		b.submitBurst("end")
		time.Sleep(time.Minute)
		time.AfterFunc(4*time.Second, func() { a.setLinkCut(false) })
		b.submitLabels("c0", "c1", "c2", "c3")
		origin.requireLabels("a0 a1 a2 a3 end c0 c1 c2 c3")
	})
}

// requireObsoleteEnd runs schedule with and without the end that it submits. Both must keep a stream of count segments open.
func requireObsoleteEnd(t *testing.T, count int, schedule func(a, b *simulatedPublisher, endLabels []string)) {
	for _, endLabels := range [][]string{nil, {"end"}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			schedule(a, b, endLabels)
			testutil.RequireSuccess(origin, origin.checkOpenStream(count))
		})
	}
}

func TestEndOfAFormerPrimaryWhileItsSuccessorIsDisconnected(t *testing.T) {
	t.Parallel()
	requireObsoleteEnd(t, 23, func(a, b *simulatedPublisher, endLabels []string) {
		time.AfterFunc(300*time.Millisecond, func() { b.runEncoder("b", strings.Repeat("o", 23)) })
		time.AfterFunc(13*time.Second, func() { b.setLinkCut(true) })
		time.AfterFunc(15*time.Second, func() { a.submitBurst(endLabels...) })
		time.AfterFunc(37*time.Second, func() { b.setLinkCut(false) })
		a.runEncoder("a", "ooo"+strings.Repeat("x", 12)+strings.Repeat("o", 8))
	})
}

func TestEndOfAStandbyWhileThePrimaryRestarts(t *testing.T) {
	t.Parallel()
	requireObsoleteEnd(t, 9, func(a, b *simulatedPublisher, endLabels []string) {
		time.AfterFunc(300*time.Millisecond, func() { b.submitLabels("b0", "b1", "b2") })
		time.AfterFunc(15*time.Second, func() { b.submitBurst(endLabels...) })
		a.submitLabels(listSegmentLabels("a", 0, 7)...)
		a = a.restartAfter(10 * time.Second)
		time.Sleep(segmentDuration)
		a.submitLabels("a7", "a8")
	})
}
