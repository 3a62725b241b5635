package tlsbatch

import (
	"crypto/tls"
	"net"
	"sync"

	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// recordLength is the most plaintext that one TLS record holds.
const recordLength = 16 << 10

var recordBuffers = sync.Pool{New: func() any { return new([recordLength]byte) }}

// NewFullRecordListener is NewListener for an HTTP/1.1 server that needs no client certificate. Write then puts a
// response's header into a full record with the start of its body. A player takes the arrival of the header as the start of
// the download, so it counts one round trip less of TCP's slow start against its link's rate (journal/hls-join.md).
func NewFullRecordListener(listener net.Listener, config *tls.Config, reportFailure tlsserver.FailureFunc) net.Listener {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	return recordListener{tlsserver.ReportFailures(NewListener(listener, config), reportFailure)}
}

type recordListener struct{ net.Listener }

func (l recordListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	secure := connection.(*tlsserver.Conn)
	records := &recordConnection{Conn: secure}
	secure.GetTLSConn().NetConn().(*batchConnection).records = records
	return records, nil
}

// recordConnection lies above TLS. Only the handler's goroutine writes to it during joinWrites.
type recordConnection struct {
	net.Conn
	// pending is the start of the first record, and is nil outside joinWrites and after that record.
	pending []byte
}

func (c *recordConnection) Write(data []byte) (int, error) {
	if c.pending == nil {
		return c.Conn.Write(data)
	}
	headLength := min(len(data), recordLength-len(c.pending))
	if c.pending = append(c.pending, data[:headLength]...); len(c.pending) < recordLength {
		return len(data), nil
	}
	if err := c.flushPending(); err != nil {
		return 0, err
	}
	tailLength, err := c.Conn.Write(data[headLength:])
	return headLength + tailLength, err
}

// joinWrites fills one record with the first of what write sends. net/http would send its 4 KiB buffer as a record.
func (c *recordConnection) joinWrites(write func() error) error {
	buffer := recordBuffers.Get().(*[recordLength]byte)
	defer recordBuffers.Put(buffer)
	c.pending = buffer[:0]
	err := write()
	if flushErr := c.flushPending(); err == nil {
		return flushErr
	}
	return err
}

func (c *recordConnection) flushPending() (err error) {
	if len(c.pending) > 0 {
		_, err = c.Conn.Write(c.pending)
	}
	c.pending = nil
	return err
}
