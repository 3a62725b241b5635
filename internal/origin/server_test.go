package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestSavedTimeIgnoresAClockThatContradictsTheLastConfirmation(t *testing.T) {
	const uptime = time.Hour
	for name, test := range map[string]struct{ confirmationAge, wallClockAge, expectedAge time.Duration }{
		"current replica":                     {feed.StaleAge / 2, feed.StaleAge / 4, 0},
		"catch-up after a partition":          {20 * time.Second, 5 * time.Second, 5*time.Second - commitAllowance},
		"election, proposer's clock is ahead": {2 * time.Second, -time.Minute, 0},
		"election, proposer's clock is late":  {2 * time.Second, time.Minute, 0},
		"entry from before the start":         {uptime, 2 * uptime, 2*uptime - commitAllowance},
	} {
		synctest.Test(t, func(t *testing.T) {
			now := time.Now()
			s := &server{window: feed.NewWindow(), startTime: now.Add(-uptime), confirmedReadID: uint64(uptime - test.confirmationAge)}
			s.PublishEntries(1, 1, []*media.Entry{{Channel: "final", Sequence: 1, SavedAt: now.Add(-test.wallClockAge)}})
			if record, _ := s.window.FindRecord("final", 1); now.Sub(record.SavedTime) != test.expectedAge {
				t.Errorf("%s: the entry's age is %v, expected %v", name, now.Sub(record.SavedTime), test.expectedAge)
			}
		})
	}
}

func TestDueTimesDoNotAdvanceAfterRestartOrElection(t *testing.T) {
	const duration, commitDelay, missedSequence = 2 * time.Second, 200 * time.Millisecond, 4
	for name, isRestart := range map[string]bool{"restart": true, "election": false} {
		synctest.Test(t, func(t *testing.T) {
			s := &server{window: feed.NewWindow(), startTime: time.Now()}
			for sequence := uint64(1); sequence <= 2*missedSequence; sequence++ {
				start := time.Duration(sequence) * duration
				entry := &media.Entry{Channel: "final", Sequence: sequence, Start: start, Duration: duration, TargetDuration: duration, SavedAt: s.startTime.Add(start)}
				expected := entry.SavedAt.Add(commitDelay)
				if time.Sleep(time.Until(expected)); sequence != missedSequence {
					s.confirmedReadID = uint64(time.Since(s.startTime))
				} else if time.Sleep(duration / 2); isRestart {
					s.window, s.confirmedReadID = feed.NewWindow(), 0
				}
				s.PublishEntries(1, sequence, []*media.Entry{entry})
				if record, _ := s.window.FindRecord("final", sequence); record.DueTime.Before(expected) {
					t.Errorf("%s: entry %d is due %v before the cadence of the commits", name, sequence, expected.Sub(record.DueTime))
				}
			}
		})
	}
}
