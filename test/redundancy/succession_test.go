package redundancy

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// addSteadyRun adds a run that stops cleanly. It sends one segment of content per sendInterval after startTime.
func (b *broadcast) addSteadyRun(publisherIndex int, content interval, startTime, sendInterval time.Duration) *run {
	added := &run{id: len(b.runs), publisherIndex: publisherIndex, stopsCleanly: true}
	for position := content.start; position < content.end; position += segmentDuration {
		startTime += sendInterval
		added.segments = append(added.segments, &segment{
			run: added, sequence: len(added.segments), content: interval{position, min(position+segmentDuration, content.end)}, sendTime: startTime,
		})
	}
	b.runs = append(b.runs, added)
	return added
}

// checkAllAppended expects every accepted segment in the channel, for runs that have different pictures.
func (b *broadcast) checkAllAppended() error {
	for _, sent := range b.listAccepted() {
		if !slices.ContainsFunc(b.entries, func(saved entry) bool { return saved.getSegment() == sent }) {
			return fmt.Errorf("loss: no entry has %v\n%s", sent, b.formatResult())
		}
	}
	return b.checkAccounting()
}

// checkEncoderAfterFastFile pushes a file to publisher 0 at 100 times real time. After pause, a live encoder reuses its timestamps.
func checkEncoderAfterFastFile(t *testing.T, fileDuration, pause time.Duration, publisherIndex int) error {
	b := &broadcast{random: drawBroadcast(0).random, isLocked: true}
	file := b.addSteadyRun(0, interval{0, fileDuration}, 0, segmentDuration/100)
	b.addSteadyRun(publisherIndex, interval{0, 11 * time.Second}, file.getLast().sendTime+pause, segmentDuration)
	synctest.Test(t, b.simulate)
	if file.segments[0].saveTime > b.entries[0].appendTime {
		// Ingest has waited for further tracks of the file, so the live encoder has overtaken it.
		b.entries, b.missed = slices.Concat(b.missed, b.entries), nil
	}
	return b.checkAllAppended()
}

func TestLiveEncoderReusesTimestampsOfFastFile(t *testing.T) {
	t.Parallel()
	for fileDuration, pauses := range map[time.Duration][]time.Duration{
		20 * time.Second:  {100 * time.Millisecond, time.Second, 11 * time.Second},
		100 * time.Second: {time.Second, 11 * time.Second, 40 * time.Second},
	} {
		for _, pause := range pauses {
			for publisherIndex := range 2 {
				if err := checkEncoderAfterFastFile(t, fileDuration, pause, publisherIndex); err != nil {
					t.Errorf("file of %v, pause of %v: %v", fileDuration, pause, err)
				}
			}
		}
	}
}

func TestNextInputReusesTimestampsOfOpenStream(t *testing.T) {
	const fast = segmentDuration / 100
	for name, testCase := range map[string]struct {
		firstInterval, secondInterval time.Duration
		isKilled                      bool
		publisherIndexes              []int
	}{
		"two fast files":                     {fast, fast, false, []int{0}},
		"two fast files on two publishers":   {fast, fast, false, []int{1}},
		"two live inputs on two publishers":  {segmentDuration, segmentDuration, false, []int{1}},
		"killed encoder":                     {segmentDuration, segmentDuration, true, []int{0}},
		"locked pair after a file":           {fast, segmentDuration, false, []int{0, 1}},
		"locked pair after a killed encoder": {segmentDuration, segmentDuration, true, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := &broadcast{random: drawBroadcast(0).random, isLocked: true}
			first := b.addSteadyRun(0, interval{0, 9 * time.Second}, 0, testCase.firstInterval)
			first.stopsCleanly = !testCase.isKilled
			for order, publisherIndex := range testCase.publisherIndexes {
				b.addSteadyRun(publisherIndex, interval{0, 14 * time.Second}, first.getLast().sendTime+time.Duration(1+order)*tick, testCase.secondInterval)
			}
			synctest.Test(t, b.simulate)
			b.requireSegments(t, first.segments, b.runs[1].segments)
		})
	}
}

func TestDelayedStandbyWithTheFirstTimestampsRepeatsNothing(t *testing.T) {
	for name, testCase := range map[string]struct {
		primaryDuration time.Duration
		publisherIndex  int
	}{
		"the primary continues":                      {20 * time.Second, 0},
		"the primary continues on another publisher": {20 * time.Second, 1},
		// An encoder with another input sends the same. See journal/shared-timestamp-rewind.md.
		"the primary has crashed on another publisher": {6 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := &broadcast{random: drawBroadcast(0).random, isLocked: true}
			b.addSteadyRun(0, interval{0, testCase.primaryDuration}, 0, segmentDuration).stopsCleanly = false
			b.addSteadyRun(testCase.publisherIndex, interval{0, 30 * time.Second}, 7*time.Second, segmentDuration)
			synctest.Test(t, b.simulate)
			if err := cmp.Or(b.checkOrder(), b.checkLoss()); err != nil || len(b.missed) > 0 {
				t.Errorf("expected each segment once in the channel, got %v\n%s", err, b.formatResult())
			}
		})
	}
}

