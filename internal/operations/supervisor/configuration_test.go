package supervisor

import (
	"maps"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/operations/takeover"
)

func TestHistoryKeepsTheSnapshotOfARevertThroughRefusedReloads(t *testing.T) {
	history := configHistory{snapshots: map[int64]*takeover.Configuration{0: {}}}
	for _, step := range []struct {
		reloadCount, version int64
		expected             []int64
	}{{1, 1, []int64{0, 1}}, {2, 1, []int64{0, 1}}, {2, 0, []int64{0, 1}}, {3, 3, []int64{0, 3}}, {4, 4, []int64{3, 4}}} {
		history.setVersion(step.reloadCount, step.version)
		history.snapshots[step.version] = &takeover.Configuration{}
		if versions := slices.Sorted(maps.Keys(history.snapshots)); !slices.Equal(versions, step.expected) {
			t.Errorf("%+v: got the versions %v", step, versions)
		}
	}
}
