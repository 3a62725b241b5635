package viewerhttp

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"strings"
	"sync"
)

// gzipHeader has the deflate method, and no name, time or operating system (RFC 1952).
const gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for an invalid level
	return compressor
}}

// Text is a response body that is compressed once, however many viewers receive it after a prefix of their own. It is immutable.
type Text struct{ plain, deflated []byte }

// NewText compresses plain, and retains it.
func NewText(plain []byte) Text {
	var buffer bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&buffer)
	_, _ = compressor.Write(plain) // a bytes.Buffer cannot fail
	_ = compressor.Close()
	return Text{plain, buffer.Bytes()}
}

// Encode returns prefix and the text, in gzip format if request accepts that, and sets the matching fields of header.
// prefix must be shorter than 64 KiB.
func (t Text) Encode(header http.Header, request *http.Request, prefix string) []byte {
	header["Vary"] = []string{"Accept-Encoding"}
	if !strings.Contains(strings.ToLower(request.Header.Get("Accept-Encoding")), "gzip") {
		return t.AppendPlain([]byte(prefix))
	}
	header["Content-Encoding"] = []string{"gzip"}
	// A stored block, which is not the last, holds the prefix (RFC 1951, section 3.2.4). Browsers read only the first of several gzip members.
	const storedHeaderLength, trailerLength = 5, 8
	body := make([]byte, 0, len(gzipHeader)+storedHeaderLength+len(prefix)+len(t.deflated)+trailerLength)
	body = binary.LittleEndian.AppendUint16(append(append(body, gzipHeader...), 0), uint16(len(prefix)))
	body = append(binary.LittleEndian.AppendUint16(body, ^uint16(len(prefix))), prefix...)
	checksum := crc32.Update(crc32.ChecksumIEEE(body[len(body)-len(prefix):]), crc32.IEEETable, t.plain)
	body = binary.LittleEndian.AppendUint32(append(body, t.deflated...), checksum)
	return binary.LittleEndian.AppendUint32(body, uint32(len(prefix)+len(t.plain)))
}

// AppendPlain appends the uncompressed text to body.
func (t Text) AppendPlain(body []byte) []byte { return append(body, t.plain...) }

// IsFromScript reports whether a page's script sent request, as hls.js and Shaka Player do. Native players send neither field.
func IsFromScript(request *http.Request) bool {
	return request.Header.Get("Sec-Fetch-Mode") == "cors" || request.Header.Get("Origin") != ""
}

// HasRange reports whether request may ask for less than the whole body. ffmpeg asks for the whole with a range.
func HasRange(request *http.Request) bool {
	ranges := request.Header.Get("Range")
	return ranges != "" && ranges != "bytes=0-"
}
