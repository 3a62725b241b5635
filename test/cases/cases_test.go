// Package cases runs the scripts in testdata. Each shows one of the README's known issues on real processes, and is
// expected to fail. It exits with 1 if its bug shows, with 0 if not, and with 2 if its set-up fails; --control omits the trigger.
package cases

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	repositoryRoot = "../.."
	scriptTimeout  = 6 * time.Minute
	// maxAttemptCount allows for a fault whose timing misses its window.
	maxAttemptCount = 3

	exitBugAbsent, exitBugShown = 0, 1
)

var isEnabled = flag.Bool("known-issues", false, "run the scripts of the known issues, which need root and the programs that .ci/run installs")

// listScripts maps the name of each bug to the absolute path of its script.
func listScripts(t *testing.T) map[string]string {
	pathsByName := map[string]string{}
	for _, path := range testutil.RequireValue(filepath.Glob("testdata/*/*")) {
		if mode := testutil.RequireValue(os.Stat(path)).Mode(); mode.IsRegular() && mode&0o100 != 0 {
			name := strings.TrimSuffix(filepath.Base(path), ".py")
			if pathsByName[name] != "" {
				t.Fatalf("two scripts have the name %s", name)
			}
			pathsByName[name] = testutil.RequireValue(filepath.Abs(path))
		}
	}
	return pathsByName
}

func runScript(t *testing.T, path string, environment []string) (exitCode int, output string) {
	// A pipe would stay open in a process that the script has left behind.
	logFile := testutil.RequireValue(os.Create(filepath.Join(t.TempDir(), "output")))
	defer logFile.Close()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, path)
	command.Dir, command.Env, command.Stdout, command.Stderr = repositoryRoot, environment, logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	testutil.RequireSuccess(t, command.Start())
	_ = command.Wait()                                      // The exit code says more.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group is usually empty.
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(testutil.RequireValue(os.ReadFile(logFile.Name()))))
}

func TestKnownIssues(t *testing.T) {
	if !*isEnabled {
		t.Skip("the scripts run only with -known-issues")
	}
	executablePath := filepath.Join(t.TempDir(), "spillway")
	if output, err := exec.Command("go", "build", "-C", repositoryRoot, "-tags", "release", "-o", executablePath, "./cmd/spillway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	environment := append(os.Environ(), "SPILLWAY_BINARY="+executablePath, "PYTHONDONTWRITEBYTECODE=1",
		"PLAYER_MODULES="+testutil.RequireValue(filepath.Abs(repositoryRoot+"/node_modules")))
	// These bugs depend on a race, so three runs without them do not show that they are fixed.
	intermittentNames := strings.Fields(string(testutil.RequireValue(os.ReadFile("testdata/intermittent.txt"))))
	for name, path := range listScripts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testutil.ExpectFailure(t, name, `.`, func() error {
				for range maxAttemptCount {
					exitCode, output := runScript(t, path, environment)
					if exitCode == exitBugShown {
						return errors.New(output[strings.LastIndexByte(output, '\n')+1:])
					}
					t.Logf("%s exited with %d:\n%s", name, exitCode, output)
					if exitCode == exitBugAbsent && slices.Contains(intermittentNames, name) {
						t.Skip("the intermittent bug did not show")
					}
				}
				return nil
			})
		})
	}
}
