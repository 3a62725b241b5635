package httpsconn

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

var (
	crashSeedCount = flag.Int("crash-seeds", 150, "connections in TestNoCrashOrReplaySealsARecordTwice")
	errCrashed     = errors.New("the process has crashed")
	testFile       = func() []byte {
		file := make([]byte, 100_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(file)
		return file
	}()
)

// crashWorld is one connection with all that outlives its processes.
type crashWorld struct {
	t      *testing.T
	socket *net.TCPConn
	// allowsLoss adds streamed responses, and stale checkpoints. The connection may then be reset.
	allowsLoss bool
	// usesLoop puts a Loop in front of each process's http.Server.
	usesLoop bool

	mutex  sync.Mutex
	random *rand.Rand
	// crash ends the current process. It is nil during the handshake.
	crash          func()
	crashCount     int
	responseNumber atomic.Int64
	// saved holds every checkpoint, and nil for none.
	saved [][]byte
	// sealed holds every byte that any process has passed to the socket, of which that has taken sentLength.
	sealed     []byte
	sentLength int
}

func (w *crashWorld) drawNumber(limit int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.random.IntN(limit)
}

// crashAtRandom requires w.mutex. It lets no request meet more crashes than a connection survives.
func (w *crashWorld) crashAtRandom() bool {
	if w.crash == nil || w.crashCount >= maxContinuationCount || w.random.IntN(8) > 0 {
		return false
	}
	w.crash()
	w.crashCount, w.crash = w.crashCount+1, nil
	return true
}

// recordSealed requires w.mutex. Equal offsets have equal record numbers up to the first difference.
func (w *crashWorld) recordSealed(offset int, data []byte) {
	overlap := min(len(w.sealed)-offset, len(data))
	if !bytes.Equal(w.sealed[offset:offset+overlap], data[:overlap]) {
		w.t.Errorf("the stream has been sealed twice from byte %d, with different results", offset)
	}
	w.sealed = append(w.sealed, data[overlap:]...)
}

// crashProcess is one process's view of the world. It implements checkpoint.Store and Continuer.
type crashProcess struct {
	*crashWorld
	*net.TCPConn
	lifetime context.Context
	cancel   func()
	// recordClose is called when the server has closed the connection.
	recordClose func()
}

func (p *crashProcess) Close() error {
	defer p.recordClose()
	return p.TCPConn.Close()
}

func (p *crashProcess) Write(data []byte) (int, error) {
	p.mutex.Lock()
	p.recordSealed(p.sentLength, data)
	length := len(data)
	if p.lifetime.Err() != nil {
		length = 0
	} else if p.crashAtRandom() {
		length = p.random.IntN(length + 1)
	}
	p.mutex.Unlock()
	length, err := p.socket.Write(data[:length])
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sentLength += length
	return length, errors.Join(err, p.lifetime.Err())
}

func (p *crashProcess) OpenLog(checkpoint.Socket, checkpoint.Offsets) checkpoint.Log {
	return crashLog{p}
}
func (p *crashProcess) RestoreSession(*http.Request, []byte) {}
func (p *crashProcess) OpenFile(string) ([]byte, error)      { return testFile, nil }
func (p *crashProcess) WaitToWrite(length int) (int, error)  { return 1 + p.drawNumber(length), nil }
func (p *crashProcess) HandleResult(error)                   {}

type crashLog struct{ *crashProcess }

func (l crashLog) Close() {}

func (l crashLog) Save(saved *checkpoint.Checkpoint, _ bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lifetime.Err() != nil || l.crashAtRandom() {
		return errCrashed
	}
	if l.saved = append(l.saved, nil); saved != nil {
		l.saved[len(l.saved)-1] = saved.Encode(nil)
	}
	if len(l.saved) == 1 {
		l.crash = l.cancel
	}
	if l.crashAtRandom() {
		return errCrashed
	}
	return nil
}

// serveRequest never sends the same header twice, so any second answer to a request differs from the first.
func (w *crashWorld) serveRequest(writer http.ResponseWriter, request *http.Request) {
	length, _ := strconv.Atoi(request.URL.Query().Get("length"))
	writer.Header().Set("Number", strconv.FormatInt(w.responseNumber.Add(1), 10))
	body := testFile[:length]
	switch request.URL.Path {
	case "/small":
		_, _ = writer.Write(body)
		return
	case "/range":
		DeclareBody(request, "file", testFile)
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", length-1, len(testFile)))
	case "/copied":
		DeclareBody(request, "", body)
	}
	if request.URL.Path != "/streamed" {
		writer.Header().Set("Content-Length", strconv.Itoa(length))
	}
	for len(body) > 0 {
		chunk := body[:1+w.drawNumber(len(body))]
		if body = body[len(chunk):]; Write(writer, request, chunk) != nil {
			return
		}
	}
}

// runProcess returns false if it has closed the connection instead of crashing.
func (w *crashWorld) runProcess() bool {
	file := testutil.RequireValue(w.socket.File())
	p := &crashProcess{crashWorld: w, TCPConn: testutil.RequireValue(net.FileConn(file)).(*net.TCPConn)}
	file.Close()
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	defer p.cancel()
	defer p.TCPConn.Close()
	secure := NewServer(Options{TLSConfig: getServerConfig(), Stores: []checkpoint.Store{p}, Lifetime: p.lifetime})
	secure.keyUpdateSequence = 10
	connection := secure.NewConn(p)
	if len(w.saved) > 0 {
		saved, err := checkpoint.Decode(w.selectCheckpoint())
		if err != nil {
			return false
		}
		w.mutex.Lock()
		w.crash = p.cancel
		w.mutex.Unlock()
		connection = secure.ContinueConn(p, saved, checkpoint.Offsets{Sent: uint64(w.sentLength), Received: w.countReadBytes()}, p)
	}
	hasEnded := make(chan struct{})
	p.recordClose = sync.OnceFunc(func() { close(hasEnded) })
	server := newTestServer(http.HandlerFunc(w.serveRequest))
	// goroutines has Serve and its connection. No handler may outlive its process.
	var goroutines sync.WaitGroup
	handleState := server.ConnState
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if handleState(connection, state); state == http.StateNew {
			goroutines.Add(1)
		} else if state == http.StateClosed {
			goroutines.Done()
		}
	}
	var listener net.Listener = newSingleListener(connection)
	loop := &Loop{}
	if w.usesLoop {
		loop = testutil.RequireValue(NewLoop(server, listener, LoopOptions{Handler: http.HandlerFunc(w.serveRequest)}))
		defer loop.CloseConnections()
		listener = loop
	}
	defer context.AfterFunc(p.lifetime, func() { _ = p.TCPConn.Close(); wakeConnections(loop) })()
	goroutines.Go(func() { _ = server.Serve(listener) })
	for <-hasEnded; wakeConnections(loop) > 0; {
		runtime.Gosched()
	}
	_ = listener.Close()
	goroutines.Wait()
	return p.lifetime.Err() != nil
}

