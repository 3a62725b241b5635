package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// eventPathVariable makes the test executable act as a node that appends its events to the named file.
const eventPathVariable = "SPILLWAY_TEST_EVENT_PATH"

func TestMain(m *testing.M) {
	if eventPath := os.Getenv(eventPathVariable); eventPath != "" {
		os.Exit(runFakeNode(os.Args[1], eventPath))
	}
	os.Exit(m.Run())
}

// runFakeNode returns its exit status after SIGTERM. The node named "crashing" fails at its first start.
// It is not a shell script, because a shell cannot trap SIGHUP under nohup.
func runFakeNode(name, eventPath string) int {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGTERM)
	process.NotifyReload(signals)
	if name == "crashing" && os.Mkdir(eventPath+".crashed", 0o700) == nil {
		return 1
	}
	events := testutil.RequireValue(os.OpenFile(eventPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer events.Close()
	appendEvent := func(event string) { testutil.RequireValue(fmt.Fprintln(events, event, name)) }
	appendEvent("start")
	for <-signals == syscall.SIGHUP {
		appendEvent("reload")
	}
	appendEvent("stop")
	return 0
}

func TestSupervisorFollowsTheNodeListAndStopsEdgesFirst(t *testing.T) {
	eventPath := filepath.Join(t.TempDir(), "events")
	readEvents := func() []string {
		data, _ := os.ReadFile(eventPath)
		return strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' })
	}
	t.Cleanup(func() { t.Logf("events: %q", readEvents()) })
	checkedCount := 0
	expectEvents := func(expected ...string) {
		t.Helper()
		testutil.WaitUntil(t, strings.Join(expected, ", "), func() bool { return len(readEvents()) >= checkedCount+len(expected) })
		if actual := slices.Sorted(slices.Values(readEvents()[checkedCount:][:len(expected)])); !slices.Equal(actual, expected) {
			t.Fatalf("expected events %q, got %q", expected, actual)
		}
		checkedCount += len(expected)
	}
	origin, crashing := config.Node{Name: "origin", Role: pki.RoleOrigin}, config.Node{Name: "crashing", Role: pki.RoleShield}
	nodeLists := [][]config.Node{{origin, crashing}, nil, {origin, {Name: "edge", Role: pki.RoleSteering}}, {origin, {Name: "edge", Role: pki.RoleEdge}}}
	listNodes := func() (list NodeList, err error) {
		if list.Local, nodeLists = nodeLists[0], nodeLists[1:]; list.Local == nil {
			err = errors.New("invalid configuration")
		}
		return list, err
	}
	supervisor := Supervisor{
		StopTimeout: time.Minute, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		NewCommand: func(node config.Node) *exec.Cmd { return newFakeNodeCommand(node, eventPath) },
	}
	ctx, cancel := context.WithCancel(t.Context())
	reloadSignals, result := make(chan os.Signal), make(chan error)
	go func() { result <- supervisor.Run(ctx, reloadSignals, listNodes) }()
	defer func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	}()

	expectEvents("start crashing", "start origin")
	reloadSignals <- syscall.SIGHUP
	reloadSignals <- syscall.SIGHUP
	expectEvents("reload origin", "start edge", "stop crashing")
	// A node with another role needs another command.
	reloadSignals <- syscall.SIGHUP
	expectEvents("reload origin", "start edge", "stop edge")
	cancel()
	expectEvents("stop edge")
	expectEvents("stop origin")
}

func TestRestartDelayDoublesInACrashLoopAndResetsAfterAStableRun(t *testing.T) {
	var delay time.Duration
	for _, expected := range []int64{100, 200, 400, 800, 1600, 3200, 5000, 5000} {
		if delay = computeRestartDelay(delay, time.Second, errHung); delay.Milliseconds() != expected {
			t.Fatalf("expected %d ms, got %v", expected, delay)
		}
	}
	if next := computeRestartDelay(delay, time.Second, nil); next != minRestartDelay {
		t.Errorf("expected %v after a requested exit, got %v", minRestartDelay, next)
	}
	if delay = computeRestartDelay(delay, stableRunDuration, errHung); delay != 0 {
		t.Errorf("expected no delay, got %v", delay)
	}
}

func TestListLocalNodes(t *testing.T) {
	nodes := []config.Node{{Name: "a", Address: "127.3.2.1:1"}, {Name: "b", Address: "[2001:db8::1]:1"}, {Name: "c", Address: "[::1]:1"}}
	if local, err := ListLocalNodes(t.Context(), nodes); err != nil || !slices.Equal(local.Local, []config.Node{nodes[0], nodes[2]}) {
		t.Errorf("got %v, %v", local, err)
	}
}

func TestReloadWaitsForTheSignalHandlerOfAStartingNode(t *testing.T) {
	eventPath := filepath.Join(t.TempDir(), "events")
	starting := &child{node: config.Node{Name: "edge"}, reloadRequests: make(chan struct{}, 1)}
	supervisor := Supervisor{StopTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler), NewCommand: func(node config.Node) *exec.Cmd {
		starting.reloadRequests <- struct{}{}
		return newFakeNodeCommand(node, eventPath)
	}}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- supervisor.runProcess(ctx, starting) }()
	testutil.WaitUntil(t, "the node has reloaded or exited", func() bool {
		events, _ := os.ReadFile(eventPath)
		return strings.Contains(string(events), "reload edge") || len(result) > 0
	})
	cancel()
	testutil.RequireSuccess(t, <-result)
}

func newFakeNodeCommand(node config.Node, eventPath string) *exec.Cmd {
	command := exec.Command(os.Args[0], node.Name)
	command.Env = append(os.Environ(), eventPathVariable+"="+eventPath)
	return command
}
