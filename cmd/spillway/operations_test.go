package main

import (
	"context"
	"errors"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestExitCodesAndMessages(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.requireCommand("init", "--hosts", "127.255.255.1")
	testutil.RequireSuccess(t, os.WriteFile(w.getPath("bad.yaml"), []byte("\nlog_level: loud\n"), 0o600))
	for commandLine, expected := range map[string]struct {
		exitCode int
		output   string
	}{
		"--version":                      {exitSuccess, "spillway version"},
		"completion bash":                {exitSuccess, "__start_spillway"},
		"config --prometheus-targets":    {exitSuccess, `{"targets":["127.255.255.1:7101"],"labels":{"node":"origin-1"`},
		"stauts":                         {exitUsage, `unknown command "stauts"`},
		"status --jsn":                   {exitUsage, "unknown flag: --jsn"},
		"status edge-9":                  {exitUsage, `no node has the name, role, region or host "edge-9"`},
		"edge":                           {exitUsage, `"name" not set`},
		"edge --name edge-1 -c bad.yaml": {exitUsage, `bad.yaml: line 2: log_level: slog: level string "loud"`},
		"edge --name shield-1":           {exitUsage, `node "shield-1" has role shield`},
		"cluster -c missing.yaml":        {exitUsage, "missing.yaml: no such file"},
		"drain shield":                   {exitUsage, "only edges can be drained"},
		"token a/b":                      {exitUsage, `channel name "a/b"`},
		"secrets rotate token revoke":    {exitUsage, `got "revoke"`},
		"secrets rotate token promote":   {exitFailure, `run step "add" first`},
		"init":                           {exitFailure, "refusing to overwrite"},
	} {
		if output, exitCode := w.runCommand(strings.Fields(commandLine)...); exitCode != expected.exitCode || !strings.Contains(output, expected.output) {
			t.Errorf("spillway %s: expected %+v, got exit code %d and output %.300q", commandLine, expected, exitCode, output)
		}
	}
}

func TestViewerPlaysThroughReloadAndKeyRotation(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	oldToken, viewer := d.requireCommand("token", testChannel), d.startViewer()
	viewer.waitForSegment()
	secretText := d.readFile("secrets/token.keys") + d.readFile("secrets/ticket.keys")

	d.replaceInConfig("max_viewers: 1000", "max_viewers: 777")
	testutil.RequireSuccess(t, d.cluster.Signal(syscall.SIGHUP))
	testutil.WaitUntil(t, "edge-1 has the new limit", func() bool {
		status := d.getStatus("edge-1")
		status.DecodeDetails()
		return status.Edge != nil && status.Edge.MaxViewers == 777
	})
	for _, step := range []string{"add", "promote", "retire"} {
		for _, kind := range []string{"token", "ticket", "authority"} {
			d.requireCommand("secrets", "rotate", kind, step)
		}
		d.requireCommand("reload")
		d.startViewer().waitForSegment()
		if err := readFirstSegment(t, d.openStream(oldToken, client.TransportUDP)); errors.Is(err, client.ErrInvalidToken) != (step == "retire") {
			t.Errorf("after step %s, a token of the old key got the error %v", step, err)
		}
	}
	viewer.waitForSegment()

	secretText += d.readFile("secrets/token.keys") + d.readFile("secrets/ticket.keys")
	visibleText := d.readFile("cluster.log") + d.readFile("publish.log") + d.requireCommand("status", "--json", "--wait", "1m")
	for _, secret := range append(regexp.MustCompile("[0-9a-f]{64}").FindAllString(secretText, -1), "PRIVATE KEY", oldToken) {
		if strings.Contains(visibleText, secret) {
			t.Errorf("the logs or the status contain the secret %s", secret)
		}
	}
}

func TestViewerPlaysThroughDrainCrashAndRollingRestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	viewer := d.startViewer()
	viewer.waitForSegment()

	drainedEdge := d.findEdgeName(viewer)
	d.requireCommand("drain", drainedEdge)
	testutil.WaitUntil(t, "the viewer has another edge", func() bool { return d.findEdgeName(viewer) != drainedEdge })
	if d.getStatus(drainedEdge).IsReady {
		t.Errorf("%s is ready after its drain", drainedEdge)
	}
	d.requireCommand("drain", drainedEdge, "--cancel")
	d.requireCommand("status", "--wait", "1m")

	type startRecord struct {
		Node string `json:"node"`
		PID  int    `json:"pid"`
	}
	crashedEdge := d.findEdgeName(viewer)
	for _, record := range listLogRecords[startRecord](d, "started node") {
		if record.Node == crashedEdge {
			testutil.RequireSuccess(t, syscall.Kill(record.PID, syscall.SIGKILL))
		}
	}
	viewer.waitForSegment()
	d.requireCommand("status", "--wait", "1m")

	d.requireCommand("restart", "--pause", "0s")
	viewer.waitForSegment()
	if actual, expected := len(listLogRecords[startRecord](d, "started node")), 2*len(d.config.ListNodes())+1; actual != expected {
		t.Errorf("expected %d process starts, got %d", expected, actual)
	}
}

// readFirstSegment returns nil once stream delivers a segment, or the error that ends it.
func readFirstSegment(t *testing.T, stream *client.Stream) error {
	defer stream.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		event, err := stream.ReadEvent(ctx)
		if _, isSegment := event.(client.Segment); isSegment || err != nil {
			return err
		}
	}
}

func TestDrainThatCutsViewersOffFails(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.startViewer().waitForSegment()
	if output, exitCode := d.runCommand("drain", "edge", "--deadline", "1s"); exitCode != exitFailure || !strings.Contains(output, "cut off at the deadline: 1") {
		t.Errorf("expected a failure that counts the viewer, got exit code %d and %q", exitCode, output)
	}
}

// onlyEdgesLag matches a status whose only nodes out of service are lagging edges.
var onlyEdgesLag = regexp.MustCompile(`Not in service: (edge-\d in main \(lagging\)(, | and )?)+\.`)

func TestViewerCertificateForOtherHostsIsReported(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.requireCommand("watch", testChannel, "--segments", "1") // The publisher has now read its certificate and its key.
	testutil.RequireSuccess(t, d.secrets.RenewCertificates([]string{"other.example"}))
	requireReport := func(arguments ...string) {
		testutil.WaitUntil(t, arguments[0]+" names the certificate", func() bool {
			output, exitCode := d.runCommand(arguments...)
			return exitCode == exitFailure && strings.Contains(output, "viewer.crt does not cover viewer_address")
		})
	}
	// On a saturated machine an edge rightly reports that it lags. Any other problem fails the test at once.
	requireHealthyStatus := func() {
		testutil.WaitUntil(t, "no edge lags", func() bool {
			output, exitCode := d.runCommand("status")
			if exitCode != exitSuccess && (!onlyEdgesLag.MatchString(output) || strings.Contains(output, "viewer.crt")) {
				t.Fatalf("spillway status exited with %d:\n%s", exitCode, output)
			}
			return exitCode == exitSuccess
		})
	}
	requireReport("reload")
	requireHealthyStatus()
	requireReport("restart", "steering-1")
	requireHealthyStatus()
	d.signalNodes(syscall.SIGKILL, "steering-1")
	requireReport("status")
}
