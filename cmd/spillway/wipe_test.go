package main

import (
	"os"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSteeringKeepsTheNumbersThatNoShieldOrSpoolRemembers(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	d.startCommand("cluster", "steering", "edge")
	for _, history := range []string{"6s", "8s"} {
		var nodes []*process.Process
		for _, target := range d.config.ListNodes() {
			if role := string(target.Role); role == "origin" || role == "shield" {
				nodes = append(nodes, d.startKillableNode(role, target.Name))
			}
		}
		d.requireCommand("publish", "--channel", testChannel, "--renditions", "100kbps", "--history", history, "--history-only", "--spool", "spool"+history, "--events", history)
		testutil.WaitUntil(t, "steering knows the channel", func() bool {
			output, _ := d.runCommand("status")
			return strings.Contains(output, "\n"+testChannel)
		})
		for _, node := range nodes {
			node.Kill()
		}
		for _, replica := range d.config.Origins {
			testutil.RequireSuccess(t, os.RemoveAll(replica.DataDirectory))
		}
	}
	if events := d.readFile("8s"); strings.Contains(events, `"sequence":1,`) || !strings.Contains(events, `"sequence":4,`) {
		t.Errorf("expected the second publisher to continue the numbering, got %s", events)
	}
}
