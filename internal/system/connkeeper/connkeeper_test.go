package connkeeper

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

var testFile = func() []byte {
	file := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file)
	return file
}()

func TestMain(m *testing.M) {
	if store, inherited, err := Inherit(); store != nil || err != nil {
		panic(errors.Join(err, runServer(store, inherited)))
	}
	os.Exit(m.Run())
}

// runServer sends the start of testFile, with the length in the request's query. Its listener is descriptor 3.
func runServer(store *Store, inherited []checkpoint.Continuation) error {
	continuations := make(chan checkpoint.Continuation, len(inherited))
	for _, continuation := range inherited {
		continuations <- continuation
	}
	issued := testutil.IssueCertificate("server", nil, nil, time.Hour)
	stores := []checkpoint.Store{store}
	if slices.Contains(os.Args, "without-checkpoints") {
		stores = nil
	}
	return viewerhttp.Serve(context.Background(), testutil.RequireValue(net.FileListener(os.NewFile(3, "listener"))), http.HandlerFunc(serveFile), viewerhttp.Options{
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{issued.Raw}, PrivateKey: issued.Key}}},
		Meter:     viewerhttp.NewMeter(viewerhttp.MeterOptions{Pacer: pacing.NewPacer(1e11), Epoch: time.Now(), RecordRetransmission: func(int) {}}),
		Logger:    slog.New(slog.DiscardHandler), GetMaxConnectionCount: func() int { return 100 },
		Checkpoints: viewerhttp.CheckpointOptions{
			Stores: stores, Continuations: continuations, RecordEgress: func(int) {},
			RestoreSession: func(*http.Request, []byte) {},
			OpenFile:       func(name string) ([]byte, error) { return testFile[:testutil.RequireValue(strconv.Atoi(name))], nil },
		},
	})
}

func serveFile(writer http.ResponseWriter, request *http.Request) {
	name := request.URL.RawQuery
	body := testFile[:testutil.RequireValue(strconv.Atoi(name))]
	writer.Header().Set("Content-Length", name)
	writer.Header().Set("Process", strconv.Itoa(os.Getpid()))
	if len(body)%2 == 0 {
		name = ""
	}
	httpsconn.DeclareBody(request, name, body)
	for chunk := range slices.Chunk(body, 100_000) {
		_ = httpsconn.Write(writer, request, chunk)
	}
}

func startServer(t testing.TB, keeper *Keeper, listener net.Listener, arguments ...string) *exec.Cmd {
	listenerFile := testutil.RequireValue(listener.(*net.TCPListener).File())
	defer listenerFile.Close()
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.ExtraFiles, command.Stderr = []*os.File{listenerFile}, os.Stderr
	childFiles := testutil.RequireValue(keeper.AttachProcess(command))
	testutil.RequireSuccess(t, errors.Join(command.Start(), childFiles[0].Close()))
	return command
}

// fetchRepeatedly sets processID to that of the latest response.
func fetchRepeatedly(ctx context.Context, connection net.Conn, processID *atomic.Int64) error {
	for reader := bufio.NewReader(connection); ctx.Err() == nil; {
		length := 1 + rand.IntN(1<<rand.IntN(21))
		_, _ = fmt.Fprintf(connection, "GET /?%d HTTP/1.1\r\nHost: server\r\n\r\n", length)
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		if body, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(body, testFile[:length]) {
			return errors.Join(err, fmt.Errorf("a body of %d bytes arrived as %d others", length, len(body)))
		}
		processID.Store(testutil.RequireValue(strconv.ParseInt(response.Header.Get("Process"), 10, 64)))
	}
	return nil
}

func (k *Keeper) countSockets() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.sockets)
}

func TestBusyConnectionsSurviveEveryKill(t *testing.T) {
	const killCount = 20
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var keeper Keeper
	defer keeper.Close()
	var clients sync.WaitGroup
	var processIDs [6]atomic.Int64
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for index := range processIDs {
		clients.Go(func() {
			config := &tls.Config{InsecureSkipVerify: true, MaxVersion: uint16(tls.VersionTLS12 + index%2)}
			connection := testutil.RequireValue(tls.Dial("tcp", listener.Addr().String(), config))
			defer connection.Close()
			if err := fetchRepeatedly(ctx, connection, &processIDs[index]); err != nil {
				t.Error(err)
			}
		})
	}
	for round := 0; round <= killCount && !t.Failed(); round++ {
		command := startServer(t, &keeper, listener)
		for index := range processIDs {
			testutil.WaitUntil(t, "the process has answered each client", func() bool {
				return t.Failed() || processIDs[index].Load() == int64(command.Process.Pid) && keeper.countSockets() == len(processIDs)
			})
		}
		if round == killCount {
			stopClients()
			testutil.WaitUntil(t, "the keeper has released the closed connections", func() bool { return keeper.countSockets() == 0 })
			var status unix.Stat_t
			if err := unix.Fstat(int(keeper.checkpoints.Fd()), &status); err != nil || status.Blocks > 0 {
				t.Errorf("the file of checkpoints still has %d blocks: %v", status.Blocks, err)
			}
		}
		_, _ = command.Process.Kill(), command.Wait()
		keeper.DetachProcess()
	}
	keeper.CloseConnections()
	clients.Wait()
}

