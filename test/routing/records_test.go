package routing_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/webtransport"
)

// maxConnectionOverhead covers the TLS handshake of a connection on loopback, and the HTTP and TCP headers of a few responses.
const maxConnectionOverhead = 16 << 10

type sessionRecord struct {
	Message            string `json:"msg"`
	Subject, Transport string
	SessionID          string `json:"session_id"`
	RecordID           string `json:"record_id"`
	Sequence           int
	SentBytes          int    `json:"bytes_sent"`
	NewBytes           int    `json:"interval_bytes_sent"`
	UserAgent          string `json:"user_agent"`
	CMCDSessionID      string `json:"cmcd_sid"`
}

// startRecordingFleet also returns a function that waits until a subject has a record with a message, and returns all of its records.
func startRecordingFleet(t *testing.T) (*fleet, func(subject, message string) []sessionRecord) {
	f := newFleet(t, 1)
	log := testutil.RequireValue(os.OpenFile(f.writeFile("nodes.log", nil), os.O_WRONLY|os.O_APPEND, 0))
	t.Cleanup(func() { _ = log.Close() })
	f.LogOutput, f.Config.Edge.SessionLog.Interval = log, time.Second
	f.startNodes()
	return f, func(subject, message string) (records []sessionRecord) {
		testutil.WaitUntil(t, message+" for "+subject, func() bool {
			records = nil
			for line := range strings.Lines(string(testutil.RequireValue(os.ReadFile(log.Name())))) {
				if record := (sessionRecord{}); json.Unmarshal([]byte(line), &record) == nil && record.Subject == subject {
					records = append(records, record)
				}
			}
			return slices.ContainsFunc(records, func(record sessionRecord) bool { return record.Message == message })
		})
		return records
	}
}

// sumBytes checks that each record continues the previous one of its admission.
func sumBytes(t *testing.T, records []sessionRecord) (byteCount int) {
	previous := map[string]sessionRecord{}
	for _, record := range records {
		if last := previous[record.RecordID]; record.Sequence != last.Sequence+1 || record.SentBytes != last.SentBytes+record.NewBytes {
			t.Errorf("%+v does not continue %+v", record, last)
		}
		previous[record.RecordID], byteCount = record, byteCount+record.NewBytes
	}
	return byteCount
}

func TestRecordsHaveTheBytesOfEachDatagramTransport(t *testing.T) {
	f, waitForRecords := startRecordingFleet(t)
	var checks []func()
	for _, transport := range datagramTransports {
		for address, headerLength := range map[string]int{"127.0.0.2": 28, "::1": 48} {
			v := f.newVisitor(address)
			v.subject += " over " + transport
			join, edgeLink := v.requestTicket("udp", "steering-1", ""), v.openLink(t.Context(), transport, "edge-1")
			if reason := v.attachToEdge(edgeLink, join); reason != 0 {
				t.Fatalf("%s is refused: %v", v.subject, reason)
			}
			// The session ends for lack of feedback.
			checks = append(checks, func() {
				records := waitForRecords(v.subject, "session ended")
				datagramOverhead, maxExcess := headerLength, 0
				switch transport {
				case "tunnel":
					datagramOverhead, maxExcess = 2, maxConnectionOverhead
				case "webtransport":
					datagramOverhead += webtransport.DatagramOverhead
				}
				receivedBytes := 0
				for len(edgeLink.received) > 0 {
					edgeLink.consumed = append(edgeLink.consumed, <-edgeLink.received)
				}
				for _, datagram := range edgeLink.consumed {
					if header, _ := wire.ParseHeader(datagram); header.Type != wire.TypeChallenge && header.Type != wire.TypeRefusal {
						receivedBytes += len(datagram) + datagramOverhead
					}
				}
				last, excess := records[len(records)-1], sumBytes(t, records)-receivedBytes
				if excess < 0 || excess > maxExcess || last.Transport != transport || last.SessionID != fmt.Sprintf("%016x", join.Session) || (last.UserAgent == "") != (transport == "udp") {
					t.Errorf("got %+v, expected session %x with the %d bytes that it has received", last, join.Session, receivedBytes)
				}
			})
		}
	}
	playing := f.newVisitor("127.0.0.3")
	testutil.RequireSuccess(t, readSegments(t.Context(), playing.openStream(t.Context(), "steering-1"), 1))
	testutil.WaitUntil(t, "the records of an open session have its first segment", func() bool {
		return sumBytes(t, waitForRecords(playing.subject, "session continues")) > 100_000
	})
	for _, check := range checks {
		check()
	}
}

