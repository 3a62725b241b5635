package bundle

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// ErrIncomplete means that the data ends within the header.
var ErrIncomplete = errors.New("bundle is incomplete")

// Reader separates the segments of one bundle while its bytes arrive. The zero value is ready to use.
type Reader struct {
	// received holds the bytes before the header is complete.
	received []byte
	header   *Header
	isPlain  bool
	// pieces is the layout of the bytes that have not arrived.
	pieces []piece
}

// Split returns the header of a bundle with its tracks' segments, and the rendition's segment. If data is only the
// first bytes of a bundle, so are they. The header is empty if data is a plain segment.
func Split(data []byte) (header Header, segment []byte, err error) { return new(Reader).ReadPart(data) }

// ReadPart is Split for the next bytes of the bundle: it returns only the media that data adds, which can alias data.
// After ErrIncomplete it can be called again.
func (r *Reader) ReadPart(data []byte) (header Header, segment []byte, err error) {
	if r.header == nil {
		if data, err = r.readHeader(data); err != nil {
			return Header{}, nil, err
		}
	}
	runs := make([][][]byte, len(r.header.Tracks)+1)
	for len(data) > 0 && len(r.pieces) > 0 {
		next := &r.pieces[0]
		length := min(next.length, len(data))
		runs[next.index], data = append(runs[next.index], data[:length:length]), data[length:]
		if next.length -= length; next.length == 0 {
			r.pieces = r.pieces[1:]
		}
	}
	header = *r.header
	header.Tracks = slices.Clone(header.Tracks)
	for index := range header.Tracks {
		header.Tracks[index].Data = joinRuns(runs[index])
		r.header.Tracks[index].Offset += len(header.Tracks[index].Data)
	}
	return header, joinRuns(runs[len(header.Tracks)]), nil
}

func joinRuns(runs [][]byte) []byte {
	if len(runs) == 1 {
		return runs[0]
	}
	return slices.Concat(runs...)
}

// readHeader returns the bytes after the header.
func (r *Reader) readHeader(data []byte) ([]byte, error) {
	if r.received != nil {
		data = slices.Concat(r.received, data)
	}
	if !bytes.HasPrefix(data, []byte(signature)) {
		r.header, r.pieces, r.isPlain = new(Header), []piece{{length: media.MaxSegmentLength}}, true
		return data, nil
	}
	end := uint64(prefixLength)
	if len(data) >= prefixLength {
		end += uint64(binary.BigEndian.Uint32(data[len(signature)+1:]))
	}
	if end > uint64(len(data)) {
		r.received = slices.Clone(data)
		return nil, ErrIncomplete
	}
	var header Header
	if err := json.Unmarshal(data[prefixLength:end], &header); err != nil {
		return nil, fmt.Errorf("decode bundle header: %w", err)
	}
	r.header, r.pieces, r.received = &header, header.listPieces(data[len(signature)]), nil
	return data[end:], nil
}
