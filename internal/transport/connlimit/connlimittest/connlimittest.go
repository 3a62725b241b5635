// Package connlimittest fills the connection limit of a server under test.
package connlimittest

import (
	"io"
	"net"
	"testing"
)

// SendUnfinishedRequests opens count connections to address, each with a request whose body never comes. They stay open until the test ends.
func SendUnfinishedRequests(t testing.TB, address string, count int) (connections []net.Conn) {
	for range count {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		_, _ = io.WriteString(connection, "GET /unknown HTTP/1.1\r\nHost: server\r\nContent-Length: 1\r\n\r\n") // The server may have closed it.
		connections = append(connections, connection)
	}
	return connections
}
