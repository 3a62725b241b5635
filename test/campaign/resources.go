package campaign

import (
	"context"
	"fmt"
	"maps"
	"os"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/sandbox"
)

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
	directory := fmt.Sprintf("/proc/%d/", node.GetProcessID())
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
	metrics, err := r.workload.FetchMetrics(ctx, node.Name, record.ResourceGoroutines)
	maps.Copy(values, metrics)
	return values, err
}
