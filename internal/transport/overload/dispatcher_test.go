package overload

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

type testClient struct {
	Watch
	serve func(*testClient) TurnResult
}

func (c *testClient) ServeTurn() TurnResult { return c.serve(c) }
func (*testClient) NoteEvent()              {}

// addClient returns the peer of the client's socket.
func addClient(t *testing.T, dispatcher *Dispatcher, serve func(*testClient) TurnResult) net.Conn {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	peer, socket := testutil.RequireValue(net.Dial("tcp", listener.Addr().String())), testutil.RequireValue(listener.Accept())
	t.Cleanup(func() { _, _ = peer.Close(), socket.Close() })
	client := &testClient{serve: serve}
	testutil.RequireSuccess(t, dispatcher.AddWatch(&client.Watch, testutil.RequireValue(socket.(syscall.Conn).SyscallConn()), client))
	return peer
}

func startDispatcher(t *testing.T, gate *Gate) *Dispatcher {
	previousCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
	dispatcher := testutil.RequireValue(NewDispatcher(gate))
	t.Cleanup(dispatcher.Close)
	return dispatcher
}

func TestBlockedTurnsDelayNoOther(t *testing.T) {
	dispatcher := startDispatcher(t, &Gate{})
	var started sync.WaitGroup
	started.Add(2 * maxIdleWorkerCount)
	for range 2 * maxIdleWorkerCount {
		addClient(t, dispatcher, func(*testClient) TurnResult {
			started.Done()
			<-t.Context().Done()
			return TurnLast
		})
	}
	started.Wait()
}

func TestBacklogIsReportedAndLetsOtherSocketsRun(t *testing.T) {
	var gate Gate
	var isStopped atomic.Bool
	dispatcher, turns := startDispatcher(t, &gate), make(chan struct{}, 1)
	for range 2 {
		addClient(t, dispatcher, func(*testClient) TurnResult {
			if isStopped.Load() {
				<-t.Context().Done() // A turn that blocks is no backlog.
				return TurnLast
			}
			return TurnReady
		})
	}
	peer := addClient(t, dispatcher, func(c *testClient) TurnResult {
		c.TakeEvent()
		turns <- struct{}{}
		return TurnIdle
	})
	for range 10 {
		<-turns
		testutil.RequireValue(peer.Write([]byte("input")))
	}
	<-turns
	testutil.WaitUntil(t, "the gate has been busy for an interval", func() bool { return gate.TakeUsage().WasBusy })
	isStopped.Store(true)
	testutil.WaitUntil(t, "the gate has no queue", func() bool { return !gate.HasQueue() })
}

func TestTurnsFollowThePrioritiesBehindABacklog(t *testing.T) {
	arrivals := []struct {
		time     time.Duration
		priority Priority
	}{
		{0, Priority{Slack: 1500 * time.Millisecond}}, {10 * time.Millisecond, Priority{}}, {150 * time.Millisecond, Priority{}}, {time.Second, Priority{}},
		{1100 * time.Millisecond, Priority{MaxQueueTime: 200 * time.Millisecond}}, {1200 * time.Millisecond, Priority{MaxQueueTime: time.Second}}, {2 * time.Second, Priority{}},
	}
	var queue turnQueue
	watches := make([]Watch, len(arrivals))
	for index, arrival := range arrivals {
		watches[index].index = int32(index)
		queue.addArrival(&watches[index], arrival.time)
	}
	var order []int32
	for !queue.isEmpty() {
		if watch := queue.takeNext(); !watch.turn.isRanked && queue.rankTurn(watch, arrivals[watch.index].priority) {
			queue.addRanked(watch)
		} else {
			order = append(order, watch.index)
		}
	}
	if expected := []int32{1, 2, 4, 3, 5, 0, 6}; !slices.Equal(order, expected) {
		t.Errorf("got the order %v, expected %v", order, expected)
	}
}

func TestStreamOfUrgentOrIncompleteRequestsStarvesNobody(t *testing.T) {
	for _, isRequest := range []bool{true, false} {
		var queue turnQueue
		urgent, viewers := make([]Watch, 8), make([]Watch, 20)
		for index := range urgent {
			queue.addArrival(&urgent[index], 0)
		}
		for index := range viewers {
			viewers[index].index = 1
			queue.addArrival(&viewers[index], time.Duration(1+index)*10*time.Millisecond)
		}
		servedCount := 0
		for now := time.Second; now < time.Second+200*time.Microsecond; now += time.Microsecond {
			switch watch := queue.takeNext(); {
			case watch.index == 1:
				servedCount++
			case isRequest && !watch.turn.isRanked && queue.rankTurn(watch, Priority{MaxQueueTime: time.Nanosecond}):
				queue.addRanked(watch)
			default:
				queue.addArrival(watch, now)
			}
		}
		if servedCount != len(viewers) {
			t.Errorf("isRequest=%t: %d of %d viewers were served in 200 turns", isRequest, servedCount, len(viewers))
		}
	}
}
