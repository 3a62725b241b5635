package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// A name is durable once its parent has been synced after the mkdir.
func TestRepeatedCreationSyncsEveryNewName(t *testing.T) {
	for failingCall, hasFailed := 1, true; hasFailed; failingCall++ {
		root, callCount, isDurable := t.TempDir(), 0, map[string]bool{}
		syncDirectory := func(path string) error {
			if callCount++; callCount == failingCall {
				return syscall.EIO
			}
			children, err := os.ReadDir(path)
			for _, child := range children {
				isDurable[filepath.Join(path, child.Name())] = true
			}
			return err
		}
		path := filepath.Join(root, "parent", "child")
		if hasFailed = createDirectory(path, syncDirectory) != nil; hasFailed {
			if err := createDirectory(path, syncDirectory); err != nil {
				t.Fatal(err)
			}
		}
		if !isDurable[path] || !isDurable[filepath.Dir(path)] {
			t.Errorf("after a failure of sync %d: expected %s and its parent to be durable, got %v", failingCall, path, isDurable)
		}
	}
}

func TestOpenRemovesOnlyItsOwnTemporaryFiles(t *testing.T) {
	path := t.TempDir()
	otherPaths := []string{filepath.Join(path, "tmp", "recordings", "match.ts"), filepath.Join(path, "tmp", "probe"), filepath.Join(path, "tmp", ".notes2")}
	for _, otherPath := range otherPaths {
		testutil.RequireSuccess(t, os.MkdirAll(filepath.Dir(otherPath), directoryMode))
		testutil.RequireSuccess(t, os.WriteFile(otherPath, nil, FileMode))
	}
	directory := testutil.RequireValue(OpenDirectory(path))
	testutil.RequireSuccess(t, directory.CheckWritable("."))
	pending := testutil.RequireValue(directory.CreateFile(directory.GetPath("log")))
	defer pending.Close()
	testutil.RequireSuccess(t, directory.Close())
	testutil.RequireSuccess(t, testutil.RequireValue(OpenDirectory(path)).Close())
	if _, err := os.Stat(pending.Name()); err == nil {
		t.Errorf("expected %s to be removed", pending.Name())
	}
	for _, otherPath := range otherPaths {
		_, err := os.Stat(otherPath)
		testutil.RequireSuccess(t, err)
	}
}
