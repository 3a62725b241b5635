// Package attribute reads the attribute lists of HLS tags (RFC 8216, section 4.2).
package attribute

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var pattern = regexp.MustCompile(`([A-Z0-9-]+)=("[^"]*"|[^,"\n]*)`)

// List is the NAME=VALUE pairs of a tag. Each element is the pair, its name, and its value with any quotes.
type List [][]string

// ParseList returns the pairs in text, and ignores what is not one.
func ParseList(text string) List { return pattern.FindAllStringSubmatch(text, -1) }

// GetValue returns an attribute's value without quotes, or "".
func (l List) GetValue(name string) string {
	for _, attribute := range l {
		if attribute[1] == name {
			return strings.Trim(attribute[2], `"`)
		}
	}
	return ""
}

// GetNumber returns an attribute's value, or 0 if it is absent, malformed, negative or implausibly large.
func (l List) GetNumber(name string) float64 {
	if number, err := strconv.ParseFloat(l.GetValue(name), 64); err == nil && number > 0 && number < 1e12 {
		return number
	}
	return 0
}

// GetDate returns the value of a date attribute, whose time zone may lack its colon. It returns the zero time if that is absent or malformed.
func (l List) GetDate(name string) time.Time {
	date, err := time.Parse(time.RFC3339, l.GetValue(name))
	if err != nil {
		date, _ = time.Parse("2006-01-02T15:04:05Z0700", l.GetValue(name))
	}
	return date
}

// GetBytes returns the value of a hexadecimal attribute, or nil if it is absent or malformed.
func (l List) GetBytes(name string) []byte {
	if value, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(l.GetValue(name)), "0x")); err == nil && len(value) > 0 {
		return value
	}
	return nil
}

// FormatOthers returns the list without the named attributes.
func (l List) FormatOthers(names ...string) string {
	var others []string
	for _, attribute := range l {
		if !slices.Contains(names, attribute[1]) {
			others = append(others, attribute[0])
		}
	}
	return strings.Join(others, ",")
}
