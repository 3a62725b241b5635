package report

import (
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
)

// ResultVersion identifies the JSON form of a Result. Version 1 has no start times, HLS viewers or list of checked kinds.
const ResultVersion = 2

// Result is what one or more generators observed. Its size depends on the
// run's duration and on the edges that were used, not on the number of viewers.
type Result struct {
	Version int `json:"version"`
	// Checks holds every kind of violation except those that need the merged Edges and Copies.
	Checks checker.Result `json:"checks"`
	Copies history.Copies `json:"copies,omitzero"`
	Health Health         `json:"health"`
	// Networks is keyed by getNetworkKey.
	Networks map[int]*Network          `json:"networks"`
	Edges    map[int]*history.EdgeLoad `json:"edges"`
	// SteeringMediaBytes is the IP bytes of media that steering nodes sent in each tick.
	SteeringMediaBytes history.Series `json:"steering_media_bytes,omitempty"`
	// EdgeJoinCounts holds the joins of each window, by edge index.
	EdgeJoinCounts []map[int]int64 `json:"edge_join_counts"`
	// Seconds holds one element for each second from time 0.
	Seconds []Second `json:"seconds"`
	// Faults and Uploads are the same for every generator. Uploads holds the acknowledgement times of each window.
	Faults  []*history.Fault `json:"faults"`
	Uploads []Sketch         `json:"uploads"`
}

// Network is the measurements of one kind of player on one link class in one region.
type Network struct {
	// Windows holds the whole run, then the scenario's windows.
	Windows []Totals `json:"windows"`
	// ViewerChanges is the level of playing viewers.
	ViewerChanges history.Series `json:"viewer_changes"`
	// PlayedChanges and ReferenceChanges are the levels, in bit/s, of the played
	// and reference bitrates of viewers past their third segment.
	PlayedChanges    history.Series `json:"played_changes"`
	ReferenceChanges history.Series `json:"reference_changes"`
}

// Totals is the additive measurements of some viewers in one window. Times are
// float seconds, because the watch time of a large run overflows a time.Duration.
type Totals struct {
	Join             Sketch `json:"join,omitzero"`
	Start            Sketch `json:"start,omitzero"`
	JoinOverFloor    Sketch `json:"join_over_floor,omitzero"`
	FirstRefusal     Sketch `json:"first_refusal,omitzero"`
	Failover         Sketch `json:"failover,omitzero"`
	RegionLossResume Sketch `json:"region_loss_resume,omitzero"`

	JoinCount               int64 `json:"join_count"`
	UnfinishedJoinCount     int64 `json:"unfinished_join_count"`
	RefusedViewerCount      int64 `json:"refused_viewer_count"`
	FailedViewerCount       int64 `json:"failed_viewer_count"`
	PlayingViewerCount      int64 `json:"playing_viewer_count"`
	StalledViewerCount      int64 `json:"stalled_viewer_count"`
	MovedViewerCount        int64 `json:"moved_viewer_count"`
	MovedStalledViewerCount int64 `json:"moved_stalled_viewer_count"`
	RebalancedViewerCount   int64 `json:"rebalanced_viewer_count"`
	// StartedViewerCount and EarlyStalledViewerCount belong to the window of the join.
	StartedViewerCount      int64 `json:"started_viewer_count"`
	EarlyStalledViewerCount int64 `json:"early_stalled_viewer_count"`
	RenditionSwitchCount    int64 `json:"rendition_switch_count"`
	LateNoticeCount         int64 `json:"late_notice_count"`
	VerifiedBytes           int64 `json:"verified_bytes"`
	SentBytes               int64 `json:"sent_bytes"`

	WatchSeconds         float64 `json:"watch_seconds"`
	FrozenSeconds        float64 `json:"frozen_seconds"`
	SkippedSeconds       float64 `json:"skipped_seconds"`
	RemoteSeconds        float64 `json:"remote_seconds"`
	AdjustedSpeedSeconds float64 `json:"adjusted_speed_seconds"`
}

