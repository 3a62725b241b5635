package campaign

import (
	"context"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/sandbox"
	"github.com/bolero-sports/spillway/test/campaign/workload"
)

// egressSampleInterval is the step between the windows that the egress check evaluates.
const egressSampleInterval = 500 * time.Millisecond

// sampleEgress records the byte counter of every edge's link until ctx ends.
func (r *runner) sampleEgress(ctx context.Context) {
	for workload.Sleep(ctx, egressSampleInterval) {
		for _, edge := range r.sandbox.ListNodes(record.RoleEdge) {
			startTime := r.recorder.GetTime()
			byteCount, err := edge.MeasureEgress()
			if err != nil {
				r.recorder.AddFailure("measure the egress of %s: %v", edge.Name, err)
				return
			}
			sample := record.EgressSample{Interval: record.Interval{Start: startTime, End: r.recorder.GetTime()}, ByteCount: byteCount}
			r.recorder.Update(func(run *record.Record) { run.EgressSamples[edge.Name] = append(run.EgressSamples[edge.Name], sample) })
		}
	}
}

// sampleResources records the resource use of every running process. It is called between rounds,
// when the audience is steady and no fault is active.
func (r *runner) sampleResources(ctx context.Context) error {
	for _, node := range r.sandbox.ListNodes() {
		sample := record.ResourceSample{Time: r.recorder.GetTime(), Node: node.Name, ProcessID: node.GetProcessID()}
		var err error
		if sample.Values, err = r.measureNode(ctx, node); err != nil {
			return fmt.Errorf("measure %s: %w", node.Name, err)
		}
		r.recorder.Update(func(run *record.Record) { run.Samples = append(run.Samples, sample) })
	}
	return nil
}

func (r *runner) measureNode(ctx context.Context, node *sandbox.Node) (map[string]float64, error) {
	processIDs := node.ListProcessIDs()
	directory := fmt.Sprintf("/proc/%d/", processIDs[len(processIDs)-1])
	descriptors, err := os.ReadDir(directory + "fd")
	if err != nil {
		return nil, err
	}
	pageCounts, err := os.ReadFile(directory + "statm")
	if err != nil {
		return nil, err
	}
	var totalPages, residentPages int
	if _, err := fmt.Sscan(string(pageCounts), &totalPages, &residentPages); err != nil {
		return nil, err
	}
	values := map[string]float64{
		record.ResourceDescriptors: float64(len(descriptors)),
		record.ResourceMemory:      float64(residentPages * os.Getpagesize()),
		record.ResourceDisk:        float64(node.MeasureDisk()),
	}
	if node.Role == record.RolePublisher {
		return values, nil // A publisher has no node listener.
	}
	metrics, err := r.workload.FetchMetrics(ctx, node.Name, record.ResourceGoroutines, record.ResourceHeapTarget)
	maps.Copy(values, metrics)
	return values, err
}
