package origin

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestCrashAtEveryFailpoint(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	lastSequence := 0
	for _, failpoint := range []storage.Failpoint{
		storage.BeforeSegmentWrite, storage.BeforeSegmentSync, storage.AfterSegmentSync,
		storage.BeforeLogWrite, storage.BeforeLogSync, storage.AfterLogSync,
		storage.BeforeAcknowledgement, storage.AfterAcknowledgement,
	} {
		// The target receives the uploads, and is the leader in every second round.
		for _, targetOffset := range []int{0, 1} {
			target := c.members[(slices.Index(c.members, c.findLeader())+targetOffset)%len(c.members)]
			target.setFailpoint(failpoint, actionCrash)
			testutil.WaitUntil(t, "the replica reaches "+string(failpoint), func() bool {
				p := c.startPublisher(t.TempDir(), target)
				defer p.stop()
				lastSequence++
				c.saveSequences(p, stream, lastSequence)
				return !target.isRunning()
			})
			target.setFailpoint(failpoint, "")
			target.startProcess()
			c.waitUntilComplete()
		}
	}
	c.requireStreamEverywhere(stream, lastSequence)
}

func TestEachReplicaIsKilledWipedAndRolledBackUnderLoad(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	stream.SegmentDuration = 250 * time.Millisecond
	p := c.startPublisher(t.TempDir(), c.members[0])
	stopPlan := c.startPlan(p, &synthetic.Plan{Schedules: []synthetic.Schedule{{Stream: stream}}})
	waitForProgress := func() {
		c.waitUntilComplete()
		p.waitForAcknowledgements(t, len(p.listEvents(publisher.EventAcknowledged))+2)
	}
	for _, m := range c.members {
		backup := m.backUpDisk()
		waitForProgress()
		m.restartWithDisk("")
		waitForProgress()
		m.restartWithDisk(backup)
		waitForProgress()
	}
	c.killReplicas()
	c.startReplicas()
	waitForProgress()
	stopPlan()
	c.requireStreamEverywhere(stream, len(p.listEvents(publisher.EventAcknowledged)))
}

func TestOldDiskDoesNotDenySegmentOfAbsentReplica(t *testing.T) {
	t.Parallel()
	cluster, stream := startCluster(t), newTestStream()
	a, b, c := cluster.members[0], cluster.members[1], cluster.members[2]
	p := cluster.startPublisher(t.TempDir(), a)
	cluster.saveSequences(p, stream, 1)
	oldDisk := a.backUpDisk()
	cluster.waitUntilComplete()
	c.process.Kill()
	cluster.saveSequences(p, stream, 2)
	b.process.Kill()
	a.restartWithDisk(oldDisk)
	c.startProcess()

	// A second publisher offers other bytes for sequence 2.
	other := cluster.startPublisher(t.TempDir(), a)
	_, err := other.Submit(t.Context(), newSubmission(stream.Channel, "other", "bytes"))
	testutil.RequireSuccess(cluster, err)
	for _, m := range []*member{a, c} {
		testutil.WaitUntil(t, m.name+" waits only for "+b.name, func() bool { return slices.Equal(m.getStatus().WaitingFor, []string{b.name}) })
		entries, err := m.feed.ListEntries(t.Context(), stream.Channel, 2, 1)
		if err == nil || errors.Is(err, media.ErrExpired) || errors.Is(err, media.ErrUnknownChannel) {
			t.Errorf("expected an indefinite error from %s, got %v and %v", m.name, entries, err)
		}
	}
	b.startProcess()
	other.waitForAcknowledgements(t, 1)
	cluster.requireStreamEverywhere(stream, 2)
}

