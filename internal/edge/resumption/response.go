// Package resumption finishes the responses of a failed machine on the edge that takes over their viewers (journal/finishing-responses.md).
//
// An edge copies the checkpoint of each response to two other edges before it sends the first byte. A successor seals the
// same records again, sends the bytes that the client lacks, and closes the connection. It never seals a record that the checkpoint
// does not list, and a checkpoint is copied only once its records are final. So no record number seals two plaintexts,
// whichever copies are lost, late or used twice, and no copy needs an acknowledgment.
package resumption

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

const (
	// maxFrameLength covers the header and session of a segment's response, and a live playlist.
	maxFrameLength = 4 << 10
	// A frame's length precedes it, and its responseHeader comes first.
	lengthSize, headerLength = 2, 48
)

// connectionKey has IPv6 or IPv4-mapped addresses.
type connectionKey struct {
	Server, Client         [16]byte
	ServerPort, ClientPort uint16
}

func newConnectionKey(server, client netip.AddrPort) connectionKey {
	return connectionKey{server.Addr().As16(), client.Addr().As16(), server.Port(), client.Port()}
}

// position is the TCP sequence number of a byte that a connection's server sends.
type position struct {
	Connection connectionKey
	Sequence   uint32
}

// findMissingByte returns the position of the first byte that the sender of segment lacks.
func findMissingByte(segment *tcprepair.Segment) position {
	return position{newConnectionKey(segment.Server, segment.Client), segment.Acknowledgment}
}

// responseHeader is the part of a response that has a fixed size.
type responseHeader struct {
	Start position
	// WireLength counts the response's TLS records.
	WireLength uint32
	Parameters tcprepair.Parameters
}

// appendFields equals binary.Append, whose reflection would take a tenth of the time of a copy.
func (h *responseHeader) appendFields(data []byte) []byte {
	key, order := &h.Start.Connection, binary.BigEndian
	data = append(append(data, key.Server[:]...), key.Client[:]...)
	data = order.AppendUint16(order.AppendUint16(data, key.ServerPort), key.ClientPort)
	data = order.AppendUint32(order.AppendUint32(data, h.Start.Sequence), h.WireLength)
	return append(order.AppendUint16(data, h.Parameters.MSS), h.Parameters.Options, h.Parameters.WindowScales)
}

// response is the copy of a connection's latest response.
type response struct {
	responseHeader
	// checkpoint is an encoded checkpoint.Checkpoint without receive keys.
	checkpoint []byte
}

// findOffset returns the bytes of the response that precede sequence, which may be its end.
func (r *response) findOffset(sequence uint32) (offset uint32, isWithin bool) {
	offset = sequence - r.Start.Sequence
	return offset, offset <= r.WireLength
}

// appendFrame appends a 16-bit length, header, and the result of appendCheckpoint. It returns nil beyond maxFrameLength.
func appendFrame(data []byte, header *responseHeader, appendCheckpoint func([]byte) []byte) []byte {
	start := len(data) + lengthSize
	if data = appendCheckpoint(header.appendFields(append(data, 0, 0))); len(data)-start > maxFrameLength {
		return nil
	}
	binary.BigEndian.PutUint16(data[start-lengthSize:], uint16(len(data)-start))
	return data
}

// parseFields is the inverse of appendFields. data has headerLength bytes.
func (h *responseHeader) parseFields(data []byte) {
	order := binary.BigEndian
	h.Start.Connection = connectionKey{[16]byte(data), [16]byte(data[16:]), order.Uint16(data[32:]), order.Uint16(data[34:])}
	h.Start.Sequence, h.WireLength = order.Uint32(data[36:]), order.Uint32(data[40:])
	h.Parameters = tcprepair.Parameters{MSS: order.Uint16(data[44:]), Options: data[46], WindowScales: data[47]}
}

// readFrame returns io.EOF at the end of a frame. The result is valid until the next use of reader, which has room for a frame.
func readFrame(reader *bufio.Reader) (result response, err error) {
	prefix, err := reader.Peek(lengthSize)
	if errors.Is(err, io.EOF) && len(prefix) > 0 {
		return result, io.ErrUnexpectedEOF
	} else if err != nil {
		return result, err
	}
	length := int(binary.BigEndian.Uint16(prefix))
	if length < headerLength || length > maxFrameLength {
		return result, fmt.Errorf("a frame must have %d to %d bytes, got %d", headerLength, maxFrameLength, length)
	}
	frame, err := reader.Peek(lengthSize + length)
	if errors.Is(err, io.EOF) {
		return result, io.ErrUnexpectedEOF
	} else if err != nil {
		return result, err
	}
	result.parseFields(frame[lengthSize:])
	result.checkpoint = frame[lengthSize+headerLength:]
	_, err = reader.Discard(len(frame))
	return result, err
}
