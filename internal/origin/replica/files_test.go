package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReplicaIsNotReadyWhileASuspendedOneHasTheOnlyCopy(t *testing.T) {
	for _, isGivenUp := range []bool{false, true} {
		s, a, b, c := startCluster(t)
		a.saveSequence(1)
		s.requireConvergence()
		c.crashProcess()
		s.requireSuspended(a, c)
		digest := getDigest(newEntry(1, 1).Renditions)
		a.disk.files[digest] = false
		b.restartWithDisk(newSimulatedDisk())
		if s.runFor(10 * time.Second); b.isReady() {
			t.Error("expected the wiped replica not to be ready without sequence 1")
		}
		a.saveSequence(2)
		if isGivenUp {
			if err := s.recoverWithout(c, false); !errors.Is(err, replica.ErrMayLoseSegments) {
				t.Errorf("expected ErrMayLoseSegments, got %v", err)
			}
			testutil.RequireSuccess(t, s.recoverWithout(c, true))
		} else {
			c.startProcess()
		}
		if s.requireWithin(time.Minute, "the wiped replica is ready", b.isReady); b.disk.files[digest] == isGivenUp {
			t.Errorf("expected a ready replica to hold sequence 1 unless it is given up, got %t", b.disk.files[digest])
		}
	}
}

func TestAcceptedLossLastsUntilTheReadmission(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	for range 2 {
		s.requireConvergence()
		c.crashProcess()
		s.requireSuspended(a, c)
		a.disk.files[getDigest(newEntry(1, 1).Renditions)] = false
		b.restartWithDisk(newSimulatedDisk())
		if s.runFor(10 * time.Second); b.isReady() {
			t.Fatal("expected the wiped replica not to be ready before the loss is accepted")
		}
		testutil.RequireSuccess(t, s.recoverWithout(c, true))
		s.runFor(time.Second)
		a.crashProcess()
		b.crashProcess()
		a.startProcess()
		b.startProcess()
		s.requireWithin(time.Minute, "both restarted replicas are ready", func() bool { return a.isReady() && b.isReady() })
		c.startProcess()
		s.runFor(10 * time.Second)
	}
}

func TestRecoveryBeforeTheSuspensionNeedsConsentToALoss(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	c.crashProcess()
	digest := getDigest(newEntry(1, 1).Renditions)
	a.disk.files[digest], b.disk.files[digest] = false, false
	a.process.replica.HandleFileDamaged(digest)
	s.runFor(5 * time.Second)
	if err := s.recoverWithout(c, false); !errors.Is(err, replica.ErrMayLoseSegments) {
		t.Errorf("expected ErrMayLoseSegments, got %v", err)
	}
}

func TestUploadsInProgressDoNotDelayASuspension(t *testing.T) {
	s, a, b, c := startCluster(t)
	b.extraFetchDelay = 3 * uploadInterval
	for sequence := range uint64(replica.SuspensionDelay/uploadInterval + 50) {
		if sequence == 20 {
			c.crashProcess()
		}
		a.startUpload(sequence + 1)
		s.runFor(uploadInterval)
	}
	if suspendedID := a.process.replica.GetStatus().SuspendedID; suspendedID != c.id {
		t.Errorf("expected replica %d to be suspended, got %d", c.id, suspendedID)
	}
}

func TestEntriesExpireWhileNoFollowerCanStoreAnUpload(t *testing.T) {
	for _, variant := range []string{"both full", "one dead", "one suspended", "leader elected again"} {
		t.Run(variant, func(t *testing.T) {
			s, a, b, c := startClusterWith(t, newShortRetentionConditions())
			if variant == "one dead" || variant == "one suspended" {
				c.crashProcess()
			}
			if variant == "one suspended" {
				s.requireSuspended(a, c)
			}
			a.saveSequence(1)
			s.runFor(100 * time.Millisecond)
			isAcknowledged := a.startUpload(2)
			b.isDiskFull, c.isDiskFull = true, true
			if variant == "leader elected again" {
				s.runFor(100 * time.Millisecond)
				s.setIsolated(b, true)
				s.setIsolated(c, true)
				s.runFor(2 * time.Second)
				s.setIsolated(a, false)
			}
			s.requireWithin(30*time.Second, "the full replica removes the expired file", func() bool { return len(b.disk.files) == 0 })
			b.isDiskFull = false
			s.requireWithin(5*time.Second, "the upload is acknowledged", isAcknowledged)
		})
	}
}

