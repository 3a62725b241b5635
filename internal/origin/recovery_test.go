package origin

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// sendRequest returns the status code and the body, or 0 if the replica does not answer.
func (m *member) sendRequest(client *http.Client, method, path string) (statusCode int, body string) {
	response, err := client.Do(testutil.RequireValue(http.NewRequestWithContext(m.Context(), method, "https://"+m.address+path, nil)))
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func (m *member) waitForReadiness(expectedCode int, expectedText string) {
	m.Helper()
	testutil.WaitUntil(m, m.name+" answers the readiness check with "+expectedText, func() bool {
		statusCode, body := m.sendRequest(m.monitorClient, http.MethodGet, node.ReadinessPath)
		return statusCode == expectedCode && strings.Contains(body, expectedText)
	})
}

func (m *member) postAsAdmin(path string) {
	m.Helper()
	if statusCode, body := m.sendRequest(m.deployment.NewClient(pki.RoleAdmin), http.MethodPost, path); statusCode != http.StatusNoContent {
		m.Fatalf("POST %s to %s: expected status 204, got %d %s", path, m.name, statusCode, body)
	}
}

func TestDiskFromAnEarlierTimelineIsArchived(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, rehearsal, stream := startCluster(t), newTestStream(), newTestStream()
	rehearsal.Seed++
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), rehearsal, 3)
	for range 4 {
		c.killReplicas()
		c.startReplicas()
		c.waitUntilComplete()
	}
	target := c.members[2]
	oldDisk := target.backUpDisk()
	c.wipeReplicas()
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 30)
	c.waitUntilComplete()

	c.killReplicas()
	target.restartWithDisk(oldDisk)
	c.members[0].startProcess()
	c.members[1].startProcess()
	c.requireStreamEverywhere(stream, 30)
	testutil.WaitUntil(t, "the status counts the archive", func() bool { return target.getStatus().ArchiveCount == 1 })

	// The archive is a complete data directory.
	c.killReplicas()
	archive := filepath.Join(t.TempDir(), "archive")
	testutil.RequireSuccess(t, os.Rename(testutil.RequireValue(filepath.Glob(filepath.Join(target.dataDirectory, "foreign", "*")))[0], archive))
	c.members[0].restartWithDisk(archive)
	c.members[1].restartWithDisk("")
	c.members[2].restartWithDisk("")
	c.requireStreamEverywhere(rehearsal, 3)
}

func TestReplicaThatCannotWriteIsNotReady(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	target := c.members[1]
	for _, path := range []string{target.dataDirectory, filepath.Join(target.dataDirectory, "segments")} {
		target.waitForReadiness(http.StatusOK, "ok")
		testutil.RequireSuccess(t, os.Rename(path, path+".moved"))
		target.waitForReadiness(http.StatusServiceUnavailable, "not writable")
		testutil.RequireSuccess(t, os.Rename(path+".moved", path))
	}
	target.waitForReadiness(http.StatusOK, "ok")
	target.setFailpoint(storage.BeforeLogSync, actionStall)
	target.waitForReadiness(http.StatusServiceUnavailable, "the disk has not responded")
}

func TestReplicaWithoutPeersIsNotReady(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.members[0].process.Kill()
	c.members[1].process.Kill()
	c.members[2].waitForReadiness(http.StatusServiceUnavailable, "reaches no peer")
}

func TestSurvivorsRestartBesideADeadReplica(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	a, b, dead := c.members[0], c.members[1], c.members[2]
	p := c.startPublisher(t.TempDir(), a)
	c.saveSequences(p, stream, 1)
	oldDisk := b.backUpDisk()
	c.waitUntilComplete()
	dead.process.Kill()
	c.saveSequences(p, stream, 2)
	testutil.WaitUntil(t, "both survivors notice the absence", func() bool {
		return !a.getStatus().Peers[1].IsReachable && !b.getStatus().Peers[0].IsReachable
	})

	testutil.RequireSuccess(t, a.process.Stop(time.Minute))
	a.startProcess()
	a.waitForReadiness(http.StatusOK, "ok")
	c.saveSequences(p, stream, 3)
	b.restartWithDisk(oldDisk)
	b.waitForReadiness(http.StatusOK, "ok")
	c.saveSequences(p, stream, 4)
	c.killReplicas()
	a.startProcess()
	b.startProcess()
	a.requireStream(stream, 4)
	b.requireStream(stream, 4)

	dead.startProcess()
	c.requireStreamEverywhere(stream, 4)
	testutil.WaitUntil(t, "the third replica is readmitted", func() bool { return a.getStatus().Suspended == "" })
}

func TestWaitNamesTheCommandThatEndsIt(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	p := c.startPublisher(t.TempDir(), c.members[0])
	c.saveSequences(p, stream, 2)
	c.requireStreamEverywhere(stream, 2)
	c.killReplicas()
	remaining := c.members[:2]
	for _, m := range remaining {
		m.startProcess()
	}
	for _, m := range remaining {
		m.waitForReadiness(http.StatusServiceUnavailable,
			"publishing and replay are down, waiting for origin-3: start it, or run `spillway recover --without origin-3`")
	}
	for _, m := range remaining {
		m.postAsAdmin(RecoverWithoutPath + "origin-3?accept_loss=true")
	}
	c.saveSequences(p, stream, 3)
	remaining[1].requireStream(stream, 3)
}

func TestReloadMovesAReplica(t *testing.T) {
	t.Parallel()
	c, stream := startCluster(t), newTestStream()
	c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 2)
	moved := c.members[2]
	moved.process.Kill()
	host, _, _ := net.SplitHostPort(moved.address)
	moved.address = net.JoinHostPort(host, "20999")
	c.deployment.UpdateConfig(func(deployment *config.Config) { deployment.Origins[2].Address = moved.address })
	c.members[0].postAsAdmin(node.ReloadPath)
	c.members[1].postAsAdmin(node.ReloadPath)
	moved.restartWithDisk("")
	testutil.WaitUntil(t, "the moved replica has all files", func() bool {
		return moved.isComplete() && moved.getStatus().FileCount == 2*len(stream.Bitrates)
	})
}

func TestReplicaExitsAndRecoversAfterItsFilesAreRemoved(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, pattern := range []string{"*", "log", "segments"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c, stream := startCluster(t), newTestStream()
			c.saveSequences(c.startPublisher(t.TempDir(), c.members[0]), stream, 2)
			c.requireStreamEverywhere(stream, 2)
			target := c.findLeader()
			for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(target.dataDirectory, pattern))) {
				testutil.RequireSuccess(t, os.Rename(path, filepath.Join(t.TempDir(), "removed")))
			}
			testutil.WaitUntil(t, "the replica exits", func() bool { return !target.isRunning() })
			target.startProcess()
			c.requireStreamEverywhere(stream, 2)
		})
	}
}
