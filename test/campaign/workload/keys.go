package workload

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/client"
)

const (
	// EncryptedChannel is the channel that EncryptedMPEGTS encodes.
	EncryptedChannel = "video-encrypted"
	keyPeriod        = 5 * time.Second
	// keyURIPrefix puts each key into its tag, so that no key server can fail beside the faults.
	keyURIPrefix = "data:text/plain;base64,"
)

var keyTagPattern = regexp.MustCompile(`^#EXT-X-KEY:METHOD=AES-128,URI="` + keyURIPrefix + `([^"]+)",IV=0x([0-9a-f]{32})$`)

// writeKey gives ffmpeg a new key and IV through the file at infoPath.
func writeKey(infoPath string) error {
	secret := make([]byte, 2*aes.BlockSize)
	_, _ = rand.Read(secret) // It never fails.
	key, iv := secret[:aes.BlockSize], secret[aes.BlockSize:]
	keyPath := filepath.Join(filepath.Dir(infoPath), hex.EncodeToString(iv))
	return errors.Join(os.WriteFile(keyPath, key, 0o600),
		renameio.WriteFile(infoPath, fmt.Appendf(nil, "%s%s\n%s\n%x\n", keyURIPrefix, base64.StdEncoding.EncodeToString(key), keyPath, iv), 0o600))
}

// rotateKeys replaces the key until ctx ends, and returns the arguments with which ffmpeg follows it.
func rotateKeys(ctx context.Context) ([]string, error) {
	directory, err := os.MkdirTemp("", "spillway-keys-")
	if err != nil {
		return nil, err
	}
	infoPath := filepath.Join(directory, "info")
	go func() {
		defer os.RemoveAll(directory)
		for Sleep(ctx, keyPeriod) {
			_ = writeKey(infoPath) // The previous key stays valid.
		}
	}()
	return []string{"-hls_key_info_file", infoPath, "-hls_flags", "periodic_rekey"}, writeKey(infoPath)
}

// checkDecryption returns an error unless keyTag decrypts file to whole MPEG-TS packets. A wrong IV changes the first one's header.
func checkDecryption(file []byte, keyTag string) error {
	const packetLength = 188
	fields := keyTagPattern.FindStringSubmatch(keyTag)
	if fields == nil || len(file) == 0 || len(file)%aes.BlockSize != 0 {
		return fmt.Errorf("%w: an encrypted file has %d bytes and the key tag %q", errProtocol, len(file), keyTag)
	}
	key, _ := base64.StdEncoding.DecodeString(fields[1]) // NewCipher refuses a malformed key.
	iv, _ := hex.DecodeString(fields[2])                 // The pattern admits only digits.
	block, err := aes.NewCipher(key)
	if err != nil {
		return errors.Join(errProtocol, err)
	}
	text := make([]byte, len(file))
	cipher.NewCBCDecrypter(block, iv).CryptBlocks(text, file)
	if !bytes.HasPrefix(text, []byte("G@")) || (len(text)-int(text[len(text)-1]))%packetLength != 0 {
		return fmt.Errorf("%w: the key tag %q does not decrypt its file of %d bytes", errProtocol, keyTag, len(file))
	}
	return nil
}

// checkSegmentKeys applies checkDecryption to a segment of EncryptedChannel and to its audio.
func checkSegmentKeys(channel string, received client.Event) error {
	segment, isSegment := received.(client.Segment)
	if !isSegment || channel != EncryptedChannel {
		return nil
	}
	checkFile := func(file []byte, keys []client.Key) error {
		return checkDecryption(file, append(keys, client.Key{})[0].Tag)
	}
	err := checkFile(segment.Data, segment.Keys)
	for _, track := range segment.Tracks {
		for _, file := range track.Files {
			if file.Length > 0 {
				err = errors.Join(err, checkFile(track.Data[file.Offset:][:file.Length], file.Keys))
			}
		}
	}
	return err
}
