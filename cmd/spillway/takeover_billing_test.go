package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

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
	d := startLinkDeploymentWithRendition(t, 4, 100, "16Mbps")
	download := testutil.RequireValue(d.startDownload(0, d.findSegment(0)))
	testutil.RequireSuccess(t, d.supervisors[1].Signal(syscall.SIGTERM))
	testutil.WaitUntil(t, "a successor holds the address of edge-1", func() bool { return strings.Count(d.readFile("takeover.log"), "acquire 198.18.0.101") >= 2 })
	receivedLength := testutil.RequireValue(io.Copy(io.Discard, download.response.Body))
	testutil.WaitUntil(t, "edge-1 has logged the end of the session", func() bool { return d.sumRecordedBytes() > 0 })
	testutil.RequireSuccess(t, d.waitForViewerCount(0, "edge-2", "edge-3", "edge-4"))
	testutil.ExpectFailure(t, "records-lack-bytes-of-successor", `the session records have`, func() error {
		if recordedLength := d.sumRecordedBytes(); recordedLength < receivedLength {
			return fmt.Errorf("the session records have %d bytes, expected at least the %d that the viewer received", recordedLength, receivedLength)
		}
		return nil
	})
}
