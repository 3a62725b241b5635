package cluster

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/"+name, scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func createCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	c, err := New(loadScenario(t, "kickoff.yaml"), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

func TestLayoutAssignsEveryNodeAndViewerOnce(t *testing.T) {
	s := loadScenario(t, "cup-final.yaml")
	for _, counts := range [][2]int{{1, 0}, {7, 0}, {40, 0}, {1000, 0}, {2, 1}, {100, 45}} {
		machineCount, viewerMachineCount := counts[0], counts[1]
		layout, err := NewLayout(s, machineCount, viewerMachineCount)
		if err != nil {
			t.Fatal(err)
		}
		nodeCount, viewerShare := 0, 0.0
		for machine := range machineCount {
			nodes, machineShare := layout.ListNodes(machine), 0.0
			for region, share := range layout.GetViewerShares(machine) {
				machineShare += share * s.Regions[region].Share
			}
			isViewerMachine := machine >= machineCount-viewerMachineCount
			if (len(nodes) == 0) != isViewerMachine || (machineShare > 0) != (isViewerMachine || viewerMachineCount == 0) {
				t.Errorf("%v: machine %d has %d nodes and a viewer share of %v", counts, machine, len(nodes), machineShare)
			}
			nodeCount, viewerShare = nodeCount+len(nodes), viewerShare+machineShare
		}
		if nodeCount != len(s.Nodes) || math.Abs(viewerShare-1) > 1e-9 {
			t.Errorf("%v: %d nodes and a viewer share of %v, expected %d and 1", counts, nodeCount, viewerShare, len(s.Nodes))
		}
	}
}

func TestLayoutKeepsRegionsTogether(t *testing.T) {
	s := loadScenario(t, "cup-final.yaml")
	layout, _ := NewLayout(s, 40, 0)
	for index, node := range s.Nodes {
		if machines := layout.ViewerMachines[node.Region]; !slices.Equal(machines, []int{layout.NodeMachines[index]}) {
			t.Fatalf("%s is on machine %d and its viewers on %v", node.Name, layout.NodeMachines[index], machines)
		}
	}
}

func TestConcurrentClustersShareNoAddress(t *testing.T) {
	first, second := createCluster(t, Options{}), createCluster(t, Options{})
	if first.GetHost() == second.GetHost() || first.GetDirectory() == second.GetDirectory() {
		t.Errorf("both clusters use %v or %s", first.GetHost(), first.GetDirectory())
	}
}

func TestSettingsReachTheNodes(t *testing.T) {
	c := createCluster(t, Options{Settings: []string{"Log_Level=debug", "shield.cache.merge_misses=false"}})
	loaded, err := config.Load(c.getRegionConfigPath(1))
	if err != nil {
		t.Fatal(err)
	}
	if loaded.LogLevel != slog.LevelDebug || loaded.Shield.Cache.MergeMisses {
		t.Errorf("log_level = %v, merge_misses = %v", loaded.LogLevel, loaded.Shield.Cache.MergeMisses)
	}
	if north, south := loaded.Regions[0], loaded.Regions[1]; (len(north.Edges) == 0) != c.isDense || len(north.Shields) != 2 || len(south.Edges) != 8 {
		t.Errorf("the configuration of south has the regions %+v", loaded.Regions)
	}
}

func TestInvalidSettingNamesKeyAndValue(t *testing.T) {
	for setting, expected := range map[string]string{
		"edge.color=red":                  `edge.color: unknown key with value "red"`,
		"shield.cache.merge_misses=maybe": `shield.cache.merge_misses: expected true or false, got "maybe"`,
		"edge":                            `a setting must be SECTION.KEY=VALUE with a YAML value, got "edge"`,
	} {
		if _, err := New(loadScenario(t, "kickoff.yaml"), Options{Settings: []string{setting}}); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %s", setting, err, expected)
		}
	}
}

func TestOccupiedDirectoryIsLeftAlone(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "data"), 0o755); err != nil {
		t.Fatal(err)
	}
	_, err := New(loadScenario(t, "kickoff.yaml"), Options{Directory: directory})
	if _, statErr := os.Stat(filepath.Join(directory, "data")); !errors.Is(err, ErrDirectoryNotEmpty) || statErr != nil {
		t.Errorf("error = %v, and the existing data directory gives %v", err, statErr)
	}
}

