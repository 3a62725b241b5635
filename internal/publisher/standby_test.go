package publisher

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// paddedLength is so large that a manifest adds little to the time of an upload.
const paddedLength = 20_000

// listSegmentLabels returns the segments of the encoder name from first up to end.
func listSegmentLabels(name string, first, end int) (labels []string) {
	for index := first; index < end; index++ {
		labels = append(labels, fmt.Sprintf("%s%-*d", name, paddedLength, index))
	}
	return labels
}

// requireWholeStream expects every segment below count in order, at most one repeat per takeover, and then one end.
func (o *simulatedOrigin) requireWholeStream(count int) {
	o.Helper()
	testutil.RequireSuccess(o, o.checkWholeStream(count))
}

func (o *simulatedOrigin) checkWholeStream(count int) error {
	time.Sleep(time.Minute)
	labels, next := o.listLabels(), 0
	if slices.Index(labels, "end") != len(labels)-1 {
		return fmt.Errorf("expected one end, after all segments, got %v", labels)
	}
	for position, label := range labels[:len(labels)-1] {
		index := testutil.RequireValue(strconv.Atoi(label[1:]))
		if index != next && (index != next-1 || label[0] == labels[position-1][0]) {
			return fmt.Errorf("expected segment %d in place of %s in %v", next, label, labels)
		}
		next = index + 1
	}
	if next != count {
		return fmt.Errorf("expected %d segments, got %v", count, labels)
	}
	return nil
}

func TestTakeoverRepeatsAtMostOneSegmentAndLosesNone(t *testing.T) {
	t.Parallel()
	const segmentCount = 20
	cutPrimary := func(duration time.Duration) func(a, b *simulatedPublisher) {
		return func(a, _ *simulatedPublisher) {
			a.setLinkCut(true)
			time.Sleep(duration)
			a.setLinkCut(false)
		}
	}
	swapLinks := func(a, b *simulatedPublisher) {
		cutPrimary(20*time.Second)(a, b)
		cutPrimary(time.Minute)(b, a)
	}
	for name, injectFault := range map[string]func(a, b *simulatedPublisher){
		"no fault":                          func(_, _ *simulatedPublisher) {},
		"primary returns during the stream": cutPrimary(15 * time.Second),
		"primary returns after the end":     cutPrimary(time.Minute),
		"primary returns as standby fails":  swapLinks,
		"primary returns after standby has failed": func(a, b *simulatedPublisher) {
			time.AfterFunc(14*time.Second, func() { b.setLinkCut(true) })
			swapLinks(a, b)
		},
		"both return after the end": func(a, b *simulatedPublisher) {
			go cutPrimary(time.Minute)(a, b)
			cutPrimary(time.Minute+time.Second)(b, a)
		},
		"both return on narrow uplinks": func(a, b *simulatedPublisher) {
			a.link.runLocked(func() { a.link.byteDuration, b.link.byteDuration = 70*time.Microsecond, 70*time.Microsecond })
			go cutPrimary(20*time.Second)(b, a)
			cutPrimary(20*time.Second)(a, b)
		},
		"primary's uplink becomes too narrow": func(a, _ *simulatedPublisher) {
			for _, uploadDuration := range []time.Duration{2300 * time.Millisecond, 3200 * time.Millisecond} {
				a.link.runLocked(func() { a.link.byteDuration = uploadDuration / paddedLength })
				time.Sleep(8 * time.Second)
			}
		},
	} {
		for _, offset := range []time.Duration{-1300 * time.Millisecond, 0, 300 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ", offset ", offset), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					origin := newSimulatedOrigin(t)
					origin.addresses = []string{"a", "b", "c"}
					a, b := origin.startPublisher(t.TempDir(), 0), origin.startPublisher(t.TempDir(), 0)
					var encoders sync.WaitGroup
					startEncoder := func(p *simulatedPublisher, name string, first int) {
						encoders.Go(func() {
							p.submitLabels(listSegmentLabels(name, first, segmentCount)...)
							time.Sleep(10 * time.Second)
							p.submitLabels("end")
						})
					}
					startEncoder(a, "a", 0)
					time.Sleep(segmentDuration + offset)
					startEncoder(b, "b", 1)
					time.Sleep(7 * time.Second)
					injectFault(a, b)
					encoders.Wait()
					origin.requireWholeStream(segmentCount)
				})
			})
		}
	}
}

