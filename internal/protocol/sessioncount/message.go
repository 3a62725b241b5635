package sessioncount

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// Path is where a steering node takes a POST of a Message, and answers with one.
	Path = "/v1/session-counts"
	// MaxRecordCount bounds the records of a Message, and of each queue.
	MaxRecordCount = 1 << 16
	// MaxMessageLength holds that many records with the longest subject.
	MaxMessageLength = 160 * MaxRecordCount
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
		buffer = appendIntegers(buffer, int64(r.Limit), int64(r.Count), startAge.Milliseconds(), activityAge.Milliseconds())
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
	reader, text := wire.NewReader(data), string(data)
	readInteger := func() int32 { return int32(reader.ReadUvarint(math.MaxInt32)) }
	m.ClockID, m.Edge = reader.ReadUint64(), wire.EdgeID(reader.ReadUint64())
	m.EarliestTime, m.LatestTime = reader.ReadDuration(), reader.ReadDuration()
	m.PositionCount, m.Position, m.Records = int(readInteger()), int(readInteger()), m.Records[:0]
	for count := reader.ReadUvarint(MaxRecordCount); count > 0 && reader.Err() == nil; count-- {
		subjectLength := len(reader.ReadPrefixed())
		subjectEnd := len(data) - reader.GetRemainingLength()
		m.Records = append(m.Records, Record{
			Subject: text[subjectEnd-subjectLength : subjectEnd], Session: wire.SessionID(reader.ReadUint64()), Edge: wire.EdgeID(reader.ReadUint64()),
			Limit: readInteger(), Count: readInteger(),
			StartTime: m.LatestTime - time.Duration(readInteger())*time.Millisecond, ActivityTime: m.EarliestTime - time.Duration(readInteger())*time.Millisecond,
		})
	}
	return reader.Err()
}
