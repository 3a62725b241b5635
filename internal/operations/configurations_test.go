package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestNodeWithAnotherPrefixFileHasAnotherConfiguration(t *testing.T) {
	path := filepath.Join(t.TempDir(), "prefixes")
	testutil.RequireSuccess(t, os.WriteFile(path, []byte("10.0.0.0/8\n"), 0o600))
	deployment := &config.Config{Digest: 1, Regions: []config.Region{{ClientPrefixFile: path}}}
	own := testutil.RequireValue(clientmap.ComputeDigest(deployment))
	// Without the operator's file, the digest of most nodes is the expected one.
	for _, expected := range [][]bool{{false, true, true, false}, {true, false, false, false}} {
		var statuses []NodeStatus
		for _, digest := range []config.Digest{own, own + 1, own + 1, 0} {
			statuses = append(statuses, NodeStatus{Status: node.Status{Version: telemetry.GetVersion(), ConfigDigest: 1, ClientMapDigest: digest}})
		}
		CompareConfigurations(deployment, statuses)
		for index, status := range statuses {
			if status.HasOtherConfig != expected[index] {
				t.Errorf("HasOtherConfig of node %d is %t, expected %v", index, status.HasOtherConfig, expected)
			}
		}
		testutil.RequireSuccess(t, os.RemoveAll(path))
	}
}