// runWithPublishers runs test in a bubble, with two publishers of one origin.
func runWithPublishers(t *testing.T, test func(origin *simulatedOrigin, a, b *simulatedPublisher)) {
	synctest.Test(t, func(t *testing.T) {
		origin := newSimulatedOrigin(t)
		test(origin, origin.startPublisher(t.TempDir(), 0), origin.startPublisher(t.TempDir(), 0))
	})
}

func TestStandbyUploadsEachSegmentOnce(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		go a.submitLabels("a0", "a1", "a2")
		time.Sleep(300 * time.Millisecond)
		b.submitLabels("b0", "b1", "b2")
		origin.runLocked(func() {
			if b.link.uploadCount != 3 {
				t.Errorf("expected 3 uploads of the standby, got %d", b.link.uploadCount)
			}
		})
		b.submitLabels("b3")
		origin.requireLabels("a0 a1 a2 b2 b3")
	})
}

func TestTakeoverOnANarrowUplinkWaitsForOneUpload(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		origin.runLocked(func() { b.link.byteDuration = 900 * time.Millisecond / paddedLength })
		a.submitBurst("a0")
		b.submitLabels(listSegmentLabels("b", 0, 2)...)
		if labels := origin.listLabels(); !slices.Contains(labels, "b0") {
			t.Errorf("expected a takeover within 4 s, got %v", labels)
		}
	})
}

func TestStoppedStandbyDoesNotRestartAnEndedStream(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		origin.runLocked(func() { origin.retention = 10 * time.Second })
		go a.submitLabels("a0", "a1", "a2", "a3", "end")
		time.Sleep(time.Second)
		testutil.RequireValue(b.Submit(origin.Context(), newLiveSubmission("b0")))
		b.restartAfter(time.Minute).submitLabels("next")
		origin.requireLabels("a0 a1 a2 a3 end next")
	})
}

func (p *simulatedPublisher) submitBurst(labels ...string) {
	for _, label := range labels {
		testutil.RequireValue(p.Submit(p.link.Context(), newLiveSubmission(label)))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestBurstAfterAPauseIsCovered(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0")
		b.submitLabels("b1", "b2", "b3", "b4")
		time.Sleep(2 * segmentDuration)
		a.submitBurst("a1", "a2", "a3", "a4", "a5", "a6", "a7")
		origin.requireLabels("a0 b1 b2 b3 b4 a5 a6 a7")
	})
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0")
		b.submitLabels("b1", "b2", "b3", "end")
		time.Sleep(time.Minute)
		a.submitBurst("a1", "a2", "a3", "end", "next")
		origin.requireLabels("a0 b1 b2 b3 end next")
	})
}

func TestSourceThatSkipsTimeIsNotCovered(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0")
		b.submitLabels("b1", "b2", "b3")
		a.submitLabels("a4", "a5", "a6")
		origin.requireLabels("a0 b1 b2 b3 a4 a5 a6")
	})
}

