// Package httplimit bounds the time and the header length of an http.Server's requests.
package httplimit

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// LimitBodySilence closes a connection whose request body is silent for timeout. It wraps server.Handler.
// The limit also covers a body that no handler reads, which net/http drains before it sends the response.
func LimitBodySilence(server *http.Server, timeout time.Duration) {
	handler := server.Handler
	server.ReadTimeout = timeout
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Body == http.NoBody {
			handler.ServeHTTP(writer, request)
			return
		}
		deadline := &readDeadline{ResponseWriter: writer, timeout: timeout}
		// net/http inspects the type of the original request's Body.
		copied := *request
		copied.Body = renewingBody{request.Body, deadline}
		handler.ServeHTTP(deadline, &copied)
	})
}

// readDeadline is a ResponseWriter whose read deadline is renewed until the handler sets one, or the body ends.
type readDeadline struct {
	http.ResponseWriter
	timeout time.Duration

	mutex   sync.Mutex
	isFinal bool
}

// Unwrap is for http.ResponseController.
func (d *readDeadline) Unwrap() http.ResponseWriter { return d.ResponseWriter }

// SetReadDeadline is for http.ResponseController.
func (d *readDeadline) SetReadDeadline(deadline time.Time) error {
	d.stopRenewal()
	return http.NewResponseController(d.ResponseWriter).SetReadDeadline(deadline)
}

func (d *readDeadline) stopRenewal() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFinal = true
}

func (d *readDeadline) renewDeadline() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isFinal {
		_ = http.NewResponseController(d.ResponseWriter).SetReadDeadline(time.Now().Add(d.timeout)) // The read reports a closed connection.
	}
}

type renewingBody struct {
	io.ReadCloser
	deadline *readDeadline
}

func (b renewingBody) Read(buffer []byte) (int, error) {
	b.deadline.renewDeadline()
	length, err := b.ReadCloser.Read(buffer)
	if err != nil {
		// After io.EOF net/http reads in the background, and a deadline would cancel the request's context.
		b.deadline.stopRenewal()
	}
	return length, err
}

// LimitFinalWrite allows timeout for the part of a response that is still buffered when its handler returns,
// however long the handler has taken. It wraps server.Handler.
func LimitFinalWrite(server *http.Server, timeout time.Duration) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request)
		// ReadTimeout covers the drain of an unread body. The call fails only on a closed connection.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(server.ReadTimeout + timeout))
	})
}

// LimitHeaderLength answers status 431 if the request line and header fields have over maxLength bytes. It wraps
// server.Handler, and must follow the setting of server.Protocols. MaxHeaderBytes alone allows 4 KiB more.
func LimitHeaderLength(server *http.Server, maxLength int) {
	handler := server.Handler
	server.MaxHeaderBytes = maxLength
	if server.Protocols != nil && server.Protocols.UnencryptedHTTP2() {
		// Above MaxHeaderBytes, HTTP/2 may close the connection without a status.
		server.MaxHeaderBytes = 2 * maxLength
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if length := measureHeader(request); length > maxLength {
			http.Error(writer, fmt.Sprintf("the request's header must have at most %d bytes, got %d", maxLength, length), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// measureHeader returns the length of the request's header in the syntax of HTTP/1.1.
func measureHeader(request *http.Request) int {
	length := len(request.Method) + len(request.RequestURI) + len(request.Host) + len("  HTTP/1.1\r\nHost: \r\n\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			length += len(name) + len(": \r\n") + len(value)
		}
	}
	return length
}
