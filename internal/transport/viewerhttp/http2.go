package viewerhttp

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/transport/tlsbatch"
)

var (
	probeCount    = tcptuning.Knob("PINGS", 3)
	probeInterval = time.Duration(tcptuning.Knob("PING_MS", 10)) * time.Millisecond
)

const (
	frameHeaderLength = 9
	pingFrame         = "\x00\x00\x08\x06\x00\x00\x00\x00\x00" + "spillway"
)

// maxStreamCount covers a playlist and a segment of each track, and a page's resources.
const maxStreamCount = 16

// offerHTTP2 selects the protocol by its preface, because net/http does not see the TLS below a probingConnection.
func offerHTTP2(server *http.Server, tlsConfig *tls.Config) {
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	// No request has a body, so the buffers have the protocol's least sizes.
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: 1 << 14, MaxReceiveBufferPerConnection: 1<<16 - 1, WriteByteTimeout: writeTimeout,
	}
}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if probing, isProbing := connection.(*probingConnection); isProbing {
		connection = probing.Conn
	}
	return tlsbatch.AttachConnection(ctx, connection)
}

// probingListener lies above TLS.
type probingListener struct{ net.Listener }

func (l probingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &probingConnection{Conn: accepted}, nil
}

// probingConnection follows each HTTP/2 response of a join with a few PING frames. A player's next request is
// its last packet, so after a loss its kernel would wait for a timeout of over 200 ms. The answer
// to a PING is a later packet, which reveals that loss in one round trip (journal/hls-join.md).
type probingConnection struct {
	net.Conn

	mutex         sync.Mutex
	writtenLength int
	// header holds the written part of the next frame's header, and missingLength is the rest of the current frame.
	header        []byte
	missingLength int
	// remainingCount is the number of PING frames that timer will send.
	remainingCount int
}

func (c *probingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// An HTTP/1.1 response begins with a letter, and HTTP/2 with the length of a short frame.
	if c.writtenLength == 0 && len(data) > 0 && data[0] != 0 {
		c.writtenLength = joinLength
	}
	if c.writtenLength < joinLength {
		if c.remainingCount == 0 && probeCount > 0 {
			time.AfterFunc(probeInterval, c.sendProbe)
		}
		c.writtenLength, c.remainingCount = c.writtenLength+len(data), probeCount
	}
	if c.remainingCount > 0 {
		c.trackFrames(data)
	}
	return c.Conn.Write(data)
}

func (c *probingConnection) sendProbe() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBetweenFrames() {
		_, _ = c.Conn.Write([]byte(pingFrame)) // the server's next read or write gets the error too
	}
	if c.remainingCount--; c.remainingCount > 0 {
		time.AfterFunc(probeInterval, c.sendProbe)
	}
}

func (c *probingConnection) isBetweenFrames() bool { return c.missingLength == 0 && len(c.header) == 0 }

func (c *probingConnection) trackFrames(data []byte) {
	for len(data) > c.missingLength {
		data = data[c.missingLength:]
		c.header, c.missingLength, data = append(c.header, data[0]), 0, data[1:]
		if len(c.header) == frameHeaderLength {
			c.header, c.missingLength = c.header[:0], int(c.header[0])<<16|int(c.header[1])<<8|int(c.header[2])
		}
	}
	c.missingLength -= len(data)
}
