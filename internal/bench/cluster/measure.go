package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/origin"
)

// Counters is the segment traffic that origin replicas or shields have served.
type Counters struct {
	SegmentCount float64 `json:"segment_count"`
	SegmentBytes float64 `json:"segment_bytes"`
}

// Add returns the sum of c and other.
func (c Counters) Add(other Counters) Counters {
	return Counters{c.SegmentCount + other.SegmentCount, c.SegmentBytes + other.SegmentBytes}
}

// Traffic is what the local origin replicas and shields have served since the cluster started.
type Traffic struct {
	Origin Counters `json:"origin"`
	Shield Counters `json:"shield"`
	// NewSegments identifies the segments first requested from a local replica since the previous reading.
	NewSegments []string `json:"new_segments,omitempty"`
}

// requestedSegments is the set of segments that the local replicas were asked for.
type requestedSegments struct {
	mutex sync.Mutex
	// isReported is true for a segment that a Traffic value has listed.
	isReported map[string]bool
}

// ReadCPUSeconds returns the user and system time of all local processes of each role, dead ones included.
func (c *Cluster) ReadCPUSeconds() map[string]float64 {
	seconds := map[string]float64{}
	for _, m := range c.selectMembers(c.LocalNodes) {
		m.mutex.Lock()
		m.updateCPUTimeLocked()
		seconds[string(m.Role)] += (m.earlierCPUTime + m.cpuTime).Seconds()
		m.mutex.Unlock()
	}
	return seconds
}

// ReadTraffic asks the nodes for their counters. One that does not answer in time counts as last read.
func (c *Cluster) ReadTraffic(ctx context.Context) Traffic {
	members := c.listMembers(scenario.RoleOrigin, scenario.RoleShield)
	c.readCounters(ctx, members)
	sums := map[scenario.Role]Counters{}
	for _, m := range members {
		m.mutex.Lock()
		sums[m.Role] = sums[m.Role].Add(m.earlierCounters).Add(m.counters)
		m.mutex.Unlock()
	}
	return Traffic{Origin: sums[scenario.RoleOrigin], Shield: sums[scenario.RoleShield], NewSegments: c.requested.takeUnreported()}
}

func (c *Cluster) readCounters(ctx context.Context, members []*member) {
	var group sync.WaitGroup
	for _, m := range members {
		if m.Role == scenario.RoleOrigin || m.Role == scenario.RoleShield {
			group.Go(func() { m.readCounters(ctx) })
		}
		if m.Role == scenario.RoleOrigin {
			group.Go(func() { m.readRequestedSegments(ctx) })
		}
	}
	group.Wait()
}

func (m *member) readCounters(ctx context.Context) {
	processID := m.cluster.GetProcessID(m.index)
	body, err := m.fetchIfRunning(ctx, node.MetricsPath)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, parseErr := parser.TextToMetricFamilies(bytes.NewReader(body))
	if err != nil || parseErr != nil {
		return
	}
	sumSeries := func(name string) (sum float64) {
		for _, series := range families[name].GetMetric() {
			sum += series.GetCounter().GetValue()
		}
		return sum
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.child.GetID() == processID {
		m.counters = Counters{sumSeries("spillway_feed_segments_served_total"), sumSeries("spillway_feed_segment_bytes_served_total")}
	}
}

func (m *member) readRequestedSegments(ctx context.Context) {
	var segments []string
	if body, err := m.fetchIfRunning(ctx, origin.RequestedSegmentsPath); err == nil && json.Unmarshal(body, &segments) == nil {
		m.cluster.requested.addSegments(segments)
	}
}

func (m *member) fetchIfRunning(ctx context.Context, path string) ([]byte, error) {
	m.mutex.Lock()
	isAnswering := m.isRunning && m.pauseCount == 0
	m.mutex.Unlock()
	if !isAnswering {
		return nil, errNotRunning
	}
	return m.cluster.Fetch(ctx, m.index, path)
}

func (r *requestedSegments) addSegments(segments []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range segments {
		if _, isKnown := r.isReported[segment]; !isKnown {
			r.isReported[segment] = false
		}
	}
}

func (r *requestedSegments) takeUnreported() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	segments := slices.DeleteFunc(slices.Sorted(maps.Keys(r.isReported)), func(segment string) bool { return r.isReported[segment] })
	for _, segment := range segments {
		r.isReported[segment] = true
	}
	return segments
}
