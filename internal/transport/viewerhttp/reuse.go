package viewerhttp

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// connectionUse can outlive its connection without keeping it in memory.
type connectionUse struct {
	first              atomic.Pointer[firstUse]
	isShared, isClosed atomic.Bool
}

type firstUse struct {
	userID uint64
	time   time.Time
	// isClosed is the result of WatchReusedConnection.
	isClosed func() bool
}

// WatchReusedConnection returns a function that reports whether request's connection has closed after only userID has used it.
// It returns nil until minAge after the first call for a connection, and for a request that Serve has not received.
func WatchReusedConnection(request *http.Request, userID uint64, minAge time.Duration) (isClosed func() bool) {
	connection, isServed := httpsconn.GetConnection(request).(*viewerConnection)
	if !isServed {
		return nil
	}
	use := connection.use
	first := use.first.Load()
	if first == nil {
		use.first.Store(&firstUse{userID, time.Now(), func() bool { return use.isClosed.Load() && !use.isShared.Load() }})
		return nil
	}
	if first.userID != userID {
		use.isShared.Store(true)
	}
	if time.Since(first.time) < minAge {
		return nil
	}
	return first.isClosed
}
