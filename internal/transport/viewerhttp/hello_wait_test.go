package viewerhttp

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestClientReadsTheReplyToAHelloThatWasAcknowledgedEarly(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	for protocol, expectedError := range map[string]string{"h2": "", "unknown": "remote error: tls: no application protocol"} {
		listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		results := make(chan error)
		go func() {
			client, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}})
			if err == nil {
				client.Close()
			}
			results <- err
		}()
		accepted := testutil.RequireValue(listener.Accept()).(*net.TCPConn)
		defer accepted.Close()
		defer time.AfterFunc(10*time.Second, func() { accepted.Close() }).Stop() // A garbled record makes the client wait for its rest.
		connection := &viewerConnection{Conn: accepted, socket: testutil.RequireValue(accepted.SyscallConn())}
		connection.startFirstSegment(time.Minute)
		testutil.WaitUntil(t, "the hello has arrived", func() bool { return connection.getTCPInfo().Bytes_received > 0 })
		connection.acknowledgeHello()
		_ = tls.Server(connection, &tls.Config{Certificates: certificateSource.TLS.Certificates, NextProtos: []string{"h2"}}).Handshake() // The client's result counts.
		if err := <-results; (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("protocol %s: the client got %v, expected %q", protocol, err, expectedError)
		}
	}
}
