package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/bolero-sports/spillway/internal/system/prefetch"
)

const nonceSize = 12

// Message is a control message between a viewer and an edge. Passing one to a
// Sealer makes it escape, so hot paths reuse a heap-allocated value.
type Message interface {
	getType() Type
	appendFields(buffer []byte) []byte
	parseFields(plaintext []byte) error
}

// Nonce is the explicit AES-GCM nonce of a sealed datagram.
type Nonce struct {
	// Prefix is random per Sealer, so parties that share a secret never repeat a nonce.
	Prefix uint64
	// Counter starts at 1 and rises with each datagram; the receiver uses it to drop replays.
	Counter uint32
}

// Sealer encrypts and authenticates the control messages of one session end.
type Sealer struct {
	aead  cipher.AEAD
	nonce Nonce
}

// NewSealer returns a Sealer for the session secret of a ticket. noncePrefix
// must be freshly drawn from a cryptographic random source.
func NewSealer(secret [16]byte, noncePrefix uint64) Sealer {
	// Neither call can fail with a 16-byte key, except under GODEBUG=fips140=only, which docs/reference/security.md excludes.
	block, _ := aes.NewCipher(secret[:])
	aead, _ := cipher.NewGCM(block)
	return Sealer{aead: aead, nonce: Nonce{Prefix: noncePrefix}}
}

// GetNoncePrefix returns the prefix that this end seals with.
func (s *Sealer) GetNoncePrefix() uint64 { return s.nonce.Prefix }

// PrefetchKey loads the expanded key into the CPU's cache.
func (s *Sealer) PrefetchKey() { prefetch.LoadInterface(s.aead) }

// Seal appends the datagram that carries message to buffer.
func (s *Sealer) Seal(buffer []byte, session SessionID, message Message) []byte {
	start := len(buffer)
	buffer = Header{Type: message.getType(), Session: session}.Append(buffer)
	if attach, isAttach := message.(*Attach); isAttach {
		buffer = AppendPrefixed(buffer, attach.Ticket)
	}
	nonceStart := len(buffer)
	if s.nonce.Counter++; s.nonce.Counter == 0 {
		// A repeated nonce allows forgeries (RFC 5116, section 5.1.1). The peer rejects the new prefix, and the viewer attaches again.
		s.nonce.Prefix++
	}
	buffer = binary.BigEndian.AppendUint64(buffer, s.nonce.Prefix)
	buffer = binary.BigEndian.AppendUint32(buffer, s.nonce.Counter)
	bodyStart := len(buffer)
	buffer = message.appendFields(buffer)
	return s.aead.Seal(buffer[:bodyStart], buffer[nonceStart:bodyStart], buffer[bodyStart:], buffer[start:nonceStart])
}

// Open decrypts datagram in place and decodes it into message, whose slices
// then point into datagram. The datagram's type must be that of message.
func (s *Sealer) Open(datagram []byte, message Message) (Nonce, error) {
	header, err := ParseHeader(datagram)
	if err != nil {
		return Nonce{}, err
	}
	reader := NewReader(datagram[HeaderSize:])
	if attach, isAttach := message.(*Attach); isAttach {
		attach.Ticket = reader.ReadPrefixed()
	}
	associatedData := datagram[:len(datagram)-len(reader.remaining)]
	nonce := reader.ReadBytes(nonceSize)
	ciphertext := reader.ReadRemaining()
	if reader.Err() != nil || header.Type != message.getType() {
		return Nonce{}, ErrMalformed
	}
	plaintext, err := s.aead.Open(ciphertext[:0], nonce, ciphertext, associatedData)
	if err != nil {
		return Nonce{}, ErrAuthentication
	}
	return Nonce{Prefix: binary.BigEndian.Uint64(nonce), Counter: binary.BigEndian.Uint32(nonce[8:])}, message.parseFields(plaintext)
}
