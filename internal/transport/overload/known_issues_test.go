package overload

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// lateListener leaves each connection in the kernel's backlog for twice MaxQueueDelay after its first bytes.
type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	raw := testutil.RequireValue(connection.(*net.TCPConn).SyscallConn())
	err = raw.Read(func(descriptor uintptr) bool {
		_, _, peekErr := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
		return peekErr == nil
	})
	time.Sleep(2 * MaxQueueDelay)
	return connection, err
}

func TestConnectionBeyondTheShareOfHandshakesGetsRetryAfter(t *testing.T) {
	gate := Gate{monitor: QueueMonitor{delayStartTime: time.Now().Add(-standingDuration)}}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = NewListener(lateListener{server.Listener}, func(net.Addr) *Gate { return &gate })
	server.StartTLS()
	defer server.Close()
	testutil.ExpectFailure(t, "excess-connection-gets-no-retry-after", `connection reset|EOF`, func() error {
		response, err := server.Client().Get(server.URL)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.Header.Get("Retry-After") == "" {
			return fmt.Errorf("status %d has no Retry-After", response.StatusCode)
		}
		return nil
	})
}
