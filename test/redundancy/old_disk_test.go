package redundancy

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// drawOldDiskBroadcast returns one encoder, whose publisher returns from its downtime with an older copy of its spool.
func drawOldDiskBroadcast(seed uint64) *broadcast {
	b := &broadcast{random: rand.New(rand.NewPCG(seed, 1)), isLocked: seed%3 == 0, encoderCount: 1}
	stopTime := b.addRun(0, 0)
	// No upload has these times.
	b.backupTime = b.drawDuration(stopTime, time.Millisecond) + 300*time.Microsecond
	start := b.backupTime + b.drawDuration(20*time.Second, time.Millisecond) + 200*time.Microsecond
	b.downtimes[0] = interval{start, start + b.drawDuration(10*time.Second, time.Millisecond)}
	return b
}

// checkMediaTime expects that the entries between two segments last as long as the content between them. The durations of
// segments that have left the playlist are unknown, so after a discontinuity they can be shorter, or longer by less than a segment.
func (b *broadcast) checkMediaTime() error {
	entries := listMedia(b.entries)
	for index := 1; index < len(entries); index++ {
		previous, next := entries[index-1], entries[index]
		switch excess := next.start - previous.start - (next.getSegment().content.start - previous.getSegment().content.start); {
		case excess >= segmentDuration:
			return fmt.Errorf("repetition: the entries from %v to %v last %v longer than their content", previous.getSegment(), next.getSegment(), excess)
		case excess.Abs() > tolerance && next.discontinuity == previous.discontinuity:
			return fmt.Errorf("discontinuity: the timestamps step by %v between %v and %v without one", -excess, previous.getSegment(), next.getSegment())
		}
	}
	return nil
}

func TestRandomRestartsFromAnOldDisk(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b := drawOldDiskBroadcast(seed)
			synctest.Test(t, b.simulate)
			if err := b.checkMediaTime(); err != nil {
				t.Errorf("seed %d, backup at %v: %v\n%s", seed, b.backupTime, err, b.formatResult())
			}
		})
	}
}

func TestRestartFromADiskFromBeforeTheFirstEntryAndASplice(t *testing.T) {
	t.Parallel()
	b := drawOldDiskBroadcast(1121)
	synctest.Test(t, b.simulate)
	testutil.RequireSuccess(t, b.checkMediaTime())
}