// Second is the additive measurements of one second, for the plots.
type Second struct {
	Join         Sketch  `json:"join,omitzero"`
	Start        Sketch  `json:"start,omitzero"`
	JoinCount    int64   `json:"joins,omitempty"`
	RefusalCount int64   `json:"refusals,omitempty"`
	MoveCount    int64   `json:"moves,omitempty"`
	StallSeconds float64 `json:"stall,omitempty"`
}

// Health is the generator's account of its own errors.
type Health struct {
	// JoinLateness is the time from a scheduled join to its start.
	JoinLateness Sketch `json:"join_lateness"`
	// DeliveryLag is the time from the emulated completion of a segment until the generator handled it.
	DeliveryLag Sketch `json:"delivery_lag"`
	// PacketLag is the time from the emulated arrival of an HLS viewer's packets until the kernel got them.
	PacketLag Sketch `json:"packet_lag,omitzero"`
	// HasTunedTCP says that the nodes served HLS viewers with the kernel settings of `spillway tune`.
	HasTunedTCP bool `json:"tuned_tcp,omitempty"`
	// DatagramCount counts datagrams received or sent, including the dropped ones.
	DatagramCount        int64   `json:"datagram_count"`
	DroppedDatagramCount int64   `json:"dropped_datagram_count"`
	CPUSeconds           float64 `json:"cpu_seconds"`
	// UnopenedSocketCount counts the viewers' connections for which the generator had no file descriptor.
	UnopenedSocketCount int64 `json:"unopened_socket_count,omitempty"`
	// UnexpectedSegmentDuration is that of a delivered segment which lacked the scenario's segment_duration, or 0.
	UnexpectedSegmentDuration time.Duration `json:"unexpected_segment_duration,omitempty"`
	// FirstError is the first reason for which a viewer stopped by itself.
	FirstError string `json:"first_error,omitempty"`
}

// NewResult returns an empty Result.
func NewResult() *Result { return &Result{Version: ResultVersion} }

// SetSharedResults copies from run, after its last event, what belongs to no single recorder.
func (r *Result) SetSharedResults(run *history.Run) {
	r.Edges, r.Faults, r.Uploads = run.GetEdgeLoads(), run.ListFaults(), nil
	r.SteeringMediaBytes = run.GetSteeringMediaBytes()
	for _, window := range listWindows(run.Scenario) {
		var times Sketch
		for _, upload := range run.ListUploads() {
			if upload.IsAcknowledged && window.Start <= upload.StartTime && upload.StartTime < window.End {
				times.AddDuration(upload.Time - upload.StartTime)
			}
		}
		r.Uploads = append(r.Uploads, times)
	}
}

// Merge adds other, a Result of the same scenario, and keeps no reference to its counters.
func (r *Result) Merge(other *Result) error {
	if other.Version < 1 || other.Version > ResultVersion {
		return fmt.Errorf("result version must be between 1 and %d, got %d", ResultVersion, other.Version)
	}
	r.Version = ResultVersion
	r.Checks.Merge(&other.Checks)
	r.Copies.Merge(&other.Copies)
	r.Health.merge(&other.Health)
	r.SteeringMediaBytes.Add(other.SteeringMediaBytes)
	mergeMaps(&r.Networks, other.Networks, func(network, added *Network) {
		network.merge(added)
		for index := 0; other.Version == 1 && index < len(added.Windows); index++ {
			// Those viewers started with their first complete segment.
			network.Windows[index].Start.Merge(&added.Windows[index].Join)
		}
	})
	mergeMaps(&r.Edges, other.Edges, (*history.EdgeLoad).Add)
	mergeSlices(&r.EdgeJoinCounts, other.EdgeJoinCounts, mergeCounts)
	mergeSlices(&r.Seconds, other.Seconds, (*Second).merge)
	if len(r.Uploads) == 0 {
		r.Uploads = other.Uploads
	}
	if len(other.Faults) > len(r.Faults) {
		r.Faults = other.Faults
	}
	return nil
}

