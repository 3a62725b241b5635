package hlsformat

import (
	"errors"
	"strings"
	"testing"
	"time"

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
