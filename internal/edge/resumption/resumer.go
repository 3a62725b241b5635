package resumption

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

const (
	errorLogInterval      = time.Minute
	maxWaitingOrphanCount = 1 << 14
)

// Options connects a Resumer to its edge. The functions are called concurrently.
type Options struct {
	// DialEdge and Client reach other edges over mutual TLS.
	DialEdge func(ctx context.Context, address string) (net.Conn, error)
	Client   *http.Client
	// OpenFile returns the file that a checkpoint.Body names.
	OpenFile    func(name string) ([]byte, error)
	SendVerdict func(*supervision.Verdict)
	// Continue finishes the response of a restored connection, and closes it.
	Continue func(checkpoint.Continuation)
	Metrics  prometheus.Registerer
	Logger   *slog.Logger
}

// Resumer is an edge's part in both directions: a checkpoint.Store for its own responses, and the replica and successor of other edges.
// It must be the last Store of its server, because a response is final only once the others have saved it. It is safe for concurrent use.
type Resumer struct {
	options  Options
	lifetime context.Context
	table    table
	orphans  chan *supervision.Orphan
	routes   atomic.Pointer[map[netip.Addr][]*replicaLink]
	errorLog rate.Sometimes
	// lookups and repairs only limit their goroutines.
	lookups, repairs errgroup.Group
	orphanCount      atomic.Int64

	copiedResponses, uncopiedResponses     prometheus.Counter
	continuedConnections, resetConnections prometheus.Counter

	mutex sync.Mutex
	links map[string]*replicaLink
}

// StartResumer returns a Resumer that works until ctx ends.
func StartResumer(ctx context.Context, options Options) *Resumer {
	responses := promauto.With(options.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "spillway_edge_replicated_responses_total", Help: "Responses of several packets on a service address, by whether another edge was sent what it needs to finish them.",
	}, []string{"result"})
	connections := promauto.With(options.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "spillway_edge_taken_over_connections_total", Help: "Connections of other machines whose last response this edge has finished, or which it has reset.",
	}, []string{"result"})
	r := &Resumer{
		options: options, lifetime: ctx, table: newTable(), orphans: make(chan *supervision.Orphan, maxWaitingOrphanCount), errorLog: rate.Sometimes{Interval: errorLogInterval},
		copiedResponses: responses.WithLabelValues("copied"), uncopiedResponses: responses.WithLabelValues("dropped"),
		continuedConnections: connections.WithLabelValues("continued"), resetConnections: connections.WithLabelValues("reset"),
	}
	r.lookups.SetLimit(maxLookupCount)
	r.repairs.SetLimit(maxRepairCount)
	r.SetReplicas(nil)
	go r.collectOrphans()
	return r
}

// ServeHTTP serves Path to other edges.
func (r *Resumer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		r.table.serveLookup(writer, request)
	} else {
		r.table.serveLink(writer, request)
	}
}

// SetReplicas opens and closes links.
func (r *Resumer) SetReplicas(replicas supervision.Replicas) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	routes, links := map[netip.Addr][]*replicaLink{}, map[string]*replicaLink{}
	for serviceAddress, addresses := range replicas {
		for _, address := range addresses {
			if links[address] = cmp.Or(links[address], r.links[address]); links[address] == nil {
				links[address] = r.startLink(address)
			}
			routes[serviceAddress] = append(routes[serviceAddress], links[address])
		}
	}
	r.routes.Store(&routes)
	for address, obsolete := range r.links {
		if links[address] == nil {
			obsolete.cancel()
		}
	}
	r.links = links
}

func (r *Resumer) startLink(address string) *replicaLink {
	return startLink(r.lifetime, func(ctx context.Context) (net.Conn, error) { return r.options.DialEdge(ctx, address) }, func(err error) {
		r.options.Logger.Debug("cannot copy responses to another edge", "address", address, "error", err)
	})
}

func (r *Resumer) reportError(message string, err error) {
	r.errorLog.Do(func() { r.options.Logger.Warn(message, "error", err) })
}
