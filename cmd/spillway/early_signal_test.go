package main

import (
	"errors"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestStartingNodeSurvivesSIGHUP(t *testing.T) {
	// Without a handler here, the node would inherit an ignored SIGHUP from nohup.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	w := newWorkspace(t)
	testutil.ExpectFailure(t, "sighup-kills-starting-node", `SIGHUP ended a node`, func() error {
		for range 50 {
			command := w.newCommand("edge", "--name", "edge-1")
			testutil.RequireSuccess(t, command.Start())
			_ = command.Process.Signal(syscall.SIGHUP) // The node may have exited, because it has no configuration.
			_ = command.Wait()
			if command.ProcessState.ExitCode() < 0 {
				return errors.New("SIGHUP ended a node that had not installed its handler yet")
			}
		}
		return nil
	})
}
