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

func newTestStore(t *testing.T, hasMapping bool) *Store {
	store := &Store{checkpoints: os.NewFile(uintptr(testutil.RequireValue(unix.MemfdCreate("test", unix.MFD_CLOEXEC))), "checkpoints")}
	t.Cleanup(func() { store.checkpoints.Close() })
	if hasMapping {
		store.mapFile()
		t.Cleanup(func() { testutil.RequireSuccess(t, unix.Munmap(store.mapping)) })
	}
	return store
}

func saveInput(t *testing.T, log *slotLog, input string) {
	keys := tlsrecord.Keys{Suite: tls.TLS_AES_128_GCM_SHA256, Secret: make([]byte, 32)}
	testutil.RequireSuccess(t, log.Save(&checkpoint.Checkpoint{SendKeys: keys, Input: []byte(input)}, true))
}

// expectInput returns the log of the next process. An empty expected means no checkpoint.
func expectInput(t *testing.T, log *slotLog, cookie uint64, expected string) *slotLog {
	t.Helper()
	next := &slotLog{store: log.store, slot: log.slot, cookie: cookie}
	if saved, err := next.loadCheckpoint(); (err != nil) != (expected == "") || err == nil && string(saved.Input) != expected {
		t.Fatalf("got %+v and %v, expected the input %q", saved, err, expected)
	}
	return next
}

// listGenerations returns those of the complete copies in area.
func (l *slotLog) listGenerations(area *copyArea) (generations []uint64) {
	for parity := range uint64(2) {
		if data := l.readCopy(area.getOffset(l.slot, parity), area.copyLength); data != nil {
			generations = append(generations, getField(data, fieldGeneration))
		}
	}
	return generations
}

func TestSlotReturnsTheLastCompleteCheckpointOfItsSocket(t *testing.T) {
	for name, test := range map[string]struct {
		slot       uint32
		hasMapping bool
		shortArea  *copyArea
	}{
		"mapped":                 {1, true, &mappedAreas[0]},
		"last mapped slot":       {mappedSlotCount - 1, true, &mappedAreas[0]},
		"beyond the mapping":     {mappedSlotCount, true, &sparseArea},
		"the mapping has failed": {1, false, &sparseArea},
	} {
		t.Run(name, func(t *testing.T) {
			log := &slotLog{store: newTestStore(t, test.hasMapping), slot: test.slot, cookie: 7}
			// The previous generation becomes the newest, as if the process had died in its last write.
			tearNewestCopy := func(area *copyArea) {
				testutil.RequireValue(log.store.checkpoints.WriteAt([]byte("torn"), area.getOffset(log.slot, log.generation)+headerLength))
				log.generation--
			}
			saveInput(t, log, "first")
			saveInput(t, log, "second")
			expectInput(t, log, 7, "second")
			expectInput(t, log, 8, "")
			tearNewestCopy(test.shortArea)
			expectInput(t, log, 7, "first")
			saveInput(t, log, strings.Repeat("x", mediumCopyLength))
			expectInput(t, log, 7, strings.Repeat("x", mediumCopyLength))
			tearNewestCopy(&sparseArea)
			expectInput(t, log, 7, "first")
			saveInput(t, log, string(make([]byte, copyLength)))
			expectInput(t, log, 7, "")
			saveInput(t, log, "third")
			testutil.RequireSuccess(t, log.Save(nil, true))
			expectInput(t, log, 7, "")
			saveInput(t, log, "fourth")
			log.freeCopies()
			expectInput(t, log, 7, "")
		})
	}
}

// Each process saves checkpoints of random lengths, and dies in a write to any area.
func TestSlotKeepsItsLastCheckpointAcrossAreasAndProcesses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	log := &slotLog{store: newTestStore(t, true), slot: 3, cookie: 7}
	for index := range 2000 {
		input := fmt.Sprint(index, strings.Repeat("x", []int{0, 0, shortCopyLength, mediumCopyLength, smallCopyLength}[random.IntN(5)]))
		saveInput(t, log, input)
		// Released versions know only sparseArea, so it must have the newest checkpoint or none.
		if generations := log.listGenerations(&sparseArea); len(generations) > 0 && !slices.Contains(generations, log.generation) {
			t.Fatalf("the sparse copies have the generations %v, but the newest is %d", generations, log.generation)
		}
		if random.IntN(4) == 0 {
			area := listAreas(log.slot)[random.IntN(3)]
			testutil.RequireValue(log.store.checkpoints.WriteAt(testFile[:1+random.IntN(shortCopyLength)], area.getOffset(log.slot, log.generation+1)))
			log = expectInput(t, log, 7, input)
		}
	}
}

func TestSlotHoldsOnlyTheMemoryOfOneMappedArea(t *testing.T) {
	if os.Getpagesize() != 2*shortCopyLength {
		t.Skip("the page size differs from a slot's length")
	}
	log := &slotLog{store: newTestStore(t, true), slot: 3, cookie: 7}
	for _, test := range []struct{ inputLength, expectedLength int }{{1500, 4 << 10}, {1500, 4 << 10}, {3000, 8 << 10}, {10, 8 << 10}} {
		saveInput(t, log, strings.Repeat("x", test.inputLength))
		var status unix.Stat_t
		if err := unix.Fstat(int(log.store.checkpoints.Fd()), &status); err != nil || int(status.Blocks)*512 != test.expectedLength {
			t.Errorf("%+v: the file has %d blocks: %v", test, status.Blocks, err)
		}
	}
}

func TestSlotsKeepTheOffsetsOfReleasedVersions(t *testing.T) {
	for area, expected := range map[*copyArea]int64{&sparseArea: 14 << 20, &mappedAreas[1]: 1<<42 + 28<<10, &mappedAreas[0]: 1<<42 + 1<<30 + 14<<10} {
		if offset := area.getOffset(3, 1); offset != expected {
			t.Errorf("the odd copy of slot 3 is at %d, expected %d", offset, expected)
		}
	}
	if end := sparseArea.getOffset(maxSlotCount, 0); mappedStart < end {
		t.Errorf("the mapped copies begin before the end of the slots at %d", end)
	}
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
