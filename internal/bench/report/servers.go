package report

import (
	"sort"
	"time"
)

// Servers is what a run measured of the servers.
type Servers struct {
	// ProcessCounts is keyed by role.
	ProcessCounts map[string]int
	// Samples is in ascending order of Time.
	Samples []ServerSample
}

// ServerSample holds cumulative counters, summed over the cluster, at one time.
type ServerSample struct {
	Time time.Duration
	// EdgeCPUSeconds is the user and system time of all edge processes.
	EdgeCPUSeconds float64
	// SteeringCPUSeconds is the same for the steering processes.
	SteeringCPUSeconds float64
	// OriginSegmentCount counts the segment bodies that the origin sent to
	// shields, and DistinctSegmentCount the segments that shields requested.
	OriginSegmentCount   float64
	DistinctSegmentCount float64
	// FillBytes counts the segment bytes that shields sent to edges.
	FillBytes float64
}

// measureInterval returns the growth of the counters, or false without two samples.
func (s *Servers) measureInterval(start, end time.Duration) (ServerSample, bool) {
	if len(s.Samples) < 2 {
		return ServerSample{}, false
	}
	measureIncrease := func(getCounter func(*ServerSample) float64) float64 {
		return s.interpolateCounter(end, getCounter) - s.interpolateCounter(start, getCounter)
	}
	return ServerSample{
		EdgeCPUSeconds:       measureIncrease(func(sample *ServerSample) float64 { return sample.EdgeCPUSeconds }),
		SteeringCPUSeconds:   measureIncrease(func(sample *ServerSample) float64 { return sample.SteeringCPUSeconds }),
		OriginSegmentCount:   measureIncrease(func(sample *ServerSample) float64 { return sample.OriginSegmentCount }),
		DistinctSegmentCount: measureIncrease(func(sample *ServerSample) float64 { return sample.DistinctSegmentCount }),
		FillBytes:            measureIncrease(func(sample *ServerSample) float64 { return sample.FillBytes }),
	}, true
}

func (s *Servers) interpolateCounter(now time.Duration, getCounter func(*ServerSample) float64) float64 {
	next := sort.Search(len(s.Samples), func(index int) bool { return s.Samples[index].Time > now })
	if next == 0 || next == len(s.Samples) {
		return getCounter(&s.Samples[max(0, next-1)])
	}
	before, after := &s.Samples[next-1], &s.Samples[next]
	fraction := float64(now-before.Time) / float64(after.Time-before.Time)
	return getCounter(before) + fraction*(getCounter(after)-getCounter(before))
}
