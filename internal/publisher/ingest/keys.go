package ingest

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const identityFormat = "identity"

var absoluteURI = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:`)

// keyTag is an EXT-X-KEY line.
type keyTag struct {
	line, method, format string
	// encryptsWholeFile means that only the playlist describes a file.
	hasIV, encryptsWholeFile bool
}

// keySet is the key tags in effect, of which each key format has one.
type keySet []keyTag

// isExternalURI reports whether viewers can resolve uri, which they cannot if it names one of the encoder's uploads.
func isExternalURI(uri string) bool {
	return absoluteURI.MatchString(uri) && !channelPrefix.MatchString(uri)
}

// withTag returns the keys that are in effect after an EXT-X-KEY line.
func (s keySet) withTag(line string) (keySet, error) {
	attributes := attribute.ParseList(line)
	added := keyTag{line, attributes.GetValue("METHOD"), cmp.Or(attributes.GetValue("KEYFORMAT"), identityFormat), attributes.GetValue("IV") != "", hlstag.EncryptsWholeFile(line)}
	if added.method == "NONE" {
		return nil, nil
	}
	if !added.encryptsWholeFile && strings.HasPrefix(strings.ToUpper(strings.TrimSpace(added.method)), "AES-") {
		return nil, fmt.Errorf(`METHOD of a key for whole files must be "AES-128", got %.32q`, added.method)
	}
	// The URI is not quoted, because it can contain the ingest token.
	if !isExternalURI(attributes.GetValue("URI")) || strings.Contains(line, "\r") {
		return nil, fmt.Errorf("URI of the %.32s key must be the absolute URI of a key server, because edges serve no keys", added.method)
	}
	s = append(slices.DeleteFunc(slices.Clone(s), func(earlier keyTag) bool { return earlier.format == added.format }), added)
	if length := len(s.formatTags(0, false)); length > media.MaxTagsLength {
		return nil, fmt.Errorf("key tags of one segment must have at most %d bytes, got %d", media.MaxTagsLength, length)
	}
	return s, nil
}

func (s keySet) encryptsWholeFiles() bool {
	return slices.ContainsFunc(s, func(tag keyTag) bool { return tag.encryptsWholeFile })
}

// formatTags returns media.Rendition.Keys for the encoder's sequence number. Without an IV attribute that number
// is the IV (RFC 8216, section 5.2), and edges number segments anew. Encrypted fMP4 samples have their own IVs.
func (s keySet) formatTags(sequence uint64, isFMP4 bool) string {
	var text []byte
	for _, tag := range s {
		text = append(text, tag.line...)
		if !tag.hasIV && (tag.encryptsWholeFile || tag.format == identityFormat && !isFMP4) {
			text = fmt.Appendf(text, ",IV=0x%032X", sequence)
		}
		text = append(text, '\n')
	}
	return string(text)
}
