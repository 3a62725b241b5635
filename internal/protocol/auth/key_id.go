package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// TokenKeyID names a token key, and reveals nothing of it. 0 names none.
type TokenKeyID uint32

func computeSignature(key, message []byte) []byte {
	signer := hmac.New(sha256.New, key)
	signer.Write(message)
	return signer.Sum(nil)
}

func computeKeyID(key []byte) TokenKeyID {
	return TokenKeyID(binary.BigEndian.Uint32(computeSignature(key, []byte("spillway token key ID"))) | 1)
}

// FindKeyID returns the ID of the key that has signed token, or 0.
func (v *TokenVerifier) FindKeyID(token string) TokenKeyID {
	credential, err := ParseCredential(token)
	for _, key := range v.keys {
		if err == nil && hmac.Equal(computeSignature(key, credential.signingInput), credential.signature[:]) {
			return computeKeyID(key)
		}
	}
	return 0
}

// ListKeyIDs returns the ID of each key. The first key signs.
func (v *TokenVerifier) ListKeyIDs() (ids []TokenKeyID) {
	for _, key := range v.keys {
		ids = append(ids, computeKeyID(key))
	}
	return ids
}

// IsKeyRetired reports whether id names a key that v does not have.
func (v *TokenVerifier) IsKeyRetired(id TokenKeyID) bool {
	return id != 0 && !slices.Contains(v.ListKeyIDs(), id)
}

// SetTokenKeyID must follow SetGrant. It makes the session's end explicit, because the sealed form has the ID after that field.
func (t *Ticket) SetTokenKeyID(id TokenKeyID) {
	t.TokenKeyID, t.SessionExpiresAt = id, t.GetSessionEndTime()
}

// ListKeyIDs returns a nonzero ID for each key, which reveals nothing of it. The first key seals. The caller must not modify the result.
func (c *TicketCipher) ListKeyIDs() []uint32 { return c.keyIDs }
