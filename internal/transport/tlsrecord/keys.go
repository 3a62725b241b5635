// Package tlsrecord is the record layer of a TLS 1.2 or 1.3 server. crypto/tls performs the handshake, but can neither export
// a connection's state nor seal a record without copying it (journal/connection-checkpoints.md).
package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"hash"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// Keys is the state of one direction of a connection, between two records.
type Keys struct {
	// Suite is the cipher suite's ID, which implies the version of TLS.
	Suite uint16
	// Secret is the traffic secret in TLS 1.3, and the key followed by the IV in TLS 1.2. It is immutable.
	Secret []byte
	// Sequence is the number of the next record.
	Sequence uint64
}

type suite struct {
	isTLS13             bool
	keyLength, ivLength int
	newHash             func() hash.Hash
	newAEAD             func(key []byte) (cipher.AEAD, error)
}

var suites = map[uint16]*suite{
	tls.TLS_AES_128_GCM_SHA256:                        {true, 16, nonceLength, sha256.New, newGCM},
	tls.TLS_AES_256_GCM_SHA384:                        {true, 32, nonceLength, sha512.New384, newGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256:                  {true, 32, nonceLength, sha256.New, chacha20poly1305.New},
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256:       {false, 16, 4, sha256.New, newGCM},
	tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256:         {false, 16, 4, sha256.New, newGCM},
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384:       {false, 32, 4, sha512.New384, newGCM},
	tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384:         {false, 32, 4, sha512.New384, newGCM},
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256: {false, 32, nonceLength, sha256.New, chacha20poly1305.New},
	tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256:   {false, 32, nonceLength, sha256.New, chacha20poly1305.New},
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// IsValid reports whether k has a supported suite and a secret of its length. The other methods require that.
func (k Keys) IsValid() bool {
	s := suites[k.Suite]
	return s != nil && (s.isTLS13 && len(k.Secret) == s.newHash().Size() || !s.isTLS13 && len(k.Secret) == s.keyLength+s.ivLength)
}

// IsTLS13 is false for TLS 1.2.
func (k Keys) IsTLS13() bool { return suites[k.Suite].isTLS13 }

// GetOverhead returns the bytes that a sealed record has beyond its content.
func (k Keys) GetOverhead() int { return suites[k.Suite].getOverhead() }

func (s *suite) getOverhead() int {
	if s.isTLS13 {
		return HeaderLength + 1 + tagLength
	}
	return HeaderLength + s.getExplicitNonceLength() + tagLength
}

func (s *suite) getExplicitNonceLength() int { return nonceLength - s.ivLength }

// DeriveNext returns the keys after a KeyUpdate message of TLS 1.3 (RFC 8446, section 7.2).
func (k Keys) DeriveNext() Keys {
	return Keys{Suite: k.Suite, Secret: suites[k.Suite].expandLabel(k.Secret, "traffic upd", len(k.Secret))}
}

// expandLabel is HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
func (s *suite) expandLabel(secret []byte, label string, length int) []byte {
	label = "tls13 " + label
	result, err := hkdf.Expand(s.newHash, secret, string([]byte{0, byte(length), byte(len(label))})+label+"\x00", length)
	if err != nil {
		panic(err) // Only a length of over 255 hashes fails.
	}
	return result
}

// expandMasterSecret returns both directions' Keys.Secret from the key block of TLS 1.2 (RFC 5246, sections 5 and 6.3).
func (s *suite) expandMasterSecret(masterSecret, clientRandom, serverRandom []byte) (clientSecret, serverSecret []byte) {
	mac := hmac.New(s.newHash, masterSecret)
	computeMAC := func(data []byte) []byte {
		mac.Reset()
		mac.Write(data)
		return mac.Sum(nil)
	}
	var block []byte
	seed := slices.Concat([]byte("key expansion"), serverRandom, clientRandom)
	for chain := computeMAC(seed); len(block) < 2*(s.keyLength+s.ivLength); chain = computeMAC(chain) {
		block = append(block, computeMAC(slices.Concat(chain, seed))...)
	}
	keys, ivs := block[:2*s.keyLength], block[2*s.keyLength:]
	return slices.Concat(keys[:s.keyLength], ivs[:s.ivLength]), slices.Concat(keys[s.keyLength:], ivs[s.ivLength:2*s.ivLength])
}
