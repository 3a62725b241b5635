package sessioncount

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// Path is where a steering node takes a POST of a Message, and answers with one. Its version is that of the encoding.
	Path = "/v2/session-counts"
	// MaxRecordCount bounds the records of a Message, and of each queue.
	MaxRecordCount = 1 << 16
	// MaxMessageLength holds that many records with the longest subject.
	MaxMessageLength = maxRecordLength * MaxRecordCount
	maxRecordLength  = 160
)

// Message carries records between two nodes, whose clocks need not agree.
type Message struct {
	// ClockID is random for each start of the steering node that answers. That node ignores a request with another ID.
	ClockID uint64
	// EarliestTime and LatestTime are on that node's clock. In a request they bound the instant of its encoding.
	// In an answer they are the request's arrival and the answer's departure.
	EarliestTime, LatestTime time.Duration
	// PositionCount is that of the caller's Topology, and Position the one for which the called node acts.
	PositionCount, Position int
	// Edge, unless 0, is the caller. The answer then waits up to ReportInterval for its verdicts.
	Edge    wire.EdgeID
	Records []Record
}

// Append encodes the times of m.Records as ages at now, which is on their clock.
func (m *Message) Append(buffer []byte, now time.Duration) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, m.ClockID), uint64(m.Edge))
	buffer = wire.AppendDuration(wire.AppendDuration(buffer, m.EarliestTime), m.LatestTime)
	buffer = appendIntegers(buffer, int64(m.PositionCount), int64(m.Position), int64(len(m.Records)))
	for index := range m.Records {
		r := &m.Records[index]
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(wire.AppendPrefixed(buffer, r.Subject), uint64(r.Session)), uint64(r.Edge))
		// Rounding shortens the interval.
		startAge, activityAge := now-r.StartTime, now-r.ActivityTime+time.Millisecond-1
		buffer = appendIntegers(buffer, int64(r.Limit), int64(r.Count), startAge.Milliseconds(), activityAge.Milliseconds(), r.Seniority.Milliseconds())
	}
	return buffer
}

func appendIntegers(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(min(max(value, 0), math.MaxInt32)))
	}
	return buffer
}

// Parse decodes data, which it does not retain, and reuses the storage of m.Records. The subjects share one allocation.
// It shortens each interval by the uncertainty of the clocks, so no delay makes two intervals overlap.
func (m *Message) Parse(data []byte) error {
	reader := wire.NewReader(data)
	m.readRecords(&reader, string(data), m.readHeader(&reader), -1)
	return reader.Err()
}

// ParseStream is Parse with the memory of one buffer of input, which must exceed 1 KiB. It calls handleBatch with each
// consecutive part of the records in m.Records, so the parts before an error have been handled.
func (m *Message) ParseStream(input *bufio.Reader, handleBatch func(*Message)) error {
	for count := -1; count != 0; count -= len(m.Records) {
		data, err := input.Peek(input.Size())
		reservedLength := maxRecordLength
		if err == io.EOF {
			reservedLength = -1
		} else if err != nil {
			return err
		}
		reader := wire.NewReader(data)
		if count < 0 {
			count = m.readHeader(&reader)
		}
		if m.readRecords(&reader, string(data), count, reservedLength); reader.Err() != nil {
			return reader.Err()
		}
		handleBatch(m)
		_, _ = input.Discard(len(data) - reader.GetRemainingLength()) // These bytes are buffered.
	}
	return nil
}

func readInteger(reader *wire.Reader) int32 { return int32(reader.ReadUvarint(math.MaxInt32)) }

func (m *Message) readHeader(reader *wire.Reader) (recordCount int) {
	m.ClockID, m.Edge = reader.ReadUint64(), wire.EdgeID(reader.ReadUint64())
	m.EarliestTime, m.LatestTime = reader.ReadDuration(), reader.ReadDuration()
	m.PositionCount, m.Position = int(readInteger(reader)), int(readInteger(reader))
	return int(reader.ReadUvarint(MaxRecordCount))
}

// readRecords replaces m.Records by up to count records, and stops once reader has at most reservedLength bytes left. text is a copy of all its bytes.
func (m *Message) readRecords(reader *wire.Reader, text string, count, reservedLength int) {
	for m.Records = m.Records[:0]; len(m.Records) < count && reader.GetRemainingLength() > reservedLength && reader.Err() == nil; {
		subjectLength := len(reader.ReadPrefixed())
		subjectEnd := len(text) - reader.GetRemainingLength()
		m.Records = append(m.Records, Record{
			Subject: text[subjectEnd-subjectLength : subjectEnd], Session: wire.SessionID(reader.ReadUint64()), Edge: wire.EdgeID(reader.ReadUint64()),
			Limit: readInteger(reader), Count: readInteger(reader),
			StartTime: m.LatestTime - time.Duration(readInteger(reader))*time.Millisecond, ActivityTime: m.EarliestTime - time.Duration(readInteger(reader))*time.Millisecond,
			Seniority: time.Duration(readInteger(reader)) * time.Millisecond,
		})
	}
}
