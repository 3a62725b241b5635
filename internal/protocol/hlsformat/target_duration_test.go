package hlsformat

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkTargetDuration returns an error if the listing of a segment of 4 s changes a playlist's EXT-X-TARGETDURATION.
func checkTargetDuration(t *testing.T, targetDuration time.Duration) error {
	const longIndex = 2
	entries := listEntriesWithAudio()
	for _, entry := range entries {
		entry.TargetDuration = targetDuration
	}
	entries[longIndex].Duration = 4 * time.Second
	before := string((&MediaPlaylist{Presentation: presentation.New(entries[:longIndex])}).Render())
	after := string((&MediaPlaylist{Presentation: presentation.New(entries[:longIndex+1])}).Render())
	pattern := regexp.MustCompile(`TARGETDURATION:\d+`)
	if pattern.FindString(before) != fmt.Sprint("TARGETDURATION:", targetDuration.Seconds()) || strings.Contains(after, "#EXTINF:4") && pattern.FindString(after) != "TARGETDURATION:4" {
		t.Errorf("expected the target duration %v, and no longer segment than the target, got\n%s\nand\n%s", targetDuration, before, after)
	}
	if pattern.FindString(before) != pattern.FindString(after) {
		return fmt.Errorf("a long segment has changed %s to %s", pattern.FindString(before), pattern.FindString(after))
	}
	if strings.Count(after, "#EXTINF:") <= strings.Count(before, "#EXTINF:") {
		t.Errorf("the long segment is missing in\n%s", after)
	}
	return nil
}

// See journal/bug-target-duration-changes.md.
func TestTargetDurationNeverChanges(t *testing.T) {
	testutil.RequireSuccess(t, checkTargetDuration(t, 4*time.Second))
	testutil.ExpectFailure(t, "target-duration-changes", `has changed TARGETDURATION:2 to TARGETDURATION:4`, func() error { return checkTargetDuration(t, 2*time.Second) })
}
