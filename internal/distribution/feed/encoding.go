package feed

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	frameHeaderLength = 4
	// maxFrameLength holds a full Window: MaxChannelCount times WindowLength entries of 4 KiB.
	maxFrameLength = MaxChannelCount * WindowLength * 4 << 10
	// maxAge replaces the age of a zero time, and keeps time arithmetic from overflowing.
	maxAge = 365 * 24 * time.Hour
)

// appendUpdateFrame encodes update. Times travel as ages at now, so clocks need
// not agree. sendOffset is the time since the stream began.
func appendUpdateFrame(buffer []byte, update Update, now time.Time, sendOffset time.Duration) []byte {
	return appendFrame(buffer, func(buffer []byte) []byte {
		buffer = binary.AppendUvarint(buffer, uint64(sendOffset))
		buffer = binary.BigEndian.AppendUint64(buffer, update.TimelineID)
		buffer = binary.AppendUvarint(buffer, update.Position)
		buffer = appendAge(buffer, now, update.ConfirmedTime)
		buffer = binary.AppendUvarint(buffer, uint64(len(update.Records)))
		for _, record := range update.Records {
			buffer = appendAge(appendAge(buffer, now, record.SavedTime), record.SavedTime, record.DueTime)
			buffer = appendEntry(buffer, record.Entry)
		}
		for _, record := range update.Records {
			buffer = appendExtension(buffer, record.Entry)
		}
		return buffer
	})
}

// parseUpdate decodes the payload of a frame. getSendTime converts the frame's send offset to local time.
func parseUpdate(payload []byte, getSendTime func(sendOffset time.Duration) time.Time) (Update, error) {
	reader := wire.NewReader(payload)
	sendTime := getSendTime(readDuration(&reader))
	var update Update
	update.TimelineID = reader.ReadUint64()
	update.Position = reader.ReadUvarint(math.MaxUint64)
	if age := readDuration(&reader); age < maxAge {
		update.ConfirmedTime = sendTime.Add(-age)
	}
	for count := reader.ReadUvarint(MaxChannelCount * (WindowLength + maxRevisionCount + maxDateRangeCount + MaxStreamEndCount)); count > 0 && reader.Err() == nil; count-- {
		savedTime := sendTime.Add(-readDuration(&reader))
		dueTime := savedTime.Add(-readDuration(&reader))
		update.Records = append(update.Records, Record{SavedTime: savedTime, DueTime: dueTime, Entry: readEntry(&reader)})
	}
	for _, record := range update.Records {
		readExtension(&reader, record.Entry)
	}
	return update, reader.Err()
}

func encodeEntriesFrame(entries []*media.Entry) []byte {
	return appendFrame(nil, func(buffer []byte) []byte {
		buffer = binary.AppendUvarint(buffer, uint64(len(entries)))
		for _, entry := range entries {
			buffer = appendEntry(buffer, entry)
		}
		for _, entry := range entries {
			buffer = appendExtension(buffer, entry)
		}
		return buffer
	})
}

func parseEntries(payload []byte) ([]*media.Entry, error) {
	reader := wire.NewReader(payload)
	var entries []*media.Entry
	for count := reader.ReadUvarint(MaxListCount); count > 0 && reader.Err() == nil; count-- {
		entries = append(entries, readEntry(&reader))
	}
	for _, entry := range entries {
		readExtension(&reader, entry)
	}
	return entries, reader.Err()
}

// appendFrame appends a big-endian length and the payload that appendPayload writes.
func appendFrame(buffer []byte, appendPayload func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendPayload(append(buffer, make([]byte, frameHeaderLength)...))
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderLength))
	return buffer
}

// readFrame returns the payload of the next frame.
func readFrame(reader io.Reader) ([]byte, error) {
	var header [frameHeaderLength]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	field := binary.BigEndian.Uint32(header[:])
	length := field &^ compressedFlag
	if length > maxFrameLength {
		return nil, fmt.Errorf("frame length must be at most %d, got %d", maxFrameLength, length)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(reader, payload); err != nil || field == length {
		return payload, err
	}
	return decompressPayload(payload)
}

func appendAge(buffer []byte, now, past time.Time) []byte {
	return binary.AppendUvarint(buffer, uint64(min(max(now.Sub(past), 0), maxAge)))
}

func readDuration(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadUvarint(math.MaxInt64))
}
