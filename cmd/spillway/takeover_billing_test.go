package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// sumRecordedBytes returns the bytes of the ended sessions in the machines' log.
func (d *linkDeployment) sumRecordedBytes() (byteCount int64) {
	for line := range strings.Lines(d.readFile("cluster.log")) {
		var record struct {
			Message   string `json:"msg"`
			BytesSent int64  `json:"bytes_sent"`
		}
		if json.Unmarshal([]byte(line), &record) == nil && record.Message == "session ended" {
			byteCount += record.BytesSent
		}
	}
	return byteCount
}

// interruptDownload reads half of a segment from edge-1 within downloadAge, unless that is 0, and the rest after interrupt. It returns once two sessions have ended.
func (d *linkDeployment) interruptDownload(downloadAge time.Duration, interrupt func()) (receivedLength int64) {
	download := testutil.RequireValue(d.startDownload(0, d.findSegment(0)))
	for startTime := time.Now(); time.Since(startTime) < downloadAge; time.Sleep(downloadAge / 16) {
		receivedLength += testutil.RequireValue(io.CopyN(io.Discard, download.response.Body, download.response.ContentLength/32))
	}
	interrupt()
	receivedLength += testutil.RequireValue(io.Copy(io.Discard, download.response.Body))
	testutil.RequireSuccess(d.t, download.socket.Close())
	testutil.RequireSuccess(d.t, wait.PollUntilSuccess(d.t.Context(), 100*time.Millisecond, 30*time.Second, func() error {
		if count := strings.Count(d.readFile("cluster.log"), `"msg":"session ended"`); count < 2 {
			return fmt.Errorf("%d sessions have ended, expected one in each process", count)
		}
		return nil
	}))
	return receivedLength
}

func (d *linkDeployment) checkRecordedBytes(receivedLength int64) error {
	switch recordedLength := d.sumRecordedBytes(); {
	case recordedLength < receivedLength:
		return fmt.Errorf("the session records have only %d bytes of the %d that the viewer received", recordedLength, receivedLength)
	case recordedLength > receivedLength*11/10:
		return fmt.Errorf("the session records have %d bytes, over 110%% of the %d that the viewer received", recordedLength, receivedLength)
	}
	return nil
}

func TestSessionRecordsCoverAResponseThatASuccessorFinishes(t *testing.T) {
	if !*isMachineIdle {
		t.Skip("the test needs -idle-machine")
	}
	// A successor admits no session whose last request is older than its idle timeout of 8 s.
	for name, downloadAge := range map[string]time.Duration{"admitted": 0, "not admitted": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			d := startLinkDeploymentWithRendition(t, 4, 100, "16Mbps")
			receivedLength := d.interruptDownload(downloadAge, func() {
				testutil.RequireSuccess(t, d.supervisors[1].Signal(syscall.SIGTERM))
				testutil.WaitUntil(t, "a successor holds the address of edge-1", func() bool { return strings.Count(d.readFile("takeover.log"), "acquire 198.18.0.101") >= 2 })
			})
			testutil.RequireSuccess(t, d.checkRecordedBytes(receivedLength))
			if hasOwnRecord := strings.Contains(d.readFile("cluster.log"), `"end_reason":"not_admitted"`); hasOwnRecord != (downloadAge > 0) {
				t.Errorf("hasOwnRecord is %t", hasOwnRecord)
			}
		})
	}
}

func TestSessionRecordsCoverAResponseOnceAcrossARestart(t *testing.T) {
	if !*isMachineIdle {
		t.Skip("the test needs -idle-machine")
	}
	d := startLinkDeploymentWithRendition(t, 4, 100, "16Mbps")
	receivedLength := d.interruptDownload(4*time.Second, func() {
		if output, exitCode := d.runInside(d.router, "restart", "edge-1"); exitCode != 0 {
			t.Fatalf("restart exited with %d: %s", exitCode, output)
		}
	})
	testutil.RequireSuccess(t, d.checkRecordedBytes(receivedLength))
}
