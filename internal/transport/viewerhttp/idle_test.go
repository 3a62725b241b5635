package viewerhttp

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

func openIdleConnection(tb testing.TB, address string) {
	connection := testutil.RequireValue(tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true}))
	socket := connection.NetConn()
	tb.Cleanup(func() { _ = socket.Close() })
	testutil.RequireValue(io.WriteString(connection, "GET / HTTP/1.1\r\nHost: edge\r\n\r\n"))
	testutil.RequireValue(http.ReadResponse(bufio.NewReader(connection), nil))
}

// BenchmarkIdleConnection reports the heap and stacks of a connection after a request, with the client's socket but without its TLS.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount = 2000
	measureMemory := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first one leaves the contents of pools.
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	address, _ := startServer(b, Options{GetMaxConnectionCount: func() int { return 1 << 20 }}, func(http.ResponseWriter, *http.Request) {})
	for b.Loop() {
		initialLength := measureMemory()
		for range connectionCount {
			openIdleConnection(b, address)
		}
		b.ReportMetric((measureMemory()-initialLength)/connectionCount, "B/connection")
	}
}

// An idle connection has no reader that would notice its replacement, and its checkpoint would keep the socket open.
func TestReplacedIdleConnectionClosesItsCheckpoint(t *testing.T) {
	closed := make(closeStore, 2)
	address, _ := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Checkpoints: CheckpointOptions{Stores: []checkpoint.Store{closed}}}, func(http.ResponseWriter, *http.Request) {})
	openIdleConnection(t, address)
	openIdleConnection(t, address)
	select {
	case <-closed:
	case <-time.After(idleTimeout * 2 / 3):
		t.Error("the checkpoint has outlived its connection")
	}
}

// closeStore is a checkpoint.Store and its logs.
type closeStore chan struct{}

func (s closeStore) OpenLog(checkpoint.Socket, checkpoint.Offsets) checkpoint.Log { return s }
func (closeStore) Save(*checkpoint.Checkpoint, bool) error                        { return nil }
func (s closeStore) Close()                                                       { s <- struct{}{} }
