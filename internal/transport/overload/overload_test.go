package overload

import (
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestOnlyAStandingQueueIsRefused(t *testing.T) {
	var monitor QueueMonitor
	for _, step := range []struct {
		nowMilliseconds, delayMilliseconds int64
		expected                           bool
	}{{10_000, 9000, false}, {10_200, 300, false}, {10_300, 1, false}, {10_600, 150, false}, {11_100, 150, true}, {11_102, 150, true}, {11_200, 50, false}, {11_201, 150, false}} {
		if actual := monitor.HasStandingQueue(time.UnixMilli(step.nowMilliseconds), time.UnixMilli(step.nowMilliseconds-step.delayMilliseconds)); actual != step.expected {
			t.Errorf("step %+v: got %t", step, actual)
		}
	}
}

// startAdmittedWork keeps one processor busy with a goroutine, and returns the number of its turns.
func startAdmittedWork(t *testing.T) *atomic.Int64 {
	processorCount := runtime.GOMAXPROCS(1)
	var group sync.WaitGroup
	var turnCount atomic.Int64
	t.Cleanup(func() { group.Wait(); runtime.GOMAXPROCS(processorCount) })
	group.Go(func() {
		for ; t.Context().Err() == nil; runtime.Gosched() {
			turnCount.Add(1)
		}
	})
	return &turnCount
}

func TestACrowdAtTheGateLeavesAdmittedWorkItsTurns(t *testing.T) {
	const requestCount = 50
	turnCount := startAdmittedWork(t)
	var gate Gate
	var group sync.WaitGroup
	for range requestCount {
		group.Go(func() { gate.Wait(Priority{}) })
	}
	if group.Wait(); turnCount.Load() < requestCount/2 {
		t.Errorf("admitted work had %d turns beside %d requests, expected about as many", turnCount.Load(), requestCount)
	}
}

func TestGateWaitsForItsShareOnlyWithoutIdleTime(t *testing.T) {
	gate := Gate{Share: 0.1, debtEndTime: time.Now().Add(time.Minute)}
	if gate.Admit(time.Now()); !time.Now().Before(gate.debtEndTime) {
		t.Error("an idle process waited for the share")
	}
	requireWait := func(state string) {
		startTime := time.Now()
		gate.debtEndTime = startTime
		gate.Charge(time.Duration(runtime.GOMAXPROCS(0)) * 10 * time.Millisecond)
		if !gate.Admit(time.Now()) || time.Since(startTime) < 100*time.Millisecond {
			t.Errorf("%s gate answered %v after work of 10 ms, expected an admission after 100 ms", state, time.Since(startTime))
		}
	}
	gate.IsFull.Store(true)
	requireWait("a full")
	gate.IsFull.Store(false)
	startAdmittedWork(t)
	requireWait("a saturated")
}

func TestHandshakeIsChargedToItsGate(t *testing.T) {
	gate := Gate{Share: 0.1}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = NewListener(server.Listener, func(net.Addr) *Gate { return &gate })
	server.StartTLS()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	testutil.RequireSuccess(t, err)
	if response.Body.Close(); gate.Charge(0).IsZero() {
		t.Error("the gate has no debt after a handshake")
	}
}

func TestBufferHoldsOnlyWhatIsAnsweredInTimeWhileItsQueueStands(t *testing.T) {
	limiter := BufferLimiter{MaxSize: 1000 * datagramSize}
	for _, step := range []struct {
		nowMilliseconds             int64
		answerCount, expectedCount  int
		hasStandingQueue, isDrained bool
	}{{1000, 5, 0, false, true}, {1050, 100, 0, true, false}, {1200, 300, 200, true, false}, {1300, 200, 0, false, false}, {1400, 1, 400, false, true}, {9000, 1, 1000, false, true}} {
		if size := limiter.RecordBatch(time.UnixMilli(step.nowMilliseconds), step.answerCount, step.hasStandingQueue, step.isDrained); size != step.expectedCount*datagramSize {
			t.Errorf("step %+v: got %d bytes", step, size)
		}
	}
}

func TestProcessIsIdleOnlyWithoutRunnableWork(t *testing.T) {
	if !new(Yielder).WaitUntilIdle(time.Now().Add(time.Minute)) {
		t.Error("the process is not idle without work")
	}
	if startAdmittedWork(t); new(Yielder).WaitUntilIdle(time.Now().Add(20 * time.Millisecond)) {
		t.Error("the process is idle beside a busy goroutine")
	}
}

func TestListenerClosesOnlyConnectionsOfAStandingQueue(t *testing.T) {
	gate := Gate{monitor: QueueMonitor{delayStartTime: time.Now().Add(-standingDuration)}}
	listener := NewListener(testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")), func(net.Addr) *Gate { return &gate })
	defer listener.Close()
	waiting := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer waiting.Close()
	testutil.RequireValue(waiting.Write([]byte("hello")))
	time.Sleep(2 * MaxQueueDelay)
	accepted := make(chan net.Conn)
	go func() { accepted <- testutil.RequireValue(listener.Accept()) }()
	if _, err := waiting.Read(make([]byte, 1)); err == nil || gate.RefusalCount.Load() != 1 {
		t.Fatalf("the waiting connection has error %v after %d refusals, expected it to be closed", err, gate.RefusalCount.Load())
	}
	testutil.WaitUntil(t, "a new connection is accepted", func() bool {
		defer testutil.RequireValue(net.Dial("tcp", listener.Addr().String())).Close()
		select {
		case connection := <-accepted:
			return connection.Close() == nil
		default:
			return false
		}
	})
}

func TestSaturatedGateTakesSpareTimeUnlessItIsFull(t *testing.T) {
	startAdmittedWork(t)
	gate := Gate{Share: 0.1, debtEndTime: time.Now().Add(5 * time.Second), HasSpareTime: func() bool { return true }}
	if gate.Admit(time.Now()); !time.Now().Before(gate.debtEndTime) {
		t.Error("the gate waited for its share although HasSpareTime returned true")
	}
	gate.IsFull.Store(true)
	gate.debtEndTime = time.Now().Add(50 * time.Millisecond)
	if gate.Admit(time.Now()); time.Now().Before(gate.debtEndTime) {
		t.Error("a full gate did not wait for its share")
	}
}
