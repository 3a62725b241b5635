package receiver

import (
	"encoding/binary"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// A record is the length of a symbol's datagram, and then the datagram.
	recordHeaderSize = 2
	// The queue first has room for initialRecordCount symbols, one burst, and grows up to
	// maxQueueLength bytes, which is more than an edge sends without a report.
	initialRecordCount = 64
	maxQueueLength     = 256 * (recordHeaderSize + wire.SymbolOverhead + fec.MaxSymbolSize)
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
	recordLength := recordHeaderSize + len(symbol.Datagram)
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
	binary.BigEndian.PutUint16(record, uint16(len(symbol.Datagram)))
	copy(record[recordHeaderSize:], symbol.Datagram)
	q.length = end
}

// takeSymbols removes the symbols with tag, and passes each to use.
func (q *symbolQueue) takeSymbols(now time.Duration, buffers Buffers, tag wire.SegmentTag, use func(wire.Symbol)) {
	keptLength := 0
	for records := q.buffer[:q.length]; len(records) > 0; {
		record := records[:recordHeaderSize+int(binary.BigEndian.Uint16(records))]
		records = records[len(record):]
		var symbol wire.Symbol
		if symbol.Parse(record[recordHeaderSize:]) == nil && symbol.Tag == tag {
			use(symbol)
		} else {
			keptLength += copy(q.buffer[keptLength:], record)
		}
	}
	q.length = keptLength
	if keptLength == 0 || now >= q.expiryTime {
		q.release(buffers)
	}
}

func (q *symbolQueue) release(buffers Buffers) {
	if q.buffer != nil {
		buffers.ReleaseBuffer(q.buffer)
	}
	q.buffer, q.length = nil, 0
}
