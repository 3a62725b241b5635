package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	schedulingProbeInterval = 10 * time.Millisecond
	// minSchedulingDelay is above the jitter of an idle machine.
	minSchedulingDelay = 20 * time.Millisecond
)

// ProbeScheduler records each time that a timer of this process fires late, until ctx ends.
func (w *Workload) ProbeScheduler(ctx context.Context) {
	for {
		due := w.recorder.GetTime() + schedulingProbeInterval
		if !Sleep(ctx, schedulingProbeInterval) {
			return
		}
		if delay := (record.Interval{Start: due, End: w.recorder.GetTime()}); delay.End-delay.Start >= minSchedulingDelay {
			w.recorder.Update(func(run *record.Record) { run.SchedulingDelays = append(run.SchedulingDelays, delay) })
		}
	}
}

// FindLeaderIndex returns the index of the origin replica that leads, or 0 if none answers that it does.
func (w *Workload) FindLeaderIndex(ctx context.Context) int {
	for index, origin := range w.deployment.Origins {
		var status struct {
			Details struct {
				IsLeader bool `json:"is_leader"`
			}
		}
		body, _, err := fetchURL(ctx, w.adminClient, "https://"+origin.Address+"/v1/status")
		if err == nil && json.Unmarshal(body, &status) == nil && status.Details.IsLeader {
			return index
		}
	}
	return 0
}

// FetchMetrics returns those of a node's metrics that have one of names and no label.
func (w *Workload) FetchMetrics(ctx context.Context, nodeName string, names ...string) (map[string]float64, error) {
	node, found := w.deployment.FindNode(nodeName)
	if !found {
		return nil, fmt.Errorf("node %q is not configured", nodeName)
	}
	body, _, err := fetchURL(ctx, w.adminClient, "https://"+node.Address+"/metrics")
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for _, name := range names {
		_, remainder, _ := strings.Cut(string(body), "\n"+name+" ")
		value, _, _ := strings.Cut(remainder, "\n")
		if values[name], err = strconv.ParseFloat(value, 64); err != nil {
			return nil, fmt.Errorf("metric %s of %s: %w", name, nodeName, err)
		}
	}
	return values, nil
}
