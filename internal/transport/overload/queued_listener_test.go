package overload

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestConnectionPassesThoseThatWaitAtAnotherGate(t *testing.T) {
	blocked, open := Gate{MaxWait: time.Hour}, Gate{MaxWait: time.Hour}
	listener := NewQueuedListener(testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")), QueueOptions{
		GetMaxCount: func() int { return 10 }, SelectGate: func(_, _ netip.Addr, _ bool) *Gate { return &blocked }, SurplusGate: &open,
	})
	defer listener.Close()
	blocked.mutex.Lock()
	var clients []net.Conn
	for range neededConnectionCount + 1 {
		clients = append(clients, testutil.RequireValue(net.Dial("tcp", listener.Addr().String())))
		defer clients[len(clients)-1].Close()
	}
	for _, index := range []int{2, 0, 1} {
		accepted := testutil.RequireValue(listener.Accept())
		if accepted.Close(); accepted.RemoteAddr().String() != clients[index].LocalAddr().String() {
			t.Errorf("accepted %s, expected connection %d", accepted.RemoteAddr(), index)
		}
		if index == 2 {
			blocked.mutex.Unlock()
		}
	}
}

func TestSurplusConnectionGetsNoIdleTimeWhileANeededOneWaits(t *testing.T) {
	blocked, surplus := Gate{MaxWait: time.Hour}, Gate{MaxWait: time.Hour, Share: 0.05}
	listener := NewQueuedListener(testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")), QueueOptions{
		GetMaxCount: func() int { return 10 }, SelectGate: func(_, _ netip.Addr, _ bool) *Gate { return &blocked }, SurplusGate: &surplus,
	})
	defer listener.Close()
	blocked.mutex.Lock()
	defer blocked.mutex.Unlock()
	debtEndTime := surplus.Charge(time.Hour)
	for range neededConnectionCount + 1 {
		defer testutil.RequireValue(net.Dial("tcp", listener.Addr().String())).Close()
	}
	if testutil.RequireValue(listener.Accept()).Close(); time.Now().Before(debtEndTime) {
		t.Errorf("the surplus connection passed %v before its share allowed that", time.Until(debtEndTime))
	}
}

func TestClientNeedsItsConnectionsToEachAddressOfTheServer(t *testing.T) {
	needed, surplus := Gate{MaxWait: time.Hour}, Gate{MaxWait: time.Hour}
	listener := NewQueuedListener(testutil.RequireValue(net.ListenTCP("tcp4", nil)), QueueOptions{
		GetMaxCount: func() int { return 10 }, SelectGate: func(_, _ netip.Addr, _ bool) *Gate { return &needed }, SurplusGate: &surplus,
	})
	defer listener.Close()
	for index := range byte(2 * neededConnectionCount) {
		server := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+index/neededConnectionCount), Port: listener.Addr().(*net.TCPAddr).Port}
		defer testutil.RequireValue(net.DialTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, server)).Close()
		defer testutil.RequireValue(listener.Accept()).Close()
	}
	if count := surplus.TakeUsage().PassedCount; count > 0 {
		t.Errorf("%d connections were surplus, expected none", count)
	}
}

