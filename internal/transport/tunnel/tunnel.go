// Package tunnel carries the viewer protocol's datagrams over HTTPS, for networks that block UDP.
//
// The viewer upgrades an HTTP/1.1 connection to Protocol. Both ends then send
// each datagram after its length, a big-endian 16-bit integer.
package tunnel

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// Path is the tunnel's path on the viewer port of steering nodes and edges.
	Path = "/tunnel"
	// Protocol is the value of the Upgrade header, with the framing's version.
	Protocol = "spillway-datagrams/1"
	// MaxDatagramLength is the largest UDP payload of a jumbo frame, rounded up.
	MaxDatagramLength = 9000

	lengthSize = 2
)

// Conn is one end of a tunnel. Send may be called concurrently with everything; Receive by one goroutine.
type Conn struct {
	stream io.WriteCloser
	reader *bufio.Reader
	// extendDeadline follows each write of a server, and is nil for a client.
	extendDeadline func() error

	sendMutex  sync.Mutex
	sendBuffer []byte
}

// NewClient returns an HTTP client for Dial. It uses the proxy that the environment names.
func NewClient(tlsConfig *tls.Config) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Client{Transport: &http.Transport{
		Proxy:             http.ProxyFromEnvironment,
		TLSClientConfig:   tlsConfig.Clone(),
		Protocols:         &protocols,
		DisableKeepAlives: true,
	}}
}

// Dial opens a tunnel to the node at hostPort. ctx limits only the handshake.
func Dial(ctx context.Context, client *http.Client, hostPort string) (*Conn, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+hostPort+Path, nil)
	if err != nil {
		return nil, fmt.Errorf("open tunnel: %w", err)
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", Protocol)
	response, err := client.Do(request)
	if err != nil {
		client.CloseIdleConnections() // This cancels the dial, which net/http continues after its request has ended.
		return nil, fmt.Errorf("open tunnel: %w", err)
	}
	stream, isWritable := response.Body.(io.ReadWriteCloser)
	if response.StatusCode != http.StatusSwitchingProtocols || !isWritable {
		return nil, errors.Join(fmt.Errorf("open tunnel to %s: status %s", hostPort, response.Status), response.Body.Close())
	}
	return &Conn{stream: stream, reader: bufio.NewReader(stream)}, nil
}

// NewHandler upgrades each request and calls serve. The tunnel is closed when
// serve returns, when the request's context is done, or when the server has sent
// nothing for idleTimeout. The last rule also drops a viewer that stops reading.
func NewHandler(idleTimeout time.Duration, serve func(*http.Request, *Conn)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		httpcall.ServeUpgrade(writer, request, Protocol, func(connection net.Conn, reader *bufio.Reader) {
			extendDeadline := func() error { return connection.SetDeadline(time.Now().Add(idleTimeout)) }
			if extendDeadline() == nil {
				serve(request, &Conn{stream: connection, reader: reader, extendDeadline: extendDeadline})
			}
		})
	})
}

// Send writes datagrams in one piece. It blocks while the peer's window is full.
func (c *Conn) Send(datagrams ...[]byte) error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sendBuffer = c.sendBuffer[:0]
	for _, datagram := range datagrams {
		if len(datagram) > MaxDatagramLength {
			return fmt.Errorf("datagram has %d bytes, the limit is %d", len(datagram), MaxDatagramLength)
		}
		c.sendBuffer = append(binary.BigEndian.AppendUint16(c.sendBuffer, uint16(len(datagram))), datagram...)
	}
	if _, err := c.stream.Write(c.sendBuffer); err != nil || c.extendDeadline == nil {
		return err
	}
	return c.extendDeadline()
}

// Receive reads the next datagram into buffer. After an error, which includes a
// datagram that buffer cannot hold, the tunnel is unusable.
func (c *Conn) Receive(buffer []byte) ([]byte, error) {
	prefix, err := c.reader.Peek(lengthSize)
	if err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint16(prefix))
	if length > len(buffer) {
		return nil, fmt.Errorf("datagram has %d bytes, the limit is %d", length, len(buffer))
	}
	_, _ = c.reader.Discard(lengthSize) // cannot fail after Peek
	if _, err := io.ReadFull(c.reader, buffer[:length]); err != nil {
		return nil, err
	}
	return buffer[:length], nil
}

// Close ends the tunnel and unblocks Send and Receive.
func (c *Conn) Close() error { return c.stream.Close() }
