package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
