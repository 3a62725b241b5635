package wire

import (
	"encoding/binary"
	"math"
)

// TagBatchSequence as the Sequence of a TagRequest asks for a batch: the tags of the timeline from the entry First to one that
// the edge chooses. A batch begins with its range.
const TagBatchSequence = math.MaxInt64

// TagRequest names the TagList from the entry First to the announced entry Sequence, inclusive.
// Offset is a byte position in that list. Sequence is 0 in an absent request.
type TagRequest struct {
	First, Sequence uint64
	Offset          int
}

func (r *TagRequest) appendFields(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, r.First), r.Sequence), uint64(r.Offset))
}

func (r *TagRequest) readFields(reader *Reader) {
	r.First, r.Sequence, r.Offset = reader.ReadUvarint(math.MaxInt64), reader.ReadUvarint(math.MaxInt64), int(reader.ReadUvarint(maxPagedTagLength))
}

// TagPage holds the bytes from Offset of a requested list that has Length bytes.
type TagPage struct {
	TagRequest
	Length int
	Data   string
}

func (*TagPage) getType() Type { return TypeTagPage }

func (p *TagPage) appendFields(buffer []byte) []byte {
	return append(binary.AppendUvarint(p.TagRequest.appendFields(buffer), uint64(p.Length)), p.Data...)
}

func (p *TagPage) parseFields(plaintext []byte) error {
	reader := NewReader(plaintext)
	p.readFields(&reader)
	p.Length, p.Data = int(reader.ReadUvarint(maxPagedTagLength)), string(reader.ReadRemaining())
	return reader.Err()
}
