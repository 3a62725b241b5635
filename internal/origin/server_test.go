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
		"current replica":                     {maxReadDelay / 2, maxReadDelay / 4, 0},
		"catch-up after a partition":          {20 * time.Second, 5 * time.Second, 5 * time.Second},
		"election, proposer's clock is ahead": {2 * time.Second, -time.Minute, 0},
		"election, proposer's clock is late":  {2 * time.Second, time.Minute, 0},
		"entry from before the start":         {uptime, 2 * uptime, 2 * uptime},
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
