package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// startKillableNode runs one node outside the supervisor.
func (w *workspace) startKillableNode(role, name string) *process.Process {
	child := testutil.RequireValue(process.Start(w.newCommand(role, "--name", name)))
	w.t.Cleanup(child.Kill)
	return child
}

// The publisher is lost with the replicas, so only the shields know where the channel ended.
func TestViewersPlayAgainAfterLossyRecovery(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	var replicas []*process.Process
	for _, replica := range d.config.Origins {
		replicas = append(replicas, d.startKillableNode("origin", replica.Name))
	}
	d.startCommand("cluster", "shield", "steering", "edge")
	d.requireCommand("status", "--wait", "1m")
	startPublisher := func(seed string) *process.Process {
		return d.startCommand("publish", "--channel", testChannel, "--renditions", "100kbps", "--seed", seed, "--spool", "spool"+seed, "--events", "events")
	}
	first := startPublisher("1")
	testutil.WaitUntil(t, "the channel is on air", func() bool { return strings.Contains(d.requireCommand("status", "--wait", "1m"), "channels 1") })
	viewer := d.startViewer()
	viewer.waitForSegment()
	replicas[2].Kill()
	for range 8 {
		viewer.waitForSegment()
	}
	replicas[0].Kill()
	replicas[1].Kill()
	testutil.RequireSuccess(t, first.Stop(time.Minute))
	testutil.RequireSuccess(t, os.RemoveAll(d.config.Origins[0].DataDirectory))
	d.startKillableNode("origin", "origin-1")
	d.startKillableNode("origin", "origin-3")
	startPublisher("2")

	testutil.WaitUntil(t, "the command warns of the loss", func() bool {
		output, exitCode := d.runCommand("recover", "--without", "origin-2")
		if exitCode != exitFailure {
			t.Fatalf("expected exit code %d, got %d and %q", exitFailure, exitCode, output)
		}
		return strings.Contains(output, "may lose saved segments")
	})
	startTime := time.Now()
	d.requireCommand("recover", "--without", "origin-2", "--accept-loss")
	viewer.waitForSegment()
	elapsed := time.Since(startTime)
	if t.Logf("the viewer has a segment %v after the command began", elapsed); elapsed > 5*time.Second {
		t.Error("expected at most 5 s")
	}
	viewer.waitForSegment()
	d.startViewer().waitForSegment()
	d.startKillableNode("origin", "origin-2")
	testutil.WaitUntil(t, "origin-2 archives its log", func() bool {
		return strings.Contains(d.requireCommand("status", "--wait", "1m"), "archived foreign logs 1")
	})

	digests := map[uint64]media.Digest{}
	for line := range strings.Lines(d.readFile("events")) {
		var event publisher.Event
		if testutil.RequireSuccess(t, json.Unmarshal([]byte(line), &event)); event.Type != publisher.EventAcknowledged {
			continue
		}
		if earlier, isUsed := digests[event.Sequence]; isUsed && earlier != event.Renditions[0].Digest {
			t.Errorf("sequence %d was acknowledged with two segments", event.Sequence)
		}
		digests[event.Sequence] = event.Renditions[0].Digest
	}
}
