package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

func TestFullLeaderHandsOverAndFullMajorityRefusesUploads(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.isDiskFull = true
	s.runFor(2 * time.Second)
	b.saveSequence(1)
	b.isDiskFull = true
	s.runFor(time.Second)
	if err := c.process.replica.CheckUploadsAccepted(); !errors.Is(err, replica.ErrDiskFull) {
		t.Errorf("expected ErrDiskFull with two full disks, got %v", err)
	}
	a.isDiskFull, b.isDiskFull = false, false
	s.requireConvergence()
}

func TestUploadSurvivesLeaderFailureWithinOneSecond(t *testing.T) {
	for name, failLeader := range map[string]func(*machine){
		"crash": (*machine).crashProcess,
		"pause": func(leader *machine) { leader.process.isPaused = true },
	} {
		t.Run(name, func(t *testing.T) {
			_, a, b, _ := startCluster(t)
			failLeader(a)
			b.saveSequence(1)
		})
	}
}

func TestUploadsResumeWithinOneSecondOfALongPartition(t *testing.T) {
	for duration := 50 * time.Second; duration < 55*time.Second; duration += time.Second {
		s, a, b, c := startCluster(t)
		s.setIsolated(a, true)
		s.setIsolated(b, true)
		isAcknowledged := c.startUpload(1)
		s.runFor(duration)
		s.setIsolated(a, false)
		s.setIsolated(b, false)
		s.requireWithin(time.Second, "the upload is acknowledged", isAcknowledged)
	}
}

func TestSlowDisksElectALeader(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.crashProcess()
	b.extraSyncDelay, c.extraSyncDelay = 700*time.Millisecond, 700*time.Millisecond
	s.requireWithin(30*time.Second, "the upload is acknowledged", b.startUpload(1))
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.diskResumeTime = s.now + time.Hour
	isAcknowledged := b.startUpload(1)
	s.requireWithin(1100*time.Millisecond, "the upload is acknowledged, and the old leader returns ErrDiskStalled", func() bool {
		return isAcknowledged() && errors.Is(a.process.replica.CheckUploadsAccepted(), replica.ErrDiskStalled)
	})
}

func TestLeaderStaysWhenAllDisksAreSlow(t *testing.T) {
	s, a, b, c := startCluster(t)
	term := a.process.replica.GetStatus().Term
	a.extraSyncDelay, b.extraSyncDelay, c.extraSyncDelay = 2*time.Second, 1500*time.Millisecond, 1500*time.Millisecond
	s.runFor(time.Minute)
	if actual := a.process.replica.GetStatus().Term; actual != term {
		t.Errorf("expected term %d, got %d", term, actual)
	}
}

func TestFullLeaderHandsOverWhileOnePeerRepairs(t *testing.T) {
	s, a, b, c := startCluster(t)
	a.saveSequence(1)
	s.requireConvergence()
	b.extraFetchDelay = time.Hour
	b.restartWithDisk(newSimulatedDisk())
	s.runFor(time.Second)
	a.isDiskFull = true
	s.requireWithin(2*time.Second, "the active peer leads", func() bool { return s.findLeader() == c })
}
