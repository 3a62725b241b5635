package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// wrapCommand makes a program such as env, given with its arguments as wrapper, execute command.
func wrapCommand(command *exec.Cmd, wrapper ...string) *exec.Cmd {
	command.Path, command.Args = wrapper[0], append(wrapper, command.Args...)
	return command
}

func TestViewerConnectionsLeaveFileDescriptorsForOperators(t *testing.T) {
	t.Parallel()
	const fileLimit = 256
	d := initDeployment(t)
	for _, name := range []string{"edge-1", "steering-1"} {
		target, _ := d.config.FindNode(name)
		child := testutil.RequireValue(process.Start(wrapCommand(d.newCommand(string(target.Role), "--name", name),
			"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@" 2>%s.log`, fileLimit, name))))
		defer child.Kill()
		for range fileLimit {
			testutil.WaitUntil(t, name+" accepts a connection", func() bool {
				connection, err := net.Dial("tcp", target.ViewerAddress)
				if err == nil {
					t.Cleanup(func() { _ = connection.Close() })
				}
				return err == nil
			})
		}
		// This handshake follows the accept of all earlier connections.
		testutil.WaitUntil(t, name+" completes a handshake", func() bool {
			connection, err := tls.Dial("tcp", target.ViewerAddress, d.newViewerTLSConfig())
			return err == nil && connection.Close() == nil
		})
		testutil.WaitUntil(t, name+" sends its status", func() bool { return d.getStatus(name).Error == "" })
		if log := d.readFile(name + ".log"); !strings.Contains(log, "RLIMIT_NOFILE") || strings.Contains(log, "too many open files") {
			t.Errorf("expected a warning about RLIMIT_NOFILE and no failed system call, got:\n%s", log)
		}
	}
}
