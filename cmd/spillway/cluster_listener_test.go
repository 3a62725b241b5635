package main

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestClusterRefusesNoViewerWhileItReplacesAProcess(t *testing.T) {
	testutil.SkipIfShort(t)
	d := initDeployment(t)
	d.startCommand("cluster", "--hang-timeout", "1s")
	for _, nodeName := range []string{"edge-1", "steering-1"} {
		entry, _ := d.config.FindNode(nodeName)
		for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
			testutil.WaitUntil(t, "the cluster knows that "+nodeName+" is ready", func() bool {
				return strings.Count(d.readFile("cluster.log"), `"msg":"node is ready","node":"`+nodeName+`"`) > index
			})
			testutil.RequireSuccess(t, syscall.Kill(d.listProcessIDs(nodeName)[index], signal))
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
	testutil.WaitUntil(t, "the viewer port is closed", func() bool {
		connection, err := net.Dial("tcp", d.config.Regions[0].Edges[0].ViewerAddress)
		if err == nil {
			connection.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	})
}
