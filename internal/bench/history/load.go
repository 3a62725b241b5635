package history

import (
	"sync/atomic"
	"time"
)

// EdgeLoad is one edge's load as its viewers observed it.
type EdgeLoad struct {
	// ViewerChanges is the level of attached viewers.
	ViewerChanges Series `json:"viewer_changes"`
	// ReferenceChanges is the level of the sum of their references, in bit/s.
	ReferenceChanges Series `json:"reference_changes"`
	// SentBytes is the IP bytes sent in each tick, before the egress queue.
	SentBytes Series `json:"sent_bytes"`
}

// Add adds the load that another generator observed at the same edge.
func (l *EdgeLoad) Add(other *EdgeLoad) {
	l.ViewerChanges.Add(other.ViewerChanges)
	l.ReferenceChanges.Add(other.ReferenceChanges)
	l.SentBytes.Add(other.SentBytes)
}

// AddSentBytes records that edge sent byteCount IP bytes at time now.
func (r *Run) AddSentBytes(edge int, now time.Duration, byteCount int64) {
	atomic.AddInt64(r.getEdgeLoad(edge).SentBytes.GetElement(GetTick(now)), byteCount)
}

// AddSteeringMediaBytes records that a steering node sent byteCount IP bytes of media at time now.
func (r *Run) AddSteeringMediaBytes(now time.Duration, byteCount int64) {
	atomic.AddInt64(r.steeringMediaBytes.GetElement(GetTick(now)), byteCount)
}

// GetSteeringMediaBytes returns the sums of AddSteeringMediaBytes. They may be read only after the last event.
func (r *Run) GetSteeringMediaBytes() Series { return r.steeringMediaBytes }

// CountViewersByEdge returns the number of attached viewers, by edge index.
func (r *Run) CountViewersByEdge() []int {
	counts := make([]int, len(r.edgeLoads))
	for edge, load := range r.GetEdgeLoads() {
		for tick := range load.ViewerChanges {
			counts[edge] += int(atomic.LoadInt64(&load.ViewerChanges[tick]))
		}
	}
	return counts
}

// GetEdgeLoads returns the loads of the edges that viewers have used, by edge
// index. The series may be read only after the last event.
func (r *Run) GetEdgeLoads() map[int]*EdgeLoad {
	loads := make(map[int]*EdgeLoad)
	for edge := range r.edgeLoads {
		if load := r.edgeLoads[edge].Load(); load != nil {
			loads[edge] = load
		}
	}
	return loads
}

func (r *Run) changeEdgeLoad(edge int, now time.Duration, viewerChange, referenceChange int64) {
	load, tick := r.getEdgeLoad(edge), GetNextTick(now)
	atomic.AddInt64(load.ViewerChanges.GetElement(tick), viewerChange)
	atomic.AddInt64(load.ReferenceChanges.GetElement(tick), referenceChange)
}

// getEdgeLoad allocates on first use: one generator of many meets few of the edges.
func (r *Run) getEdgeLoad(edge int) *EdgeLoad {
	pointer := &r.edgeLoads[edge]
	if pointer.Load() == nil {
		duration := r.Scenario.Duration
		pointer.CompareAndSwap(nil, &EdgeLoad{NewSeries(duration), NewSeries(duration), NewSeries(duration)})
	}
	return pointer.Load()
}
