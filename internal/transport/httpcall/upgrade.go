package httpcall

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"strings"
)

// ServeUpgrade switches the connection of request to protocol, and calls serve with it and the reader of its buffered input.
// The connection is closed when serve returns or the request's context ends. Any other request gets status 426.
func ServeUpgrade(writer http.ResponseWriter, request *http.Request, protocol string, serve func(net.Conn, *bufio.Reader)) {
	writer.Header().Set("Connection", "Upgrade")
	writer.Header().Set("Upgrade", protocol)
	if request.Method != http.MethodGet || request.Proto != "HTTP/1.1" || !strings.EqualFold(request.Header.Get("Upgrade"), protocol) {
		http.Error(writer, "the request must be a GET of HTTP/1.1 whose Upgrade header is "+protocol, http.StatusUpgradeRequired)
		return
	}
	writer.WriteHeader(http.StatusSwitchingProtocols)
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(request.Context(), func() { _ = connection.Close() })()
	serve(connection, buffers.Reader)
}
