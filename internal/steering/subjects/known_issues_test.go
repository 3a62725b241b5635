package subjects

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// expectEvasion calls takeMedia every interval for a minute beside the owner of the account. See journal/bug-session-limit-is-evaded.md.
func (f *fleet) expectEvasion(bugName string, interval time.Duration, takeMedia func() *viewer) {
	owner := f.joinEdge(0, f.newTicket(0, 1))
	time.Sleep(deadline)
	var later []*viewer
	for range time.Minute / interval {
		later = append(later, takeMedia())
		f.expectAfter(interval, []*viewer{owner}, nil)
	}
	testutil.ExpectFailure(f.t, bugName, "was never denied", func() error {
		if countEnded(later) == 0 {
			return errors.New("a second viewer with max_sessions 1 took a minute of media, and was never denied")
		}
		return nil
	})
}

func TestViewerThatKeepsJoiningAgainIsDenied(t *testing.T) {
	runWithFleet(t, 3, 2, func(_ *testing.T, f *fleet) {
		current := &viewer{}
		f.expectEvasion("rejoining-evades-session-limit", 4*time.Second, func() *viewer {
			current.hasLeft.Store(true)
			current = f.joinEdge(1, f.newTicket(0, 1))
			return current
		})
	})
}

func TestViewerThatPausesBetweenDownloadsIsDenied(t *testing.T) {
	runWithFleet(t, 3, 2, func(_ *testing.T, f *fleet) {
		var downloader *viewer
		f.expectEvasion("pausing-evades-session-limit", 5**segmentFlag, func() *viewer {
			if downloader == nil {
				downloader = f.joinEdge(1, f.newTicket(0, 1))
				downloader.hasLeft.Store(true)
			}
			for range 5 {
				f.edges[1].takeSegment(downloader)
			}
			return downloader
		})
	})
}

func TestViewerThatAlternatesBetweenTwoDevicesKeepsBoth(t *testing.T) {
	runWithFleet(t, 3, 2, func(_ *testing.T, f *fleet) {
		var devices []*viewer
		for turn := range 10 {
			if turn < 2 {
				devices = append(devices, f.joinEdge(turn, f.newTicket(0, 1)))
			}
			devices[turn%2].hasLeft.Store(false)
			f.expectAfter(10*time.Second, devices, nil)
			devices[turn%2].hasLeft.Store(true)
		}
	})
}
