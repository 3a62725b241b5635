package checkpoint

import (
	"bytes"
	"fmt"

	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

// TLS 1.3 encrypts a record's type after its content. So a record of a named Body ends before a byte that has the type's value,
// and is sealed straight from the cache. 98% of the ranges of searchLength bytes of video have one.
const searchLength = 1024

func (o *Output) getBodyLength() int { return o.Body.End - o.Body.Start }

func (o *Output) getLength() int { return len(o.Prefix) + o.getBodyLength() }

// getRecordStep is the distance between the latest possible ends of two records, which do not depend on the content.
func (o *Output) getRecordStep() int {
	if o.Body.Name != "" {
		return tlsrecord.MaxContentLength - searchLength
	}
	return tlsrecord.MaxContentLength
}

func (o *Output) countRecords() int {
	return 1 + (max(o.getLength()-o.FirstRecordLength, 0)+o.getRecordStep()-1)/o.getRecordStep()
}

// findRecordEnd returns the offset in o at which the record with index ends. body is the bytes of o.Body.
func (o *Output) findRecordEnd(index int, body []byte) int {
	end := o.FirstRecordLength + index*o.getRecordStep()
	if end >= o.getLength() {
		return o.getLength()
	}
	if start := end - searchLength - len(o.Prefix); index > 0 && start >= 0 && o.Body.Name != "" {
		if offset := bytes.IndexByte(body[start:start+searchLength], byte(o.Type)); offset >= 0 {
			return end - searchLength + offset
		}
	}
	return end
}

// GetEndOffset returns Offsets.Sent after the last of c.Outputs.
func (c *Checkpoint) GetEndOffset() uint64 {
	offset := c.Offsets.Sent
	for _, output := range c.Outputs {
		offset += uint64(output.getLength() + output.countRecords()*c.SendKeys.GetOverhead())
	}
	return offset
}

// Sender seals a connection's outputs. It does no I/O.
type Sender struct {
	// keys and recordOffset are the state before the next record, of which partialLength bytes have been returned.
	keys          tlsrecord.Keys
	cipher        *tlsrecord.Cipher
	recordOffset  uint64
	partialLength int

	// The next record has recordIndex in outputs[0], and starts at its contentOffset.
	outputs                    []Output
	body                       []byte
	recordIndex, contentOffset int
}

// NewSender returns a Sender without outputs, whose next record starts at the stream's offset.
func NewSender(keys tlsrecord.Keys, offset uint64) *Sender {
	return &Sender{keys: keys, cipher: tlsrecord.NewCipher(keys), recordOffset: offset}
}

// ContinueSender returns the Sender of c after sentOffset bytes. It calls openFile only if some of a Body is unsent.
func ContinueSender(c *Checkpoint, sentOffset uint64, openFile func(name string) ([]byte, error)) (*Sender, error) {
	if sentOffset < c.Offsets.Sent || sentOffset > c.GetEndOffset() {
		return nil, fmt.Errorf("the socket has sent %d bytes, but its checkpoint covers %d to %d", sentOffset, c.Offsets.Sent, c.GetEndOffset())
	}
	s := NewSender(c.SendKeys, c.Offsets.Sent)
	if s.outputs = c.Outputs; sentOffset == c.GetEndOffset() {
		for !s.IsDone() {
			s.keys.Sequence += uint64(s.outputs[0].countRecords())
			s.finishOutput()
		}
		s.recordOffset = sentOffset
		return s, nil
	}
	if body := c.Outputs[len(c.Outputs)-1].Body; body.End > body.Start {
		file, err := openFile(body.Name)
		if err != nil {
			return nil, err
		}
		if len(file) < body.End {
			return nil, fmt.Errorf("the checkpoint needs %d bytes of a file that has %d", body.End, len(file))
		}
		s.body = file[body.Start:body.End]
	}
	for end := s.findRecordEnd(); s.recordOffset+s.getSealedLength(end) <= sentOffset; end = s.findRecordEnd() {
		s.finishRecord(end)
	}
	s.partialLength = int(sentOffset - s.recordOffset)
	return s, nil
}

// IsDone reports whether all outputs have been sealed.
func (s *Sender) IsDone() bool { return len(s.outputs) == 0 }

// GetState returns Checkpoint.SendKeys and Offsets.Sent for the next outputs. It requires IsDone.
func (s *Sender) GetState() (tlsrecord.Keys, uint64) { return s.keys, s.recordOffset }

// SetOutputs requires IsDone. body is the bytes of the last output's Body.
func (s *Sender) SetOutputs(outputs []Output, body []byte) {
	if !s.IsDone() {
		panic("checkpoint: the record numbers of unfinished outputs must not be reassigned")
	}
	s.outputs, s.body = outputs, body
}

// GetUnsentLength returns the content that remains of the outputs.
func (s *Sender) GetUnsentLength() int {
	length := -s.contentOffset - max(s.partialLength-s.keys.GetOverhead(), 0)
	for index := range s.outputs {
		length += s.outputs[index].getLength()
	}
	return length
}

// AppendRecords appends the next bytes of the stream to buffer, for at most length bytes of content.
// It stops at the end of a record if it can, and otherwise seals the same record again in the next call.
func (s *Sender) AppendRecords(buffer []byte, length int) []byte {
	overhead, initialLength := s.keys.GetOverhead(), len(buffer)
	for !s.IsDone() && length > 0 {
		output, end := &s.outputs[0], s.findRecordEnd()
		excessLength := end - s.contentOffset - max(s.partialLength-overhead, 0) - length
		if excessLength > 0 && len(buffer) > initialLength {
			break
		}
		prefixLength, start := len(output.Prefix), len(buffer)
		head, tail := output.Prefix[min(s.contentOffset, prefixLength):min(end, prefixLength)], s.body[max(s.contentOffset-prefixLength, 0):]
		buffer = s.cipher.SealRecord(buffer, s.keys.Sequence, output.Type, head, tail, end-s.contentOffset-len(head))
		if s.partialLength > 0 {
			buffer = append(buffer[:start], buffer[start+s.partialLength:]...)
		}
		if excessLength > 0 {
			buffer = buffer[:len(buffer)-excessLength]
			s.partialLength += len(buffer) - start
			break
		}
		length = -excessLength
		s.finishRecord(end)
	}
	return buffer
}

func (s *Sender) findRecordEnd() int { return s.outputs[0].findRecordEnd(s.recordIndex, s.body) }

func (s *Sender) getSealedLength(end int) uint64 {
	return uint64(end - s.contentOffset + s.keys.GetOverhead())
}

func (s *Sender) finishRecord(end int) {
	s.keys.Sequence++
	s.recordOffset += s.getSealedLength(end)
	if s.partialLength, s.recordIndex, s.contentOffset = 0, s.recordIndex+1, end; end == s.outputs[0].getLength() {
		s.finishOutput()
	}
}

func (s *Sender) finishOutput() {
	if s.outputs[0].Type == tlsrecord.TypeHandshake { // A KeyUpdate is the only such message.
		s.keys = s.keys.DeriveNext()
		s.cipher = tlsrecord.NewCipher(s.keys)
	}
	if s.outputs, s.recordIndex, s.contentOffset = s.outputs[1:], 0, 0; s.IsDone() {
		s.outputs, s.body = nil, nil
	}
}
