package presentation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestBacklogDoesNotDependOnTheClockOfANewLeader(t *testing.T) {
	// Entry i is due at 2i s. After entry 3, a replica whose clock is clockOffset ahead saves the backlog at 16.5 s.
	listSkipped := func(clockOffset time.Duration) (sequences []uint64) {
		const duration = 2 * time.Second
		p, startTime := &Presentation{}, time.Unix(1_800_000_000, 0)
		for sequence := uint64(1); sequence <= 8; sequence++ {
			saveOffset := time.Duration(sequence) * duration
			if sequence > 3 {
				saveOffset = 16500*time.Millisecond + clockOffset
			}
			p.Entries = append(p.Entries, &media.Entry{
				Sequence: sequence, Start: time.Duration(sequence-1) * duration, Duration: duration, TargetDuration: duration,
				Renditions: []media.Rendition{{Length: 1}}, SavedAt: startTime.Add(saveOffset),
			})
		}
		backlog := p.FindBacklog()
		for _, entry := range p.Entries {
			if backlog.IsSkipped(entry) {
				sequences = append(sequences, entry.Sequence)
			}
		}
		return sequences
	}
	testutil.ExpectFailure(t, "leader-clock-skips-punctual-entries", `^skipped \[4 5 6 7\], expected \[4 5 6\]`, func() error {
		if actual, expected := listSkipped(time.Hour), listSkipped(0); !slices.Equal(actual, expected) {
			return fmt.Errorf("skipped %v, expected %v", actual, expected)
		}
		return nil
	})
}