func TestUnevenSourceThatSkipsTimeLosesNothingInATakeover(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	steady, alternating, sawtooth := []time.Duration{0}, []time.Duration{0, 500 * millisecond}, []time.Duration{800 * millisecond, 400 * millisecond, 0}
	submitUnevenly := func(p *simulatedPublisher, labels []string, delays []time.Duration) {
		startTime := time.Now()
		for index, label := range labels {
			if index == 4 {
				startTime = startTime.Add(12 * time.Second)
			}
			time.Sleep(time.Until(startTime.Add(time.Duration(index)*segmentDuration + delays[index%len(delays)])))
			p.submitBurst(label)
		}
	}
	for _, delays := range [][2][]time.Duration{{steady, alternating}, {alternating, steady}, {steady, sawtooth}, {sawtooth, steady}, {alternating, sawtooth}} {
		t.Run(fmt.Sprint(delays), func(t *testing.T) {
			runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
				go submitUnevenly(a, listSegmentLabels("a", 0, 12), delays[0])
				time.Sleep(900 * millisecond)
				submitUnevenly(b, append(listSegmentLabels("b", 0, 20), "end"), delays[1])
				origin.requireWholeStream(20)
			})
		})
	}
}

func TestSourceThatIsFasterThanRealTimeIsNotCovered(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0")
		b.submitBurst("b1", "b2", "b3", "b4", "b5")
		origin.requireLabels("a0 b1 b2 b3 b4 b5")
	})
}

func TestLateSourceCoversOnlyItsOwnContent(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		time.AfterFunc(time.Second, func() { b.submitLabels("b0", "b1", "b2", "b3", "b4", "b5", "b6", "b7") })
		for _, label := range []string{"a0", "a1", "a2", "a3", "a4"} {
			a.submitLabels(label)
			time.Sleep(time.Second)
		}
		origin.requireLabels("a0 a1 a2 a3 b3 b4 b5 b6 b7")
	})
}

func TestRestartSavesNoRecordTwice(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		losesKnownState bool
		downtime        time.Duration
	}{"lost known state": {true, time.Second}, "expired entries": {false, time.Minute}, "both": {true, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
				a.submitLabels("a0")
				a.setLinkCut(true)
				a.submitLabels("a1", "a2")
				origin.runLocked(func() { origin.retention, a.link.isCut, a.link.dropsResults = 30*time.Second, false, true })
				time.Sleep(segmentDuration)
				a.submitLabels("a3")
				if testCase.losesKnownState {
					testutil.RequireSuccess(origin, os.Remove(a.spool.GetPath(knownName, "match")))
				}
				a.restartAfter(testCase.downtime).submitLabels("a4")
				origin.requireLabels("a0 a1 a2 a3 a4")
			})
		})
	}
}

// startPlan publishes synthetic channels until the test ends or stop is called.
func (p *simulatedPublisher) startPlan(seed uint64, history time.Duration, channels ...string) (stop func()) {
	plan := &synthetic.Plan{}
	for _, channel := range channels {
		stream := synthetic.Stream{Seed: seed, Channel: channel, Bitrates: []int64{8000}, SegmentDuration: segmentDuration, MinSizeFactor: 1, MaxSizeFactor: 1}
		plan.Schedules = append(plan.Schedules, synthetic.Schedule{Stream: stream, History: history})
	}
	ctx, cancel := context.WithCancel(p.link.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := RunPlan(ctx, p.Publisher, plan, time.Time{}); ctx.Err() == nil {
			p.link.Errorf("RunPlan returned %v", err)
		}
	})
	p.link.Cleanup(running.Wait)
	return cancel
}

func (o *simulatedOrigin) requireSavesWithin(duration time.Duration, minCount, maxCount int) {
	o.Helper()
	initialCount := len(o.listLabels())
	time.Sleep(duration)
	if count := len(o.listLabels()) - initialCount; count < minCount || count > maxCount {
		o.Errorf("expected %d to %d saves within %s, got %d", minCount, maxCount, duration, count)
	}
}

func TestSyntheticStandbyThatStartsBehindTakesOver(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		origin.runLocked(func() { a.link.byteDuration = 10 * time.Microsecond })
		stopPrimary := a.startPlan(1, 3*time.Minute, "match")
		time.Sleep(700 * time.Millisecond)
		b.startPlan(2, 0, "match")
		time.Sleep(19500 * time.Millisecond)
		stopPrimary()
		origin.requireSavesWithin(4500*time.Millisecond, 1, 2)
		origin.requireSavesWithin(20*time.Second, 10, 10)
	})
}