// selectCheckpoint returns the last one, or with allowsLoss sometimes an older one after whose outputs the socket has taken more.
func (w *crashWorld) selectCheckpoint() []byte {
	if older := w.saved[w.drawNumber(len(w.saved))]; w.allowsLoss && older != nil && w.drawNumber(8) == 0 &&
		testutil.RequireValue(checkpoint.Decode(older)).GetEndOffset() < uint64(w.sentLength) {
		return older
	}
	return w.saved[len(w.saved)-1]
}

func (w *crashWorld) countReadBytes() (length uint64) {
	_ = testutil.RequireValue(w.socket.SyscallConn()).Control(func(descriptor uintptr) {
		getReceivedLength := func() uint64 {
			return testutil.RequireValue(unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)).Bytes_received
		}
		for receivedLength := uint64(0); receivedLength != getReceivedLength(); {
			receivedLength = getReceivedLength()
			length = receivedLength - uint64(testutil.RequireValue(unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)))
		}
	})
	return length
}

// replayResponses seals every checkpoint again, as other machines may.
func (w *crashWorld) replayResponses() {
	for _, encoded := range w.saved {
		if saved, err := checkpoint.Decode(encoded); err == nil && len(saved.Outputs) > 0 && saved.Offsets.Sent <= uint64(len(w.sealed)) {
			offset := int(saved.Offsets.Sent) + w.random.IntN(min(int(saved.GetEndOffset()), len(w.sealed))-int(saved.Offsets.Sent)+1)
			sender := testutil.RequireValue(checkpoint.ContinueSender(saved.GetResponse(), uint64(offset), func(string) ([]byte, error) { return testFile, nil }))
			w.recordSealed(offset, sender.AppendRecords(nil, sender.GetUnsentLength()))
		}
	}
}

