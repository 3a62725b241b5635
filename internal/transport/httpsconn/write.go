package httpsconn

import (
	"errors"
	"slices"
	"sync"

	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

// MaxLength is the largest write that takes one system call. With its framing
// it fits four of TCP's 64 KiB buffers; a fifth for the last few bytes would cost nearly as much as a full one.
const MaxLength = 252 << 10

const (
	// maxBatchLength adds a response's header, or the part of a record that the previous write has left.
	maxBatchLength = MaxLength + tlsrecord.MaxContentLength
	// bufferLength adds the framing.
	bufferLength = maxBatchLength + 4<<10
	// maxPooledLength keeps the buffer of a long playlist from holding the header of a slow segment later.
	maxPooledLength = 8 << 10
	// defaultKeyUpdateSequence is below the 2^24.5 records that RFC 8446, section 5.5, allows for one AES-GCM key.
	defaultKeyUpdateSequence = 1 << 23
)

var (
	buffers               = sync.Pool{New: func() any { return new([bufferLength]byte) }}
	errUnfinishedResponse = errors.New("the declared body of the response has not been written completely")
)

// outputBuffer holds collected plaintext, and the outputs that refer to it.
type outputBuffer struct {
	content []byte
	// outputs has room for a KeyUpdate, the content and an alert.
	outputs [3]checkpoint.Output
}

// outputBuffers gets a buffer back only when neither a sender nor a checkpoint refers to it, because its bytes may have to be sealed again.
var outputBuffers = sync.Pool{New: func() any { return new(outputBuffer) }}

// writeMode is what Conn.Write does with the output of net/http.
type writeMode uint8

const (
	modeSend writeMode = iota
	// modeCollect appends to pending.
	modeCollect
	// modeFinish is modeCollect after the handler has returned, so that pending ends the response.
	modeFinish
	// modeSkip only counts, because the caller of net/http has the same bytes.
	modeSkip
)

func newOutput(contentType tlsrecord.ContentType, content []byte) checkpoint.Output {
	return checkpoint.Output{Type: contentType, Prefix: content, FirstRecordLength: tlsrecord.MaxContentLength}
}

func (c *Conn) Write(data []byte) (int, error) {
	if err := c.establish(); err != nil {
		return 0, err
	}
	if c.handshake.Fallback != nil {
		return c.handshake.Fallback.Write(data)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	switch c.mode {
	case modeSend:
		_ = c.sendOutputs(c.takePending(data), data, false) // It sets writeErr.
	case modeCollect, modeFinish:
		c.appendPending(data)
	case modeSkip:
		c.skippedLength += len(data)
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	return len(data), nil
}

// The remaining methods require writeMutex.

// appendPending returns the length of the collected plaintext.
func (c *Conn) appendPending(data []byte) int {
	if c.pending == nil {
		c.pending = outputBuffers.Get().(*outputBuffer)
	}
	c.pending.content = append(c.pending.content, data...)
	return len(c.pending.content)
}

// takePending returns the output for pending and then body, unless both are empty. No later write can change it.
func (c *Conn) takePending(body []byte) []checkpoint.Output {
	if c.pending == nil && len(body) == 0 || c.appendPending(nil)+len(body) == 0 {
		return nil
	}
	buffer := c.pending
	c.pending, c.sending = nil, buffer
	buffer.outputs[0] = newOutput(tlsrecord.TypeApplicationData, buffer.content)
	buffer.outputs[0].Body.End = len(body)
	return buffer.outputs[:1]
}

func (c *Conn) sendOutputs(outputs []checkpoint.Output, body []byte, endsResponse bool) error {
	if err := c.beginOutputs(outputs, body, endsResponse); err != nil {
		return err
	}
	return c.sendRecords(0)
}

// beginOutputs is the only way to the sender. It first saves outputs, if they end a response, or else that there is no checkpoint.
func (c *Conn) beginOutputs(outputs []checkpoint.Output, body []byte, endsResponse bool) error {
	if c.writeErr == nil && !c.sender.IsDone() {
		c.writeErr = errUnfinishedResponse
	}
	if c.writeErr != nil {
		return c.writeErr
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	keys, offset := c.sender.GetState()
	if c.state.Receiver.IsKeyUpdateRequested || keys.IsTLS13() && keys.Sequence >= c.server.keyUpdateSequence {
		c.state.Receiver.IsKeyUpdateRequested = false
		outputs = slices.Insert(outputs, 0, newOutput(tlsrecord.TypeHandshake, []byte(tlsrecord.KeyUpdateMessage)))
	}
	if len(c.logs) > 0 && endsResponse {
		c.removeRequest()
		c.savesEachRead = false
		c.state.SendKeys, c.state.Offsets.Sent, c.state.Outputs, c.state.ContinuationCount = keys, offset, outputs, 0
	}
	if c.isClosed || len(c.logs) > 0 && (endsResponse || !c.isStreaming) {
		c.isStreaming = !endsResponse
		if c.writeErr = c.saveCheckpoint(true); c.writeErr != nil {
			return c.writeErr
		}
	}
	c.response.isSaved = endsResponse
	c.sender.SetOutputs(outputs, body)
	return nil
}

// sendRecords sends the outputs, except for their last heldLength bytes and the start of the record that holds those.
func (c *Conn) sendRecords(heldLength int) error {
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	for length := c.sender.GetUnsentLength() - heldLength; length > 0 && c.writeErr == nil; length = c.sender.GetUnsentLength() - heldLength {
		if _, c.writeErr = c.Conn.Write(c.sender.AppendRecords(buffer[:0], min(length, maxBatchLength))); length <= maxBatchLength {
			break
		}
	}
	if c.writeErr == nil && c.sender.IsDone() {
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		c.state.SendKeys, c.state.Offsets.Sent = c.sender.GetState()
		c.state.Outputs = nil
		if c.sending != nil && cap(c.sending.content) <= maxPooledLength {
			*c.sending = outputBuffer{content: c.sending.content[:0]}
			outputBuffers.Put(c.sending)
		}
		c.sending = nil
	}
	return c.writeErr
}