func TestReplicaWithoutQuorumServesButAssertsNoAbsence(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 2)
	c.requireStreamEverywhere(stream, 2)
	remainingReplica := c.members[2]
	testutil.WaitUntil(t, "an unknown channel is reported", func() bool {
		_, err := remainingReplica.feed.ListEntries(t.Context(), "unknown", 1, 1)
		return errors.Is(err, media.ErrUnknownChannel)
	})
	c.members[0].process.Kill()
	c.members[1].process.Kill()
	remainingReplica.requireStream(stream, 2)
	for _, channel := range []string{"unknown", stream.Channel} {
		if entries, err := remainingReplica.feed.ListEntries(t.Context(), channel, 3, 1); !errors.Is(err, feed.ErrUnavailable) {
			t.Errorf("channel %s: expected ErrUnavailable, got %v and %v", channel, entries, err)
		}
	}
}

func TestUploadLeavesPausedLeader(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	leader := c.findLeader()
	p := c.startPublisher(t.TempDir(), leader)
	c.saveSequences(p, stream, 1)
	leader.sendSignal(syscall.SIGSTOP)
	c.saveSequences(p, stream, 3)
	leader.sendSignal(syscall.SIGCONT)
	c.requireStreamEverywhere(stream, 3)
}

func TestDamagedFilesAreRepairedWithoutReaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(settings *config.OriginSettings) { settings.ScrubInterval = 100 * time.Millisecond })
	stream, target := newTestStream(), c.members[1]
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 3)
	c.requireStreamEverywhere(stream, 3)
	for index, damageFile := range []func(path string) error{
		os.Remove,
		func(path string) error { return os.Truncate(path, 10) },
		func(path string) error { return os.WriteFile(path, make([]byte, stream.GetLength(0, 3)), 0o600) },
	} {
		expected := stream.GenerateSegment(0, uint64(index+1))
		path := filepath.Join(target.dataDirectory, "segments", media.ComputeDigest(expected).String())
		testutil.RequireSuccess(c, damageFile(path))
		testutil.WaitUntil(t, "the file is repaired", func() bool {
			actual, _ := os.ReadFile(path)
			return slices.Equal(actual, expected)
		})
	}
}

func TestCorruptLogIsRecovered(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 5)
	for index, m := range c.members {
		testutil.RequireSuccess(c, m.process.Stop(time.Minute))
		path := filepath.Join(m.dataDirectory, "log")
		data, err := os.ReadFile(path)
		testutil.RequireSuccess(c, err)
		data[len(data)*index/len(c.members)] ^= 1
		testutil.RequireSuccess(c, os.WriteFile(path, data, 0o600))
		m.startProcess()
		c.requireStreamEverywhere(stream, 5)
	}
}

func TestFullDiskCostsOnlyItsReplica(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	for index, failpoint := range []storage.Failpoint{storage.BeforeSegmentWrite, storage.BeforeLogSync} {
		leader := c.findLeader()
		leader.setFailpoint(failpoint, actionNoSpace)
		c.saveSequences(c.startPublisher(t.TempDir(), leader), stream, 2*index+2)
		leader.setFailpoint(failpoint, "")
		c.requireStreamEverywhere(stream, 2*index+2)
	}
}

func TestStalledDiskCostsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	leader := c.findLeader()
	leader.setDiskAction(actionStall)
	c.saveSequences(c.startPublisher(t.TempDir(), leader), stream, 2)
	leader.setDiskAction("")
	c.requireStreamEverywhere(stream, 2)
}

func TestUploadsAreRefusedBelowMinFreeSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(settings *config.OriginSettings) { settings.MinFreeSpace = 1000 * units.TiB })
	testutil.WaitUntil(t, "the status names the full disk", func() bool {
		return c.members[0].getStatus().UploadError == replica.ErrDiskFull.Error()
	})
}

