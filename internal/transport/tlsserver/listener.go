// Package tlsserver holds what every TLS listener needs: reports of failed handshakes, and checks of a certificate chain.
package tlsserver

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
)

// FailureFunc receives each connection whose handshake has failed.
type FailureFunc func(client net.Addr, err error)

// Conn reports the failure of its handshake. net/http does that only for a *tls.Conn, which any wrapper hides.
type Conn struct {
	net.Conn
	reportFailure FailureFunc
	handshake     sync.Once
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.handshake.Do(func() {
		if err := c.Conn.(*tls.Conn).Handshake(); err != nil {
			c.handleFailure(err) // The read returns err again.
		}
	})
	return c.Conn.Read(buffer)
}

func (c *Conn) handleFailure(err error) {
	c.reportFailure(c.RemoteAddr(), err)
	AnswerPlainHTTP(err)
}

// AnswerPlainHTTP sends status 400 if err is that of a handshake with a client that has sent an HTTP request.
func AnswerPlainHTTP(err error) {
	// No TLS record begins with a capital letter, and every HTTP method does.
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil && header.RecordHeader[0] >= 'A' && header.RecordHeader[0] <= 'Z' {
		_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port requires HTTPS.\n") // The client may have left.
	}
}

// ReportFailures wraps a listener of *tls.Conn. Its connections are of type *Conn.
func ReportFailures(listener net.Listener, reportFailure FailureFunc) net.Listener {
	return reportingListener{listener, reportFailure}
}

type reportingListener struct {
	net.Listener
	reportFailure FailureFunc
}

func (l reportingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: connection, reportFailure: l.reportFailure}, nil
}

// failureReasons maps the messages of crypto/tls, which exports no error values, to labels. The first match applies.
var failureReasons = []struct{ text, reason string }{
	{"version", "protocol_version"},
	{"cipher suite", "algorithms"}, {"key exchange", "algorithms"}, {"curve", "algorithms"}, {"signature algorithm", "algorithms"},
	{"application protocol", "application_protocol"},
	{"certificate", "certificate"},
}

// ClassifyFailure returns one of a fixed set of labels for the error of a handshake.
func ClassifyFailure(err error) string {
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case isNotTLS:
		return "not_tls"
	case errors.Is(err, os.ErrDeadlineExceeded):
		return "timeout"
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, net.ErrClosed), errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		return "closed"
	}
	for _, entry := range failureReasons {
		if strings.Contains(err.Error(), entry.text) {
			return entry.reason
		}
	}
	return "other"
}
