package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

func TestLeaderWithLossyLinkHandsOverAndRefusesUploads(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.isLinkLossy = true
	isAcknowledged := b.startUpload(1)
	s.requireWithin(2*time.Second, "the upload is acknowledged, and the old leader returns ErrLinkLossy", func() bool {
		return isAcknowledged() && errors.Is(a.process.replica.CheckUploadsAccepted(), replica.ErrLinkLossy)
	})
	a.isLinkLossy = false
	s.runFor(6 * time.Second)
	a.saveSequence(2)
}

func TestUploadThatLeavesLossyFollowerDoesNotWaitForItsCopies(t *testing.T) {
	s, a, b, _ := startCluster(t)
	b.isLinkLossy = true
	b.startUpload(1)
	s.runFor(time.Second)
	// The quorum now needs the third replica, whose copy from b hangs.
	b.diskResumeTime = s.now + time.Hour
	a.saveSequence(1)
}

func TestLeaderStaysWhileAnotherLinkIsLossy(t *testing.T) {
	s, a, b, _ := startCluster(t)
	term := a.process.replica.GetStatus().Term
	b.isLinkLossy = true
	s.runFor(time.Minute)
	a.saveSequence(1)
	if actual := a.process.replica.GetStatus().Term; actual != term {
		t.Errorf("expected term %d, got %d", term, actual)
	}
}

func TestUploadsAreAcceptedWhenAllLinksAreLossy(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.isLinkLossy, b.isLinkLossy, c.isLinkLossy = true, true, true
	s.runFor(10 * time.Second)
	for _, m := range []*machine{a, b, c} {
		if err := m.process.replica.CheckUploadsAccepted(); err != nil {
			t.Errorf("replica %d refuses uploads: %v", m.id, err)
		}
	}
}