func TestSnapshotRestoresEarlierFiles(t *testing.T) {
	c := createCluster(t, Options{})
	origin := c.listMembers(scenario.RoleOrigin)[0]
	directory := c.getDataDirectory(origin.index)
	path := filepath.Join(directory, "segments", "file")
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte("old"), 0o644)); err != nil {
		t.Fatal(err)
	}
	snapshot, err := c.TakeSnapshot(&scenario.Fault{Role: scenario.RoleOrigin, Region: scenario.Any})
	if err := errors.Join(err, os.WriteFile(path, []byte("new"), 0o644), os.RemoveAll(directory), snapshot.restoreDirectory(origin)); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(path); string(content) != "old" {
		t.Errorf("restored content = %q, error = %v", content, err)
	}
}

func TestCrashEndsStartWithTheLog(t *testing.T) {
	script := filepath.Join(t.TempDir(), "spillway")
	if err := os.WriteFile(script, []byte("#!/bin/sh\necho 'panic: broken' >&2\nexit 2\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	err := createCluster(t, Options{Executable: script}).Start(t.Context())
	if err == nil || !strings.Contains(err.Error(), "exited unexpectedly: exit status 2\npanic: broken") {
		t.Errorf("error = %v, expected the exit status and the panic", err)
	}
}

func TestKillEndsAGracefulRestart(t *testing.T) {
	const edge = 0
	script := filepath.Join(t.TempDir(), "spillway")
	testutil.RequireSuccess(t, os.WriteFile(script, []byte("#!/bin/sh\ntrap '' TERM\necho started\nexec sleep 3600\n"), 0o755))
	c := createCluster(t, Options{Executable: script})
	readLog := func() string { return string(testutil.RequireValue(os.ReadFile(c.getLogPath(edge)))) }
	testutil.RequireSuccess(t, c.members[edge].startProcess())
	testutil.WaitUntil(t, "the process ignores SIGTERM", func() bool { return readLog() != "" })

	result := make(chan error)
	go func() { result <- c.RestartGracefully(t.Context(), edge) }()
	testutil.WaitUntil(t, "the restart begins", func() bool { return c.GetProcessID(edge) == 0 })
	c.StartFault(&ActiveFault{Fault: scenario.Fault{Action: scenario.ActionKill}, Nodes: []int{edge}})
	if err := <-result; err != nil || c.GetProcessID(edge) != 0 {
		t.Errorf("error = %v and process ID = %d, expected neither; log: %s", err, c.GetProcessID(edge), readLog())
	}
}

func TestEventWriterJoinsPartialLines(t *testing.T) {
	var sequences []uint64
	writer := eventWriter{handleEvent: func(event publisher.Event) { sequences = append(sequences, event.Sequence) }}
	for _, part := range []string{`{"sequence":1}` + "\n" + `{"seq`, `uence":2}`, "\n" + `{"sequence":3`} {
		if _, err := writer.Write([]byte(part)); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(sequences, []uint64{1, 2}) {
		t.Errorf("sequences = %v, expected [1 2]", sequences)
	}
}

func TestLayoutGivesAFailingRegionMoreViewerMachines(t *testing.T) {
	layout, err := NewLayout(loadScenario(t, "cup-final-region-loss.yaml"), 500, 250)
	if err != nil {
		t.Fatal(err)
	}
	if healthyCount, failingCount := len(layout.ViewerMachines[0]), len(layout.ViewerMachines[3]); failingCount < 4*healthyCount {
		t.Errorf("regions of one size have %d and %d viewer machines, expected at least 4 times as many for the one that fails", healthyCount, failingCount)
	}
}

func TestNodeWithAMachineOfItsOwnGetsAllCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for _, role := range []scenario.Role{scenario.RoleEdge, scenario.RoleSteering} {
		c := &Cluster{scenario: &scenario.Scenario{Nodes: []scenario.Node{{Role: role}}}, options: Options{ViewerMachineCount: 1}}
		c.members = []*member{{cluster: c, Node: c.scenario.Nodes[0]}}
		if threadCount, _ := c.members[0].chooseScheduling(); threadCount != 8 {
			t.Errorf("role %s has %d threads on 8 cores, expected 8", role, threadCount)
		}
	}
}
