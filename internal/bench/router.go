package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/exchange"
	"github.com/bolero-sports/spillway/internal/bench/loadgen"
)

const (
	handoffStreamName = "handoffs"
	// handoffQueueLength holds several seconds of joins for one machine.
	handoffQueueLength = 8192
	// uncountedHandoffTime is the end of the run, in which a handoff may still be in flight.
	uncountedHandoffTime = time.Second
)

// HandoffCounts is the viewers that a machine handed to others and took from them. The sums of a valid run are equal.
type HandoffCounts struct {
	Sent     int64 `json:"sent"`
	Received int64 `json:"received"`
}

// router is the loadgen.Router of a run whose machines have both edges and viewers.
type router struct {
	run *run
	// startStream opens the connection to a machine, on its first use.
	startStream func(machine int, queue <-chan *loadgen.Handoff)

	mutex  sync.Mutex
	queues map[int]chan *loadgen.Handoff

	sentCount, receivedCount atomic.Int64
}

// newRouter returns a router whose connections last until ctx ends.
func newRouter(ctx context.Context, r *run) *router {
	return &router{
		run: r, queues: map[int]chan *loadgen.Handoff{},
		startStream: func(machine int, queue <-chan *loadgen.Handoff) {
			go exchange.StreamItems(ctx, r.cluster.AdminClient, r.getMachineAddress(machine), handoffStreamName, queue)
		},
	}
}

// IsLocal implements loadgen.Router.
func (r *router) IsLocal(edge int) bool {
	return r.run.cluster.Layout.NodeMachines[edge] == r.run.Cluster.MachineIndex
}

// SendHandoff implements loadgen.Router. A full queue loses the viewer, which the counts reveal.
func (r *router) SendHandoff(edge int, handoff *loadgen.Handoff) {
	r.countHandoff(&r.sentCount, handoff)
	select {
	case r.getQueue(r.run.cluster.Layout.NodeMachines[edge]) <- handoff:
	default:
	}
}

func (r *router) getQueue(machine int) chan<- *loadgen.Handoff {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.queues[machine] == nil {
		r.queues[machine] = make(chan *loadgen.Handoff, handoffQueueLength)
		r.startStream(machine, r.queues[machine])
	}
	return r.queues[machine]
}

func (r *router) receiveHandoff(ctx context.Context, handoff *loadgen.Handoff) {
	r.run.generator.AcceptHandoff(ctx, handoff)
	r.countHandoff(&r.receivedCount, handoff)
}

func (r *router) countHandoff(counter *atomic.Int64, handoff *loadgen.Handoff) {
	if handoff.ReplyArrival < r.run.Scenario.Duration-uncountedHandoffTime {
		counter.Add(1)
	}
}
