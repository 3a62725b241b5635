package wire

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	// ArrivalUnit is the resolution of the times in an arrival log.
	ArrivalUnit = 32 * time.Microsecond
	// MaxArrivalLogLength leaves room for every other field of a Feedback at its longest.
	MaxArrivalLogLength = 618
	// MaxArrivalLength is the longest entry of the log.
	MaxArrivalLength = 1 + 4 + 2*binary.MaxVarintLen32

	// An entry begins with a byte that has a position code in its high five bits and a time code in the low three.
	// A position code below longStepCode is the zigzag-encoded distance from the successor of the previous position,
	// and a time code below longDelayCode the units since the previous arrival. Otherwise the value follows.
	timeCodeBits                            = 3
	longStepCode, newTagCode, longDelayCode = 30, 31, 7
)

// SymbolPosition is a symbol's block in the high byte, and its index in the low one.
type SymbolPosition uint16

// NewSymbolPosition returns the position of a symbol.
func NewSymbolPosition(block, index int) SymbolPosition { return SymbolPosition(block<<8 | index) }

// Arrival is the receipt of one symbol, at a time on the viewer's clock.
type Arrival struct {
	Time     time.Duration
	Tag      SegmentTag
	Position SymbolPosition
}

// Arrivals lists the symbols that a viewer has received from its edge. Symbols are the same for
// all viewers, so only the edge knows when it sent each, and it derives the measurements of the path.
type Arrivals struct {
	// ReportTime is when the Feedback was made, and StartTime the first arrival of Log, on the viewer's clock.
	ReportTime, StartTime time.Duration
	// ReceivedCount counts the session's symbols up to the end of Log, and wraps. It reveals a lost Feedback.
	ReceivedCount uint16
	// MarkedCount counts the datagrams that arrived with an ECN congestion mark, and wraps. ReadsMarks says that the viewer can see them.
	MarkedCount uint8
	ReadsMarks  bool
	// Log holds entries written by AppendArrival. The first follows an Arrival that has only StartTime.
	Log []byte
}

// AppendArrival appends the entry of arrival to log, and advances previous to what a reader will decode.
func AppendArrival(log []byte, previous *Arrival, arrival Arrival) []byte {
	step := int64(int16(arrival.Position - previous.Position - 1))
	stepCode, delay := uint64(step<<1^step>>63), uint64(min(max(arrival.Time-previous.Time, 0)/ArrivalUnit, math.MaxUint32))
	positionCode := min(stepCode, longStepCode)
	if arrival.Tag != previous.Tag {
		positionCode = newTagCode
	}
	log = append(log, byte(positionCode<<timeCodeBits|min(delay, longDelayCode)))
	if positionCode == newTagCode {
		log = binary.BigEndian.AppendUint32(log, uint32(arrival.Tag))
	}
	if positionCode >= longStepCode {
		log = binary.AppendUvarint(log, stepCode)
	}
	if delay >= longDelayCode {
		log = binary.AppendUvarint(log, delay)
	}
	*previous = Arrival{Time: previous.Time + time.Duration(delay)*ArrivalUnit, Tag: arrival.Tag, Position: arrival.Position}
	return log
}

// ReadEntries decodes log, which follows a, until entries is full, and advances a to the last one.
// It returns their number and the rest of log, which is nil after a malformed entry.
func (a *Arrival) ReadEntries(log []byte, entries []Arrival) (count int, rest []byte) {
	arrival := *a
	for ; count < len(entries) && len(log) > 0; count++ {
		stepCode, delay := uint64(log[0]>>timeCodeBits), uint64(log[0]&longDelayCode)
		// Jitter makes a long delay unpredictable, so one that takes one byte is read without a branch.
		if isLong := (delay + 1) >> timeCodeBits; stepCode < longStepCode && len(log) > 2 && uint64(log[1])*isLong < 0x80 {
			delay, log = delay+(uint64(log[1])-delay)*isLong, log[1+isLong&1:]
		} else {
			arrival.Tag, stepCode, delay, log = readLongEntry(log, arrival.Tag)
		}
		arrival.Position += 1 + SymbolPosition(stepCode>>1^-(stepCode&1))
		arrival.Time += time.Duration(uint32(delay)) * ArrivalUnit
		entries[count] = arrival
	}
	*a = arrival
	return count, log
}

// readLongEntry reads the fields of an entry of any length.
func readLongEntry(log []byte, previousTag SegmentTag) (tag SegmentTag, stepCode, delay uint64, rest []byte) {
	tag, stepCode, delay, rest = previousTag, uint64(log[0]>>timeCodeBits), uint64(log[0]&longDelayCode), log[1:]
	if stepCode == newTagCode {
		if len(rest) < 4 {
			return 0, 0, 0, nil
		}
		tag, rest = SegmentTag(binary.BigEndian.Uint32(rest)), rest[4:]
	}
	if stepCode >= longStepCode {
		stepCode, rest = readLogUvarint(rest)
	}
	if delay == longDelayCode {
		delay, rest = readLogUvarint(rest)
	}
	return tag, stepCode, delay, rest
}

func readLogUvarint(data []byte) (value uint64, rest []byte) {
	if value, length := binary.Uvarint(data); length > 0 {
		return value, data[length:]
	}
	return 0, nil
}

func (a *Arrivals) appendFields(buffer []byte) []byte {
	buffer = AppendDuration(AppendDuration(buffer, a.ReportTime), a.ReportTime.Truncate(time.Microsecond)-a.StartTime)
	buffer = append(buffer, a.MarkedCount, packFlags(a.ReadsMarks))
	return AppendPrefixed(binary.BigEndian.AppendUint16(buffer, a.ReceivedCount), a.Log)
}

func (a *Arrivals) readFields(reader *Reader) {
	a.ReportTime = reader.ReadDuration()
	a.StartTime = a.ReportTime - reader.ReadDuration()
	a.MarkedCount = reader.ReadUint8()
	reader.readFlags(&a.ReadsMarks)
	a.ReceivedCount, a.Log = reader.ReadUint16(), reader.ReadPrefixed()
}
