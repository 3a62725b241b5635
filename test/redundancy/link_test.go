package redundancy

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// link relays TCP connections to a server, in the order of their arrival.
type link struct {
	t             *testing.T
	serverAddress string
	// While isCut returns true, new connections fail and open ones carry no data.
	isCut func() bool
	// recordExchange is optional. It gets the bytes of each connection that has ended.
	recordExchange func(request []byte)
}

// listen returns the address that clients use in place of serverAddress.
func (l *link) listen() string {
	host, _, err := net.SplitHostPort(l.serverAddress)
	testutil.RequireSuccess(l.t, err)
	listener := testutil.RequireValue(net.Listen("tcp", net.JoinHostPort(host, "0")))
	l.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if l.isCut() {
				client.Close()
			} else if server, err := net.DialTimeout("tcp", l.serverAddress, time.Second); err != nil {
				client.Close()
			} else {
				go l.relayConnection(client.(*net.TCPConn), server.(*net.TCPConn))
			}
		}
	}()
	return listener.Addr().String()
}

func (l *link) relayConnection(client, server *net.TCPConn) {
	defer client.Close()
	defer server.Close()
	var request bytes.Buffer
	var requestSource io.Reader = client
	if l.recordExchange != nil {
		requestSource = io.TeeReader(client, &request)
		defer func() { l.recordExchange(request.Bytes()) }()
	}
	var directions sync.WaitGroup
	directions.Go(func() { l.copyBytes(server, requestSource) })
	l.copyBytes(client, server)
	directions.Wait()
}

func (l *link) copyBytes(destination *net.TCPConn, source io.Reader) {
	buffer := make([]byte, 64<<10)
	for {
		length, readErr := source.Read(buffer)
		for l.isCut() && l.t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			_ = destination.CloseWrite() // The peer may have died.
			return
		}
	}
}
