package httpcall

import (
	"context"
	"net/http"
	"sync/atomic"
)

const (
	// PoolCount is the number of a PoolTransport's connection pools for data.
	PoolCount = 8
	// ControlPoolIndex selects a further pool for health probes, whose connection a burst of other requests must not take.
	ControlPoolIndex = PoolCount
)

type poolKey struct{}

// WithPool makes a PoolTransport use the pool with index, which must be below PoolCount or ControlPoolIndex. The default is 0.
func WithPool(ctx context.Context, index int) context.Context {
	return context.WithValue(ctx, poolKey{}, index)
}

// GetPool returns the index of WithPool.
func GetPool(ctx context.Context) int {
	index, _ := ctx.Value(poolKey{}).(int)
	return index
}

// PoolTransport reuses a connection only for requests of the same pool, so that the
// congestion control state of the connection comes from responses of a similar length.
type PoolTransport struct {
	pools [ControlPoolIndex + 1]atomic.Pointer[http.Transport]
}

// NewPoolTransport uses base for pool 0, and clones it at the first request of each other pool.
func NewPoolTransport(base *http.Transport) *PoolTransport {
	t := &PoolTransport{}
	t.pools[0].Store(base)
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *PoolTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	pool := &t.pools[GetPool(request.Context())]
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
