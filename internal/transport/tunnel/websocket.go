package tunnel

import (
	"bufio"
	"context"
	"net/http"
	"time"

	"golang.org/x/net/websocket"
)

// WebSocketPath is the path at which browsers open a tunnel. Each binary message holds the datagrams of one Send.
const WebSocketPath = "/websocket"

// NewWebSocketHandler is NewHandler for browsers.
func NewWebSocketHandler(idleTimeout time.Duration, serve func(*http.Request, *Conn)) http.Handler {
	return websocket.Server{Handler: func(connection *websocket.Conn) {
		connection.PayloadType = websocket.BinaryFrame
		stream := &idleStream{connection, idleTimeout}
		defer context.AfterFunc(connection.Request().Context(), func() { _ = stream.Close() })()
		if stream.extendDeadline() == nil {
			serve(connection.Request(), &Conn{stream: stream, reader: bufio.NewReader(stream)})
		}
	}}
}