func TestSyntheticChannelContinuesAboveFreedNames(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		origin.runLocked(func() { a.link.byteDuration = time.Microsecond })
		a.startPlan(1, 0, "match")
		synctest.Wait()
		// The origin frees names when the first upload arrives.
		origin.runLocked(func() { origin.state.Retired.LastSequence = 900 })
		origin.requireSavesWithin(9*time.Second, 4, 5)
	})
}

// submitWithDelays submits labels[index] later than a steady encoder by getDelay(index).
func (p *simulatedPublisher) submitWithDelays(labels []string, restartIndex int, getDelay func(index int) time.Duration) {
	startTime := time.Now()
	for index, label := range labels {
		if time.Sleep(time.Until(startTime.Add(time.Duration(index)*segmentDuration + getDelay(index)))); index == restartIndex {
			p = p.restartAfter(0)
		}
		submission := newLiveSubmission(label)
		submission.ResumesSource = index == restartIndex
		testutil.RequireValue(p.Submit(p.link.Context(), submission))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestTakeoverBetweenEncodersThatDriftApart(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	newRamp := func(step time.Duration, count int) func(int) time.Duration {
		return func(index int) time.Duration {
			return step*time.Duration(min(index, count)) + time.Duration(index*index%7)*10*millisecond
		}
	}
	steady, overloaded := newRamp(0, 0), newRamp(600*millisecond, 9)
	recovering := func(index int) time.Duration { return overloaded(max(0, min(index, 24-index))) }
	paused := func(index int) time.Duration { return time.Duration(min(index/20, 1)) * 12 * time.Second }
	for name, testCase := range map[string]struct {
		getPrimaryDelay, getStandbyDelay func(int) time.Duration
		primaryCount                     int
	}{
		"overloaded primary":    {overloaded, steady, 50},
		"slightly slow primary": {newRamp(90*millisecond, 48), steady, 50},
		"stalling primary":      {newRamp(1700*millisecond, 4), steady, 30},
		"recovered primary":     {recovering, steady, 30},
		"overloaded standby":    {steady, func(index int) time.Duration { return overloaded(max(0, index-16)) }, 30},
		"slow common source":    {overloaded, overloaded, 30},
		"overload and pause":    {func(index int) time.Duration { return overloaded(index) + paused(index) }, paused, 30},
	} {
		for _, restartIndexes := range [][2]int{{-1, -1}, {14, -1}, {-1, 14}} {
			t.Run(fmt.Sprint(name, restartIndexes), func(t *testing.T) {
				takeover := func(a, b *simulatedPublisher) {
					go a.submitWithDelays(listSegmentLabels("a", 0, testCase.primaryCount), restartIndexes[0], testCase.getPrimaryDelay)
					time.Sleep(800 * millisecond)
					b.submitWithDelays(append(listSegmentLabels("b", 0, testCase.primaryCount+8), "end"), restartIndexes[1], testCase.getStandbyDelay)
				}
				requireExactTakeover(t, testCase.primaryCount+8, takeover)
				runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
					takeover(a, b)
					origin.requireWholeStream(testCase.primaryCount + 8)
				})
			})
		}
	}
}

func TestSlowSourceClockIsNoLag(t *testing.T) {
	t.Parallel()
	var previous *record
	for index := range 43_200 {
		next := &record{SubmitTime: time.UnixMilli(int64(index*2002 + index*index%7*10))}
		next.Entry.Duration, next.Entry.TargetDuration, next.Entry.Renditions = segmentDuration, segmentDuration, []media.Rendition{{Length: 1}}
		if assignSourceTime(previous, next); next.SubmitTime.Sub(next.SourceTime) > segmentDuration/4 {
			t.Fatalf("segment %d has the source time %s and the submit time %s", index, next.SourceTime, next.SubmitTime)
		}
		previous = next
	}
}

