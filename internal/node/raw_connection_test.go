package node

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func openRawConnection(t *testing.T) (*rawConnection, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	server, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	raw, err := client.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	return &rawConnection{Conn: client, raw: raw}, server
}

func TestRawConnectionTransfersMoreThanItsSocketBuffers(t *testing.T) {
	connection, server := openRawConnection(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	go func() {
		defer server.Close()
		received, _ := io.ReadAll(io.LimitReader(server, int64(len(sent))))
		_, _ = server.Write(received)
	}()
	length, err := connection.Write(sent)
	if err != nil {
		t.Fatal(err)
	}
	echoed, err := io.ReadAll(connection)
	if err != nil {
		t.Fatal(err)
	}
	if length != len(sent) || !bytes.Equal(sent, echoed) {
		t.Errorf("wrote %d bytes and read %d, expected the same %d bytes", length, len(echoed), len(sent))
	}
}

func TestRawConnectionReportsDeadlineResetAndClose(t *testing.T) {
	connection, server := openRawConnection(t)
	buffer := make([]byte, 1)
	if err := connection.SetReadDeadline(time.Now().Add(time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	_, err := connection.Read(buffer)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error %v, expected os.ErrDeadlineExceeded", err)
	}

	if err := connection.SetReadDeadline(time.Time{}); err != nil {
		t.Fatal(err)
	}
	if err := server.SetLinger(0); err != nil {
		t.Fatal(err)
	}
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
	_, err = connection.Read(buffer)
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("error %v, expected syscall.ECONNRESET", err)
	}

	if err := connection.Close(); err != nil {
		t.Fatal(err)
	}
	_, err = connection.Write(buffer)
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("error %v, expected net.ErrClosed", err)
	}
}
