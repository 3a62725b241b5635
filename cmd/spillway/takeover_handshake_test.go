package main

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// sendFirstRequest returns nil if connection gets a response of any status. It never connects again, like libavformat on a new connection.
func sendFirstRequest(connection *tls.Conn) error {
	defer connection.Close()
	_, writeErr := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: edge\r\n\r\n")
	if writeErr != nil {
		return fmt.Errorf("from %s to %s: %w", connection.LocalAddr(), connection.RemoteAddr(), writeErr)
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return fmt.Errorf("from %s to %s: %w", connection.LocalAddr(), connection.RemoteAddr(), err)
	}
	return response.Body.Close()
}

// waitUntilStopped follows SIGSTOP. On busy cores, a thread can still accept a connection after the signal was sent.
func (d *linkDeployment) waitUntilStopped(nodeNames ...string) {
	for _, nodeName := range nodeNames {
		processIDs := d.listProcessIDs(nodeName)
		testutil.WaitUntil(d.t, "every thread of "+nodeName+" has stopped", func() bool {
			threads, _ := procfs.AllThreads(processIDs[len(processIDs)-1]) // A process that has exited accepts nothing either.
			return !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
				status, err := thread.Stat()
				return err == nil && status.State != "T" && status.State != "Z"
			})
		})
	}
}

// waitForReplicas waits until machine 1 copies the first packets of each connection to two others. A node is ready before that:
// its replicas are the successors that were ready at the latest renewal of its lease.
func (d *linkDeployment) waitForReplicas(nodeNames ...string) {
	for _, nodeName := range nodeNames {
		node, _ := d.config.FindNode(nodeName)
		for _, address := range node.ServiceAddresses.List() {
			table := &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "spillway-address/" + nodeName + "/" + strings.ReplaceAll(address.String(), ":", "_")}
			testutil.WaitUntil(d.t, table.Name+" has two replicas", func() bool {
				var rules []*nftables.Rule
				err := d.machines[1].CallInside(func() (err error) {
					rules, err = new(nftables.Conn).GetRules(table, &nftables.Chain{Name: "openings_mirror"})
					return err
				})
				return err == nil && len(rules) == 2
			})
		}
	}
}

// The kernel resets the backlog of a listener that closes. A kill takes some milliseconds, in which connections enter that backlog.
func TestTakeoverContinuesConnectionsInTheBacklogOfAKilledMachine(t *testing.T) {
	const connectionCount = 4
	d := startLinkDeployment(t, 3, 100)
	d.startViewers(2, "edge-1")
	d.waitForReplicas("edge-1")
	machineFaults["pause"](d, 1)
	d.waitUntilStopped("edge-1")
	errs := make([]error, 2*connectionCount)
	var group sync.WaitGroup
	isKilled := make(chan struct{})
	for index := range errs {
		connection := testutil.RequireValue(d.dialNode(t.Context(), index, "edge-1"))
		testutil.RequireSuccess(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		group.Go(func() {
			if index >= connectionCount { // This ClientHello finds no socket.
				<-isKilled
			}
			errs[index] = sendFirstRequest(tls.Client(connection, d.newTLSConfig()))
		})
	}
	machineFaults["kill"](d, 1)
	close(isKilled)
	group.Wait()
	d.requireUnlessStarved(errors.Join(errs...))
}

// With six edges, the first packets of a connection are unknown to most of the successors.
func TestTakeoverContinuesConnectionsBeforeTheirHandshake(t *testing.T) {
	const connectionCount = 16
	for _, name := range []string{"pause", "dead link"} {
		t.Run(name, func(t *testing.T) {
			d := startLinkDeployment(t, 6, 100)
			d.startViewers(2, "edge-1")
			d.waitForReplicas("edge-1", "steering-1")
			openConnection := func(index int, nodeName string) *tls.Conn {
				connection := testutil.RequireValue(d.dialNode(t.Context(), index, nodeName))
				testutil.RequireSuccess(t, connection.SetDeadline(time.Now().Add(time.Minute)))
				return tls.Client(connection, d.newTLSConfig())
			}
			established := openConnection(0, "edge-1")
			d.requireUnlessStarved(established.Handshake())
			var connections []*tls.Conn
			for index := range connectionCount {
				connections = append(connections, openConnection(index, "edge-1"), openConnection(index, "steering-1"))
			}

			if machineFaults[name](d, 1); name == "pause" {
				d.waitUntilStopped("edge-1", "steering-1")
			}
			// The kernel of a paused machine acknowledges each ClientHello. Behind a dead link, no replica gets a copy of it, and the client retransmits it.
			errs := make([]error, len(connections))
			var group sync.WaitGroup
			for index, connection := range connections {
				group.Go(func() { errs[index] = sendFirstRequest(connection) })
			}
			group.Wait()
			d.requireUnlessStarved(errors.Join(errs...))
			testutil.ExpectFailure(t, "takeover-resets-unanswered-handshake", "reset by peer|broken pipe", func() error { return sendFirstRequest(established) })
		})
	}
}