func TestBacklogThatAnEncoderRetriesAfterARestartIsCovered(t *testing.T) {
	t.Parallel()
	for _, backlog := range [][]string{{"a1", "a2", "a3"}, {"a1"}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			a.submitLabels("a0")
			a.stop()
			saved := []string{"b1", "b2", "b3"}[:len(backlog)]
			b.submitLabels(append(saved, "end")...)
			a = a.restartAfter(time.Minute)
			first := newLiveSubmission(backlog[0])
			first.ResumesSource = true
			testutil.RequireValue(a.Submit(origin.Context(), first))
			a.submitBurst(backlog[1:]...)
			// Only a burst proves that a segment is old, so the origin keeps a single one.
			origin.requireLabels("a0 " + strings.Join(saved, " ") + map[int]string{1: " end missed a1", 3: " end"}[len(backlog)])
		})
	}
}

func TestShortLastSegmentIsNotRepeated(t *testing.T) {
	t.Parallel()
	submitStream := func(p *simulatedPublisher, name string) {
		p.submitLabels(name+"0", name+"1")
		p.submitBurst(name + "2")
		last := newLiveSubmission(name + "3")
		last.Duration = 400 * time.Millisecond
		time.Sleep(last.Duration)
		testutil.RequireValue(p.Submit(p.link.Context(), last))
		time.Sleep(12 * time.Second)
		p.submitLabels("end")
	}
	for _, isCut := range []bool{false, true} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			b.setLinkCut(isCut)
			go submitStream(a, "a")
			time.Sleep(800 * time.Millisecond)
			submitStream(b, "b")
			b.setLinkCut(false)
			// By its arrival time, b2 ends after the stream.
			origin.requireLabels(map[bool]string{false: "a0 a1 a2 a3 end", true: "a0 a1 a2 a3 end missed b2"}[isCut])
		})
	}
}

func TestOlderCopyOfTheSpoolLosesNoNewSegment(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		a.setLinkCut(true)
		a.submitLabels("a1")
		directory := origin.TempDir()
		testutil.RequireSuccess(origin, os.CopyFS(directory, os.DirFS(a.options.SpoolDirectory)))
		a.setLinkCut(false)
		a.submitLabels("a2", "a3")
		a.stop()
		origin.startPublisher(directory, 0).submitBurst("a4", "", "a6")
		origin.requireLabels("a0 a1 a2 a3 a4 gap a6")
	})
}

func TestStandbyIgnoresASaveTimeThatAdvances(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0")
		b.submitBurst("b1")
		b.setLinkCut(true)
		time.Sleep(segmentDuration)
		b.submitLabels("b2", "b3")
		// The replica that answers has restarted, and never hears the clock of the one that has saved a0.
		origin.runLocked(func() {
			channel := origin.state.Channels["match"]
			channel.LastUpload.SavedUnixNanos, channel.SaveClocks[0] = time.Now().Add(time.Hour).UnixNano(), origin.state.Clock
		})
		b.setLinkCut(false)
		origin.requireLabels("a0 b1 b2 b3")
	})
}

func TestLateSegmentFillsItsGapAfterATakeover(t *testing.T) {
	t.Parallel()
	for _, backlog := range [][]string{nil, {"a1"}} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			index := testutil.RequireValue(a.Submit(origin.Context(), newLiveSubmission("")))
			time.Sleep(segmentDuration)
			a.setLinkCut(true)
			a.submitBurst(backlog...)
			testutil.RequireSuccess(origin, a.SubmitLate(origin.Context(), index, newLiveSubmission("a0")))
			b.submitLabels("b1", "b2", "b3")
			a.setLinkCut(false)
			origin.requireLabels("gap b1 b2 b3 a0")
		})
	}
}

