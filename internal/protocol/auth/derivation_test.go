package auth

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// inputKey is the hexkey of the OpenSSL 3.0 commands that computed the expected values. Both ends of a
// round trip would change together, so only these tests notice a change that breaks older nodes and clients.
var inputKey = bytes.Repeat([]byte{1}, sha256.Size)

// openssl kdf -keylen 16 -kdfopt mac:HMAC -kdfopt digest:SHA2-256 -kdfopt hexkey:KEY -kdfopt 'salt:spillway join' -kdfopt hexinfo:02aabb SSKDF
func TestJoinDerivationAgreesWithOpenSSL(t *testing.T) {
	const expected = "d1d2a95c822b0d125dd931390ee9c387"
	secret := new(deriver).deriveValue((*[sha256.Size]byte)(inputKey), labelSecret, []byte{0xaa}, []byte{0xbb})
	if actual := hex.EncodeToString(secret[:]); actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

// openssl kdf -keylen 16 -kdfopt digest:SHA2-256 -kdfopt hexkey:KEY -kdfopt 'info:spillway ticket' HKDF
func TestTicketKeyAgreesWithOpenSSL(t *testing.T) {
	expectedKey := testutil.RequireValue(hex.DecodeString("5734c06ab6d3d409dbb577614a05fa76"))
	aead := testutil.RequireValue(cipher.NewGCM(testutil.RequireValue(aes.NewCipher(expectedKey))))
	sealed := testutil.RequireValue(NewTicketCipher([][]byte{inputKey})).Seal(nil, &Ticket{Channel: "final"})
	version, nonce, ciphertext := sealed[:1], sealed[1:ticketHeaderSize], sealed[ticketHeaderSize:]
	if _, err := aead.Open(nil, nonce, ciphertext, version); err != nil {
		t.Errorf("key %x does not open the ticket: %v", expectedKey, err)
	}
}
