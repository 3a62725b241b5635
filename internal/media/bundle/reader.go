package bundle

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// ErrIncomplete means that the data ends within the header.
var ErrIncomplete = errors.New("bundle is incomplete")

// Reader separates the segments of one bundle while its bytes arrive. The zero value is ready to use, and a copy continues independently.
type Reader struct {
	// received holds the bytes before the header is complete.
	received []byte
	header   *Header
	// version is 0 for a plain segment.
	version byte
	// mediaLength counts the bytes that have followed the header.
	mediaLength int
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
	if r.version == 0 {
		return Header{}, slices.Clip(data), nil
	}
	header = *r.header
	// The last element collects the rendition's bytes.
	tracks := append(slices.Clip(header.Tracks), Track{})
	skippedLength := r.mediaLength
	r.mediaLength += len(data)
	for next := range r.header.iteratePieces(r.version) {
		track, earlierLength := &tracks[next.index], min(next.end-next.start, skippedLength)
		track.Offset, skippedLength = track.Offset+earlierLength, skippedLength-earlierLength
		if length := min(next.end-next.start-earlierLength, len(data)); length > 0 {
			maxAddedLength := min(len(data), r.header.getLength(next.index)-next.start-earlierLength)
			track.Data, data = append(slices.Grow(track.Data, maxAddedLength), data[:length]...), data[length:]
		}
	}
	header.Tracks = tracks[:len(header.Tracks)]
	return header, tracks[len(header.Tracks)].Data, nil
}

// readHeader returns the bytes after the header.
func (r *Reader) readHeader(data []byte) ([]byte, error) {
	if r.received != nil {
		data = slices.Concat(r.received, data)
	}
	if !bytes.HasPrefix(data, []byte(signature)) {
		r.header = new(Header)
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
	r.header, r.version, r.received = &header, data[len(signature)], nil
	return data[end:], nil
}
