package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// listProcessIDs returns the ID of each process that the cluster has started for a node.
func (d *testDeployment) listProcessIDs(nodeName string) (processIDs []int) {
	for _, record := range listLogRecords[struct {
		Node string
		PID  int
	}](d, "started node") {
		if record.Node == nodeName {
			processIDs = append(processIDs, record.PID)
		}
	}
	return processIDs
}

// signalWhenReady sends signal to the node's process with an index, once the cluster knows that it is ready.
func (d *testDeployment) signalWhenReady(nodeName string, index int, signal syscall.Signal) {
	testutil.WaitUntil(d.t, "the cluster knows that "+nodeName+" is ready", func() bool {
		return strings.Count(d.readFile("cluster.log"), `"msg":"node is ready","node":"`+nodeName+`"`) > index
	})
	testutil.RequireSuccess(d.t, syscall.Kill(d.listProcessIDs(nodeName)[index], signal))
}

func (d *testDeployment) isFirstEdgeRefusing() bool {
	connection, err := net.Dial("tcp", d.config.Regions[0].Edges[0].ViewerAddress)
	if err == nil {
		connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

func TestClusterRefusesNoViewerWhileItReplacesAProcess(t *testing.T) {
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	d.startCommand("cluster", "--hang-timeout", "1s")
	for _, nodeName := range []string{"edge-1", "steering-1"} {
		entry, _ := d.config.FindNode(nodeName)
		for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
			d.signalWhenReady(nodeName, index, signal)
			testutil.WaitUntil(t, "a new process runs after "+signal.String(), func() bool {
				connection, err := net.Dial("tcp", entry.ViewerAddress)
				if errors.Is(err, syscall.ECONNREFUSED) {
					t.Fatalf("after %v, %s refused a connection", signal, nodeName)
				} else if err == nil {
					connection.Close()
				}
				return len(d.listProcessIDs(nodeName)) > index+1
			})
			connection, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", entry.ViewerAddress, d.newViewerTLSConfig())
			testutil.RequireSuccess(t, err)
			connection.Close()
		}
	}
}

func TestClusterRefusesViewersOfANodeThatCannotStartAgain(t *testing.T) {
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	d.startCommand("cluster")
	d.requireCommand("status", "--wait", "1m")
	d.replaceInConfig("version: 1", "version: 0")
	testutil.RequireSuccess(t, syscall.Kill(d.listProcessIDs("edge-1")[0], syscall.SIGKILL))
	testutil.WaitUntil(t, "the viewer port is closed", d.isFirstEdgeRefusing)
}

func TestClusterRefusesViewersDuringALongRestartDelay(t *testing.T) {
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	d.startCommand("cluster")
	for index := range 6 {
		d.signalWhenReady("edge-1", index, syscall.SIGKILL)
	}
	testutil.WaitUntil(t, "the sixth process has exited", func() bool { return strings.Count(d.readFile("cluster.log"), "node exited") >= 6 })
	if !strings.Contains(d.readFile("cluster.log"), `"delay":"3.2s"`) {
		t.Skip("a process needed so long to become ready that the restart delay was reset")
	}
	testutil.WaitUntil(t, "the viewer port is closed", d.isFirstEdgeRefusing)
}

func TestClusterRefusesViewersWhileARestartIsBlocked(t *testing.T) {
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	d.startCommand("cluster")
	// The first file blocks the supervisor, and the second the node.
	for index, name := range []string{"spillway.yaml", "secrets/ca.crt"} {
		d.requireCommand("status", "--wait", "1m")
		// Opening a FIFO blocks like a file system that hangs.
		path, content := d.getPath(name), d.readFile(name)
		testutil.RequireSuccess(t, errors.Join(os.Rename(path, path+".saved"), syscall.Mkfifo(path, 0o600)))
		d.signalWhenReady("edge-1", index, syscall.SIGKILL)
		var writer *os.File
		testutil.WaitUntil(t, "the restart reads "+name, func() bool {
			writer, _ = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails without a reader.
			return writer != nil
		})
		testutil.WaitUntil(t, "the viewer port is closed", d.isFirstEdgeRefusing)
		testutil.RequireSuccess(t, os.Rename(path+".saved", path))
		testutil.RequireValue(writer.WriteString(content))
		testutil.RequireSuccess(t, writer.Close())
		d.requireCommand("status", "--wait", "1m")
		testutil.RequireValue(tls.Dial("tcp", d.config.Regions[0].Edges[0].ViewerAddress, d.newViewerTLSConfig())).Close()
	}
}

func TestFileCapabilitiesReachNoNodeAndLeaveNoOrphan(t *testing.T) {
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	// The secrets belong to root, so the other user needs CAP_DAC_OVERRIDE.
	command, executable := d.newCommand("cluster", "edge-1"), d.getPath("spillway")
	if output, err := exec.Command("sh", "-c", `cp "$0" "$1" && setcap cap_net_admin,cap_net_raw,cap_dac_override+ep "$1"`, command.Path, executable).CombinedOutput(); err != nil {
		t.Skipf("setcap: %v: %s", err, output)
	}
	testutil.RequireSuccess(t, errors.Join(os.Chmod(d.directory, 0o755), os.Chmod(d.getPath(".."), 0o755)))
	logFile := testutil.RequireValue(os.Create(d.getPath("cluster.log")))
	defer logFile.Close()
	command.Path, command.Args[0], command.Stderr = executable, executable, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	cluster, err := process.Start(command)
	if err != nil {
		t.Skipf("cannot grant capabilities: %v", err)
	}
	defer cluster.Kill()
	testutil.WaitUntil(t, "edge-1 listens", func() bool { return !d.isFirstEdgeRefusing() && len(d.listProcessIDs("edge-1")) > 0 })
	edge := testutil.RequireValue(os.FindProcess(d.listProcessIDs("edge-1")[0]))
	defer func() { _ = edge.Kill() }() // It has exited unless the test fails.
	status := string(testutil.RequireValue(os.ReadFile(fmt.Sprintf("/proc/%d/status", edge.Pid))))
	if expected := fmt.Sprintf("CapPrm:\t%016x", 1<<unix.CAP_DAC_OVERRIDE); !strings.Contains(status, expected) {
		t.Errorf("expected %q in:\n%s", expected, status)
	}
	cluster.Kill()
	testutil.WaitUntil(t, "edge-1 has exited with its supervisor", d.isFirstEdgeRefusing)
}
