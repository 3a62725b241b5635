package httpsconn

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

// functionStore is a checkpoint.Store and its only Log.
type functionStore func(saved *checkpoint.Checkpoint) error

func (s functionStore) OpenLog(checkpoint.Socket, checkpoint.Offsets) checkpoint.Log { return s }
func (s functionStore) Save(saved *checkpoint.Checkpoint, _ bool) error              { return s(saved) }
func (functionStore) Close()                                                         {}

// countingSocket counts the calls of Write, also after Close.
type countingSocket struct {
	*net.TCPConn
	writeCount *atomic.Int64
}

func (s countingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.TCPConn.Write(data)
}

func dialWithStore(t *testing.T, store functionStore, handler http.HandlerFunc) *tls.Conn {
	return testSetup{handler: handler, store: store}.dial(t)
}

// net/http ignores an empty line after a POST (RFC 9112, section 2.2).
func TestRequestAfterAnEmptyLineLeavesTheCheckpoint(t *testing.T) {
	const request = "POST / HTTP/1.1\r\nHost: server\r\nContent-Length: 0\r\n\r\n"
	var inputLength atomic.Int64
	connection := dialWithStore(t, func(saved *checkpoint.Checkpoint) error {
		inputLength.Store(int64(len(saved.Input)))
		return nil
	}, http.NotFound)
	for _, prefix := range []string{"", "\r\n", "\n", "\r\n\r\n"} {
		if exchangeRequest(connection, prefix+request); inputLength.Load() > 0 {
			t.Errorf("with the prefix %q, the checkpoint has %d bytes of answered requests", prefix, inputLength.Load())
		}
	}
}

func TestMultipartResponseWithTheFilesLengthIsNotReplacedByTheFile(t *testing.T) {
	runWithEachServer(t, checkMultipartResponse)
}

func checkMultipartResponse(t *testing.T, usesLoop bool) {
	connection := testSetup{usesLoop: usesLoop, store: ignoreCheckpoint, handler: func(writer http.ResponseWriter, request *http.Request) {
		DeclareBody(request, "file", testFile)
		http.ServeContent(bodyWriter{writer, request}, request, "", time.Time{}, bytes.NewReader(testFile))
	}}.dial(t)
	fetchRanges := func(lastIndex int) []byte {
		return exchangeRequest(connection, fmt.Sprintf("GET / HTTP/1.1\r\nHost: server\r\nRange: bytes=0-9,20-%d\r\n\r\n", lastIndex))
	}
	const lastIndex = 90_000
	body := fetchRanges(lastIndex + len(testFile) - len(fetchRanges(lastIndex)))
	if len(body) != len(testFile) || !bytes.HasPrefix(body, []byte("--")) {
		t.Errorf("got %d bytes that start with %.8q, expected %d that start with a boundary", len(body), body, len(testFile))
	}
}

type bodyWriter struct {
	http.ResponseWriter
	request *http.Request
}

func (w bodyWriter) Write(data []byte) (int, error) {
	return len(data), Write(w.ResponseWriter, w.request, data)
}

func TestNothingIsSealedIfTheLastCheckpointCannotBeWithdrawn(t *testing.T) {
	writeCounts := make(chan int64, 1)
	connection := dialWithStore(t, func(saved *checkpoint.Checkpoint) error {
		if saved == nil {
			return errors.New("the store has failed")
		}
		return nil
	}, func(writer http.ResponseWriter, request *http.Request) {
		writeCount := GetConnection(request).(countingSocket).writeCount
		writeCount.Store(0)
		writer.Header().Set("Connection", "close") // net/http would otherwise read the request's body first.
		_ = Write(writer, request, []byte("response"))
		writeCounts <- writeCount.Load()
	})
	testutil.RequireValue(io.WriteString(connection, "PUT / HTTP/1.1\r\nHost: server\r\nContent-Length: 1\r\n\r\nx"))
	if writeCount := <-writeCounts; writeCount > 0 {
		t.Errorf("records were sealed for %d writes, while the store still held a checkpoint without them", writeCount)
	}
}

// A request that crashes its handler is at first in no checkpoint, but stays in the socket.
func TestRequestThatCrashesEachProcessEndsItsConnection(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client, socket := testutil.RequireValue(net.Dial("tcp", listener.Addr().String())), testutil.RequireValue(listener.Accept()).(*net.TCPConn)
	defer client.Close()
	defer socket.Close()
	keys := tlsrecord.Keys{Suite: tls.TLS_AES_128_GCM_SHA256, Secret: make([]byte, 32)}
	latest := (&checkpoint.Checkpoint{SendKeys: keys, Receiver: tlsrecord.ReceiverState{Keys: keys}}).Encode(nil)
	store := functionStore(func(saved *checkpoint.Checkpoint) error { latest = saved.Encode(nil); return nil })
	record := tlsrecord.NewCipher(keys).SealRecord(nil, 0, tlsrecord.TypeApplicationData, []byte("request"), nil, 0)
	testutil.RequireValue(client.Write(record))
	crashCount := 0
	for ; crashCount < 10; crashCount++ {
		saved := testutil.RequireValue(checkpoint.Decode(latest))
		secure := NewServer(Options{TLSConfig: getServerConfig(), Stores: []checkpoint.Store{store}, Lifetime: t.Context()})
		if _, err := secure.ContinueConn(socket, saved, saved.Offsets, &crashProcess{}).Read(make([]byte, 1)); err != nil {
			break
		}
	}
	// The first of these processes cannot tell the request from one that has arrived after the crash.
	if crashCount != 1+maxContinuationCount {
		t.Errorf("%d further processes have read the request, expected %d", crashCount, 1+maxContinuationCount)
	}
}
