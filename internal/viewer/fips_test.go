package viewer

import (
	"crypto/fips140"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestFIPSOnlyModeIsAnError(t *testing.T) {
	if fips140.Enforced() {
		if _, err := NewViewer(Config{}, nil); err == nil || !strings.Contains(err.Error(), "fips140=only") {
			t.Errorf("got the error %v, expected one that names fips140=only", err)
		}
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	command.Env = append(os.Environ(), "GODEBUG=fips140=only")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%s: %v: %s", command, err, output)
	}
}
