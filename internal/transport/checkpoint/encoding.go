package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

// formatVersion must change with the encoding, and with the record boundaries of a Sender. A connection of another version is reset.
const formatVersion = 1

// maxOutputCount covers a KeyUpdate, a response and an alert.
const maxOutputCount = 3

var errMalformed = errors.New("the checkpoint is malformed")

func appendNumber(data []byte, value int) []byte { return binary.AppendUvarint(data, uint64(value)) }

func appendBytes[T string | []byte](data []byte, value T) []byte {
	return append(appendNumber(data, len(value)), value...)
}

func appendKeys(data []byte, keys tlsrecord.Keys) []byte {
	return binary.AppendUvarint(appendBytes(appendNumber(data, int(keys.Suite)), keys.Secret), keys.Sequence)
}

// Encode appends c to data.
func (c *Checkpoint) Encode(data []byte) []byte {
	data = binary.AppendUvarint(binary.AppendUvarint(append(data, formatVersion), c.Offsets.Sent), c.Offsets.Received)
	data = appendKeys(appendKeys(data, c.SendKeys), c.Receiver.Keys)
	for _, field := range [...][]byte{c.Receiver.PartialRecord, c.Receiver.PartialMessage, c.Input, c.Session} {
		data = appendBytes(data, field)
	}
	keyUpdateCount := 0
	if c.Receiver.IsKeyUpdateRequested {
		keyUpdateCount = 1
	}
	data = appendNumber(appendNumber(appendNumber(data, keyUpdateCount), int(c.ContinuationCount)), len(c.Outputs))
	for _, output := range c.Outputs {
		data = appendBytes(appendBytes(appendNumber(data, int(output.Type)), output.Prefix), output.Body.Name)
		data = appendNumber(appendNumber(appendNumber(data, output.Body.Start), output.Body.End), output.FirstRecordLength)
	}
	return data
}

// Decode returns the checkpoint that Encode has written. It does not retain data.
func Decode(data []byte) (*Checkpoint, error) {
	d := decoder{data: data}
	if version := d.readNumber(math.MaxUint8); version != formatVersion {
		return nil, fmt.Errorf("the checkpoint has format %d, expected %d", version, formatVersion)
	}
	c := &Checkpoint{Offsets: Offsets{d.readNumber(math.MaxInt64), d.readNumber(math.MaxInt64)}}
	c.SendKeys, c.Receiver.Keys = d.readKeys(), d.readKeys()
	c.Receiver.PartialRecord, c.Receiver.PartialMessage, c.Input, c.Session = d.readBytes(), d.readBytes(), d.readBytes(), d.readBytes()
	c.Receiver.IsKeyUpdateRequested, c.ContinuationCount = d.readNumber(1) == 1, uint8(d.readNumber(math.MaxUint8))
	for remainingCount := d.readNumber(maxOutputCount); remainingCount > 0; remainingCount-- {
		output := Output{Type: tlsrecord.ContentType(d.readNumber(math.MaxUint8)), Prefix: d.readBytes()}
		output.Body = Body{string(d.readBytes()), int(d.readNumber(math.MaxInt32)), int(d.readNumber(math.MaxInt32))}
		output.FirstRecordLength = int(d.readNumber(tlsrecord.MaxContentLength))
		if output.getBodyLength() < 0 || output.getBodyLength() > 0 && remainingCount > 1 || output.getLength() == 0 || output.FirstRecordLength == 0 {
			return nil, errMalformed
		}
		c.Outputs = append(c.Outputs, output)
	}
	if d.hasFailed || len(d.data) > 0 || !c.SendKeys.IsValid() || c.Receiver.Keys.Suite != 0 && !c.Receiver.Keys.IsValid() {
		return nil, errMalformed
	}
	return c, nil
}

// decoder returns zero values after a failure.
type decoder struct {
	data      []byte
	hasFailed bool
}

func (d *decoder) readNumber(maxValue uint64) uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 || value > maxValue {
		d.data, d.hasFailed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readBytes() (value []byte) {
	if length := d.readNumber(math.MaxInt32); length > uint64(len(d.data)) {
		d.data, d.hasFailed = nil, true
	} else if length > 0 {
		value, d.data = bytes.Clone(d.data[:length]), d.data[length:]
	}
	return value
}

func (d *decoder) readKeys() tlsrecord.Keys {
	return tlsrecord.Keys{Suite: uint16(d.readNumber(math.MaxUint16)), Secret: d.readBytes(), Sequence: d.readNumber(math.MaxUint64)}
}