func TestFalseLengthInAnUploadDoesNotChangeAMissingFile(t *testing.T) {
	s, a, _, _ := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	entry := newEntry(1, 1)
	a.process.replica.HandleFileDamaged(getDigest(entry.Renditions))
	entry.Renditions[0].Length = 1000
	a.process.replica.BeginUpload([]upload.Entry{entry})
	if missingBytes := a.process.replica.GetStatus().MissingBytes; missingBytes != 1 {
		t.Errorf("expected the replica to fetch 1 byte, got %d", missingBytes)
	}
}

// After a restart of all replicas, none can tell whether the entry was acknowledged.
func TestCorruptOnlyCopyInARecoveredLogDoesNotBlockIt(t *testing.T) {
	s, a, b, c := startCluster(t)
	b.extraFetchDelay, c.extraFetchDelay = time.Second, time.Second
	a.startUpload(1)
	s.runFor(100 * time.Millisecond)
	a.disk.files[getDigest(newEntry(1, 1).Renditions)], b.extraFetchDelay, c.extraFetchDelay = false, 0, 0
	s.restartAll()
	s.requireWithin(time.Minute, "the entry is committed", func() bool { return len(s.checker.visible) == 1 })
	s.runFor(time.Second)
	a.saveSequence(1)
	s.requireConvergence()
}

func TestPublishingResumesWhenOneOfTwoCrashedReplicasReturns(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.saveSequence(1)
	a.crashProcess()
	b.crashProcess()
	a.startProcess()
	testutil.ExpectFailure(t, "two-crashes-wait-for-operator", "^no leader", func() error {
		if s.runFor(time.Minute); s.findLeader() == nil {
			return errors.New("no leader after 1 minute")
		}
		return nil
	})
}

// The survivors have the same input as in TestOldDiskWaitsForTheOnlyOtherCopy. See journal/bug-origin-waits-for-operator.md.
func TestOneOfTwoCrashedReplicasWaitsForAnOperator(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.saveSequence(1)
	s.runFor(time.Second)
	a.crashProcess()
	b.crashProcess()
	a.startProcess()
	if s.runFor(time.Minute); s.findLeader() != nil {
		t.Fatal("expected no leader while the absent replica may hold the only copy of a saved segment")
	}
	if err := s.recoverWithout(b, false); !errors.Is(err, replica.ErrMayLoseSegments) {
		t.Errorf("expected ErrMayLoseSegments, got %v", err)
	}
	testutil.RequireSuccess(t, s.recoverWithout(b, true))
	s.requireWithin(5*time.Second, "the restarted replica is active", a.isActive)
	s.requireWithin(5*time.Second, "the upload is acknowledged", a.startUpload(2))
	if s.runFor(time.Second); len(s.checker.visible) != 2 || s.checker.lostCount != 0 {
		t.Errorf("expected 2 saved entries and no lost one, got %d and %d", len(s.checker.visible), s.checker.lostCount)
	}
}

func TestRepairsKeepToTheirLimit(t *testing.T) {
	s, a, b, _ := startCluster(t)
	for sequence := range uint64(2 * replica.MaxRepairFetchCount) {
		a.saveSequence(sequence + 1)
	}
	s.requireConvergence()
	b.extraFetchDelay = time.Second
	b.restartWithDisk(newSimulatedDisk())
	b.process.replica.SetRepairLimit(1)
	s.runFor(5 * time.Second)
	if count, fileCount := b.process.replica.CountRepairs(), len(b.disk.files); count != 1 || fileCount > 5 {
		t.Errorf("%d repairs are running and %d files are stored after 5 s, expected 1 and at most 5", count, fileCount)
	}
	b.process.replica.SetRepairLimit(replica.MaxRepairFetchCount)
	s.requireConvergence()
}
