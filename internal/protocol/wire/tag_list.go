package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxTagListLength keeps an Announcement below the size of a symbol.
const MaxTagListLength = 880

const (
	// MaxTagRangeLength bounds the line that PrependRange adds.
	MaxTagRangeLength = 40
	// MaxTagHistoryLength bounds the tags of earlier entries that an edge keeps for each channel.
	MaxTagHistoryLength = 64 << 10
	// maxPagedTagLength leaves room beyond that for one entry of the shortest lines.
	maxPagedTagLength = 4 * MaxTagHistoryLength
)

// TagList holds playlist lines of the encoder in timeline order. Each follows the decimal sequence number of its entry and a space.
// The first line can be a range of sequence numbers, such as "7-9". It has no space, so SelectTags ignores it.
type TagList string

// PrependRange returns l after a line with the range from first to last, inclusive.
func (l TagList) PrependRange(first, last uint64) TagList {
	return TagList(fmt.Sprintf("%d-%d\n", first, last)) + l
}

// ParseRange returns the arguments of PrependRange, if l begins with a range.
func (l TagList) ParseRange() (first, last uint64, hasRange bool) {
	line, _, _ := strings.Cut(string(l), "\n")
	firstText, lastText, hasSeparator := strings.Cut(line, "-")
	if !hasSeparator {
		return 0, 0, false
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	return first, last, firstErr == nil && lastErr == nil
}

// AddTags returns l with the lines of a later entry.
func (l TagList) AddTags(sequence uint64, tags string) TagList {
	var added []byte
	for line := range strings.Lines(tags) {
		added = fmt.Append(added, sequence, " ", line)
	}
	return l + TagList(added)
}

// TrimToLength returns the newest lines that together have at most maxLength bytes.
func (l TagList) TrimToLength(maxLength int) TagList {
	if len(l) <= maxLength {
		return l
	}
	_, kept, _ := strings.Cut(string(l[len(l)-maxLength-1:]), "\n")
	return TagList(kept)
}

// TrimBefore returns l without the lines of the entries before first. Its time is proportional to the length of the result.
func (l TagList) TrimBefore(first uint64) TagList {
	omitted := l
	for omitted != "" && omitted.GetLastSequence() >= first {
		omitted = omitted[:omitted.findLastLine()]
	}
	return l[len(omitted):]
}

// findLastLine returns the offset of the last line of l, which is not empty.
func (l TagList) findLastLine() int { return strings.LastIndexByte(string(l[:len(l)-1]), '\n') + 1 }

// GetLastSequence returns the last complete sequence number in l, which may end within a line, or 0.
func (l TagList) GetLastSequence() uint64 {
	for ; l != ""; l = l[:l.findLastLine()] {
		if number, _, isComplete := strings.Cut(string(l[l.findLastLine():]), " "); isComplete {
			sequence, _ := strconv.ParseUint(number, 10, 64) // A malformed number counts as 0.
			return sequence
		}
	}
	return 0
}

// SelectTags returns the lines of the entries from first to last, inclusive.
func (l TagList) SelectTags(first, last uint64) (tags []string) {
	for line := range strings.Lines(string(l)) {
		number, tag, hasTag := strings.Cut(line, " ")
		if sequence, err := strconv.ParseUint(number, 10, 64); err == nil && hasTag && first <= sequence && sequence <= last {
			tags = append(tags, strings.TrimSuffix(tag, "\n"))
		}
	}
	return tags
}