func TestFloodFromOneAddressDoesNotBlockAnother(t *testing.T) {
	needed, surplus := Gate{MaxWait: time.Hour}, Gate{MaxWait: time.Hour}
	const maxCount = 2 * minWaitingCount
	listener := NewQueuedListener(testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")), QueueOptions{
		GetMaxCount: func() int { return maxCount }, SelectGate: func(_, _ netip.Addr, _ bool) *Gate { return &needed }, SurplusGate: &surplus,
	})
	defer listener.Close()
	surplus.mutex.Lock()
	defer surplus.mutex.Unlock()
	for range maxCount + 10 {
		defer testutil.RequireValue(net.Dial("tcp", listener.Addr().String())).Close()
	}
	other := testutil.RequireValue((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", listener.Addr().String()))
	defer other.Close()
	defer time.AfterFunc(time.Minute, func() { listener.Close() }).Stop()
	for index := range neededConnectionCount + 1 {
		accepted, err := listener.Accept()
		testutil.RequireSuccess(t, err)
		defer accepted.Close()
		if isOther := accepted.RemoteAddr().String() == other.LocalAddr().String(); isOther != (index == neededConnectionCount) {
			t.Errorf("connection %d is from %s", index, accepted.RemoteAddr())
		}
	}
}

func TestOnlyFirstConnectionsAndReplacementsAreNeeded(t *testing.T) {
	var needed, surplus Gate
	q := connectionQueues{selectGate: func(_, _ netip.Addr, _ bool) *Gate { return &needed }, surplusGate: &surplus, queues: map[*Gate][]*queuedConn{}, clients: map[endpoints]*clientConnections{}}
	addConnection := func(step string, expected *Gate) *queuedConn {
		t.Helper()
		connection := &queuedConn{endpoints: endpoints{client: netip.MustParseAddr("192.0.2.1")}}
		if gate := q.addConnection(connection); gate != expected {
			t.Fatalf("%s: surplus is %t, expected the opposite", step, gate == &surplus)
		}
		return connection
	}
	passGate := func(step string, gate *Gate, expected *queuedConn) *queuedConn {
		t.Helper()
		if q.takeConnection(gate) != expected {
			t.Fatalf("%s: another connection is next", step)
		}
		q.recordPassage(expected)
		return expected
	}
	first := passGate("first", &needed, addConnection("first", &needed))
	second := passGate("second", &needed, addConnection("second", &needed))
	third := passGate("third", &surplus, addConnection("third", &surplus))
	older, newer := addConnection("fourth", &surplus), addConnection("fifth", &surplus)
	q.removeConnection(third)
	replacement := passGate("replacement", &needed, addConnection("replacement", &needed))
	if q.removeConnection(first) != nil || q.removeConnection(second) != nil || q.removeConnection(replacement) != &needed {
		t.Fatal("expected a promotion exactly when the last open connection closes")
	}
	passGate("promoted", &needed, newer)
	passGate("remaining", &surplus, older)
	q.removeConnection(newer)
	if q.removeConnection(older); q.takeConnection(&surplus) != nil || len(q.clients) != 0 || q.totalCount != 0 || q.waitingCount != 0 {
		t.Errorf("the queues without connections are %+v", q)
	}
	q.isProxy = func(netip.Addr) bool { return true }
	for range 2 * neededConnectionCount {
		addConnection("proxy", &needed)
	}
}

func TestConnectionsAreFirstOnlyAfterAllOthersOfTheirClientHaveClosed(t *testing.T) {
	var first, replacing, surplus Gate
	q := connectionQueues{surplusGate: &surplus, queues: map[*Gate][]*queuedConn{}, clients: map[endpoints]*clientConnections{}}
	q.selectGate = func(_, _ netip.Addr, isFirst bool) *Gate {
		return map[bool]*Gate{true: &first, false: &replacing}[isFirst]
	}
	addConnection := func(step string, expected *Gate) {
		t.Helper()
		if q.addConnection(&queuedConn{}) != expected {
			t.Fatalf("%s: the connection waits at another gate", step)
		}
	}
	addConnection("video", &first)
	addConnection("audio", &first)
	q.removeConnection(q.takeConnection(&first))
	addConnection("after an abandoned request", &replacing)
	q.removeConnection(q.takeConnection(&first))
	q.removeConnection(q.takeConnection(&replacing))
	addConnection("first after a new start", &first)
	addConnection("second after a new start", &first)
	addConnection("third after a new start", &surplus)
}

func TestRequestsPassInTheOrderOfTheirPriorities(t *testing.T) {
	var gate Gate
	gate.Wait(Priority{})
	release := testutil.RequireValue(gate.turns.Acquire(t.Context(), 1, 0))
	var group sync.WaitGroup
	var waiters []*waiter
	for index, test := range []struct {
		priority      Priority
		expectedIndex int
	}{{Priority{Slack: 2 * time.Hour}, 0}, {Priority{}, 0}, {Priority{Slack: time.Hour}, 1}, {Priority{MaxQueueTime: time.Hour}, 1}, {Priority{MaxQueueTime: 1}, 0}} {
		group.Go(func() { gate.Wait(test.priority) })
		previous := waiters
		testutil.WaitUntil(t, "the request waits", func() bool {
			gate.turns.mutex.Lock()
			defer gate.turns.mutex.Unlock()
			waiters = slices.Clone(gate.turns.waiters)
			return len(waiters) == index+1
		})
		if slices.Contains(previous, waiters[test.expectedIndex]) {
			t.Errorf("the request with %+v does not have index %d", test.priority, test.expectedIndex)
		}
	}
	if gate.TakeUsage(); !gate.TakeUsage().WasBusy {
		t.Error("WasBusy is false while requests wait")
	}
	release()
	group.Wait()
	if usage := gate.TakeUsage(); usage.PassedCount != 5 || usage.WasBusy {
		t.Errorf("usage = %+v, expected 5 requests and no WasBusy", usage)
	}
}

func TestRefusedConnectionDoesNotRaiseTheNeededCount(t *testing.T) {
	var needed, surplus Gate
	// No goroutine serves the gates, so the test decides when each connection passes.
	l := &queuedListener{isServed: map[*Gate]bool{&needed: true, &surplus: true}, queues: connectionQueues{
		selectGate: func(_, _ netip.Addr, _ bool) *Gate { return &needed }, surplusGate: &surplus,
		queues: map[*Gate][]*queuedConn{}, clients: map[endpoints]*clientConnections{},
	}}
	for l.addConnection(&queuedConn{}, 2*minWaitingCount) == nil {
	}
	// A needed connection passes before the refused one has closed.
	l.queues.recordPassage(l.queues.takeConnection(&needed))
	if count := l.queues.clients[endpoints{}].peakCount; count != neededConnectionCount {
		t.Errorf("peakCount is %d, expected %d", count, neededConnectionCount)
	}
}
