package fec

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// Key is the AES-128 key of one segment. A key must never encrypt two different segments.
type Key = [16]byte

// applyKeystream encrypts or decrypts source into destination with AES-CTR. source begins at offset
// in its segment, a multiple of the cipher's block size. Counting starts at zero, because each key is used for one segment.
func applyKeystream(destination, source []byte, offset int, key Key) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // NewCipher fails only for an invalid key length.
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	cipher.NewCTR(block, counter[:]).XORKeyStream(destination, source)
}
