package hlsformat

import (
	"errors"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestCacheComputesOncePerEntryAndVersion(t *testing.T) {
	var cache Cache[int]
	first, second, other := &media.Entry{Channel: "final"}, &media.Entry{Channel: "final"}, &media.Entry{Channel: "studio"}
	callCount := 0
	for index, step := range []struct {
		newest   *media.Entry
		kind     PlaylistKind
		err      error
		expected int
	}{
		{first, LivePlaylist, errors.ErrUnsupported, 1}, {first, LivePlaylist, nil, 2}, {first, ReplayPlaylist, nil, 3},
		{other, LivePlaylist, nil, 4}, {first, LivePlaylist, nil, 2}, {second, LivePlaylist, nil, 5},
	} {
		actual, err := cache.GetValue(step.newest, PlaylistVersion{Kind: step.kind}, func() (int, error) {
			callCount++
			return callCount, step.err
		})
		if actual != step.expected || !errors.Is(err, step.err) {
			t.Errorf("step %d: got %d and %v, expected %d and %v", index, actual, err, step.expected, step.err)
		}
	}
}
