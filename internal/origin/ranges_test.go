package origin

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRangesOfDamagedFileCauseItsRepair(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	target := c.members[1]
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 1)
	c.requireStreamEverywhere(stream, 1)
	request, expected := feed.NewSegmentRequest(target.listEntries(stream.Channel, 1)[0], 0, feed.Live), stream.GenerateSegment(0, 1)
	damaged := slices.Clone(expected)
	damaged[0]++
	testutil.RequireSuccess(t, os.WriteFile(filepath.Join(target.dataDirectory, "segments", request.Digest.String()), damaged, 0o600))
	testutil.WaitUntil(t, "two ranges give the saved bytes", func() bool {
		actual, middle := make([]byte, request.Length), request.Length/2
		return target.feed.FetchRange(t.Context(), request, 0, actual[:middle], func(feed.Progress) {}) == nil &&
			target.feed.FetchRange(t.Context(), request, middle, actual[middle:], func(feed.Progress) {}) == nil && slices.Equal(actual, expected)
	})
}
