package process

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const parentModeVariable = "SPILLWAY_TEST_PARENT"

// TestMain can act as a parent whose child inherits standard output, prints a line and sleeps.
func TestMain(m *testing.M) {
	if os.Getenv(parentModeVariable) == "" {
		os.Exit(m.Run())
	}
	command := exec.Command("sh", "-c", "echo started; exec sleep 3600")
	command.Stdout = os.Stdout
	if child, err := Start(command); err == nil {
		<-child.Done()
	}
}

// startAndReadLine returns once command has printed a line.
func startAndReadLine(t *testing.T, command *exec.Cmd) (*Process, io.Reader) {
	t.Helper()
	testutil.SkipWithoutPrograms(t, "sh", "sleep")
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reader.Close() })
	command.Stdout = writer
	child, err := Start(command)
	writer.Close()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(child.Kill)
	if err := reader.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if _, err := bufio.NewReader(reader).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	return child, reader
}

func TestChildEndsWhenItsParentIsKilled(t *testing.T) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), parentModeVariable+"=1")
	parent, output := startAndReadLine(t, command)
	parent.Kill()
	if _, err := io.ReadAll(output); err != nil {
		t.Errorf("the child still holds the pipe open: %v", err)
	}
}

func TestStopEndsAPausedProcessWithSIGTERM(t *testing.T) {
	child, _ := startAndReadLine(t, exec.Command("sh", "-c", "echo started; exec sleep 3600"))
	if err := child.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if err := child.Stop(time.Minute); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Errorf("expected an exit by SIGTERM, got %v", err)
	}
	if err := child.Signal(syscall.SIGHUP); err != nil {
		t.Errorf("a signal to an exited process failed: %v", err)
	}
}

func TestStopKillsAProcessThatIgnoresSIGTERM(t *testing.T) {
	child, _ := startAndReadLine(t, exec.Command("sh", "-c", "trap '' TERM; echo started; exec sleep 3600"))
	if err := child.Stop(time.Millisecond); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Errorf("expected an exit by SIGKILL, got %v", err)
	}
}

func TestStartNamesAMissingExecutable(t *testing.T) {
	if _, err := Start(exec.Command("/missing/executable")); err == nil || !strings.Contains(err.Error(), "/missing/executable") {
		t.Errorf("unexpected error %v", err)
	}
}

func TestPollUntilSuccessEndsWithTheProcess(t *testing.T) {
	child, _ := startAndReadLine(t, exec.Command("sh", "-c", "echo started; exit 3"))
	errNotReady := errors.New("not ready")
	err := child.PollUntilSuccess(t.Context(), time.Millisecond, func() error { return errNotReady })
	if !errors.Is(err, errNotReady) || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("error = %v, expected %v and the exit status", err, errNotReady)
	}
}

func TestFinalCPUTimeIncludesTheWorkAfterSIGTERM(t *testing.T) {
	// The shell's times command prints its CPU time so far, rounded to 10 ms or finer.
	const script = `trap 'i=0; while [ $i -lt 100000 ]; do i=$((i+1)); done; times; exit' TERM; echo started; while :; do sleep 0.01; done`
	child, output := startAndReadLine(t, exec.Command("sh", "-c", script))
	testutil.RequireSuccess(t, child.Stop(time.Minute))
	var userTimeText string
	testutil.RequireValue(fmt.Fscan(output, &userTimeText))
	userTime := testutil.RequireValue(time.ParseDuration(userTimeText))
	if actual := child.GetFinalCPUTime(); userTime == 0 || actual < userTime-10*time.Millisecond {
		t.Errorf("GetFinalCPUTime() = %v, expected at least the shell's own %v", actual, userTime)
	}
}

func TestReloadableChildLacksTheNetworkCapabilities(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "grep")
	const parentVariable = "SPILLWAY_TEST_IS_PARENT"
	if os.Getenv(parentVariable) != "" {
		command := exec.Command("grep", "CapEff", "/proc/self/status")
		command.Stdout = os.Stdout
		child, _, err := StartReloadable(command)
		if err != nil || child.Wait() != nil {
			t.Fatalf("grep failed: %v", err)
		}
		return
	}
	if os.Geteuid() != 0 {
		testutil.SkipOutsideCI(t, "granting capabilities needs root")
	}
	parent := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	parent.Dir, parent.Env, parent.SysProcAttr = "/", append(os.Environ(), parentVariable+"=1"), &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: 65534, Gid: 65534}, AmbientCaps: []uintptr{unix.CAP_NET_ADMIN, unix.CAP_NET_RAW, unix.CAP_NET_BIND_SERVICE},
	}
	output, err := parent.CombinedOutput()
	if parent.Process == nil {
		testutil.SkipOutsideCI(t, "cannot grant capabilities: "+err.Error())
	}
	if expected := fmt.Sprintf("CapEff:\t%016x", 1<<unix.CAP_NET_BIND_SERVICE); !strings.Contains(string(output), expected) {
		t.Errorf("expected %q, got %q and error %v", expected, output, err)
	}
}
