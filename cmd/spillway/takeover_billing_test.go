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

func TestSessionRecordsCoverAResponseThatASuccessorFinishes(t *testing.T) {
	if !*isMachineIdle {
		t.Skip("the test needs -idle-machine")
	}
	// A successor admits no session whose last request is older than its idle timeout of 8 s.
	for name, downloadAge := range map[string]time.Duration{"admitted": 0, "not admitted": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			d := startLinkDeploymentWithRendition(t, 4, 100, "16Mbps")
			download := testutil.RequireValue(d.startDownload(0, d.findSegment(0)))
			var receivedLength int64
			for startTime := time.Now(); time.Since(startTime) < downloadAge; time.Sleep(downloadAge / 16) {
				receivedLength += testutil.RequireValue(io.CopyN(io.Discard, download.response.Body, download.response.ContentLength/32))
			}
			testutil.RequireSuccess(t, d.supervisors[1].Signal(syscall.SIGTERM))
			testutil.WaitUntil(t, "a successor holds the address of edge-1", func() bool { return strings.Count(d.readFile("takeover.log"), "acquire 198.18.0.101") >= 2 })
			receivedLength += testutil.RequireValue(io.Copy(io.Discard, download.response.Body))
			testutil.RequireSuccess(t, download.socket.Close())
			testutil.RequireSuccess(t, wait.PollUntilSuccess(t.Context(), 100*time.Millisecond, 30*time.Second, func() error {
				if count := strings.Count(d.readFile("cluster.log"), `"msg":"session ended"`); count < 2 {
					return fmt.Errorf("%d sessions have ended, expected one on edge-1 and one on its successor", count)
				}
				return nil
			}))
			if recordedLength := d.sumRecordedBytes(); recordedLength < receivedLength || recordedLength > receivedLength*11/10 {
				t.Errorf("the session records have %d bytes, expected slightly more than the %d that the viewer received", recordedLength, receivedLength)
			}
			if hasOwnRecord := strings.Contains(d.readFile("cluster.log"), `"end_reason":"not_admitted"`); hasOwnRecord != (downloadAge > 0) {
				t.Errorf("hasOwnRecord is %t", hasOwnRecord)
			}
		})
	}
}
