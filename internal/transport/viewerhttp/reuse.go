package viewerhttp

import (
	"net/http"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/transport/tlsbatch"
)

// connectionUse can outlive its connection without keeping it in memory.
type connectionUse struct {
	// firstUserID is 0 before the first call of WatchReusedConnection.
	firstUserID        atomic.Uint64
	isShared, isClosed atomic.Bool
}

// WatchReusedConnection returns a function that reports whether request's connection has closed after only userID, which must not be 0, has used it.
// It returns nil in the first call for a connection, and for a request that Serve has not received.
func WatchReusedConnection(request *http.Request, userID uint64) (isClosed func() bool) {
	connection, isServed := tlsbatch.GetConnection(request).(*viewerConnection)
	if !isServed || connection.use.firstUserID.CompareAndSwap(0, userID) {
		return nil
	}
	use := connection.use
	if use.firstUserID.Load() != userID {
		use.isShared.Store(true)
	}
	return func() bool { return use.isClosed.Load() && !use.isShared.Load() }
}
