package revocation

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

var (
	// tokenPattern also matches a truncated token. It begins with the base64url of "{" and a quotation mark or white space.
	tokenPattern = regexp.MustCompile(`e(yJ|y[AB]|wo[gJi]|w0K)[\w-]+\.e[\w-]+(\.[\w-]+)?`)
	// ticketURLPattern matches the URL of an edge, and a CDN's signed URL.
	ticketURLPattern = regexp.MustCompile(`/hls/([\w-]{32,}|\d+\.[\w-]{16,}\.[^/]+)/`)
	// annotationPattern matches a comment, or the separator of a table's next column.
	annotationPattern = regexp.MustCompile(`^#|\s#|[,;]$`)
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

// ParseSubject accepts a "sub" claim, the same as a quoted string with escapes, or a text that contains a token, such as a join URL.
func ParseSubject(text string) (string, error) {
	if unquoted, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		text = unquoted
	} else if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return "", fmt.Errorf("subject must be printable UTF-8, or a quoted string with escapes, got %.100q", text)
	} else if annotationPattern.MatchString(text) && !tokenPattern.MatchString(text) {
		return "", fmt.Errorf("subject must not have a comment or a final separator; if that is part of it, write %.100q with the quotation marks", text)
	}
	if text == "" {
		return "", errors.New("subject must not be empty")
	}
	if ticketURLPattern.MatchString(text) && !tokenPattern.MatchString(text) {
		return "", errors.New("URL must contain a token, got one with a ticket or a CDN's signature; find its subject in `spillway status` or the session records")
	}
	if len(text) <= auth.MaxSubjectLength { // Every valid token is longer.
		return text, nil
	}
	return parseLongSubject(text)
}

// parseLongSubject refuses a damaged token, whose hash would be revoked without any effect.
func parseLongSubject(text string) (subject string, err error) {
	for _, token := range tokenPattern.FindAllString(text, -1) {
		credential, err := auth.ParseCredential(token)
		switch {
		case err != nil:
			return "", err
		case credential.GetSubject() == "":
			return "", errors.New("token's payload must be JSON")
		case subject != "" && subject != credential.GetSubject():
			return "", fmt.Errorf("tokens in one line or argument must have one subject, got %q and %q", subject, credential.GetSubject())
		}
		subject = credential.GetSubject()
	}
	return cmp.Or(subject, auth.ShortenSubject(text)), nil
}

// FormatSubject is the inverse of ParseSubject. It quotes a subject that a terminal or a list could misrepresent.
func FormatSubject(subject string) string {
	if quoted := strconv.Quote(subject); quoted[1:len(quoted)-1] != subject || strings.Contains(subject, " ") || annotationPattern.MatchString(subject) {
		return quoted
	}
	return subject
}
