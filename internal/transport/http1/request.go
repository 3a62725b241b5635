// Package http1 parses the requests and frames the responses of an HTTP/1.1 server, without I/O. It covers only what players
// send, with the results of net/http, which must get every other request. See journal/request-loop.md.
package http1

import (
	"bytes"
	"errors"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// MaxHeaderLength bounds the request line and the fields of a request that ParseRequest accepts.
const MaxHeaderLength = 8 << 10

// maxFieldCount also bounds how often a client can have the start of a request parsed again.
const maxFieldCount = 48

// These are the errors of ParseRequest.
var (
	ErrIncomplete  = errors.New("the request's header has not ended")
	ErrUnsupported = errors.New("the request is malformed, or needs a complete HTTP server")
)

// The bits of byteClasses say where a byte needs no further check.
const (
	classPath = 1 << iota
	classQuery
	className
	classValue
)

var byteClasses = func() (classes [256]uint8) {
	for index := range classes {
		character := byte(index)
		if character >= ' ' && character != 0x7f || character == '\t' {
			classes[index] |= classValue
		}
		if httpguts.IsTokenRune(rune(character)) {
			classes[index] |= className
		}
		if character > ' ' && character < 0x7f {
			classes[index] |= classQuery
		}
		if path := "/" + string(character); (&url.URL{Path: path}).EscapedPath() == path {
			classes[index] |= classPath
		}
	}
	return classes
}()

func hasOnlyClass(text string, class uint8) bool {
	for index := range len(text) {
		class &= byteClasses[text[index]]
	}
	return class != 0
}

// Parser holds the memory of one request at a time. The zero value is ready for use.
type Parser struct {
	url    url.URL
	header http.Header
	values [maxFieldCount]string
}

// ParseRequest sets the fields of request that net/http's server takes from the start of input, and returns the length of that part.
// It accepts a GET, HEAD or OPTIONS of HTTP/1.1 without a body or an upgrade. The next call reuses request.URL and request.Header, but no string.
func (p *Parser) ParseRequest(request *http.Request, input []byte) (length int, err error) {
	lineLength, length, isComplete := measureLines(input[:min(len(input), MaxHeaderLength)])
	if lineLength > 0 && (!p.parseRequestLine(request, string(input[:lineLength])) || !p.parseFields(request, string(input[lineLength:length]))) {
		return 0, ErrUnsupported
	}
	switch {
	case isComplete && request.Host != "":
	case isComplete || len(input) >= MaxHeaderLength:
		return 0, ErrUnsupported
	default:
		return 0, ErrIncomplete
	}
	if pragmas := p.header["Pragma"]; len(pragmas) > 0 && pragmas[0] == "no-cache" && p.header["Cache-Control"] == nil {
		p.header["Cache-Control"] = []string{"no-cache"}
	}
	request.Proto, request.ProtoMajor, request.ProtoMinor, request.Body = "HTTP/1.1", 1, 1, http.NoBody
	request.Close = httpguts.HeaderValuesContainsToken(p.header["Connection"], "close")
	return length, nil
}

// measureLines returns the length of the first line, and that of all complete ones up to an empty one.
func measureLines(input []byte) (firstLength, length int, hasEmptyLine bool) {
	for !hasEmptyLine {
		lineLength := bytes.IndexByte(input[length:], '\n') + 1
		if lineLength == 0 {
			break
		}
		if length == 0 {
			firstLength = lineLength
		}
		hasEmptyLine = lineLength == len("\r\n") && input[length] == '\r'
		length += lineLength
	}
	return firstLength, length, hasEmptyLine
}

func (p *Parser) parseRequestLine(request *http.Request, line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, isSupported := strings.CutSuffix(rest, " HTTP/1.1\r\n")
	if !isSupported || !strings.HasPrefix(target, "/") || method != http.MethodGet && method != http.MethodHead && method != http.MethodOptions {
		return false
	}
	request.Method, request.RequestURI, request.URL = method, target, &p.url
	if path, query, hasQuery := strings.Cut(target, "?"); hasOnlyClass(path, classPath) && hasOnlyClass(query, classQuery) && hasQuery == (query != "") {
		p.url = url.URL{Path: path, RawQuery: query}
		return true
	}
	var err error
	request.URL, err = url.ParseRequestURI(target)
	return err == nil && !strings.Contains(target, " ")
}

// parseFields takes complete lines.
func (p *Parser) parseFields(request *http.Request, lines string) bool {
	if p.header == nil {
		p.header = http.Header{}
	}
	clear(p.header)
	request.Header, request.Host = p.header, ""
	for index := 0; lines != "" && lines != "\r\n"; index++ {
		lineLength := strings.IndexByte(lines, '\n') + 1
		line, hasCRLF := strings.CutSuffix(lines[:lineLength], "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if lines = lines[lineLength:]; !hasCRLF || !hasColon || index == maxFieldCount || name == "" || !hasOnlyClass(name, className) || !hasOnlyClass(value, classValue) {
			return false
		}
		if p.values[index] = textproto.TrimString(value); !p.addField(request, canonicalizeName(name), p.values[index:index+1:index+1]) {
			return false
		}
	}
	return true
}

// canonicalizeName spares a valid name in the usual form the second validation.
func canonicalizeName(name string) string {
	for index, startsWord := 0, true; index < len(name); index, startsWord = index+1, name[index] == '-' {
		if character := name[index]; startsWord && 'a' <= character && character <= 'z' || !startsWord && 'A' <= character && character <= 'Z' {
			return textproto.CanonicalMIMEHeaderKey(name)
		}
	}
	return name
}

// addField retains values, which has one element.
func (p *Parser) addField(request *http.Request, name string, values []string) bool {
	switch name {
	case "Content-Length", "Transfer-Encoding", "Expect", "Upgrade":
		return false
	case "Host":
		isFirst := request.Host == ""
		request.Host = values[0]
		return isFirst && request.Host != "" && httpguts.ValidHostHeader(request.Host)
	case "Connection":
		// net/http has two rules for the tokens of a list.
		if !strings.EqualFold(values[0], "keep-alive") && values[0] != "close" && values[0] != "Close" || p.header[name] != nil {
			return false
		}
	}
	if earlier := p.header[name]; earlier != nil {
		values = slices.Concat(earlier, values)
	}
	p.header[name] = values
	return true
}
