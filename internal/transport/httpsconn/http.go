package httpsconn

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

const (
	// maxCopiedLength bounds a body without a name in a checkpoint. It covers the playlist of a replay.
	maxCopiedLength = 1 << 20
	// finishTimeout is for the part of a response that net/http has buffered when its handler returns.
	finishTimeout = 30 * time.Second
)

// responseState describes the response in progress.
type responseState struct {
	// name and file are from DeclareBody. heldLength is the part of the body that the handler has yet to write.
	name       string
	file       []byte
	heldLength int
	// hasWritten is set by Write, and isSaved once the sender has all of the response.
	hasHandler, hasWritten, isSaved bool
}

type connectionKey struct{}

// ConfigureServer sets the hooks of a server whose connections are of this package, or return one from a method NetConn. It wraps server.Handler.
func ConfigureServer(server *http.Server) {
	handler := server.Handler
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, unwrapConn(connection))
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		switch c := unwrapConn(connection); {
		case state == http.StateActive && !c.maxReadDeadline.IsZero():
			c.maxReadDeadline = time.Time{}
		case state == http.StateHijacked:
			c.abandonLogs()
		case state == http.StateIdle && c.isEstablished.Load() && c.socket != nil:
			c.finishResponse(c)
		}
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c := findHTTP1Conn(request)
		if c == nil {
			handler.ServeHTTP(writer, request)
			return
		}
		if request.ContentLength != 0 {
			c.abandonLogs()
		}
		handler.ServeHTTP(writer, request)
		c.endHandler(c.socket != nil && request.ContentLength == 0)
	})
}

// endHandler follows a handler. With collectsRest, finishResponse or Close sends the rest of the response with one checkpoint.
func (c *Conn) endHandler(collectsRest bool) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.response.hasHandler = true; collectsRest {
		c.mode = modeFinish
	} else if c.socket == nil {
		c.response = responseState{}
	}
}

