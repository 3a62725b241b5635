package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
)

// Alert is the description of an alert that this side sends.
type Alert uint8 //nolint:errname // It is the term of the RFCs.

// The values are those of RFC 8446, section 6.
//
//nolint:errname // These are the terms of the RFCs.
const (
	AlertCloseNotify       Alert = 0
	AlertUnexpectedMessage Alert = 10
	AlertBadRecordMAC      Alert = 20
	AlertRecordOverflow    Alert = 22
	AlertProtocolVersion   Alert = 70
	alertUserCanceled      Alert = 90
)

const (
	levelWarning, levelFatal = 1, 2
	// KeyUpdateMessage requests no update from the peer. A last byte of 1 would.
	KeyUpdateMessage = "\x18\x00\x00\x01\x00"
	// maxIgnoredCount consecutive records without application data end a connection, as in crypto/tls.
	maxIgnoredCount = 16
	// A record's payload may exceed MaxContentLength by these lengths.
	maxTLS12Expansion, maxTLS13Expansion = 2048, 256
)

func (a Alert) Error() string { return "invalid TLS record: " + tls.AlertError(a).Error() }

// FormatContent returns the content of the alert's record.
func (a Alert) FormatContent() []byte {
	if a == AlertCloseNotify {
		return []byte{levelWarning, byte(a)}
	}
	return []byte{levelFatal, byte(a)}
}

// ReceiverState is all that a Receiver needs to continue after any byte.
type ReceiverState struct {
	Keys Keys
	// PartialRecord is the start of the next record, and PartialMessage that of a KeyUpdate message.
	PartialRecord, PartialMessage []byte
	// IsKeyUpdateRequested obliges the sender to send KeyUpdateMessage before further application data. The sender clears it.
	IsKeyUpdateRequested bool
}

// Receiver turns the bytes from a client into application data. It does no I/O.
type Receiver struct {
	*ReceiverState
	cipher       *Cipher
	ignoredCount int
}

// NewReceiver returns a Receiver that updates state.
func NewReceiver(state *ReceiverState) *Receiver {
	return &Receiver{ReceiverState: state, cipher: NewCipher(state.Keys)}
}

// OpenRecords appends the application data of each complete record in stream to output. stream starts with PartialRecord, and
// the new PartialRecord is a subslice of it. An error is final: io.EOF after close_notify, or an Alert that is due to the peer, or the peer's alert.
func (r *Receiver) OpenRecords(output, stream []byte) (_ []byte, err error) {
	maxLength := MaxContentLength + maxTLS12Expansion
	if r.cipher.isTLS13 {
		maxLength = MaxContentLength + maxTLS13Expansion
	}
	for len(stream) >= HeaderLength && err == nil {
		length := getRecordLength(stream)
		if binary.BigEndian.Uint16(stream[1:]) != tls.VersionTLS12 {
			return output, AlertProtocolVersion
		}
		if length > HeaderLength+maxLength {
			return output, AlertRecordOverflow
		}
		if len(stream) < length {
			break
		}
		output, err = r.openRecord(output, stream[:length])
		stream = stream[length:]
	}
	r.PartialRecord = stream
	return output, err
}

func (r *Receiver) openRecord(output, record []byte) ([]byte, error) {
	if r.cipher.isTLS13 && ContentType(record[0]) == TypeChangeCipherSpec && string(record[HeaderLength:]) == "\x01" && len(r.PartialMessage) == 0 {
		return output, r.countIgnored()
	}
	extended, contentType, err := r.cipher.OpenRecord(output, r.Keys.Sequence, record)
	if err != nil {
		return output, err
	}
	r.Keys.Sequence++
	switch content := extended[len(output):]; {
	case contentType == TypeHandshake && r.cipher.isTLS13 && len(content) > 0:
		return output, r.handleMessage(content)
	case len(r.PartialMessage) > 0:
	case contentType == TypeApplicationData && len(content) > 0:
		r.ignoredCount = 0
		return extended, nil
	case contentType == TypeApplicationData:
		return output, r.countIgnored()
	case contentType == TypeAlert && len(content) == 2:
		return output, r.handleAlert(content[0], Alert(content[1]))
	}
	return output, AlertUnexpectedMessage
}

// handleMessage accepts only a KeyUpdate, which must end its record.
func (r *Receiver) handleMessage(fragment []byte) error {
	message := append(bytes.Clone(r.PartialMessage), fragment...)
	if r.PartialMessage = nil; len(message) < len(KeyUpdateMessage) {
		r.PartialMessage = message
		return nil
	}
	request := message[len(message)-1]
	if string(message[:len(message)-1]) != KeyUpdateMessage[:len(KeyUpdateMessage)-1] || request > 1 {
		return AlertUnexpectedMessage
	}
	r.Keys, r.IsKeyUpdateRequested = r.Keys.DeriveNext(), r.IsKeyUpdateRequested || request == 1
	r.cipher = NewCipher(r.Keys)
	return r.countIgnored()
}

func (r *Receiver) handleAlert(level byte, description Alert) error {
	switch {
	case description == AlertCloseNotify:
		return io.EOF
	case r.cipher.isTLS13 && description == alertUserCanceled, !r.cipher.isTLS13 && level == levelWarning:
		return r.countIgnored()
	default:
		return fmt.Errorf("the peer has sent a fatal alert: %w", tls.AlertError(description))
	}
}

func (r *Receiver) countIgnored() error {
	if r.ignoredCount++; r.ignoredCount > maxIgnoredCount {
		return AlertUnexpectedMessage
	}
	return nil
}