func TestExpiredEntriesAreReportedAsExpired(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t, func(settings *config.OriginSettings) { settings.Retention = time.Second }), newTestStream()
	p := c.startPublisher(t.TempDir(), c.members[0])
	c.saveSequences(p, stream, 2)
	testutil.WaitUntil(t, "the entries expire", func() bool {
		_, listErr := c.members[0].feed.ListEntries(t.Context(), stream.Channel, 1, 2)
		_, findErr := c.members[0].feed.FindEntry(t.Context(), stream.Channel, 0)
		return errors.Is(listErr, media.ErrExpired) && errors.Is(findErr, media.ErrExpired)
	})
	c.saveSequences(p, stream, 3)
	if events := p.listEvents(publisher.EventAcknowledged); len(events) != 3 || events[2].Sequence != 3 {
		t.Errorf("expected the channel to continue at sequence 3, got %+v", events)
	}
}

func TestEachChannelExpiresByItsOwnRetention(t *testing.T) {
	t.Parallel()
	kept, expiring := newTestStream(), newTestStream()
	kept.Channel, expiring.Channel = "final", "studio"
	c := startCluster(t, func(settings *config.OriginSettings) {
		settings.Retention, settings.ChannelRetention = time.Second, map[string]time.Duration{"Final": time.Hour}
	})
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), kept, 2)
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), expiring, 2)
	for _, m := range c.members {
		testutil.WaitUntil(t, "the later channel expires", func() bool {
			_, err := m.feed.FindEntry(t.Context(), expiring.Channel, 0)
			return errors.Is(err, media.ErrExpired)
		})
	}
	c.requireStreamEverywhere(kept, 2)
}

func TestSegmentWithoutAnyCopyIsReportedAsLost(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	const lastSequence = feed.WindowLength + 1
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, lastSequence)
	c.requireStreamEverywhere(stream, lastSequence)
	entries := c.members[0].listEntries(stream.Channel, lastSequence)
	for _, entry := range []*media.Entry{entries[0], entries[lastSequence-1]} {
		for _, m := range c.members {
			testutil.RequireSuccess(t, os.Remove(filepath.Join(m.dataDirectory, "segments", entry.Renditions[0].Digest.String())))
		}
		testutil.WaitUntil(t, "the segment is reported as lost", func() bool {
			_, err := c.members[0].feed.FetchSegment(t.Context(), feed.NewSegmentRequest(entry, 0, feed.Replay), func(feed.Progress) {})
			return errors.Is(err, media.ErrLost)
		})
	}
}

func TestSegmentOfASuspendedReplicaIsNotLostAndStopsNoUpload(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	const lastSequence = feed.WindowLength + 1
	p := c.startPublisher(t.TempDir(), c.members[0])
	c.saveSequences(p, stream, lastSequence)
	c.requireStreamEverywhere(stream, lastSequence)
	entries, remaining := c.members[0].listEntries(stream.Channel, lastSequence), c.members[:2]
	c.members[2].process.Kill()
	for _, m := range remaining {
		testutil.WaitUntil(t, "the third replica is suspended", func() bool { return m.getStatus().SuspendedID != 0 })
	}
	for _, m := range remaining {
		testutil.RequireSuccess(t, os.Remove(filepath.Join(m.dataDirectory, "segments", entries[0].Renditions[0].Digest.String())))
	}
	for _, m := range remaining {
		m.process.Kill()
		m.startProcess()
		testutil.WaitUntil(t, "the restarted replica has a quorum and awaits the file", func() bool {
			status := m.getStatus()
			return status.HasQuorum && status.AwaitedFileCount == 1
		})
	}
	c.saveSequences(p, stream, lastSequence+1)
	remaining[0].fetchSegment(entries[1], 0)
	if _, err := remaining[0].feed.FetchSegment(t.Context(), feed.NewSegmentRequest(entries[0], 0, feed.Replay), func(feed.Progress) {}); !errors.Is(err, feed.ErrUnavailable) {
		t.Errorf("expected ErrUnavailable for the segment of the suspended replica, got %v", err)
	}
	c.members[2].startProcess()
	c.requireStreamEverywhere(stream, lastSequence+1)
}
