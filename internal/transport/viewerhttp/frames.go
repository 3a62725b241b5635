package viewerhttp

import (
	"net"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// These are from RFC 9113, sections 4.1 and 6.
const (
	frameHeaderLength, frameTypeOffset, frameFlagsOffset = 9, 3, 4
	frameData, frameHeaders, flagEndStream               = 0, 1, 1
)

const (
	// maxBatchLength is about what httpsconn sends with one system call.
	maxBatchLength = 224 << 10
	// maxBatchDelay bounds the time for which a response that waits for flow control holds back its frames.
	maxBatchDelay = 5 * time.Millisecond
)

var batchBuffers = sync.Pool{New: func() any { return new([maxBatchLength]byte) }}

// frameBatcher lies above TLS, and sends the HTTP/2 frames of a response together. net/http would give
// the header a packet of its own, and each DATA frame up to three system calls (journal/hls-join-floor.md).
type frameBatcher struct {
	*httpsconn.Conn
	transport *viewerConnection

	mutex               sync.Mutex
	hasWritten, isHTTP2 bool
	scanner             frameScanner
	// batch is nil while it is empty, and timer is stopped then.
	batch []byte
	timer *time.Timer
}

// NetConn is for httpsconn.ConfigureServer.
func (b *frameBatcher) NetConn() net.Conn { return b.Conn }

func (b *frameBatcher) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasWritten && len(data) > 0 {
		b.hasWritten, b.isHTTP2 = true, data[0] == 0 // The length of a SETTINGS frame begins with 0, and an HTTP/1 response with a letter.
		b.transport.framedLength.Store(uint64(b.transport.duplication.writtenLength.Load()))
	}
	if !b.isHTTP2 {
		return b.Conn.Write(data)
	}
	b.transport.framedLength.Add(uint64(len(data)))
	isDue := b.scanner.scanFrames(data)
	if len(b.batch)+len(data) > maxBatchLength {
		if err := b.flushBatch(); err != nil {
			return 0, err
		}
	}
	switch {
	case b.batch != nil:
	case isDue || len(data) > maxBatchLength:
		return b.Conn.Write(data)
	default:
		b.batch, b.timer = batchBuffers.Get().(*[maxBatchLength]byte)[:0], time.AfterFunc(maxBatchDelay, b.flushAfterDelay)
	}
	if b.batch = append(b.batch, data...); isDue {
		return len(data), b.flushBatch()
	}
	return len(data), nil
}

func (b *frameBatcher) flushAfterDelay() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.flushBatch() != nil {
		_ = b.Close() // net/http then fails to read.
	}
}

// flushBatch requires b.mutex.
func (b *frameBatcher) flushBatch() error {
	if b.batch == nil {
		return nil
	}
	b.timer.Stop()
	_, err := b.Conn.Write(b.batch)
	batchBuffers.Put((*[maxBatchLength]byte)(b.batch[:maxBatchLength]))
	b.batch = nil
	return err
}

// frameScanner follows the frame boundaries of an HTTP/2 connection's output.
type frameScanner struct {
	// header has the first headerLength bytes of the current frame, and payloadLength counts what remains of its payload.
	header                      [frameHeaderLength]byte
	headerLength, payloadLength int
}

// scanFrames reports whether data completes a frame for which the client may wait: a response's last, or one of no response.
func (s *frameScanner) scanFrames(data []byte) (isDue bool) {
	for len(data) > 0 {
		if s.headerLength < frameHeaderLength {
			length := copy(s.header[s.headerLength:], data)
			if data, s.headerLength = data[length:], s.headerLength+length; s.headerLength < frameHeaderLength {
				break
			}
			s.payloadLength = int(s.header[0])<<16 | int(s.header[1])<<8 | int(s.header[2])
		}
		length := min(s.payloadLength, len(data))
		if data, s.payloadLength = data[length:], s.payloadLength-length; s.payloadLength == 0 {
			frameType := s.header[frameTypeOffset]
			isDue = isDue || frameType != frameData && frameType != frameHeaders || s.header[frameFlagsOffset]&flagEndStream != 0
			s.headerLength = 0
		}
	}
	return isDue
}