// sumRetransmittedBytes returns what the kernel has retransmitted on this process's open connections to client.
// A record includes those bytes, and a delayed acknowledgement causes them even on loopback.
func sumRetransmittedBytes(client netip.Addr) (byteCount int) {
	for _, entry := range testutil.RequireValue(os.ReadDir("/proc/self/fd")) {
		descriptor := testutil.RequireValue(strconv.Atoi(entry.Name()))
		name, _ := unix.Getpeername(descriptor) // It is nil for any other file.
		if peer, _ := name.(*unix.SockaddrInet4); peer != nil && netip.AddrFrom4(peer.Addr) == client {
			if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				byteCount += int(info.Bytes_retrans)
			}
		}
	}
	return byteCount
}

func TestHLSRecordsHaveEachSessionsBytesAndText(t *testing.T) {
	f, waitForRecords := startRecordingFleet(t)
	v, receivedBytes := f.newVisitor("127.0.0.2"), map[string]int{}
	// The sessions share a connection.
	for subject, segmentCount := range map[string]int{`fan","bytes_sent":0,"x":"`: 5, "second fan": 1} {
		v.subject = subject
		base := "https://" + f.getHost("edge-1") + hlsformat.PathPrefix + ticketPattern.FindStringSubmatch(v.joinOverHLS("steering-1", ""))[1]
		for index := range segmentCount {
			request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("%s/0/%d.ts", base, index+2), nil))
			if request.Header.Set("User-Agent", `TV "1"\`+strings.Repeat("x", 1000)); index == segmentCount/2 {
				request.URL.RawQuery = "CMCD=" + url.QueryEscape("bl=100,sid=\"a,\\\"b\n\",v=1")
			}
			status, body := testutil.SendRequest(v.client, request)
			if receivedBytes[subject] += len(body); status != http.StatusOK {
				t.Fatalf("got status %d: %s", status, body)
			}
		}
	}
	for subject, byteCount := range receivedBytes {
		records := waitForRecords(subject, "session ended")
		last, excess := records[len(records)-1], sumBytes(t, records)-byteCount
		retransmittedBytes := sumRetransmittedBytes(v.address)
		if excess < 0 || excess > maxConnectionOverhead+retransmittedBytes || last.Sequence < 2 || last.NewBytes > maxConnectionOverhead {
			t.Errorf("got %+v, expected about %d bytes and up to %d retransmitted ones, which an earlier record has too", last, byteCount, retransmittedBytes)
		}
		if last.Transport != "hls" || last.CMCDSessionID != "a,\"b\n" || last.UserAgent != `TV "1"\`+strings.Repeat("x", 249) {
			t.Errorf("got %+v, expected the viewer's sid, and 256 bytes of its user agent", last)
		}
	}
}

func TestManifestsOfOtherEdgesViewersAreRecorded(t *testing.T) {
	f, waitForRecords := startRecordingFleet(t)
	v := f.newVisitor("127.0.0.2")
	manifestURL := "https://" + f.getHost("edge-1") + hlsformat.PathPrefix + ticketPattern.FindStringSubmatch(v.joinOverHLS("steering-1", ""))[1] + "/" + hlsformat.SteeringFileName
	status, body := testutil.SendRequest(v.client, testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, manifestURL, nil)))
	if status != http.StatusOK {
		t.Fatalf("got status %d: %s", status, body)
	}
	v.client.CloseIdleConnections()
	records := slices.DeleteFunc(waitForRecords("", "manifests sent"), func(record sessionRecord) bool { return record.RecordID == "" })
	if byteCount := sumBytes(t, records); byteCount < len(body) || byteCount > len(body)+maxConnectionOverhead {
		t.Errorf("the records have %d bytes, expected the manifest's %d and its connection's overhead", byteCount, len(body))
	}
}
