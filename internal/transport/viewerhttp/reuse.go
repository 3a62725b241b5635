package viewerhttp

import (
	"net/http"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/transport/tlsbatch"
)

// connectionUse can outlive its connection without keeping it in memory.
type connectionUse struct{ isUsed, isClosed atomic.Bool }

// WatchReusedConnection returns nil in the first call for a connection, and for a request that Serve has not received.
func WatchReusedConnection(request *http.Request) (isClosed func() bool) {
	if connection, isServed := tlsbatch.GetConnection(request).(*viewerConnection); isServed && connection.use.isUsed.Swap(true) {
		return connection.use.isClosed.Load
	}
	return nil
}
