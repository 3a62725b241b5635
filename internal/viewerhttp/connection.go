package viewerhttp

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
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
	if connection := getConnection(request); connection != nil {
		return connection.batchWrites(write)
	}
	return write()
}

// TakeRetransmittedLength returns the bytes that TCP has retransmitted on the
// request's connection since the previous call, or 0 if the kernel does not say.
func TakeRetransmittedLength(request *http.Request) int {
	connection := getConnection(request)
	if connection == nil {
		return 0
	}
	previousLength := connection.retransmittedLength
	if raw, err := connection.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // fails only on a closed connection
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				connection.retransmittedLength = info.Bytes_retrans
			}
		})
	}
	return int(connection.retransmittedLength - previousLength)
}

type connectionKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection.(*tls.Conn).NetConn())
}

// getConnection returns nil for a request that did not come through Serve.
func getConnection(request *http.Request) *viewerConnection {
	connection, _ := request.Context().Value(connectionKey{}).(*viewerConnection)
	return connection
}

// viewerListener accepts at most cap(slots) connections at a time. netutil.LimitListener would hide their descriptors.
type viewerListener struct {
	net.Listener
	slots chan struct{}
	done  <-chan struct{}
}

func (l *viewerListener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.done:
		return nil, http.ErrServerClosed
	}
	releaseSlot := sync.OnceFunc(func() { <-l.slots })
	connection, err := l.Listener.Accept()
	if err != nil {
		releaseSlot()
		return nil, err
	}
	return &viewerConnection{Conn: connection, releaseSlot: releaseSlot}, nil
}

// viewerConnection lies below TLS, and can collect records in a buffer.
type viewerConnection struct {
	net.Conn
	releaseSlot         func()
	retransmittedLength uint64

	// mutex orders the handler's writes with the alerts that TLS sends from other goroutines.
	mutex sync.Mutex
	batch []byte // nil outside batchWrites
}

func (c *viewerConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	c.batch = append(c.batch, data...)
	return len(data), nil
}

func (c *viewerConnection) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}

// batchWrites collects all that write sends, and then passes it to the kernel.
func (c *viewerConnection) batchWrites(write func() error) error {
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
