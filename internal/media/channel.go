package media

import (
	"fmt"
	"strings"
)

// ValidateChannelName accepts names that are safe in a URL path, a file name and a metric label.
func ValidateChannelName(name string) error {
	if name == "" || len(name) > MaxChannelNameLength {
		return fmt.Errorf("channel name must have 1 to %d characters, got %d", MaxChannelNameLength, len(name))
	}
	if strings.ContainsFunc(name, isForbiddenInChannelName) {
		return fmt.Errorf("channel name %q may contain only letters, digits, '-' and '_'", name)
	}
	return nil
}

func isForbiddenInChannelName(r rune) bool {
	isAlphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
	return !isAlphanumeric && r != '-' && r != '_'
}
