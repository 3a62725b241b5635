package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	// runMainVariable makes the test executable act as spillway.
	runMainVariable = "SPILLWAY_TEST_RUN_MAIN"
	// testResolverVariable also gives it the names of testutil.FormatDualStackName.
	testResolverVariable = "SPILLWAY_TEST_RESOLVER"
	testChannel          = "final"
)

func TestMain(m *testing.M) {
	if os.Getenv(testResolverVariable) != "" {
		testutil.InstallTestResolver()
	}
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// workspace is a directory in which a test runs spillway commands as processes.
type workspace struct {
	t           testing.TB
	directory   string
	environment []string
}

func newWorkspace(tb testing.TB) *workspace { return &workspace{t: tb, directory: tb.TempDir()} }

func (w *workspace) getPath(name string) string { return filepath.Join(w.directory, name) }

func (w *workspace) newCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	testutil.RequireSuccess(w.t, err)
	command := exec.Command(executable, arguments...)
	command.Dir = w.directory
	command.Env = append(os.Environ(), runMainVariable+"=1", "SPILLWAY_CONFIG=", "GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0")
	command.Env = append(command.Env, w.environment...)
	return command
}

// runCommand returns the combined output and the exit code.
func (w *workspace) runCommand(arguments ...string) (string, int) {
	command := w.newCommand(arguments...)
	output, _ := command.CombinedOutput()
	return strings.TrimSpace(string(output)), command.ProcessState.ExitCode()
}

func (w *workspace) requireCommand(arguments ...string) string {
	w.t.Helper()
	output, exitCode := w.runCommand(arguments...)
	if exitCode != exitSuccess {
		w.t.Fatalf("spillway %s exited with %d:\n%s", strings.Join(arguments, " "), exitCode, output)
	}
	return output
}

// startCommand runs a command until the end of the test, with its output in the file COMMAND.log.
func (w *workspace) startCommand(arguments ...string) *process.Process {
	logFile, err := os.Create(w.getPath(arguments[0] + ".log"))
	testutil.RequireSuccess(w.t, err)
	defer logFile.Close()
	command := w.newCommand(arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	child, err := process.Start(command)
	testutil.RequireSuccess(w.t, err)
	w.t.Cleanup(func() {
		err := child.Stop(time.Minute)
		output := w.readFile(arguments[0] + ".log")
		if err != nil || w.t.Failed() || strings.Contains(output, "DATA RACE") || strings.Contains(output, "panic: ") {
			w.t.Errorf("spillway %s ended with error %v and output:\n%s", arguments[0], err, output)
		}
	})
	return child
}

func (w *workspace) readFile(name string) string {
	data, err := os.ReadFile(w.getPath(name))
	testutil.RequireSuccess(w.t, err)
	return string(data)
}

// writeConfig replaces the file atomically, because a command that has just started may be reading it.
func (w *workspace) writeConfig(text string) {
	testutil.RequireSuccess(w.t, os.WriteFile(w.getPath("spillway.yaml.new"), []byte(text), 0o600))
	testutil.RequireSuccess(w.t, os.Rename(w.getPath("spillway.yaml.new"), w.getPath("spillway.yaml")))
}

func (w *workspace) replaceInConfig(old, replacement string) {
	w.t.Helper()
	text := w.readFile("spillway.yaml")
	if !strings.Contains(text, old) {
		w.t.Fatalf("spillway.yaml does not contain %q", old)
	}
	w.writeConfig(strings.ReplaceAll(text, old, replacement))
}

// testDeployment is the result of init, cluster and publish.
type testDeployment struct {
	*workspace
	config             *config.Config
	secrets            secrets.Directory
	cluster, publisher *process.Process
}

func initDeployment(t testing.TB) *testDeployment {
	d := &testDeployment{workspace: newWorkspace(t)}
	// A random loopback address keeps the fixed ports of concurrent tests apart.
	d.requireCommand("init", "--hosts", fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256)))
	d.replaceInConfig("log_level: info", "log_level: debug")
	var err error
	d.config, err = config.Load(d.getPath("spillway.yaml"))
	testutil.RequireSuccess(t, err)
	d.secrets = secrets.Directory(d.config.SecretsDirectory)
	return d
}

func startDeployment(t *testing.T) *testDeployment {
	d := initDeployment(t)
	d.cluster = d.startCommand("cluster")
	d.requireCommand("status", "--wait", "1m")
	d.publisher = d.startCommand("publish", "--channel", testChannel, "--renditions", "100kbps,200kbps", "--history", "6s")
	return d
}

// getStatus returns a zero StartTime for an unreachable node.
func (d *testDeployment) getStatus(nodeName string) operations.NodeStatus {
	output, _ := d.newCommand("status", "--json", nodeName).Output()
	var statuses []operations.NodeStatus
	testutil.RequireSuccess(d.t, json.Unmarshal(output, &statuses))
	return statuses[0]
}

// listLogRecords returns the records of the cluster's log that have the given message.
func listLogRecords[Record any](d *testDeployment, message string) (records []Record) {
	for line := range bytes.Lines([]byte(d.readFile("cluster.log"))) {
		var record Record
		if bytes.Contains(line, fmt.Appendf(nil, `"msg":%q`, message)) && json.Unmarshal(line, &record) == nil {
			records = append(records, record)
		}
	}
	return records
}

func (d *testDeployment) newViewerTLSConfig() *tls.Config {
	authorities, err := d.secrets.ReadTrustedAuthorities()
	testutil.RequireSuccess(d.t, err)
	return &tls.Config{RootCAs: authorities}
}

func (d *testDeployment) openStream(token string, transport client.Transport) *client.Stream {
	var region client.Region
	for _, steering := range d.config.Regions[0].Steering {
		region.Steering = append(region.Steering, steering.ViewerAddress)
	}
	stream, err := client.OpenStream(d.t.Context(), client.Options{
		Token: token, Channel: testChannel, Regions: []client.Region{region}, Transport: transport, TLSConfig: d.newViewerTLSConfig(),
	})
	testutil.RequireSuccess(d.t, err)
	d.t.Cleanup(stream.Close)
	return stream
}

// testViewer plays testChannel until the end of the test. An error of its stream fails the test.
type testViewer struct {
	t            testing.TB
	segmentCount atomic.Int64
	edgeAddress  atomic.Value
}

func (d *testDeployment) startViewer() *testViewer {
	viewer, stream := &testViewer{t: d.t}, d.openStream(d.requireCommand("token", testChannel), client.TransportUDP)
	done := make(chan struct{})
	d.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		if err := viewer.readEvents(stream); !errors.Is(err, context.Canceled) {
			d.t.Errorf("the viewer's stream ended: %v", err)
		}
	}()
	return viewer
}

func (v *testViewer) readEvents(stream *client.Stream) error {
	for {
		event, err := stream.ReadEvent(v.t.Context())
		if err != nil {
			return cmp.Or(v.t.Context().Err(), err)
		}
		switch event := event.(type) {
		case client.Segment:
			v.segmentCount.Add(1)
		case client.EdgeChange:
			v.edgeAddress.Store(event.Edge.String())
		}
	}
}

func (v *testViewer) waitForSegment() {
	v.t.Helper()
	segmentCount := v.segmentCount.Load()
	testutil.WaitUntil(v.t, "the viewer receives a segment", func() bool { return v.segmentCount.Load() > segmentCount })
}

func (d *testDeployment) findEdgeName(viewer *testViewer) string {
	for _, edge := range d.config.Regions[0].Edges {
		if edge.ViewerAddress == viewer.edgeAddress.Load() {
			return edge.Name
		}
	}
	return ""
}
