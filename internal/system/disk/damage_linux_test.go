package disk

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOnlyPermanentErrorsAreDamage(t *testing.T) {
	for errno, expected := range map[unix.Errno]bool{
		unix.ENOENT: true, unix.EIO: true, unix.EBADMSG: true, unix.EUCLEAN: true, unix.EMFILE: false, unix.EACCES: false, unix.ENOMEM: false,
	} {
		if actual := IsDamaged(&os.PathError{Op: "open", Path: "file", Err: errno}); actual != expected {
			t.Errorf("IsDamaged(%v) = %t, expected %t", errno, actual, expected)
		}
	}
}

func TestCorruptNameIsReplacedForGood(t *testing.T) {
	d := &Directory{path: t.TempDir()}
	corruptPath, intactPath := d.GetPath("log"), d.GetPath("other")
	for _, path := range []string{corruptPath, intactPath} {
		testutil.RequireSuccess(t, os.WriteFile(path, []byte("old"), FileMode))
	}
	d.replacements = findReplacements(d.path, func(path string) error {
		return map[string]error{corruptPath: unix.EBADMSG, intactPath: unix.EIO}[path]
	})
	testutil.RequireSuccess(t, os.WriteFile(d.GetPath("log"), []byte("new"), FileMode))
	repaired := testutil.RequireValue(OpenDirectory(d.path))
	defer repaired.Close()
	if path := repaired.GetPath("log"); path == corruptPath || string(testutil.RequireValue(os.ReadFile(path))) != "new" || repaired.GetPath("other") != intactPath {
		t.Errorf("expected a replacement only for log, got %v", repaired.replacements)
	}
}
