package origin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The test binary runs as a replica when configVariable is set.
const (
	configVariable = "SPILLWAY_TEST_CONFIG"
	nameVariable   = "SPILLWAY_TEST_NODE"
	// A file in failpointsVariable arms the failpoint of its name. It holds one of the actions.
	failpointsVariable = "SPILLWAY_TEST_FAILPOINTS"
	actionCrash        = "crash"
	actionNoSpace      = "no space"
	actionStall        = "stall"
)

const heapProfilePath = "/debug/pprof/heap"

func TestMain(m *testing.M) {
	if os.Getenv(configVariable) == "" {
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	options := node.Options{ConfigPath: os.Getenv(configVariable), Name: os.Getenv(nameVariable), LogOutput: os.Stderr}
	err := node.RunProcess(ctx, options, func(ctx context.Context, env *node.Environment) error {
		env.Handle("GET "+heapProfilePath, pprof.Handler("heap"), pki.RoleMonitor)
		return runWithFailpoints(ctx, env, runFailpoint)
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runFailpoint(failpoint storage.Failpoint) error {
	action, _ := os.ReadFile(filepath.Join(os.Getenv(failpointsVariable), string(failpoint)))
	switch string(action) {
	case actionCrash:
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	case actionNoSpace:
		return syscall.ENOSPC
	case actionStall:
		time.Sleep(10 * time.Millisecond)
		return runFailpoint(failpoint)
	}
	return nil
}

// testCluster is three replicas, each in its own process.
type testCluster struct {
	testing.TB
	deployment *nodetest.Deployment
	members    []*member
}

type member struct {
	*testCluster
	name, address, dataDirectory string
	failpointDirectory           string
	process                      *process.Process
	feed                         *feed.Client
	monitorClient                *http.Client
}

func startCluster(t testing.TB, modifySettings ...func(*config.OriginSettings)) *testCluster {
	c := &testCluster{TB: t, deployment: nodetest.NewDeployment(t, nodetest.Layout{})}
	c.deployment.UpdateConfig(func(deployment *config.Config) {
		deployment.Origin.MinFreeSpace = 16 * units.MiB
		for _, modify := range modifySettings {
			modify(&deployment.Origin)
		}
	})
	for _, origin := range c.deployment.Config.Origins {
		m := &member{testCluster: c, name: origin.Name, address: origin.Address, dataDirectory: origin.DataDirectory, failpointDirectory: t.TempDir()}
		m.feed = feed.NewClient(c.deployment.NewClient(pki.RoleShield), "https://"+origin.Address)
		m.monitorClient = c.deployment.NewClient(pki.RoleMonitor)
		c.members = append(c.members, m)
		m.startProcess()
	}
	c.waitUntilComplete()
	return c
}

func (m *member) startProcess() {
	executable, err := os.Executable()
	testutil.RequireSuccess(m, err)
	var output bytes.Buffer
	command := exec.Command(executable)
	command.Stderr = &output
	command.Env = append(os.Environ(),
		configVariable+"="+m.deployment.ConfigPath, nameVariable+"="+m.name, failpointsVariable+"="+m.failpointDirectory)
	started, err := process.Start(command)
	testutil.RequireSuccess(m, err)
	m.process = started
	m.Cleanup(func() {
		started.Kill()
		if text := output.String(); m.Failed() || strings.Contains(text, "DATA RACE") || strings.Contains(text, "panic") {
			m.Errorf("output of %s:\n%s", m.name, text)
		}
	})
}

func (m *member) sendSignal(signal syscall.Signal) {
	testutil.RequireSuccess(m, m.process.Signal(signal))
}

func (m *member) isRunning() bool {
	select {
	case <-m.process.Done():
		return false
	default:
		return true
	}
}

func (m *member) setFailpoint(failpoint storage.Failpoint, action string) {
	testutil.RequireSuccess(m, os.WriteFile(filepath.Join(m.failpointDirectory, string(failpoint)), []byte(action), 0o600))
}

// setDiskAction applies action to every sync of the log and of a segment.
func (m *member) setDiskAction(action string) {
	m.setFailpoint(storage.BeforeSegmentSync, action)
	m.setFailpoint(storage.BeforeLogSync, action)
}

// restartWithDisk replaces the data directory with the one at path, or with none if path is empty.
func (m *member) restartWithDisk(path string) {
	m.process.Kill()
	testutil.RequireSuccess(m, os.RemoveAll(m.dataDirectory))
	if path != "" {
		testutil.RequireSuccess(m, os.Rename(path, m.dataDirectory))
	}
	m.startProcess()
}

// backUpDisk restarts the replica, and returns a copy of its data directory.
func (m *member) backUpDisk() string {
	m.process.Kill()
	path := filepath.Join(m.TempDir(), "backup")
	testutil.RequireSuccess(m, os.CopyFS(path, os.DirFS(m.dataDirectory)))
	m.startProcess()
	return path
}

// getStatus returns the zero Status if the replica does not answer.
func (m *member) getStatus() Status {
	var status struct{ Details Status }
	response, err := m.monitorClient.Get("https://" + m.address + node.StatusPath)
	if err != nil {
		return Status{}
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(&status)
	return status.Details
}

func (m *member) isComplete() bool {
	status := m.getStatus()
	return status.Phase == replica.PhaseActive && status.HasQuorum && status.MissingFileCount == 0
}

func (c *testCluster) waitUntilComplete() {
	c.Helper()
	for _, m := range c.members {
		testutil.WaitUntil(c, m.name+" has a quorum and all files", m.isComplete)
	}
}

func (c *testCluster) killReplicas() {
	for _, m := range c.members {
		m.process.Kill()
	}
}

func (c *testCluster) startReplicas() {
	for _, m := range c.members {
		m.startProcess()
	}
}

func (c *testCluster) wipeReplicas() {
	c.killReplicas()
	for _, m := range c.members {
		m.restartWithDisk("")
	}
}

func (c *testCluster) findLeader() (leader *member) {
	testutil.WaitUntil(c, "a leader exists", func() bool {
		index := slices.IndexFunc(c.members, func(m *member) bool { return m.getStatus().IsLeader })
		if index >= 0 {
			leader = c.members[index]
		}
		return index >= 0
	})
	return leader
}

// startTask runs task until stop is called or the test ends.
func (c *testCluster) startTask(task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := task(ctx); ctx.Err() == nil && err != nil {
			c.Error(err)
		}
	})
	stop = func() { cancel(); group.Wait() }
	c.Cleanup(stop)
	return stop
}

// listEntries retries until the replica has the entries from 1 to count.
func (m *member) listEntries(channel string, count int) (entries []*media.Entry) {
	m.Helper()
	testutil.WaitUntil(m, fmt.Sprint(m.name, " lists ", count, " entries"), func() bool {
		entries, _ = m.feed.ListEntries(m.Context(), channel, 1, count)
		return len(entries) == count
	})
	return entries
}

func (m *member) fetchSegment(entry *media.Entry, renditionIndex int) (segment []byte) {
	m.Helper()
	testutil.WaitUntil(m, fmt.Sprint(m.name, " serves sequence ", entry.Sequence), func() bool {
		segment, _ = m.feed.FetchSegment(m.Context(), feed.NewSegmentRequest(entry, renditionIndex, feed.Replay), func(feed.Progress) {})
		return segment != nil
	})
	return segment
}

// requireStream compares what the replica serves with the generated bytes, and returns their total length.
func (m *member) requireStream(stream synthetic.Stream, lastSequence int) (byteCount int) {
	m.Helper()
	for _, entry := range m.listEntries(stream.Channel, lastSequence) {
		for index := range stream.Bitrates {
			segment := m.fetchSegment(entry, index)
			if !bytes.Equal(segment, stream.GenerateSegment(index, entry.Sequence)) {
				m.Fatalf("%s serves other bytes for sequence %d, rendition %d", m.name, entry.Sequence, index)
			}
			byteCount += len(segment)
		}
	}
	return byteCount
}

func (c *testCluster) requireStreamEverywhere(stream synthetic.Stream, lastSequence int) {
	c.Helper()
	c.waitUntilComplete()
	for _, m := range c.members {
		m.requireStream(stream, lastSequence)
	}
}
