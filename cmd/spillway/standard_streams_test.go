package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/impair"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// newBlockingPipe differs from os.Pipe in that the runtime does not change the mode of its files.
func newBlockingPipe(t *testing.T) (reader, writer *os.File) {
	var descriptors [2]int
	testutil.RequireSuccess(t, unix.Pipe2(descriptors[:], unix.O_CLOEXEC))
	reader, writer = os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	t.Cleanup(func() { reader.Close(); writer.Close() })
	return reader, writer
}

func startProcess(t *testing.T, command *exec.Cmd) {
	child := testutil.RequireValue(process.Start(command))
	t.Cleanup(func() { testutil.RequireSuccess(t, child.Stop(time.Minute)) })
}

func TestBroadcastPlaysAndStopsWithoutAReaderOfTheLog(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, isClosed := range map[string]bool{"full pipe": false, "closed pipe": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := initDeployment(t)
			reader, writer := newBlockingPipe(t)
			testutil.RequireValue(writer.Write(make([]byte, testutil.RequireValue(unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)))))
			if isClosed {
				reader.Close()
			}
			for _, arguments := range [][]string{{"cluster"}, {"publish", "--channel", testChannel, "--renditions", "100kbps", "--events", "-"}} {
				command := d.newCommand(arguments...)
				if command.Stderr = writer; arguments[0] == "publish" {
					command.Stdout = writer
				}
				startProcess(t, command)
				d.requireCommand("status", "--wait", "1m")
			}
			d.requireCommand("watch", testChannel, "--segments", "1")
		})
	}
}

func TestFinishedPublisherWaitsForASlowReaderOfItsEvents(t *testing.T) {
	t.Parallel()
	const segmentCount = 300
	d := startDeployment(t)
	command := d.newCommand("publish", "--spool", t.TempDir(), "--channel", "history", "--renditions", "50kbps", "--history", "10m", "--history-only", "--events", "-")
	reader := testutil.RequireValue(command.StdoutPipe())
	testutil.RequireSuccess(t, command.Start())
	acknowledgedCount := 0
	for scanner := bufio.NewScanner(reader); scanner.Scan(); time.Sleep(20 * time.Millisecond) {
		acknowledgedCount += strings.Count(scanner.Text(), `"acknowledged"`)
	}
	if err := command.Wait(); err != nil || acknowledgedCount != segmentCount {
		t.Errorf("publish ended with %v after %d acknowledged events, expected %d", err, acknowledgedCount, segmentCount)
	}
}

func TestWatchFailsIfItsReaderClosesThePipe(t *testing.T) {
	t.Parallel()
	reader, writer := newBlockingPipe(t)
	reader.Close()
	command := startDeployment(t).newCommand("watch", testChannel, "--output", "-", "--segments", "1")
	command.Stdout = writer
	if err := command.Run(); command.ProcessState.ExitCode() != exitFailure {
		t.Errorf("watch ended with %v, expected exit code %d", err, exitFailure)
	}
}

func TestNodeReadsImpairmentsWithoutABlockingSystemCall(t *testing.T) {
	for name, isNonblocking := range map[string]bool{"blocking pipe": false, "non-blocking pipe": true} {
		t.Run(name, func(t *testing.T) { checkImpairmentInput(t, isNonblocking) })
	}
}

func checkImpairmentInput(t *testing.T, isNonblocking bool) {
	d := initDeployment(t)
	reader, writer := newBlockingPipe(t)
	testutil.RequireSuccess(t, unix.SetNonblock(int(reader.Fd()), isNonblocking))
	command := d.newCommand("shield", "--name", "shield-1", "--"+impair.FlagName)
	command.Stdin = reader
	startProcess(t, command)
	d.getStatus("shield-1") // The node begins to read meanwhile.
	fmt.Fprintln(writer, "{}")
	testutil.WaitUntil(t, "the node answers", func() bool { return !d.getStatus("shield-1").StartTime.IsZero() })
	if flags := testutil.RequireValue(unix.FcntlInt(reader.Fd(), unix.F_GETFL, 0)); flags&unix.O_NONBLOCK == 0 {
		t.Errorf("the node's standard input has the flags %#x, expected O_NONBLOCK", flags)
	}
}
