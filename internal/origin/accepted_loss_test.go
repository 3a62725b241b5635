package origin

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestAcceptedLossOutlastsARestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 2)
	c.requireStreamEverywhere(stream, 2)
	digest, remaining := c.members[0].listEntries(stream.Channel, 2)[0].Renditions[0].Digest, c.members[:2]
	c.members[2].process.Kill()
	for _, m := range remaining {
		testutil.WaitUntil(t, "the third replica is suspended", func() bool { return m.getStatus().SuspendedID != 0 })
	}
	for _, m := range remaining {
		testutil.RequireSuccess(t, os.Remove(filepath.Join(m.dataDirectory, "segments", digest.String())))
	}
	for _, m := range remaining {
		m.postAsAdmin(RecoverWithoutPath + "origin-3?accept_loss=true")
	}
	remaining[0].process.Kill()
	remaining[0].startProcess()
	testutil.WaitUntil(t, "the restarted replica is active", func() bool { return remaining[0].getStatus().Phase == replica.PhaseActive })
	if count := remaining[0].getStatus().AwaitedFileCount; count > 0 {
		t.Errorf("the replica awaits %d files whose loss was accepted", count)
	}
}

func TestTwoEmptyReplicasSaveCandidatesAfterAnAcceptedLoss(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t)
	c.killReplicas()
	remaining := c.members[:2]
	for _, m := range remaining {
		m.restartWithDisk("")
	}
	for _, m := range remaining {
		testutil.WaitUntil(t, "the replica reaches its peer", func() bool {
			return slices.ContainsFunc(m.getStatus().Peers, func(peer replica.PeerStatus) bool { return peer.IsReachable })
		})
	}
	for _, m := range remaining {
		m.postAsAdmin(RecoverWithoutPath + "origin-3?accept_loss=true")
	}
	p := c.startPublisher(t.TempDir(), remaining[0])
	c.submitSegments(p, "first")
	c.flushSpool(p)
	remaining[0].listEntries("match", 1)
}
