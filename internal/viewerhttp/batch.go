package viewerhttp

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// MaxBatchLength is the largest write for which WriteBatch does not allocate.
const MaxBatchLength = 256 << 10

// batchOverhead covers the response header and the TLS framing of one batch.
const batchOverhead = 8 << 10

var batchBuffers = sync.Pool{New: func() any { return new([MaxBatchLength + batchOverhead]byte) }}

// WriteBatch writes data to the response and flushes it with one system call,
// where crypto/tls would make one for each 16 KiB record (journal/hls-throughput.md).
func WriteBatch(writer http.ResponseWriter, request *http.Request, data []byte) error {
	write := func() error {
		if _, err := writer.Write(data); err != nil {
			return err
		}
		return http.NewResponseController(writer).Flush()
	}
	if connection, ok := request.Context().Value(connectionKey{}).(*batchingConnection); ok {
		return connection.batchWrites(write)
	}
	return write()
}

type connectionKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection.(*tls.Conn).NetConn())
}

type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &batchingConnection{Conn: connection}, nil
}

// batchingConnection lies below TLS, and can collect records in a buffer.
type batchingConnection struct {
	net.Conn
	// mutex orders the handler's writes with the alerts that TLS sends from other goroutines.
	mutex sync.Mutex
	batch []byte // nil outside batchWrites
}

func (c *batchingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	c.batch = append(c.batch, data...)
	return len(data), nil
}

// batchWrites collects all that write sends, and then passes it to the kernel.
func (c *batchingConnection) batchWrites(write func() error) error {
	buffer := batchBuffers.Get().(*[MaxBatchLength + batchOverhead]byte)
	defer batchBuffers.Put(buffer)
	c.mutex.Lock()
	c.batch = buffer[:0]
	c.mutex.Unlock()

	err := write()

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
