package redundancy

import (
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
	return b.checkAllAppended()
}

func TestLiveEncoderReusesTimestampsOfFastFile(t *testing.T) {
	t.Parallel()
	for fileDuration, pauses := range map[time.Duration][]time.Duration{
		20 * time.Second:  {11 * time.Second},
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

func TestLiveEncoderReusesRecentTimestampsOfOpenStream(t *testing.T) {
	t.Parallel()
	for publisherIndex := range 2 {
		testutil.ExpectFailure(t, "reused-timestamps-count-as-repeat", "^loss: no entry has segment", func() error {
			return checkEncoderAfterFastFile(t, 20*time.Second, time.Second, publisherIndex)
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

func TestDropoutOfCommonInputIsNotMissedMedia(t *testing.T) {
	const dropoutIndex, dropoutDuration = 4, 12 * time.Second
	b, content := &broadcast{random: drawBroadcast(0).random}, interval{0, 20 * time.Second}
	for publisherIndex, startTime := range []time.Duration{0, 300 * time.Millisecond} {
		for _, next := range b.addSteadyRun(publisherIndex, content, startTime, segmentDuration).segments[dropoutIndex:] {
			next.sendTime += dropoutDuration
		}
	}
	synctest.Test(t, b.simulate)
	if missing := measureMissing(content, b.entries); missing > 0 {
		t.Fatalf("the channel lacks %v\n%s", missing, b.formatResult())
	}
	testutil.ExpectFailure(t, "common-dropout-counts-as-missed-media", "expected no missed media", func() error {
		if len(b.missed) > 0 {
			return fmt.Errorf("expected no missed media, got\n%s", b.formatResult())
		}
		return nil
	})
}
