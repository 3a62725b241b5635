package tcptuning

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestTuneAndThePackageEnableMTUProbing(t *testing.T) {
	runtime.LockOSThread() // The thread and its namespace end with the test.
	if unix.Unshare(unix.CLONE_NEWNET) != nil || unix.Access(mtuProbingPath, unix.W_OK) != nil {
		testutil.SkipOutsideCI(t, "the test needs root for a network namespace, and a writable /proc/sys")
	}
	testutil.RequireValue(TuneHost(nil))
	packaged := string(testutil.RequireValue(os.ReadFile("../../../packaging/systemd/60-spillway.conf")))
	for path, expected := range map[string]string{mtuProbingPath: "1\n", mtuProbeFloorPath: "1024\n"} {
		if actual := string(testutil.RequireValue(os.ReadFile(path))); actual != expected {
			t.Errorf("%s is %q, expected %q", path, actual, expected)
		}
		if line := "net.ipv4." + filepath.Base(path) + " = " + expected; !strings.Contains(packaged, line) {
			t.Errorf("60-spillway.conf lacks %q", line)
		}
	}
}
