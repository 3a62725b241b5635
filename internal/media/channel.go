package media

import (
	"fmt"
	"strings"
	"time"
)

const (
	// MissedSuffix follows a channel's name in that of its missed media: what was saved after the timeline had passed its time.
	// No publisher can use such a name, and a token for the channel grants it.
	MissedSuffix = ".missed"
	// MissedTag begins the line of Program.Tags that names the CHANNEL and the first SEQUENCE of media that is missing near an entry.
	MissedTag = "#EXT-X-SPILLWAY-MISSED:"
)

// TrimMissedSuffix returns the channel whose missed media name is, or else name.
func TrimMissedSuffix(name string) string { return strings.TrimSuffix(name, MissedSuffix) }

// FindRetention returns the element of retentions for channel or its missed media, in any letter case, or else fallback. No two keys differ only in case.
func FindRetention(retentions map[string]time.Duration, channel string, fallback time.Duration) time.Duration {
	channel = TrimMissedSuffix(channel)
	if retention, isFound := retentions[channel]; isFound {
		return retention
	}
	for name, retention := range retentions {
		if strings.EqualFold(name, channel) {
			return retention
		}
	}
	return fallback
}

// ValidateChannelName accepts the names that a viewer can play.
func ValidateChannelName(name string) error {
	return ValidatePublishedChannelName(TrimMissedSuffix(name))
}

// ValidatePublishedChannelName accepts the names that a publisher can use. They are safe in a URL path, a file name and a metric label.
func ValidatePublishedChannelName(name string) error {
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
