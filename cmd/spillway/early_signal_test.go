package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The kernel acts on a signal that precedes the program's first instructions, so this test sends its signals from the first package that it can observe.
func TestStartingNodeSurvivesSIGHUP(t *testing.T) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP) // See the next test.
	defer signal.Stop(signals)
	w := newWorkspace(t)
	for _, nodeCommand := range append(newNodeCommands(), newClusterCommand()) {
		command := w.newCommand(nodeCommand.Name(), "--help")
		command.Env = append(command.Environ(), "GODEBUG=inittrace=1")
		trace := bufio.NewScanner(testutil.RequireValue(command.StderrPipe()))
		testutil.RequireSuccess(t, command.Start())
		var isInModule bool
		for trace.Scan() {
			if isInModule = isInModule || strings.Contains(trace.Text(), "/spillway/"); isInModule {
				testutil.RequireSuccess(t, command.Process.Signal(syscall.SIGHUP))
			}
		}
		if err := command.Wait(); err != nil || !isInModule {
			t.Errorf("%s ended with %v; it got a signal: %t", nodeCommand.Name(), err, isInModule)
		}
	}
}

func TestProcessThatStartsAsInTheUnitSurvivesSIGHUP(t *testing.T) {
	// Without a handler here, the child would inherit an ignored SIGHUP from nohup.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	unit := testutil.RequireValue(os.ReadFile("../../packaging/systemd/spillway.service"))
	wrapper := strings.Fields(string(regexp.MustCompile(`(?m)^ExecStart=(.*)/usr/bin/spillway cluster`).FindSubmatch(unit)[1]))
	if len(wrapper) == 0 {
		wrapper = []string{"/usr/bin/env"}
	}
	d := initDeployment(t)
	for _, arguments := range [][]string{{"edge", "--name", "edge-1"}, {"cluster", "edge-1"}} {
		child := testutil.RequireValue(process.Start(wrapCommand(d.newCommand(arguments...), wrapper...)))
		defer child.Kill()
		// A supervisor that ignores the signal itself needs no wrapper, so the signals begin when that has executed the program.
		for wrapperPath := testutil.RequireValue(filepath.EvalSymlinks(wrapper[0])); ; {
			if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", child.GetID())); path != wrapperPath {
				break
			}
		}
		testutil.RequireSuccess(t, child.PollUntilSuccess(t.Context(), time.Millisecond, func() error {
			testutil.RequireSuccess(t, child.Signal(syscall.SIGHUP))
			if message := d.getStatus("edge-1").Error; message != "" {
				return errors.New(message)
			}
			return nil
		}))
		testutil.RequireSuccess(t, child.Stop(time.Minute))
	}
}
