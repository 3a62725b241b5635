package tlsbatch

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

type countingListener struct{ net.Listener }

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &countingConnection{Conn: connection}, err
}

type countingConnection struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestManyRecordsTakeOneWrite(t *testing.T) {
	expected := bytes.Repeat([]byte("spillway"), MaxLength/8)
	writeCounts := make(chan int64, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection := GetConnection(request).(*countingConnection)
		initialCount := connection.writeCount.Load()
		writer.Header().Set("Content-Length", strconv.Itoa(len(expected)))
		if err := Write(writer, request, expected); err != nil {
			t.Error(err)
		}
		writeCounts <- connection.writeCount.Load() - initialCount
	}))
	// StartTLS adds the TLS layer of NewListener.
	server.Listener, server.Config.ConnContext = batchListener{countingListener{server.Listener}}, AttachConnection
	server.StartTLS()
	defer server.Close()

	response := testutil.RequireValue(server.Client().Get(server.URL))
	defer response.Body.Close()
	body := testutil.RequireValue(io.ReadAll(response.Body))
	if writeCount := <-writeCounts; writeCount != 1 || !bytes.Equal(body, expected) {
		t.Errorf("got %d bytes in %d writes, expected the %d bytes of the response in 1", len(body), writeCount, len(expected))
	}
}