func unwrapConn(connection net.Conn) *Conn {
	for {
		if c, isOwn := connection.(*Conn); isOwn {
			return c
		}
		connection = connection.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// findHTTP1Conn returns nil unless one response at a time passes through this package's records.
func findHTTP1Conn(request *http.Request) *Conn {
	if c := findConn(request); c != nil && request.ProtoMajor == 1 && c.handshake.Fallback == nil {
		return c
	}
	return nil
}

// GetConnection returns the transport below the TLS of request, or nil if its server has not been configured.
func GetConnection(request *http.Request) net.Conn {
	if c := findConn(request); c != nil {
		return c.Conn
	}
	return nil
}

func findConn(request *http.Request) *Conn {
	if ctx, isOwn := request.Context().(*requestContext); isOwn {
		return ctx.conn.Conn
	}
	c, _ := request.Context().Value(connectionKey{}).(*Conn)
	return c
}

// GetRemoteAddress returns the peer of request, with IPv4 never in mapped form.
func GetRemoteAddress(request *http.Request) netip.AddrPort {
	if ctx, isOwn := request.Context().(*requestContext); isOwn {
		return ctx.conn.remoteAddress
	}
	return parseRemoteAddress(request.RemoteAddr)
}

func parseRemoteAddress(text string) netip.AddrPort {
	address, _ := netip.ParseAddrPort(text) // A TCP listener always yields a valid one.
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// finishResponse sends the end of a response after which the connection stays open. It reports whether all of the response has been sent.
func (c *Conn) finishResponse(deadlines interface{ SetWriteDeadline(time.Time) error }) bool {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.response.hasHandler {
		c.abandonLogs() // net/http has answered by itself, and the request may have had a body.
	}
	if c.mode == modeFinish && !c.response.isSaved && (c.pending != nil || c.socket != nil) {
		_ = deadlines.SetWriteDeadline(time.Now().Add(finishTimeout)) // The write reports a closed connection.
		if c.sendOutputs(c.takePending(nil), nil, true) != nil {
			_ = c.Conn.Close() // net/http then fails to read, and calls Close.
		}
		_ = deadlines.SetWriteDeadline(time.Time{})
	}
	c.mode, c.response = modeSend, responseState{}
	return c.writeErr == nil
}

// DeclareBody announces that the calls of Write for request will pass file, or the range of it in the Content-Range header.
// A checkpoint then covers the whole response, whatever the lengths of the writes. It holds a copy of the body if name is empty.
// Otherwise name must denote the same bytes in every process, and at all times.
func DeclareBody(request *http.Request, name string, file []byte) {
	if c := findHTTP1Conn(request); c != nil {
		c.response.name, c.response.file = name, file
	}
}

// SetSession sets Checkpoint.Session of the request's connection to the result of appendState. It does nothing without checkpoints.
func SetSession(request *http.Request, appendState func([]byte) []byte) {
	if c := findHTTP1Conn(request); c != nil && c.socket != nil {
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		c.state.Session = appendState(c.state.Session[:0])
	}
}

// Write writes data to the response and flushes it with one system call, where crypto/tls would make one for each record
// (journal/hls-throughput.md). Of a declared body, it may keep up to one record for the next call.
//
// The header shares a full record with the start of the body. A player takes the arrival of the header as the start of
// the download, so it counts one round trip less of TCP's slow start against its link's rate (journal/hls-join.md).
func Write(writer http.ResponseWriter, request *http.Request, data []byte) error {
	if own, isOwn := writer.(*exchange); isOwn {
		return own.WriteAndFlush(data)
	}
	controller := http.NewResponseController(writer)
	write := func() error {
		if _, err := writer.Write(data); err != nil {
			return err
		}
		return controller.Flush()
	}
	c := findHTTP1Conn(request)
	if c == nil || c.isInLoop {
		return write()
	}
	defer c.setMode(modeSend)
	contentLength, err := strconv.Atoi(writer.Header().Get("Content-Length"))
	if err != nil {
		return c.writeChunk(write)
	}
	c.setMode(modeCollect)
	if err := controller.Flush(); err != nil {
		return err
	}
	c.setMode(modeSkip)
	if err := write(); err != nil {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.sendBody(writer.Header(), contentLength, data[:min(c.skippedLength, len(data))])
}

func (c *Conn) setMode(mode writeMode) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mode, c.skippedLength = mode, 0
}

// writeChunk sends the output of write, to which net/http adds its own framing.
func (c *Conn) writeChunk(write func() error) error {
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	c.writeMutex.Lock()
	c.appendPending(nil)
	c.mode, c.pending.content = modeCollect, append(buffer[:0], c.pending.content...)
	c.writeMutex.Unlock()
	err := write()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	outputs := c.takePending(nil)
	if c.pending = nil; err == nil { // takePending leaves an empty one, which would refer to buffer.
		return c.sendOutputs(outputs, nil, false)
	}
	return err
}

// sendBody sends the pending header, and data. It requires writeMutex.
func (c *Conn) sendBody(header http.Header, contentLength int, data []byte) error {
	response := &c.response
	if !response.hasWritten && len(data) > 0 {
		response.hasWritten = true
		if response.file == nil {
			response.file = data
		}
		if err := c.beginBody(header, contentLength, data); err != nil {
			return err
		}
	}
	if !response.isSaved {
		return c.sendOutputs(c.takePending(data), data, false)
	}
	response.heldLength -= len(data)
	return c.sendRecords(response.heldLength)
}

// beginBody passes the whole response to the sender, if it is known and worth it. firstData is the body's first write.
func (c *Conn) beginBody(header http.Header, contentLength int, firstData []byte) error {
	response := &c.response
	body := checkpoint.Body{Name: response.name, End: len(response.file)}
	if contentRange := header["Content-Range"]; len(contentRange) > 0 {
		var firstIndex, lastIndex, fileLength int
		if _, _ = fmt.Sscanf(contentRange[0], "bytes %d-%d/%d", &firstIndex, &lastIndex, &fileLength); fileLength != body.End || lastIndex >= fileLength {
			return nil
		}
		body.Start, body.End = firstIndex, lastIndex+1
	}
	if body.End-body.Start != contentLength || body.Name == "" && (c.socket == nil || contentLength > maxCopiedLength) {
		return nil
	}
	content, firstRecordLength := response.file[body.Start:body.End], min(c.appendPending(nil)+len(firstData), tlsrecord.MaxContentLength)
	if !bytes.HasPrefix(content, firstData) { // A multipart body can have the file's length.
		return nil
	}
	if body.Name == "" {
		c.appendPending(content)
		content, body = nil, checkpoint.Body{}
	}
	outputs := c.takePending(content)
	outputs[0].Body, outputs[0].FirstRecordLength, response.heldLength = body, firstRecordLength, contentLength
	return c.beginOutputs(outputs, content, true)
}

// NewListener returns the connections of listener for a server of HTTP/1 whose handlers need Request.TLS.
// net/http asks for that before it sets a deadline, so a handshake has handshakeTimeout.
func (s *Server) NewListener(listener net.Listener, handshakeTimeout time.Duration) net.Listener {
	return statefulListener{listener, s, handshakeTimeout}
}

type statefulListener struct {
	net.Listener
	server           *Server
	handshakeTimeout time.Duration
}

func (l statefulListener) Accept() (net.Conn, error) {
	transport, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return statefulConn{l.server.NewConn(transport), l.handshakeTimeout}, nil
}

type statefulConn struct {
	*Conn
	handshakeTimeout time.Duration
}

func (c statefulConn) NetConn() net.Conn { return c.Conn }

// ConnectionState returns the zero value after a failed handshake, and the connection is then unusable.
func (c statefulConn) ConnectionState() tls.ConnectionState {
	_ = c.SetDeadline(time.Now().Add(c.handshakeTimeout)) // The handshake reports a closed connection.
	_, _ = c.establish(), c.SetDeadline(time.Time{})
	return c.handshake.State
}