// fetchResponses sends requests in random pieces, and sometimes two at once. It returns the first failure of the connection.
func (w *crashWorld) fetchResponses(connection *tls.Conn) error {
	paths := []string{"/small", "/range", "/copied"}
	if w.allowsLoss {
		paths = append(paths, "/streamed")
	}
	reader := bufio.NewReader(connection)
	for range 8 {
		var requests []byte
		lengths := make([]int, 1+w.drawNumber(2))
		for index := range lengths {
			path := paths[w.drawNumber(len(paths))]
			if lengths[index] = 1 + w.drawNumber(len(testFile)); path == "/small" {
				lengths[index] %= 2000
			}
			// A Loop passes the connection to net/http at a request with a Content-Length.
			field := map[bool]string{true: "Content-Length: 0\r\n"}[w.usesLoop && w.drawNumber(12) == 0]
			requests = fmt.Appendf(requests, "GET %s?length=%d HTTP/1.1\r\nHost: server\r\n%s\r\n", path, lengths[index], field)
		}
		for piece := range slices.Chunk(requests, 20+w.drawNumber(100)) {
			if _, err := connection.Write(piece); err != nil {
				return err
			}
		}
		for _, length := range lengths {
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return err
			}
			body, err := io.ReadAll(response.Body)
			if !bytes.HasPrefix(testFile[:length], body) || err == nil && len(body) != length {
				w.t.Errorf("a body of %d bytes arrived as %d others", length, len(body))
			}
			if err != nil {
				return err
			}
		}
		w.mutex.Lock()
		w.crashCount = 0
		w.mutex.Unlock()
	}
	return nil
}

func TestNoCrashOrReplaySealsARecordTwice(t *testing.T) { runWithEachServer(t, checkCrashes) }

func checkCrashes(t *testing.T, usesLoop bool) {
	suites := []uint16{0, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256}
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var processCount, resetCount int
	for seed := range *crashSeedCount {
		client := tls.Client(testutil.RequireValue(net.Dial("tcp", listener.Addr().String())), newClientConfig(suites[seed%len(suites)]))
		w := &crashWorld{t: t, socket: testutil.RequireValue(listener.Accept()).(*net.TCPConn), allowsLoss: seed%2 == 1, usesLoop: usesLoop, random: rand.New(rand.NewPCG(uint64(seed), 0))}
		results := make(chan error)
		go func() {
			err := w.fetchResponses(client)
			client.Close()
			results <- err
		}()
		for w.runProcess() {
			processCount++
		}
		_, _ = w.socket.SetLinger(0), w.socket.Close()
		if err := <-results; err != nil {
			if resetCount++; !w.allowsLoss || !errors.Is(err, unix.ECONNRESET) && !errors.Is(err, unix.EPIPE) {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
		w.replayResponses()
	}
	if t.Logf("%d crashes and %d resets", processCount, resetCount); processCount < *crashSeedCount || resetCount == 0 {
		t.Error("too few to test either case")
	}
}
