package tlsrecord

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"slices"
)

const (
	// HeaderLength covers a record's type, version and length.
	HeaderLength = 5
	// MaxContentLength is the most plaintext that one record holds.
	MaxContentLength = 16 << 10

	nonceLength, tagLength = 12, 16
)

// ContentType is the type of a record's content.
type ContentType uint8

// The values are those of RFC 8446, section 5.1.
const (
	TypeChangeCipherSpec ContentType = 20
	TypeAlert            ContentType = 21
	TypeHandshake        ContentType = 22
	TypeApplicationData  ContentType = 23
)

// Cipher seals or opens the records of one Keys.Secret. It is not safe for concurrent use.
type Cipher struct {
	*suite
	aead cipher.AEAD
	iv   [nonceLength]byte
	// These would otherwise be allocated for each record.
	nonce          [nonceLength]byte
	additionalData [8 + HeaderLength]byte
}

// NewCipher requires keys.IsValid.
func NewCipher(keys Keys) *Cipher {
	c := &Cipher{suite: suites[keys.Suite]}
	key, iv := keys.Secret[:c.keyLength], keys.Secret[c.keyLength:]
	if c.isTLS13 {
		key, iv = c.expandLabel(keys.Secret, "key", c.keyLength), c.expandLabel(keys.Secret, "iv", c.ivLength)
	}
	copy(c.iv[:], iv)
	var err error
	if c.aead, err = c.newAEAD(key); err != nil {
		panic(err) // The key has the suite's length.
	}
	return c
}

// computeNonce covers the explicit nonce of AES-GCM in TLS 1.2 too, because the last 8 bytes of its iv are zero.
func (c *Cipher) computeNonce(counter uint64) []byte {
	c.nonce = c.iv
	binary.BigEndian.PutUint64(c.nonce[4:], binary.BigEndian.Uint64(c.iv[4:])^counter)
	return c.nonce[:]
}

func appendHeader(output []byte, contentType ContentType, length int) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(append(output, byte(contentType)), tls.VersionTLS12), uint16(length))
}

func (c *Cipher) buildTLS12AdditionalData(sequence uint64, contentType ContentType, contentLength int) []byte {
	return appendHeader(binary.BigEndian.AppendUint64(c.additionalData[:0], sequence), contentType, contentLength)
}

// SealRecord appends the record with number sequence to output. Its content is head and then the first length bytes of tail.
// The result depends on nothing else. The caller must never pass two contents for one sequence.
//
// An empty head saves a copy. TLS 1.3 encrypts contentType after the content, so there tail[length] must have that value too.
func (c *Cipher) SealRecord(output []byte, sequence uint64, contentType ContentType, head, tail []byte, length int) []byte {
	contentLength := len(head) + length
	output = slices.Grow(output, contentLength+c.getOverhead())
	payloadLength := contentLength + c.getOverhead() - HeaderLength
	plaintext := tail[:length]
	var additionalData []byte
	if c.isTLS13 {
		output = appendHeader(output, TypeApplicationData, payloadLength)
		additionalData = output[len(output)-HeaderLength:]
		if len(head) == 0 && length < len(tail) && tail[length] == byte(contentType) {
			plaintext = tail[:length+1]
		} else {
			plaintext = append(append(append(output[len(output):], head...), plaintext...), byte(contentType))
		}
	} else {
		output = appendHeader(output, contentType, payloadLength)
		additionalData = c.buildTLS12AdditionalData(sequence, contentType, contentLength)
		if c.getExplicitNonceLength() > 0 {
			output = binary.BigEndian.AppendUint64(output, sequence)
		}
		if len(head) > 0 {
			plaintext = append(append(output[len(output):], head...), plaintext...)
		}
	}
	return c.aead.Seal(output, c.computeNonce(sequence), plaintext, additionalData)
}

// OpenRecord appends the content of record, which includes its header, to output. Its error is an Alert.
func (c *Cipher) OpenRecord(output []byte, sequence uint64, record []byte) ([]byte, ContentType, error) {
	contentType, additionalData, payload := ContentType(record[0]), record[:HeaderLength], record[HeaderLength:]
	if len(payload) < c.getExplicitNonceLength()+tagLength {
		return output, 0, AlertBadRecordMAC
	}
	counter := sequence
	if c.getExplicitNonceLength() > 0 {
		counter, payload = binary.BigEndian.Uint64(payload), payload[c.getExplicitNonceLength():]
	}
	if !c.isTLS13 {
		additionalData = c.buildTLS12AdditionalData(sequence, contentType, len(payload)-tagLength)
	}
	extended, err := c.aead.Open(slices.Grow(output, len(payload)), c.computeNonce(counter), payload, additionalData)
	if err != nil {
		return output, 0, AlertBadRecordMAC
	}
	content, maxLength := extended[len(output):], MaxContentLength
	if c.isTLS13 {
		maxLength++
	}
	if len(content) > maxLength {
		return output, 0, AlertRecordOverflow
	}
	if c.isTLS13 {
		for len(content) > 0 && content[len(content)-1] == 0 {
			content = content[:len(content)-1]
		}
		if contentType != TypeApplicationData || len(content) == 0 {
			return output, 0, AlertUnexpectedMessage
		}
		content, contentType = content[:len(content)-1], ContentType(content[len(content)-1])
	}
	return extended[:len(output)+len(content)], contentType, nil
}
