package secrets

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

const (
	// KeyLength is the length in bytes of a token or ticket key.
	KeyLength = 32
	// MaxKeyCount bounds the work of rejecting a forged token, which is tried against every key.
	MaxKeyCount = 4
	// keyPrefix is the format version that begins each line of a key file.
	keyPrefix = "v1:"
)

// Labels are comments that record a key's phase in a rotation. Nodes ignore them.
const (
	currentLabel  = "# current"
	nextLabel     = "# next"
	previousLabel = "# previous"
)

// Keys is a list of symmetric keys. The first signs, and all of them verify.
type Keys [][]byte

// String hides the keys from formatted output.
func (k Keys) String() string { return fmt.Sprintf("[%d keys]", len(k)) }

// LogValue hides the keys from logs.
func (k Keys) LogValue() slog.Value { return slog.StringValue(k.String()) }

func generateKey() []byte {
	key := make([]byte, KeyLength)
	rand.Read(key)
	return key
}

// parseKeys reads one key per line. Its errors never quote a line, because a line is a secret.
func parseKeys(text string) (Keys, error) {
	var keys Keys
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		line = strings.ToLower(strings.TrimSpace(line))
		if line == "" {
			continue
		}
		digits, hasPrefix := strings.CutPrefix(line, keyPrefix)
		key, err := hex.DecodeString(digits)
		if !hasPrefix || err != nil || len(key) != KeyLength {
			return nil, fmt.Errorf("line %d: expected %q and %d hexadecimal digits", index+1, keyPrefix, 2*KeyLength)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New("the file contains no key")
	}
	if len(keys) > MaxKeyCount {
		return nil, fmt.Errorf("expected at most %d keys, got %d", MaxKeyCount, len(keys))
	}
	return keys, nil
}

func readKeys(path string) (Keys, error) {
	data, err := tlsserver.ReadPEMFile(path)
	if err != nil {
		return nil, err
	}
	keys, err := parseKeys(string(data))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// formatKey returns a line of a key file. label is one of the label constants.
func formatKey(key []byte, label string) []byte {
	return fmt.Appendf(nil, "%s%x %s\n", keyPrefix, key, label)
}
