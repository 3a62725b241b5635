package publisher

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds of TestRandomTakeovers")

// listReplay is listLabels for the latest revision of each retained entry.
func (o *simulatedOrigin) listReplay() (labels []string) {
	saves := o.listLabels()
	o.runLocked(func() {
		for index, label := range saves {
			if entry := o.saved[index]; entry.Revision == 0 {
				labels = append(labels, label)
			} else {
				labels[entry.Sequence-1] = label
			}
		}
	})
	return labels
}

// runEncoder submits one segment per character of pattern, in real time. At 'x' the encoder is stopped. At '-' it
// skips the segment, which ingest learns from the next one.
func (p *simulatedPublisher) runEncoder(name, pattern string) {
	skippedCount, session := 0, uint64(0)
	for index, state := range pattern {
		switch state {
		case 'x':
			skippedCount, session = 0, session+1
		case '-':
			skippedCount++
		default:
			for ; skippedCount > 0; skippedCount-- {
				gap := newLiveSubmission("")
				gap.Session = session
				testutil.RequireValue(p.Submit(p.link.Context(), gap))
			}
			submission := newLiveSubmission(fmt.Sprint(name, index))
			submission.Session = session
			testutil.RequireValue(p.Submit(p.link.Context(), submission))
		}
		time.Sleep(segmentDuration)
	}
}

// publisherSchedule is what happens to one publisher. Its uplink is cut from cutStart to cutEnd.
type publisherSchedule struct {
	pattern                 string
	delay, cutStart, cutEnd time.Duration
}

func (s publisherSchedule) String() string {
	return fmt.Sprintf("%s, delay %s, cut from %s to %s", s.pattern, s.delay, s.cutStart, s.cutEnd)
}

// simulatePublishers returns the replay and the missed media.
func simulatePublishers(t *testing.T, schedules [2]publisherSchedule) (replay, missed []string) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		var tasks sync.WaitGroup
		for index, p := range []*simulatedPublisher{a, b} {
			schedule := schedules[index]
			tasks.Go(func() {
				time.Sleep(schedule.delay)
				p.runEncoder("ab"[index:index+1], schedule.pattern)
			})
			tasks.Go(func() {
				time.Sleep(schedule.cutStart)
				p.setLinkCut(schedule.cutEnd > schedule.cutStart)
				time.Sleep(schedule.cutEnd - schedule.cutStart)
				p.setLinkCut(false)
			})
		}
		tasks.Wait()
		time.Sleep(20 * time.Second)
		replay, missed = origin.listReplay(), origin.listMissed()
	})
	return replay, missed
}

// checkReplay expects in order each segment that an encoder has produced, unless it is missed, and at most one repeat per takeover.
func checkReplay(replay, missed []string, schedules [2]publisherSchedule) error {
	var indexes []int
	labels := slices.DeleteFunc(slices.Clone(replay), func(label string) bool { return label == "gap" })
	for position, label := range labels {
		index := testutil.RequireValue(strconv.Atoi(label[1:]))
		if position > 0 && (index < indexes[position-1] || label == labels[position-1]) {
			return fmt.Errorf("%s follows %s", label, labels[position-1])
		}
		indexes = append(indexes, index)
	}
	for _, label := range missed {
		indexes = append(indexes, testutil.RequireValue(strconv.Atoi(label[1:])))
	}
	for _, schedule := range schedules {
		for index, state := range schedule.pattern {
			if state == 'o' && !slices.Contains(indexes, index) {
				return fmt.Errorf("segment %d is lost", index)
			}
		}
	}
	return nil
}

// drawSchedules interrupts the encoders. It cuts no uplink, both, the primary's beside a standby
// that starts late, or one while the other publisher's encoder is interrupted.
func drawSchedules(random *rand.Rand) (schedules [2]publisherSchedule) {
	const segmentCount = 24
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))).Round(time.Millisecond)
	}
	for index := range schedules {
		start, length := 1+random.IntN(14), random.IntN(6)
		interruption := strings.Repeat([]string{"x", "-"}[random.IntN(2)], length)
		schedules[index].pattern = strings.Repeat("o", start) + interruption + strings.Repeat("o", segmentCount-start-length)
		schedules[index].delay = drawDuration(900 * time.Millisecond)
	}
	switch cutStart, cutDuration := 3*time.Second+drawDuration(15*time.Second), 4*time.Second+drawDuration(30*time.Second); random.IntN(4) {
	case 0:
		for index := range schedules {
			schedules[index].cutStart, schedules[index].cutEnd = cutStart, cutStart+cutDuration+drawDuration(2500*time.Millisecond)
		}
	case 1:
		start := 1 + random.IntN(segmentCount-2)
		schedules[0].pattern, schedules[1].pattern = strings.Repeat("o", segmentCount), strings.Repeat("x", start)+strings.Repeat("o", segmentCount-start)
		schedules[0].cutStart, schedules[0].cutEnd = cutStart, cutStart+2*cutDuration
	case 2:
		cutIndex, start, length := random.IntN(2), int(cutStart/segmentDuration), 2+random.IntN(8)
		interruption := strings.Repeat([]string{"x", "-"}[random.IntN(2)], length)
		schedules[1-cutIndex].pattern = strings.Repeat("o", start) + interruption + strings.Repeat("o", segmentCount-start-length)
		schedules[cutIndex].pattern, schedules[cutIndex].cutStart = strings.Repeat("o", segmentCount), cutStart-segmentDuration
		schedules[cutIndex].cutEnd = cutStart + time.Duration(length)*segmentDuration - time.Second
	}
	return schedules
}

// listDisconnected returns the labels of the segments that were produced while their publisher's uplink was cut, beside a standby that started late.
// Only those may be missed.
func listDisconnected(labels []string, schedules [2]publisherSchedule) []string {
	return slices.DeleteFunc(slices.Clone(labels), func(label string) bool {
		own, other := schedules[label[0]-'a'], schedules['b'-label[0]]
		submitTime := own.delay + time.Duration(testutil.RequireValue(strconv.Atoi(label[1:])))*segmentDuration
		return submitTime < own.cutStart || submitTime > own.cutEnd || other.pattern[0] != 'x'
	})
}

func TestRandomTakeovers(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			schedules := drawSchedules(rand.New(rand.NewPCG(seed, 0)))
			replay, missed := simulatePublishers(t, schedules)
			if err := checkReplay(replay, listDisconnected(missed, schedules), schedules); err != nil {
				t.Errorf("%v\na: %v\nb: %v\n%v", err, schedules[0], schedules[1], formatLabels(replay, missed))
			}
		})
	}
}
