package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxTagListLength keeps an Announcement below the size of a symbol.
const MaxTagListLength = 880

// TagList holds playlist lines of the encoder in timeline order. Each follows the decimal sequence number of its entry and a space.
type TagList string

// AddTags returns l with the lines of a later entry. It omits a line that exceeds MaxTagListLength, and then the oldest lines that do not fit.
func (l TagList) AddTags(sequence uint64, tags string) TagList {
	for line := range strings.Lines(tags) {
		if added := fmt.Sprint(sequence, " ", line); len(added) <= MaxTagListLength {
			kept := string(l)
			for len(kept)+len(added) > MaxTagListLength {
				_, kept, _ = strings.Cut(kept, "\n")
			}
			l = TagList(kept + added)
		}
	}
	return l
}

// TrimBefore returns l without the lines of the entries before first.
func (l TagList) TrimBefore(first uint64) TagList {
	for line := range strings.Lines(string(l)) {
		number, _, _ := strings.Cut(line, " ")
		if sequence, err := strconv.ParseUint(number, 10, 64); err == nil && sequence >= first {
			break
		}
		l = l[len(line):]
	}
	return l
}

// SelectTags returns the lines of the entries from first to last, inclusive.
func (l TagList) SelectTags(first, last uint64) (tags []string) {
	for line := range strings.Lines(string(l)) {
		number, tag, _ := strings.Cut(line, " ")
		if sequence, err := strconv.ParseUint(number, 10, 64); err == nil && first <= sequence && sequence <= last {
			tags = append(tags, strings.TrimSuffix(tag, "\n"))
		}
	}
	return tags
}
