// Package tlsbatch lets an HTTPS handler send many TLS records with one system call.
package tlsbatch

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// MaxLength is the largest write for which Write does not allocate. With its framing
// it fits four of TCP's 64 KiB buffers; a fifth for the last few bytes would cost nearly as much as a full one.
const MaxLength = 252 << 10

// batchOverhead covers the response header and the TLS framing of one batch.
const batchOverhead = 4 << 10

var batchBuffers = sync.Pool{New: func() any { return new([MaxLength + batchOverhead]byte) }}

// Write writes data to the response and flushes it with one system call,
// where crypto/tls would make one for each 16 KiB record (journal/hls-throughput.md).
func Write(writer http.ResponseWriter, request *http.Request, data []byte) error {
	write := func() error {
		if _, err := writer.Write(data); err != nil {
			return err
		}
		return http.NewResponseController(writer).Flush()
	}
	if connection, ok := request.Context().Value(connectionKey{}).(*batchConnection); ok {
		return connection.batchWrites(write)
	}
	return write()
}

// NewListener is tls.NewListener for a server whose ConnContext is AttachConnection.
func NewListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(batchListener{listener}, config)
}

type connectionKey struct{}

// AttachConnection is the ConnContext of a server that listens on the result of NewListener.
func AttachConnection(ctx context.Context, connection net.Conn) context.Context {
	if records, ok := connection.(*recordConnection); ok {
		connection = records.Conn.(*tlsserver.Conn).GetTLSConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection.(*tls.Conn).NetConn())
}

// GetConnection returns the request's connection as the listener below TLS accepted it, or nil if it is not attached.
func GetConnection(request *http.Request) net.Conn {
	if connection, ok := request.Context().Value(connectionKey{}).(*batchConnection); ok {
		return connection.Conn
	}
	return nil
}

type batchListener struct{ net.Listener }

func (l batchListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &batchConnection{Conn: connection}, nil
}

// batchConnection lies below TLS, and can collect records in a buffer.
type batchConnection struct {
	net.Conn
	// mutex orders the handler's writes with the alerts that TLS sends from other goroutines.
	mutex sync.Mutex
	batch []byte // nil outside batchWrites
	// records is nil unless the listener is from NewFullRecordListener.
	records *recordConnection
}

func (c *batchConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	c.batch = append(c.batch, data...)
	return len(data), nil
}

// batchWrites collects all that write sends, and then passes it to the kernel.
func (c *batchConnection) batchWrites(write func() error) error {
	buffer := batchBuffers.Get().(*[MaxLength + batchOverhead]byte)
	defer batchBuffers.Put(buffer)
	c.mutex.Lock()
	c.batch = buffer[:0]
	c.mutex.Unlock()

	var err error
	if c.records != nil {
		err = c.records.joinWrites(write)
	} else {
		err = write()
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		_, err = c.Conn.Write(c.batch)
	}
	c.batch = nil
	if err != nil {
		// TLS has counted the lost records as sent, so the stream cannot continue.
		_ = c.Close()
	}
	return err
}
