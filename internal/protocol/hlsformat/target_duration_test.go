package hlsformat

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/presentation"
)

// No playlist can keep its target duration and list a longer segment. See journal/bug-target-duration-changes.md.
func TestTargetDurationRisesOnlyForASegmentThatExceedsIt(t *testing.T) {
	const longIndex = 2
	for targetDuration, expectedSeconds := range map[time.Duration][2]int{2 * time.Second: {2, 4}, 4 * time.Second: {4, 4}} {
		entries := listEntriesWithAudio()
		for _, entry := range entries {
			entry.TargetDuration = targetDuration
		}
		entries[longIndex].Duration = 4 * time.Second
		for longCount, expected := range expectedSeconds {
			text := string((&MediaPlaylist{Presentation: presentation.New(entries[:longIndex+longCount])}).Render())
			if !strings.Contains(text, fmt.Sprintf("TARGETDURATION:%d\n", expected)) || strings.Count(text, "#EXTINF:4") != longCount {
				t.Errorf("expected the target duration %d and %d segments of 4 s, got\n%s", expected, longCount, text)
			}
		}
	}
}