func TestSlotReturnsTheLastCompleteCheckpointOfItsSocket(t *testing.T) {
	for name, test := range map[string]struct {
		slot               uint32
		hasMapping, usesIt bool
	}{
		"mapped":                 {1, true, true},
		"last mapped slot":       {mappedLength/mappedSlotLength - 1, true, true},
		"beyond the mapping":     {mappedLength / mappedSlotLength, true, false},
		"the mapping has failed": {1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := &Store{checkpoints: os.NewFile(uintptr(testutil.RequireValue(unix.MemfdCreate("test", unix.MFD_CLOEXEC))), "checkpoints")}
			defer store.checkpoints.Close()
			if test.hasMapping {
				store.mapFile()
				defer func() { testutil.RequireSuccess(t, unix.Munmap(store.mapping)) }()
			}
			log := &slotLog{store: store, slot: test.slot, cookie: 7}
			getShortOffset := log.getCopyOffset
			if test.usesIt {
				getShortOffset = log.getMappedOffset
			}
			checkSlot(t, log, getShortOffset)
		})
	}
}

func TestSlotsKeepTheOffsetsOfReleasedVersions(t *testing.T) {
	for slot, expected := range map[uint32]int64{0: 2 << 20, 3: 14 << 20} {
		if offset := (&slotLog{slot: slot}).getCopyOffset(1); offset != expected {
			t.Errorf("the odd copy of slot %d is at %d, expected %d", slot, offset, expected)
		}
	}
	if end := (&slotLog{slot: maxSlotCount - 1}).getCopyOffset(1) + copyLength; (&slotLog{}).getMappedOffset(0) < end {
		t.Errorf("the mapped copies begin before the end of the slots at %d", end)
	}
}

// checkSlot expects a short checkpoint at the result of getShortOffset.
func checkSlot(t *testing.T, log *slotLog, getShortOffset func(generation uint64) int64) {
	saveInput := func(input string) {
		keys := tlsrecord.Keys{Suite: tls.TLS_AES_128_GCM_SHA256, Secret: make([]byte, 32)}
		testutil.RequireSuccess(t, log.Save(&checkpoint.Checkpoint{SendKeys: keys, Input: []byte(input)}, true))
	}
	expectInput := func(cookie uint64, expected string) {
		t.Helper()
		if saved, err := (&slotLog{store: log.store, slot: log.slot, cookie: cookie}).loadCheckpoint(); (err != nil) != (expected == "") || err == nil && string(saved.Input) != expected {
			t.Errorf("got %+v and %v, expected the input %q", saved, err, expected)
		}
	}
	// The previous generation becomes the newest, as if the process had died in its last write.
	tearNewestCopy := func(getOffset func(uint64) int64) {
		testutil.RequireValue(log.store.checkpoints.WriteAt([]byte("torn"), getOffset(log.generation)+headerLength))
		log.generation--
	}
	saveInput("first")
	saveInput("second")
	expectInput(7, "second")
	expectInput(8, "")
	tearNewestCopy(getShortOffset)
	expectInput(7, "first")
	longInput := strings.Repeat("x", mappedCopyLength)
	saveInput(longInput)
	expectInput(7, longInput)
	tearNewestCopy(log.getCopyOffset)
	expectInput(7, "first")
	saveInput(longInput)
	saveInput("third")
	expectInput(7, "third")
	tearNewestCopy(getShortOffset)
	expectInput(7, longInput)
	saveInput(string(make([]byte, copyLength)))
	expectInput(7, "")
	saveInput("fourth")
	testutil.RequireSuccess(t, log.Save(nil, true))
	expectInput(7, "")
	saveInput("fifth")
	log.freeCopies()
	expectInput(7, "")
}

// BenchmarkRequest reports the server's CPU time for a playlist's response. The difference is the cost of a request's checkpoints.
func BenchmarkRequest(b *testing.B) {
	const connectionCount = 50
	for _, variant := range []string{"without-checkpoints", "with-checkpoints"} {
		b.Run(variant, func(b *testing.B) {
			b.Setenv("GOMAXPROCS", "1")
			listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
			defer listener.Close()
			var keeper Keeper
			defer keeper.Close()
			command := startServer(b, &keeper, listener, variant)
			var clients sync.WaitGroup
			for range connectionCount {
				clients.Go(func() {
					connection := testutil.RequireValue(tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true}))
					defer connection.Close()
					reader := bufio.NewReader(connection)
					for range b.N / connectionCount {
						_, _ = fmt.Fprintf(connection, "GET /?1000 HTTP/1.1\r\nHost: server\r\nPadding: %600s\r\n\r\n", "x")
						testutil.RequireValue(io.Copy(io.Discard, testutil.RequireValue(http.ReadResponse(reader, nil)).Body))
					}
				})
			}
			clients.Wait()
			_, _ = command.Process.Kill(), command.Wait()
			keeper.DetachProcess()
			b.ReportMetric(float64(command.ProcessState.UserTime()+command.ProcessState.SystemTime())/float64(b.N), "server-ns/op")
		})
	}
}
