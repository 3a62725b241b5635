package tlsbatch

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestHeaderSharesAFullRecordWithTheBody(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, bodyLength := range []int{1, recordLength - 100, recordLength, 5 * recordLength} {
		expected := bytes.Repeat([]byte("x"), bodyLength)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", strconv.Itoa(bodyLength))
			testutil.RequireSuccess(t, Write(writer, request, expected))
		}))
		server.Listener, server.Config.ConnContext = NewFullRecordListener(server.Listener, certified.TLS, func(_ net.Addr, err error) { t.Error(err) }), AttachConnection
		server.Start()
		defer server.Close()
		connection := testutil.RequireValue(tls.Dial("tcp", server.Listener.Addr().String(), certified.Client().Transport.(*http.Transport).TLSClientConfig))
		defer connection.Close()
		testutil.RequireValue(io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n"))
		// A read returns at most one record.
		record := make([]byte, 2*recordLength)
		record = record[:testutil.RequireValue(connection.Read(record))]
		response := slices.Concat(record, testutil.RequireValue(io.ReadAll(connection)))
		if _, body, _ := bytes.Cut(response, []byte("\r\n\r\n")); len(record) != min(len(response), recordLength) || !bytes.Equal(body, expected) {
			t.Errorf("a body of %d bytes arrived as %d, with a first record of %d of the response's %d", bodyLength, len(body), len(record), len(response))
		}
	}
}
