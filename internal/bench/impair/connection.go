package impair

import (
	"bytes"
	"context"
	"io"
	"net"
	"time"
)

// One direction holds at most 8 MiB, about the largest TCP window of Linux.
const (
	maxChunkSize  = 32 << 10
	maxChunkCount = 256
)

// connection is the node's end of an in-memory pipe whose other end is relayed to a socket.
type connection struct {
	net.Conn
	socket net.Conn
}

func (c *connection) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *connection) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// SetLinger applies to the socket.
func (c *connection) SetLinger(seconds int) error {
	if socket, isTCP := c.socket.(*net.TCPConn); isTCP {
		return socket.SetLinger(seconds)
	}
	return nil
}

// chunk is the result of one read. Its data is nil at the end of the stream.
type chunk struct {
	data        []byte
	arrivalTime time.Time
}

func (e *Emulator) wrapConnection(socket net.Conn, address string, delay time.Duration) net.Conn {
	nodeEnd, relayEnd := net.Pipe()
	go e.relayData(socket, relayEnd, address, delay)
	go e.relayData(relayEnd, socket, address, delay)
	return &connection{Conn: nodeEnd, socket: socket}
}

// relayData copies source to destination after delay, then closes destination. A
// partition holds back data and the close alike, as TCP retransmission would.
func (e *Emulator) relayData(destination io.WriteCloser, source io.Reader, address string, delay time.Duration) {
	defer destination.Close()
	chunks := make(chan chunk, maxChunkCount)
	go readChunks(source, delay, chunks)
	for chunk := range chunks {
		_ = e.waitForDelivery(context.Background(), address, chunk.arrivalTime)
		if chunk.data != nil {
			// A failed write means that destination has ended, which the opposite relay reports.
			_, _ = destination.Write(chunk.data)
		}
	}
}

func readChunks(source io.Reader, delay time.Duration, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, maxChunkSize)
	for {
		length, err := source.Read(buffer)
		arrivalTime := time.Now().Add(delay)
		if length > 0 {
			chunks <- chunk{bytes.Clone(buffer[:length]), arrivalTime}
		}
		if err != nil {
			chunks <- chunk{nil, arrivalTime}
			return
		}
	}
}
