package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func openStream(t *testing.T) (server net.Conn, client *net.TCPConn) {
	listener := NewListener(testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")))
	defer listener.Close()
	client = testutil.RequireValue(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	server = testutil.RequireValue(listener.Accept()).(*stream)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return server, client
}

func TestStreamCarriesMoreThanItsBuffersHold(t *testing.T) {
	server, client := openStream(t)
	expected := bytes.Repeat([]byte("0123456789a"), 1<<20)
	go func() { _, _ = io.CopyN(client, client, int64(len(expected))); _ = client.CloseWrite() }()
	go func() { _, _ = server.Write(expected) }()
	if received, err := io.ReadAll(server); err != nil || !bytes.Equal(received, expected) {
		t.Errorf("the echo has %d bytes and the error %v, expected the %d that were written", len(received), err, len(expected))
	}
	if info := GetTCPInfo(testutil.RequireValue(server.(syscall.Conn).SyscallConn())); info.Bytes_received < uint64(len(expected)) {
		t.Errorf("the kernel has received %d bytes, expected at least %d", info.Bytes_received, len(expected))
	}
}

func TestStreamHasTheErrorsOfATCPConnection(t *testing.T) {
	server, client := openStream(t)
	expectErrors := func(readCause, writeCause error) {
		t.Helper()
		_, readErr := server.Read(make([]byte, 1))
		_, writeErr := server.Write(make([]byte, 1))
		if operation, _ := errors.AsType[*net.OpError](readErr); !errors.Is(readErr, readCause) || operation.Op != "read" || !errors.Is(writeErr, writeCause) {
			t.Errorf("the errors are %v and %v, expected %v and %v", readErr, writeErr, readCause, writeCause)
		}
	}
	_ = server.SetDeadline(time.Unix(1, 0))
	expectErrors(os.ErrDeadlineExceeded, os.ErrDeadlineExceeded)
	_, _, _ = server.SetDeadline(time.Time{}), client.SetLinger(0), client.Close()
	expectErrors(syscall.ECONNRESET, syscall.EPIPE)
	_ = server.Close()
	expectErrors(net.ErrClosed, net.ErrClosed)
}
