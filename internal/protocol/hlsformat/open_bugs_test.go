package hlsformat

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestTargetDurationNeverChanges(t *testing.T) {
	testutil.ExpectFailure(t, "target-duration-changes", func() error {
		entries := listEntriesWithAudio()
		entries[2].Duration = 4 * time.Second
		if !strings.Contains(string((&MediaPlaylist{Entries: entries}).Render()), "TARGETDURATION:2\n") {
			return errors.New("a long segment has changed EXT-X-TARGETDURATION")
		}
		return nil
	})
}

func TestLivePlaylistOfShortEntriesLastsThreeTargetDurations(t *testing.T) {
	testutil.ExpectFailure(t, "short-live-playlist", func() error {
		entry := &media.Entry{Duration: 250 * time.Millisecond, TargetDuration: 2 * time.Second}
		if window := ClipLiveWindow(slices.Repeat([]*media.Entry{entry}, feed.WindowLength)); time.Duration(len(window))*entry.Duration < 3*entry.TargetDuration {
			return errors.New("the live playlist is shorter than 3 target durations")
		}
		return nil
	})
}
