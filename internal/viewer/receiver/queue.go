package receiver

import (
	"encoding/binary"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// A record is a symbol's tag, block, index and payload length, and then its payload.
	recordHeaderSize = 8
	// The queue first has room for initialRecordCount symbols, one burst, and grows up to
	// maxQueueLength bytes, which is more than an edge sends without a report.
	initialRecordCount = 64
	maxQueueLength     = 256 * (recordHeaderSize + fec.MaxSymbolSize)
	// queueLifetime exceeds the time in which an edge repeats a lost Announcement.
	queueLifetime = time.Second
)

// symbolQueue holds symbols whose Announcement has not arrived. It has a buffer only while it is not empty.
type symbolQueue struct {
	buffer []byte
	length int
	// expiryTime is when the oldest symbol, and with it the whole queue, is discarded.
	expiryTime time.Duration
}

func (q *symbolQueue) addSymbol(now time.Duration, buffers Buffers, symbol *wire.Symbol) {
	if now >= q.expiryTime || q.length == 0 {
		q.length, q.expiryTime = 0, now+queueLifetime
	}
	recordLength := recordHeaderSize + len(symbol.Payload)
	end := q.length + recordLength
	if end > maxQueueLength {
		return
	}
	if end > len(q.buffer) {
		grown := buffers.AcquireBuffer(min(max(4*q.length, initialRecordCount*recordLength), maxQueueLength))
		copy(grown, q.buffer[:q.length])
		q.release(buffers)
		q.buffer = grown
	}
	record := q.buffer[end-recordLength : end]
	binary.BigEndian.PutUint32(record, uint32(symbol.Tag))
	record[4], record[5] = symbol.Block, symbol.Index
	binary.BigEndian.PutUint16(record[6:], uint16(len(symbol.Payload)))
	copy(record[recordHeaderSize:], symbol.Payload)
	q.length = end
}

// takeSymbols removes the symbols with tag, and passes each to use.
func (q *symbolQueue) takeSymbols(now time.Duration, buffers Buffers, tag wire.SegmentTag, use func(block, index int, payload []byte)) {
	keptLength := 0
	for records := q.buffer[:q.length]; len(records) > 0; {
		record := records[:recordHeaderSize+int(binary.BigEndian.Uint16(records[6:]))]
		records = records[len(record):]
		if wire.SegmentTag(binary.BigEndian.Uint32(record)) == tag {
			use(int(record[4]), int(record[5]), record[recordHeaderSize:])
		} else {
			keptLength += copy(q.buffer[keptLength:], record)
		}
	}
	if q.length = keptLength; keptLength == 0 || now >= q.expiryTime {
		q.release(buffers)
	}
}

func (q *symbolQueue) release(buffers Buffers) {
	if q.buffer != nil {
		buffers.ReleaseBuffer(q.buffer)
	}
	q.buffer, q.length = nil, 0
}
