package ingest

import (
	"errors"
	"net"
	"syscall"
)

// pipelineListener keeps the requests that an encoder has sent before it closed its connection. With -http_persistent, ffmpeg
// waits for no response, and its exit resets the connection. net/http would discard the queued requests after the first failed response.
type pipelineListener struct{ net.Listener }

func (l pipelineListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return pipelineConnection{connection}, nil
}

type pipelineConnection struct{ net.Conn }

// Write discards data after a reset. Read then returns the queued bytes, and an error that ends the connection.
func (c pipelineConnection) Write(data []byte) (int, error) {
	length, err := c.Conn.Write(data)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return len(data), nil
	}
	return length, err
}
