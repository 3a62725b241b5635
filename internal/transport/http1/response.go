package http1

import (
	"fmt"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// maxBufferedLength is net/http's: a body of up to this length gets a Content-Length if its handler sets none.
const maxBufferedLength = 2048

// Sink takes the bytes of a Response.
type Sink interface {
	// Collect adds a copy of data to what the next SendBody starts with.
	Collect(data []byte)
	// SendBody sends what has been collected, and then data, which is a part of the body without framing. data may be empty.
	// totalLength is the Content-Length if all of the body takes this way, and otherwise -1.
	SendBody(data []byte, totalLength int) error
}

// Response is an http.ResponseWriter with the output of net/http, except for the order of its fields. It has no informational status, no trailer and no other transfer coding than its own.
type Response struct {
	sink   Sink
	header http.Header
	// head is the status line and the handler's fields, from WriteHeader until the Sink has them. buffered is the body's start until then.
	head, buffered []byte
	responseState
}

type responseState struct {
	// status is 0 before WriteHeader, and contentLength -1 if it is unknown.
	status, contentLength, writtenLength int
	isHead, closesConnection             bool
	// These say which fields head has. hasType also stands for a Content-Encoding.
	hasType, hasDate, hasClose bool
	isCommitted, isChunked     bool
}

// Begin prepares r for the answer to request. The zero value needs nothing else.
func (r *Response) Begin(request *http.Request, sink Sink) {
	if r.header == nil {
		r.header = http.Header{}
	}
	clear(r.header)
	r.sink, r.head, r.buffered = sink, r.head[:0], r.buffered[:0]
	r.responseState = responseState{contentLength: -1, isHead: request.Method == http.MethodHead, closesConnection: request.Close}
}

// Header implements http.ResponseWriter.
func (r *Response) Header() http.Header { return r.header }

// WriteHeader implements http.ResponseWriter.
func (r *Response) WriteHeader(status int) {
	if r.status != 0 {
		return
	}
	if status < http.StatusOK || status > 999 {
		panic(fmt.Sprintf("http1: the status must be from 200 to 999, got %d", status))
	}
	r.status, r.head = status, strconv.AppendInt(append(r.head, "HTTP/1.1 "...), int64(status), 10)
	if text := http.StatusText(status); text != "" {
		r.head = append(append(append(r.head, ' '), text...), "\r\n"...)
	} else {
		r.head = fmt.Appendf(r.head, " status code %d\r\n", status)
	}
	for name, values := range r.header {
		if r.inspectField(name, values) {
			for _, value := range values {
				r.head = appendField(r.head, name, value)
			}
		}
	}
}

// inspectField reports whether the field is to be sent.
func (r *Response) inspectField(name string, values []string) bool {
	first := ""
	if len(values) > 0 {
		first = values[0]
	}
	switch name {
	case "Content-Length":
		length, err := strconv.Atoi(first)
		if err != nil || length < 0 {
			return false
		}
		r.contentLength = length
		return r.allowsBody()
	case "Content-Type":
		r.hasType = true
		return r.status != http.StatusNotModified
	case "Content-Encoding":
		r.hasType = r.hasType || first != ""
	case "Date":
		r.hasDate = true
	case "Connection":
		r.hasClose = first == "close"
		r.closesConnection = r.closesConnection || r.hasClose
		return r.hasClose || !r.closesConnection
	case "Transfer-Encoding", "Trailer":
		return false
	}
	return name != "" && hasOnlyClass(name, className)
}

var newlineReplacer = strings.NewReplacer("\r", " ", "\n", " ")

func appendField(head []byte, name, value string) []byte {
	if !hasOnlyClass(value, classValue) {
		value = newlineReplacer.Replace(value)
	}
	return append(append(append(append(head, name...), ": "...), textproto.TrimString(value)...), "\r\n"...)
}

func (r *Response) allowsBody() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

// Write implements http.ResponseWriter.
func (r *Response) Write(data []byte) (int, error) {
	if err := r.countBody(data); err != nil {
		return 0, err
	}
	if !r.isCommitted && len(r.buffered)+len(data) <= maxBufferedLength {
		r.buffered = append(r.buffered, data...)
	} else if err := r.sendBody(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteAndFlush is Write and FlushError with one call of Sink.SendBody.
func (r *Response) WriteAndFlush(data []byte) error {
	if err := r.countBody(data); err != nil {
		return err
	}
	return r.sendBody(data)
}

// FlushError is for http.ResponseController.
func (r *Response) FlushError() error { return r.WriteAndFlush(nil) }

func (r *Response) countBody(data []byte) error {
	r.WriteHeader(http.StatusOK)
	switch r.writtenLength += len(data); {
	case len(data) == 0:
	case !r.allowsBody():
		return http.ErrBodyNotAllowed
	case r.contentLength >= 0 && r.writtenLength > r.contentLength:
		return http.ErrContentLength
	}
	return nil
}

func (r *Response) sendBody(data []byte) error {
	r.commitHeader(data, false)
	switch {
	case r.isChunked || r.isHead:
		r.collectBody(data)
		return r.sink.SendBody(nil, -1)
	case len(r.buffered) > 0:
		return r.sink.SendBody(data, -1)
	default:
		return r.sink.SendBody(data, r.contentLength)
	}
}

func (r *Response) collectBody(data []byte) {
	switch {
	case r.isHead || len(data) == 0:
	case r.isChunked:
		r.head = append(strconv.AppendInt(r.head[:0], int64(len(data)), 16), "\r\n"...)
		r.sink.Collect(r.head)
		r.sink.Collect(data)
		r.sink.Collect(r.head[len(r.head)-len("\r\n"):])
	default:
		r.sink.Collect(data)
	}
}

// commitHeader passes the header and the buffered body to the Sink, once. nextData follows that body.
func (r *Response) commitHeader(nextData []byte, isFinished bool) {
	if r.isCommitted {
		return
	}
	if r.isCommitted = true; !r.hasDate {
		r.head = append(r.head, formatDateField(time.Now())...)
	}
	if isFinished && r.contentLength < 0 && r.allowsBody() && (!r.isHead || len(r.buffered) > 0) {
		r.contentLength = len(r.buffered)
		r.head = appendField(r.head, "Content-Length", strconv.Itoa(r.contentLength))
	}
	if !r.hasType && len(r.buffered)+len(nextData) > 0 {
		r.head = appendField(r.head, "Content-Type", http.DetectContentType(slices.Concat(r.buffered, nextData[:min(len(nextData), maxBufferedLength)])))
	}
	if r.closesConnection && !r.hasClose {
		r.head = append(r.head, "Connection: close\r\n"...)
	}
	if r.isChunked = r.contentLength < 0 && r.allowsBody() && !r.isHead; r.isChunked {
		r.head = append(r.head, "Transfer-Encoding: chunked\r\n"...)
	}
	r.head = append(r.head, "\r\n"...)
	r.sink.Collect(r.head)
	r.collectBody(r.buffered)
}

// Finish follows the handler, and passes the rest of the response to Sink.Collect. It reports whether the connection can take another request.
func (r *Response) Finish() (isReusable bool) {
	r.WriteHeader(http.StatusOK)
	if r.commitHeader(nil, true); r.isChunked {
		r.head = append(r.head[:0], "0\r\n\r\n"...)
		r.sink.Collect(r.head)
	}
	return !r.closesConnection && (r.isHead || r.isChunked || !r.allowsBody() || r.writtenLength == r.contentLength)
}

type dateField struct {
	unixTime int64
	text     string
}

var latestDateField atomic.Pointer[dateField]

func formatDateField(now time.Time) string {
	latest := latestDateField.Load()
	if latest == nil || latest.unixTime != now.Unix() {
		latest = &dateField{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		latestDateField.Store(latest)
	}
	return latest.text
}