func TestRepeatedEndIsSavedOnlyIfTheStreamContinues(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0")
		time.AfterFunc(7*time.Second, func() { a.submitLabels("end") })
		b.submitLabels("b1", "b2", "b3", "b4", "b5", "b6")
		time.Sleep(10 * time.Second)
		if !a.IsStreamOpen("match") {
			t.Error("IsStreamOpen is false after an obsolete end")
		}
		a.submitLabels("operator", "operator")
		origin.requireLabels("a0 b1 b2 b3 b4 b5 b6 end")
		a.restartAfter(0).submitLabels("end", "operator", "next")
		origin.requireLabels("a0 b1 b2 b3 b4 b5 b6 end next")
	})
}

func TestTakeoverBeforeAShortSegmentKeepsIt(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		b.setLinkCut(true)
		b.submitBurst("b0")
		short := newLiveSubmission("b1")
		short.Duration = 800 * time.Millisecond
		time.Sleep(short.Duration)
		testutil.RequireValue(b.Submit(origin.Context(), short))
		time.Sleep(500 * time.Millisecond)
		a.submitBurst("a0")
		b.setLinkCut(false)
		// By its arrival time, b0 begins before the stream.
		origin.requireLabels("a0 b1 missed b0")
	})
}

func TestStandbyReplacesTheEndOrTheGapsOfABacklog(t *testing.T) {
	t.Parallel()
	for _, isEnd := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			origin := newSimulatedOrigin(t)
			a, b := origin.startPublisher(t.TempDir(), 2*paddedLength), origin.startPublisher(t.TempDir(), 0)
			a.submitLabels("a0")
			a.setLinkCut(true)
			b.setLinkCut(true)
			time.AfterFunc(15*time.Second, func() { a.setLinkCut(false) })
			time.AfterFunc(17*time.Second, func() { b.setLinkCut(false) })
			go b.submitLabels(append(listSegmentLabels("b", 1, 15), "end")...)
			if a.submitLabels(listSegmentLabels("a", 1, 2)...); isEnd {
				time.Sleep(10 * time.Second)
				a.submitLabels("end")
			} else {
				a.submitWithError(ErrSpoolFull, listSegmentLabels("a", 2, 6)...)
			}
			time.Sleep(time.Minute)
			if labels := origin.listLabels(); slices.Contains(labels, "gap") {
				t.Fatalf("expected no gap, got %v", labels)
			}
			origin.requireWholeStream(15)
		})
	}
}

// getStallDelay is the delay of an encoder whose first four segments each stall for less than the lease.
func getStallDelay(index int) time.Duration {
	return time.Duration(min(index, 4)) * 1500 * time.Millisecond
}

func TestNewEncoderOfARestartedPublisherHasNoLag(t *testing.T) {
	t.Parallel()
	for _, hasBacklog := range []bool{false, true} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
			time.AfterFunc(800*time.Millisecond, func() { b.submitLabels(listSegmentLabels("b", 0, 25)...) })
			a.submitWithDelays(listSegmentLabels("a", 0, 10), -1, getStallDelay)
			time.Sleep(segmentDuration)
			a.setLinkCut(hasBacklog)
			a.submitBurst("a10")
			a = a.restartAfter(time.Until(origin.startTime.Add(20 * segmentDuration)))
			a.submitLabels(append(listSegmentLabels("a", 20, 32), "end")...)
			origin.requireWholeStream(32)
		})
	}
}

func TestStandbyKeepsTheLagOfItsEncoderThroughACrash(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		go a.submitLabels(listSegmentLabels("a", 0, 20)...)
		time.Sleep(800 * time.Millisecond)
		b.submitWithDelays(listSegmentLabels("b", 0, 12), -1, getStallDelay)
		b = origin.startPublisher(b.copySpool(), 0)
		time.Sleep(segmentDuration)
		b.submitWithDelays(append(listSegmentLabels("b", 12, 24), "end"), 0, func(int) time.Duration { return 0 })
		origin.requireWholeStream(24)
	})
}
