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
	var blocked, open Gate
	open.MaxWait, blocked.MaxWait = time.Hour, time.Hour
	otherCounts := make(chan int, 4)
	listener := NewQueuedListener(testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")), QueueOptions{
		GetMaxCount: func() int { return 10 },
		SelectGate: func(_ netip.Addr, otherCount int) *Gate {
			if otherCounts <- otherCount; otherCount < 2 {
				return &blocked
			}
			return &open
		},
	})
	defer listener.Close()
	dialClient := func(expectedCount int) net.Conn {
		client := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { client.Close() })
		if otherCount := <-otherCounts; otherCount != expectedCount {
			t.Errorf("otherCount = %d, expected %d", otherCount, expectedCount)
		}
		return client
	}
	acceptClient := func(expected net.Conn) {
		accepted := testutil.RequireValue(listener.Accept())
		if accepted.Close(); accepted.RemoteAddr().String() != expected.LocalAddr().String() {
			t.Errorf("accepted %s, expected %s", accepted.RemoteAddr(), expected.LocalAddr())
		}
	}
	blocked.mutex.Lock()
	first, second := dialClient(0), dialClient(1)
	acceptClient(dialClient(2))
	blocked.mutex.Unlock()
	acceptClient(first)
	acceptClient(second)
	acceptClient(dialClient(0))
}

func TestRequestsPassInTheOrderOfTheirDeadlines(t *testing.T) {
	var gate Gate
	gate.Wait(0)
	release := testutil.RequireValue(gate.turns.Acquire(t.Context(), 1, 0))
	var group sync.WaitGroup
	slacks := []time.Duration{2 * time.Hour, 0, time.Hour}
	var ranks []int64
	for index, slack := range slacks {
		group.Go(func() { gate.Wait(slack) })
		testutil.WaitUntil(t, "the request waits", func() bool {
			gate.turns.mutex.Lock()
			defer gate.turns.mutex.Unlock()
			ranks = ranks[:0]
			for _, waiter := range gate.turns.waiters {
				ranks = append(ranks, waiter.rank/int64(time.Hour))
			}
			return len(ranks) == index+1
		})
	}
	if gate.TakeUsage(); !gate.TakeUsage().WasBusy {
		t.Error("WasBusy is false while requests wait")
	}
	release()
	group.Wait()
	if passedCount := gate.TakeUsage().PassedCount; passedCount != 3 || !slices.Equal(ranks, []int64{0, 1, 2}) {
		t.Errorf("%d requests passed, with deadlines in the hours %v; expected 3, and 0, 1, 2", passedCount, ranks)
	}
}
