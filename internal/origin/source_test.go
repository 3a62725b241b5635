package origin

import (
	"errors"
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReplicaWithoutQuorumListsGapOnlyAsUnconfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, err := c.startPublisher(t.TempDir(), c.members[0]).Submit(t.Context(), newSubmission("final", "low", ""))
	testutil.RequireSuccess(t, err)
	remaining := c.members[2].feed
	testutil.WaitUntil(t, "the replica lists the gap", func() bool {
		entries, _ := remaining.ListEntries(t.Context(), "final", 1, 1)
		return len(entries) == 1 && entries[0].HasGap()
	})
	c.members[0].process.Kill()
	c.members[1].process.Kill()
	if _, err := remaining.ListEntries(t.Context(), "final", 1, 1); !errors.Is(err, feed.ErrUnavailable) {
		t.Errorf("ListEntries returned the error %v, expected ErrUnavailable", err)
	}
	if entries, err := remaining.ListUnconfirmedEntries(t.Context(), "final", 1, 1); len(entries) != 1 {
		t.Errorf("ListUnconfirmedEntries returned %v and the error %v, expected 1 entry", entries, err)
	}
}
