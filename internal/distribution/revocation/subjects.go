package revocation

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// ReadSubjects reads one subject per line, in the form of ParseSubject. It ignores empty lines and surrounding white space.
func ReadSubjects(input io.Reader) (subjects []string, err error) {
	scanner := bufio.NewScanner(transform.NewReader(input, textunicode.BOMOverride(encoding.Nop.NewDecoder())))
	lineNumber, encodedLength := 1, 0
	for ; scanner.Scan(); lineNumber++ {
		line := strings.TrimSpace(scanner.Text())
		if line == "" {
			continue
		}
		subject, err := ParseSubject(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if encodedLength += recordHeaderSize + len(subject); encodedLength > MaxLength {
			return nil, fmt.Errorf("line %d: subjects must take at most %d bytes, counting %d more for each", lineNumber, MaxLength, recordHeaderSize)
		}
		subjects = append(subjects, subject)
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d must have at most %d bytes", lineNumber, bufio.MaxScanTokenSize)
	}
	return subjects, scanner.Err()
}

// ParseSubject accepts a "sub" claim, the same as a quoted string with escapes, or a whole token.
func ParseSubject(text string) (string, error) {
	if credential, err := auth.ParseCredential(text); err == nil && credential.GetSubject() != "" {
		return credential.GetSubject(), nil
	}
	if unquoted, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		text = unquoted
	} else if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return "", fmt.Errorf("subject must be printable UTF-8, or a quoted string with escapes, got %.100q", text)
	}
	if text == "" {
		return "", errors.New("subject must not be empty")
	}
	return auth.ShortenSubject(text), nil
}

// FormatSubject is the inverse of ParseSubject. It quotes a subject that a terminal or a list could misrepresent.
func FormatSubject(subject string) string {
	if quoted := strconv.Quote(subject); quoted[1:len(quoted)-1] != subject || strings.Contains(subject, " ") {
		return quoted
	}
	return subject
}
