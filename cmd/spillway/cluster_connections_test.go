package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	pinnedUserAgent     = "Lavf/59.27.100"
	pinnedRequestFormat = "GET %s HTTP/1.1\r\nHost: edge\r\nUser-Agent: " + pinnedUserAgent + "\r\n\r\n"
)

// edgeConnection is one connection of a player that cannot change its edge, and never connects again.
type edgeConnection struct {
	*tls.Conn
	t      testing.TB
	reader *bufio.Reader
}

// dialFirstEdge has a small receive buffer, so that an unread segment stays in the edge's process.
func (d *testDeployment) dialFirstEdge(maxVersion uint16) edgeConnection {
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 128<<10)
		})
	}}
	config := d.newViewerTLSConfig()
	config.MaxVersion = maxVersion
	connection := testutil.RequireValue(tls.DialWithDialer(dialer, "tcp", d.config.Regions[0].Edges[0].ViewerAddress, config))
	d.t.Cleanup(func() { connection.Close() })
	testutil.RequireSuccess(d.t, connection.SetDeadline(time.Now().Add(3*time.Minute)))
	return edgeConnection{connection, d.t, bufio.NewReader(connection)}
}

func (c edgeConnection) sendRequest(path string) {
	c.t.Helper()
	_, err := fmt.Fprintf(c, pinnedRequestFormat, path)
	testutil.RequireSuccess(c.t, err)
}

func (c edgeConnection) readHeader() *http.Response {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil || response.StatusCode != http.StatusOK {
		c.t.Fatalf("got %+v and the error %v", response, err)
	}
	return response
}

func (c edgeConnection) readBody(response *http.Response) []byte {
	c.t.Helper()
	body, err := io.ReadAll(response.Body)
	testutil.RequireSuccess(c.t, err)
	return body
}

func (c edgeConnection) fetchFile(path string) []byte {
	c.t.Helper()
	c.sendRequest(path)
	return c.readBody(c.readHeader())
}

// joinPinnedPlayers returns the path of each one's lowest rendition.
func (d *testDeployment) joinPinnedPlayers(count int) (directories []string) {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	defer httpClient.CloseIdleConnections()
	joinURL := hlsformat.FormatJoinURL(d.config.Regions[0].Steering[0].ViewerAddress, d.requireCommand("token", testChannel, "--protocol", "hls"), testChannel)
	pattern := regexp.MustCompile(`/hls/[^/]+/0/`)
	for range count {
		testutil.WaitUntil(d.t, "a join succeeds", func() bool {
			request := testutil.RequireValue(http.NewRequestWithContext(d.t.Context(), http.MethodGet, joinURL, nil))
			request.Header.Set("User-Agent", pinnedUserAgent)
			_, playlist := testutil.SendRequest(httpClient, request)
			directories = append(directories, pattern.FindAllString(playlist, 1)...)
			return pattern.MatchString(playlist)
		})
	}
	return directories
}

// parseLastSequence returns the number of the last segment of a media playlist of synthetic media.
func parseLastSequence(playlist []byte) int {
	names := strings.Fields(string(playlist))
	return testutil.RequireValue(strconv.Atoi(strings.TrimSuffix(names[len(names)-1], ".bin")))
}

func TestConnectionsSurviveTheEdgesProcess(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := initDeployment(t)
	// On a busy machine, a new process can be slower than the other edges, and would then redirect its players to them.
	d.replaceInConfig(regexp.MustCompile(`( +- name: edge-[23]\n( {8}.*\n)+)+`).FindString(d.readFile("spillway.yaml")), "")
	d.startCommand("cluster", "--hang-timeout", "1s")
	d.requireCommand("status", "--wait", "1m")
	d.startCommand("publish", "--channel", testChannel, "--renditions", "12Mbps", "--history", "6s")
	directory := d.joinPinnedPlayers(1)[0]
	for index, injectFault := range []func(index int){
		func(index int) { d.signalWhenReady("edge-1", index, syscall.SIGKILL) },
		func(index int) { d.signalWhenReady("edge-1", index, syscall.SIGSTOP) },
		func(int) { d.requireCommand("restart", "edge-1", "--pause", "0s") },
	} {
		idle, blocked := d.dialFirstEdge(tls.VersionTLS13), d.dialFirstEdge(tls.VersionTLS13)
		newestSequence := parseLastSequence(idle.fetchFile(directory + "live.m3u8"))
		segmentPath := fmt.Sprint(directory, newestSequence, ".bin")
		expected := idle.fetchFile(segmentPath)
		transfers := map[edgeConnection]*http.Response{}
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			connection := d.dialFirstEdge(version)
			connection.sendRequest(segmentPath)
			transfers[connection] = connection.readHeader()
		}
		blocked.fetchFile(directory + "live.m3u8")
		sequence := newestSequence + 2
		blocked.sendRequest(fmt.Sprint(directory, "live.m3u8?_HLS_msn=", sequence))

		injectFault(index)
		testutil.WaitUntil(t, "the next process has admitted the session", func() bool {
			status := d.getStatus("edge-1")
			status.DecodeDetails()
			return len(d.listProcessIDs("edge-1")) > index+1 && status.Edge != nil && status.Edge.ViewerCount == 1
		})
		for connection, response := range transfers {
			if !bytes.Equal(connection.readBody(response), expected) {
				t.Errorf("fault %d changed the segment", index)
			}
			connection.fetchFile(directory + "live.m3u8")
		}
		// After a slow restart, that segment may have left the live window.
		if playlist := blocked.readBody(blocked.readHeader()); parseLastSequence(playlist) < sequence {
			t.Errorf("after fault %d, the blocked reload ends before segment %d:\n%s", index, sequence, playlist)
		}
		idle.fetchFile(directory + "live.m3u8")
	}
}
