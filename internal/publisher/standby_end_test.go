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

// checkOpenStream expects every segment below count, and no end.
func (o *simulatedOrigin) checkOpenStream(count int) error {
	time.Sleep(time.Minute)
	replay := o.listReplay()
	if slices.Contains(replay, "end") {
		return fmt.Errorf("expected no end, got %v", replay)
	}
	return checkReplay(replay, [2]publisherSchedule{{pattern: strings.Repeat("o", count)}})
}

func TestStoppedStandbyDoesNotEndARunningStream(t *testing.T) {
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

func TestRestartedStandbyReservesGapsInPlaceOfItsEnd(t *testing.T) {
	checkRestart := func(restartIndex int) (err error) {
		runWithStoppedStandby(t, restartIndex+2, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			b.submitBurst("end")
			time.Sleep(time.Duration(restartIndex-7) * segmentDuration)
			b.submitLabels(listSegmentLabels("b", restartIndex, restartIndex+2)...)
			a.setLinkCut(false)
			err = origin.checkOpenStream(restartIndex + 2)
		})
		return err
	}
	testutil.RequireSuccess(t, checkRestart(20))
	err := checkRestart(40)
	testutil.ExpectFailure(t, "standby-ends-stream-in-long-outage", `expected no end`, func() error { return err })
}

func TestStandbyEndsTheStreamOfAFailedPrimary(t *testing.T) {
	for name, test := range map[string]func(origin *simulatedOrigin, a, b *simulatedPublisher){
		"primary is connected and has no segment": func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			a.setLinkCut(false)
			time.AfterFunc(time.Millisecond, func() { b.submitBurst("end") })
			origin.requireSavesWithin(2*time.Second, 1, 1)
		},
		"primary never returns": func(origin *simulatedOrigin, _, b *simulatedPublisher) {
			time.AfterFunc(time.Millisecond, func() { b.submitBurst("end") })
			origin.requireSavesWithin(53*time.Second, 1, 1)
		},
		"operator uses a new spool": func(origin *simulatedOrigin, _, _ *simulatedPublisher) {
			replacement := origin.startPublisher(origin.TempDir(), 0)
			time.AfterFunc(time.Millisecond, func() { replacement.submitBurst("end") })
			origin.requireSavesWithin(6*time.Second, 1, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
				test(origin, a, b)
				origin.requireLabels("a0 a1 a2 a3 end")
			})
		})
	}
}

func TestStandbySavesAGapOnlyForUnsavedTime(t *testing.T) {
	for expected, labels := range map[string][]string{"a0 a1 a2 b3": {"b0", "b1", "", "b3"}, "a0 a1 a2 gap b4": {"b0", "b1", "", "", "b4"}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			go a.submitLabels("a0", "a1", "a2")
			time.Sleep(300 * time.Millisecond)
			b.submitLabels(labels...)
			origin.requireLabels(expected)
		})
	}
}

// The standby's encoder starts again too soon after the channel's last segment for a reserved gap.
func TestEndBeforeLiveSegmentsWaitsOnlyForTheReconnectTimeout(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		time.AfterFunc(300*time.Millisecond, func() { b.submitLabels("b0", "b1") })
		a.submitLabels(listSegmentLabels("a", 0, 7)...)
		a.stop()
		b.submitBurst("end", "b7")
		origin.requireSavesWithin(6*time.Second, 1, 1)
		// mustDeferSkip has its own timeout for the first segment after an end.
		origin.requireSavesWithin(5*time.Second, 1, 1)
	})
}

func TestEndIsKeptAfterTheOwnerSilenceTimeout(t *testing.T) {
	runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, _, b *simulatedPublisher) {
		b.setLinkCut(true)
		b.submitBurst("end")
		time.Sleep(time.Minute)
		b.submitLabels("b37")
		b.setLinkCut(false)
		origin.requireLabels("a0 a1 a2 a3 end b37")
	})
}

func TestEndOfAStreamWhoseSuccessorStartsWithoutThePrimary(t *testing.T) {
	for name, stopPrimary := range map[string]func(*simulatedPublisher){
		"disconnected primary has an end too":   func(a *simulatedPublisher) { a.submitBurst("end") },
		"operator ends a dead primary's stream": func(a *simulatedPublisher) { a.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			checkEnd := func(breakDuration time.Duration) (err error) {
				runWithStoppedStandby(t, 4, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
					stopPrimary(a)
					b.submitBurst("end")
					time.Sleep(breakDuration)
					time.AfterFunc(5*time.Second, func() { a.setLinkCut(false) })
					b.submitLabels(listSegmentLabels("c", 0, 10)...)
					if replay := origin.listReplay(); slices.Index(replay, "end") != 4 || slices.Contains(replay, "gap") {
						err = fmt.Errorf("expected an end after a3 and no gaps, got %v", replay)
					}
				})
				return err
			}
			testutil.RequireSuccess(t, checkEnd(time.Minute))
			testutil.ExpectFailure(t, "standby-discards-end-of-stream", `a3 gap`, func() error { return checkEnd(20 * time.Second) })
		})
	}
}

// expectPrematureEnd runs schedule with and without the end that it submits. Only the latter keeps a stream of count segments open.
func expectPrematureEnd(t *testing.T, bugName string, count int, schedule func(a, b *simulatedPublisher, endLabels []string)) {
	checkStream := func(endLabels ...string) (err error) {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			schedule(a, b, endLabels)
			err = origin.checkOpenStream(count)
		})
		return err
	}
	testutil.RequireSuccess(t, checkStream())
	testutil.ExpectFailure(t, bugName, `expected no end`, func() error { return checkStream("end") })
}

func TestEndOfAFormerPrimaryWhileItsSuccessorIsDisconnected(t *testing.T) {
	expectPrematureEnd(t, "standby-ends-stream-in-long-outage", 23, func(a, b *simulatedPublisher, endLabels []string) {
		time.AfterFunc(300*time.Millisecond, func() { b.runEncoder("b", strings.Repeat("o", 23)) })
		time.AfterFunc(13*time.Second, func() { b.setLinkCut(true) })
		time.AfterFunc(15*time.Second, func() { a.submitBurst(endLabels...) })
		time.AfterFunc(37*time.Second, func() { b.setLinkCut(false) })
		a.runEncoder("a", "ooo"+strings.Repeat("x", 12)+strings.Repeat("o", 8))
	})
}

func TestEndOfAStandbyWhileThePrimaryRestarts(t *testing.T) {
	expectPrematureEnd(t, "primary-restart-releases-standby-end", 9, func(a, b *simulatedPublisher, endLabels []string) {
		time.AfterFunc(300*time.Millisecond, func() { b.submitLabels("b0", "b1", "b2") })
		time.AfterFunc(15*time.Second, func() { b.submitBurst(endLabels...) })
		a.submitLabels(listSegmentLabels("a", 0, 7)...)
		a = a.restartAfter(10 * time.Second)
		time.Sleep(segmentDuration)
		a.submitLabels("a7", "a8")
	})
}