func TestEqualClipsAlternateBetweenPublishers(t *testing.T) {
	// With -re, ffmpeg reads the first 0.5 s of its input at once.
	for _, sendInterval := range []time.Duration{600 * time.Millisecond, 1100 * time.Millisecond, 1700 * time.Millisecond} {
		t.Run(sendInterval.String(), func(t *testing.T) {
			t.Parallel()
			b := &broadcast{random: drawBroadcast(0).random}
			for index := range 6 {
				position := time.Duration(index) * time.Second
				b.addSteadyRun(index%2, interval{position, position + time.Second}, time.Duration(index)*sendInterval, sendInterval)
			}
			synctest.Test(t, b.simulate)
			testutil.RequireSuccess(t, b.checkAllAppended())
		})
	}
}

// addRunWithDropout adds a live run of content that delays the segments which end after dropout.start by the length of dropout.
func (b *broadcast) addRunWithDropout(content interval, skew time.Duration, dropout interval) {
	for _, next := range b.addSteadyRun(len(b.runs), content, content.start+skew, segmentDuration).segments {
		if next.content.end > dropout.start {
			next.sendTime += dropout.end - dropout.start
		}
	}
}

func TestDropoutOfCommonInputIsNotMissedMedia(t *testing.T) {
	const primarySkew = 400 * time.Millisecond
	for _, dropout := range []interval{{9 * time.Second, 12 * time.Second}, {9 * time.Second, 21 * time.Second}} {
		for _, phase := range []time.Duration{0, 3 * tick, 7 * tick} {
			for _, skew := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond} {
				t.Run(fmt.Sprint(dropout, " ", phase, " ", skew), func(t *testing.T) {
					t.Parallel()
					b, content := &broadcast{random: drawBroadcast(0).random}, interval{0, 20 * time.Second}
					b.addRunWithDropout(content, primarySkew, dropout)
					b.addRunWithDropout(interval{segmentDuration + phase, content.end - segmentDuration + phase}, skew, dropout)
					synctest.Test(t, b.simulate)
					if missing := measureMissing(content, b.entries); missing > 0 || len(b.missed) > 0 {
						t.Errorf("the channel lacks %v, expected no loss and no missed media\n%s", missing, b.formatResult())
					}
				})
			}
		}
	}
}

func TestDropoutOfOneInputIsMissedMedia(t *testing.T) {
	t.Parallel()
	b, content := &broadcast{random: drawBroadcast(0).random}, interval{0, 32 * time.Second}
	b.addRunWithDropout(interval{0, 20 * time.Second}, 0, interval{9 * time.Second, 21 * time.Second})
	for _, next := range b.runs[0].segments[5:] {
		next.content, next.hasDiscontinuityTag = interval{next.sendTime - segmentDuration, next.sendTime}, next.sequence == 5
	}
	b.addSteadyRun(1, content, time.Millisecond, segmentDuration)
	b.outages[1] = []interval{{7 * time.Second, 40 * time.Second}}
	synctest.Test(t, b.simulate)
	if missing := measureMissing(content, slices.Concat(b.entries, b.missed)); missing > 0 || len(b.missed) == 0 {
		t.Errorf("%v are lost, expected them among the missed media\n%s", missing, b.formatResult())
	}
}

func TestLockedStandbyReplacesAnEncoderWithAStoppedRendition(t *testing.T) {
	for _, skew := range []time.Duration{-1500 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			const stopIndex, segmentCount = 8, 15
			b := &broadcast{random: drawBroadcast(0).random, isLocked: true}
			primary := b.addSteadyRun(0, interval{0, segmentCount * segmentDuration}, 0, segmentDuration)
			for _, next := range primary.segments[stopIndex:] {
				next.stoppedCount = 1
			}
			standby := b.addSteadyRun(1, interval{segmentDuration, segmentCount * segmentDuration}, segmentDuration+skew, segmentDuration)
			synctest.Test(t, b.simulate)
			if len(b.copies) == 0 || b.copies[0].segments != [2]*segment{standby.segments[stopIndex-1], standby.segments[stopIndex-1]} {
				t.Fatalf("expected a copy of the segment whose rendition the channel lacks, got\n%s", b.formatResult())
			}
			b.copies = b.copies[1:]
			b.requireSegments(t, primary.segments[:stopIndex+1], standby.segments[stopIndex:])
		})
	}
}

// requireSegments expects exactly these in the channel, and no missed media or copy.
func (b *broadcast) requireSegments(t *testing.T, expected ...[]*segment) {
	t.Helper()
	if len(b.missed)+len(b.copies) > 0 || !slices.EqualFunc(listMedia(b.entries), slices.Concat(expected...), func(saved entry, sent *segment) bool { return saved.getSegment() == sent }) {
		t.Errorf("expected %v, got\n%s", expected, b.formatResult())
	}
}
