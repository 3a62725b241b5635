package fec

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// Key is the AES-128 key of one segment. A key must never encrypt two different segments.
type Key = [16]byte

// newKeystream returns the AES-CTR keystream of a segment from offset, a multiple of
// the cipher's block size. Counting starts at zero, because each key is used for one segment.
func newKeystream(key Key, offset int) cipher.Stream {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // NewCipher fails only for an invalid key length.
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	return cipher.NewCTR(block, counter[:])
}
