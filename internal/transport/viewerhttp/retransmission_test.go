package viewerhttp

import (
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestDuplicateReportsCancelRetransmissions(t *testing.T) {
	for name, test := range map[string]struct {
		// steps holds Total_retrans and Dsack_dups at each measurement.
		steps             [][2]uint32
		expectedLostCount float64
	}{
		"loss":                       {[][2]uint32{{2, 0}, {5, 0}}, 5},
		"prompt reports":             {[][2]uint32{{1, 1}, {2, 2}, {6, 3}}, 3},
		"late reports":               {[][2]uint32{{1, 0}, {1, 1}, {2, 1}, {2, 2}, {3, 2}, {3, 3}}, 1},
		"duplicates without a cause": {[][2]uint32{{0, 50}, {4, 50}}, 4},
	} {
		var counts retransmissionCounts
		var lostCount float64
		for _, step := range test.steps {
			addedCount := float64(step[0] - counts.totalCount)
			lostCount += addedCount * (1 - counts.takeSpuriousFraction(&unix.TCPInfo{Total_retrans: step[0], Dsack_dups: step[1]}))
		}
		testutil.ExpectNear(t, "lost packets with "+name, lostCount, test.expectedLostCount, 1e-9)
	}
}

// The server discards acknowledgements until it has retransmitted, as if the peer had delayed them.
func TestDelayedAcknowledgementsAreNoLoss(t *testing.T) {
	const responseCount = 6
	meter, observer := newTestMeter(), &summingObserver{}
	var served atomic.Pointer[viewerConnection]
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(writer http.ResponseWriter, request *http.Request) {
		meter.SetPathObserver(request, observer)
		served.Store(getConnection(request))
		_ = served.Load().socket.Control(func(descriptor uintptr) {
			if err := unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}); err != nil {
				t.Error(err)
			}
		})
		_, _ = writer.Write(make([]byte, 500))
	})
	for range responseCount {
		previousLength := observer.retransmittedLength.Load()
		testutil.RequireValue(io.ReadAll(sendRequest(t, client, address).Body))
		testutil.WaitUntil(t, "the server retransmits", func() bool { return observer.retransmittedLength.Load() > previousLength })
		_ = served.Load().socket.Control(func(descriptor uintptr) {
			testutil.RequireSuccess(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		})
		testutil.WaitUntil(t, "the response is acknowledged", func() bool { return served.Load().getTCPInfo().Unacked == 0 })
	}
	if observer.spuriousLength.Load() == 0 {
		t.Errorf("all %d retransmitted bytes count as lost", observer.retransmittedLength.Load())
	}
}

func TestTimeoutRisesOnlyWhileMostRetransmissionsAreSpurious(t *testing.T) {
	listener := testutil.RequireValue(Listen(t.Context(), "127.0.0.1:0", slog.New(slog.DiscardHandler)))
	defer listener.Close()
	connection := &viewerConnection{socket: testutil.RequireValue(listener.(syscall.Conn).SyscallConn()), path: pathState{observer: &summingObserver{}}}
	for _, step := range []struct {
		totalCount, duplicateCount uint32
		isRaised                   bool
	}{{1, 1, false}, {2, 2, true}, {9, 2, false}} {
		connection.reportPath(time.Now(), &unix.TCPInfo{Snd_mss: 1448, Total_retrans: step.totalCount, Dsack_dups: step.duplicateCount}, 0)
		_ = connection.socket.Control(func(descriptor uintptr) {
			microseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
			// Before Linux 6.15, the timeout is always the kernel's.
			if err == nil && (int64(microseconds) >= kernelRetransmissionTimeout.Microseconds()) != step.isRaised {
				t.Errorf("TCP_RTO_MIN_US is %d after step %+v", microseconds, step)
			}
		})
	}
}
