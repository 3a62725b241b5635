// Package hlstag writes the tags that the nodes' playlists share with those of a viewer. It is small enough for WebAssembly.
package hlstag

import (
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media/attribute"
)

// KeyState holds the EXT-X-KEY lines in effect at the end of a playlist's text. The zero value is that of an empty playlist.
type KeyState struct{ lines string }

// AppendKeys appends the tags that put keys in effect, which is as in media.Rendition.
func (s *KeyState) AppendKeys(text []byte, keys string) []byte {
	if keys == s.lines {
		return text
	}
	// A tag replaces only the key of its own format.
	if s.lines != "" && !slices.Equal(listKeyFormats(s.lines), listKeyFormats(keys)) {
		text = append(text, "#EXT-X-KEY:METHOD=NONE\n"...)
	}
	s.lines = keys
	return append(text, keys...)
}

// AppendMap appends the EXT-X-MAP for a segment with keys. An AES-128 key before that tag would apply to
// the initialization section. Any other precedes it, so that a player sets up decryption before its first append.
func (s *KeyState) AppendMap(text []byte, uri, initKeys, keys string) []byte {
	if initKeys != "" || EncryptsWholeFile(keys) {
		keys = initKeys
	}
	return append(s.AppendKeys(text, keys), `#EXT-X-MAP:URI="`+uri+"\"\n"...)
}

// AppendUnencryptedFile ends the scope of an AES-128 key, with which a player would decrypt the next file. Other keys apply only to samples.
func (s *KeyState) AppendUnencryptedFile(text []byte) []byte {
	if EncryptsWholeFile(s.lines) {
		return s.AppendKeys(text, "")
	}
	return text
}

// EncryptsWholeFile reports whether one of the EXT-X-KEY lines in keys encrypts the container as well as the samples.
func EncryptsWholeFile(keys string) bool {
	const method = "AES-128"
	for line := range strings.Lines(keys) {
		// The first condition only avoids the parser's allocations.
		if strings.Contains(line, method) && attribute.ParseList(line).GetValue("METHOD") == method {
			return true
		}
	}
	return false
}

func listKeyFormats(keys string) (formats []string) {
	for line := range strings.Lines(keys) {
		_, rest, _ := strings.Cut(line, `KEYFORMAT="`)
		format, _, _ := strings.Cut(rest, `"`)
		formats = append(formats, format)
	}
	return formats
}
