package viewerhttp

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"strings"
	"sync"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// gzipHeader has the deflate method, and no name, time or operating system (RFC 1952).
const gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"

// Every response shares these.
var varyValues, gzipValues = []string{"Accept-Encoding"}, []string{"gzip"}

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for an invalid level
	return compressor
}}

// Text is a response body that is compressed once, however many viewers receive it after a prefix of their own. It is immutable.
type Text struct{ plain, deflated []byte }

// NewText compresses plain, and retains it.
func NewText(plain []byte) Text { return compressText(plain, (*flate.Writer).Close) }

// TextPart is like Text, but does not end a body.
type TextPart Text

// NewTextPart compresses plain, and retains it.
func NewTextPart(plain []byte) TextPart { return TextPart(compressText(plain, (*flate.Writer).Flush)) }

func compressText(plain []byte, finish func(*flate.Writer) error) Text {
	var buffer bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&buffer)
	_, _ = compressor.Write(plain) // a bytes.Buffer cannot fail
	_ = finish(compressor)
	return Text{plain, buffer.Bytes()}
}

// Encode returns prefix and the text, in gzip format if request accepts that, and sets the matching fields of header.
// prefix must be shorter than 64 KiB.
func (t Text) Encode(header http.Header, request *http.Request, prefix string) []byte {
	encoder := NewTextEncoder(header, request)
	return encoder.EncodeEnd(prefix, t)
}

// TextEncoder encodes one response body in pieces.
type TextEncoder struct {
	isGzip, hasStarted bool
	checksum, length   uint32
}

// NewTextEncoder chooses gzip format if request accepts that, and sets the matching fields of header.
func NewTextEncoder(header http.Header, request *http.Request) TextEncoder {
	header["Vary"] = varyValues
	isGzip := httpcall.SelectEncoding(request.Header, "gzip") != ""
	if isGzip {
		header["Content-Encoding"] = gzipValues
	}
	return TextEncoder{isGzip: isGzip}
}

// EncodePart returns the bytes that continue the body with part.
func (e *TextEncoder) EncodePart(part TextPart) []byte {
	if !e.isGzip {
		return part.plain
	}
	e.updateTrailer(part.plain)
	return append(e.appendHeader(nil), part.deflated...)
}

// EncodeEnd returns the bytes that end the body with prefix and t. prefix must be shorter than 64 KiB.
func (e *TextEncoder) EncodeEnd(prefix string, t Text) []byte {
	if !e.isGzip {
		return append([]byte(prefix), t.plain...)
	}
	const trailerLength = 8
	body := e.encodeStoredBlock(prefix, len(t.deflated)+trailerLength)
	e.updateTrailer(t.plain)
	body = binary.LittleEndian.AppendUint32(append(body, t.deflated...), e.checksum)
	return binary.LittleEndian.AppendUint32(body, e.length)
}

// EncodeLiteral returns the bytes that continue the body with text, which must be shorter than 64 KiB.
func (e *TextEncoder) EncodeLiteral(text string) []byte {
	if !e.isGzip {
		return []byte(text)
	}
	return e.encodeStoredBlock(text, 0)
}

// encodeStoredBlock returns text as a block that is not the last (RFC 1951, section 3.2.4), with room for spareLength more bytes. Browsers read only the first of several gzip members.
func (e *TextEncoder) encodeStoredBlock(text string, spareLength int) []byte {
	const storedHeaderLength = 5
	body := make([]byte, 0, len(gzipHeader)+storedHeaderLength+len(text)+spareLength)
	body = binary.LittleEndian.AppendUint16(append(e.appendHeader(body), 0), uint16(len(text)))
	body = append(binary.LittleEndian.AppendUint16(body, ^uint16(len(text))), text...)
	e.updateTrailer(body[len(body)-len(text):])
	return body
}

func (e *TextEncoder) appendHeader(body []byte) []byte {
	if e.hasStarted {
		return body
	}
	e.hasStarted = true
	return append(body, gzipHeader...)
}

func (e *TextEncoder) updateTrailer(plain []byte) {
	e.checksum, e.length = crc32.Update(e.checksum, crc32.IEEETable, plain), e.length+uint32(len(plain))
}

// IsFromScript reports whether a page's script sent request, as hls.js and Shaka Player do. Native players send neither field.
func IsFromScript(request *http.Request) bool {
	return request.Header.Get("Sec-Fetch-Mode") == "cors" || request.Header.Get("Origin") != ""
}

// HasRange reports whether request may ask for less than the whole body. ffmpeg asks for the whole with a range.
// A server must ignore another unit, which http.ServeContent would refuse.
func HasRange(request *http.Request) bool {
	ranges := request.Header.Get("Range")
	return strings.HasPrefix(ranges, "bytes=") && ranges != "bytes=0-"
}
