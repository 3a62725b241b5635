package httpcall

import (
	"context"
	"net/http"
	"sync/atomic"
)

// PoolCount is the number of connection pools of a PoolTransport.
const PoolCount = 8

type poolKey struct{}

// WithPool makes a PoolTransport use the pool with index, which must be below PoolCount. The default is 0.
func WithPool(ctx context.Context, index int) context.Context {
	return context.WithValue(ctx, poolKey{}, index)
}

// PoolTransport reuses a connection only for requests of the same pool, so that the
// congestion control state of the connection comes from responses of a similar length.
type PoolTransport struct {
	pools [PoolCount]atomic.Pointer[http.Transport]
}

// NewPoolTransport uses base for pool 0, and clones it at the first request of each other pool.
func NewPoolTransport(base *http.Transport) *PoolTransport {
	t := &PoolTransport{}
	t.pools[0].Store(base)
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *PoolTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	index, _ := request.Context().Value(poolKey{}).(int)
	pool := &t.pools[index]
	if pool.Load() == nil {
		pool.CompareAndSwap(nil, t.pools[0].Load().Clone())
	}
	return pool.Load().RoundTrip(request)
}

// CloseIdleConnections closes those of all pools.
func (t *PoolTransport) CloseIdleConnections() {
	for index := range t.pools {
		if pool := t.pools[index].Load(); pool != nil {
			pool.CloseIdleConnections()
		}
	}
}
