package storage

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestLogGrowsOnADiskWithoutFreeBytes(t *testing.T) {
	const namespaceVariable, diskSize = "SPILLWAY_TEST_MOUNT_NAMESPACE", 1 << 20
	if os.Getenv(namespaceVariable) == "" {
		if err := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "true").Run(); err != nil {
			testutil.SkipOutsideCI(t, "cannot create a mount namespace: "+err.Error())
		}
		command := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	options := newOptions(t)
	options.ReservedSpace = diskSize / 2
	testutil.RequireSuccess(t, syscall.Mount("tmpfs", options.Path, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { testutil.RequireSuccess(t, syscall.Unmount(options.Path, 0)) })
	writeRecords(t, options, newSnapshotRecord(1))
	useStorage(t, options, func(storage *Storage) {
		if err := os.WriteFile(storage.GetPath("other"), make([]byte, diskSize), disk.FileMode); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("expected ENOSPC, got %v", err)
		}
		for range 2000 {
			testutil.RequireSuccess(t, storage.Log.WriteRecords([]*replica.Record{newRecord(2)}))
		}
	})
	writeRecords(t, options, newSnapshotRecord(3), newRecord(4))
	requireTerms(t, options, 3, 4)
}
