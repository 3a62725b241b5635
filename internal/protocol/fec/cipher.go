package fec

import (
	"crypto/aes"
	"crypto/cipher"
)

// Key is the AES-128 key of one segment. A key must never encrypt two different segments.
type Key = [16]byte

// applyKeystream encrypts or decrypts source into destination with AES-CTR. The
// initial counter is zero, because each key is used for one segment.
func applyKeystream(destination, source []byte, key Key) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // NewCipher fails only for an invalid key length.
	}
	var counter [aes.BlockSize]byte
	cipher.NewCTR(block, counter[:]).XORKeyStream(destination, source)
}