func (n *Network) merge(other *Network) {
	mergeSlices(&n.Windows, other.Windows, (*Totals).merge)
	n.ViewerChanges.Add(other.ViewerChanges)
	n.PlayedChanges.Add(other.PlayedChanges)
	n.ReferenceChanges.Add(other.ReferenceChanges)
}

func (t *Totals) merge(other *Totals) {
	t.Join.Merge(&other.Join)
	t.Start.Merge(&other.Start)
	t.JoinOverFloor.Merge(&other.JoinOverFloor)
	t.FirstRefusal.Merge(&other.FirstRefusal)
	t.Failover.Merge(&other.Failover)
	t.RegionLossResume.Merge(&other.RegionLossResume)
	t.JoinCount += other.JoinCount
	t.UnfinishedJoinCount += other.UnfinishedJoinCount
	t.RefusedViewerCount += other.RefusedViewerCount
	t.FailedViewerCount += other.FailedViewerCount
	t.PlayingViewerCount += other.PlayingViewerCount
	t.StalledViewerCount += other.StalledViewerCount
	t.MovedViewerCount += other.MovedViewerCount
	t.MovedStalledViewerCount += other.MovedStalledViewerCount
	t.RebalancedViewerCount += other.RebalancedViewerCount
	t.StartedViewerCount += other.StartedViewerCount
	t.EarlyStalledViewerCount += other.EarlyStalledViewerCount
	t.RenditionSwitchCount += other.RenditionSwitchCount
	t.LateNoticeCount += other.LateNoticeCount
	t.VerifiedBytes += other.VerifiedBytes
	t.SentBytes += other.SentBytes
	t.WatchSeconds += other.WatchSeconds
	t.FrozenSeconds += other.FrozenSeconds
	t.SkippedSeconds += other.SkippedSeconds
	t.RemoteSeconds += other.RemoteSeconds
	t.AdjustedSpeedSeconds += other.AdjustedSpeedSeconds
}

func (s *Second) merge(other *Second) {
	s.Join.Merge(&other.Join)
	s.Start.Merge(&other.Start)
	s.JoinCount += other.JoinCount
	s.RefusalCount += other.RefusalCount
	s.MoveCount += other.MoveCount
	s.StallSeconds += other.StallSeconds
}

func (h *Health) merge(other *Health) {
	h.JoinLateness.Merge(&other.JoinLateness)
	h.DeliveryLag.Merge(&other.DeliveryLag)
	h.PacketLag.Merge(&other.PacketLag)
	h.HasTunedTCP = h.HasTunedTCP || other.HasTunedTCP
	h.DatagramCount += other.DatagramCount
	h.DroppedDatagramCount += other.DroppedDatagramCount
	h.UnopenedSocketCount += other.UnopenedSocketCount
	h.CPUSeconds += other.CPUSeconds
	h.UnexpectedSegmentDuration = max(h.UnexpectedSegmentDuration, other.UnexpectedSegmentDuration)
	if h.FirstError == "" {
		h.FirstError = other.FirstError
	}
}

func mergeCounts(counts, other *map[int]int64) {
	if *counts == nil {
		*counts = make(map[int]int64)
	}
	for key, count := range *other {
		(*counts)[key] += count
	}
}

func mergeSlices[T any](values *[]T, others []T, merge func(value, other *T)) {
	if missingCount := len(others) - len(*values); missingCount > 0 {
		*values = append(*values, make([]T, missingCount)...)
	}
	for index := range others {
		merge(&(*values)[index], &others[index])
	}
}

func mergeMaps[T any](values *map[int]*T, others map[int]*T, merge func(value, other *T)) {
	if *values == nil {
		*values = make(map[int]*T)
	}
	for key, other := range others {
		if (*values)[key] == nil {
			(*values)[key] = new(T)
		}
		if other != nil {
			merge((*values)[key], other)
		}
	}
}

func countSeconds(duration time.Duration) int { return int((duration + time.Second - 1) / time.Second) }
