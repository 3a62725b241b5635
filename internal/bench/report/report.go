package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// Version identifies the JSON form of a Report.
const Version = 1

// Report is the outcome of a run. docs/reference/metrics.md defines the fields. A nil
// distribution or ratio has no sample.
type Report struct {
	Version int `json:"version"`
	// Scenario is the name of the scenario's file. The caller of Build may set it.
	Scenario string `json:"scenario,omitempty"`
	// Date is when the report was made. The caller of Build may set it.
	Date time.Time `json:"date,omitzero"`
	// Name labels the report in plots. The caller of Build may set it.
	Name              string                             `json:"name,omitempty"`
	Valid             bool                               `json:"valid"`
	InvalidReasons    []string                           `json:"invalid_reasons,omitempty"`
	Seed              uint64                             `json:"seed"`
	Scale             scenario.Scale                     `json:"scale"`
	ProcessCounts     map[string]int                     `json:"process_counts"`
	Violations        map[checker.Kind]int64             `json:"violations"`
	ViolationExamples map[checker.Kind][]checker.Example `json:"violation_examples,omitempty"`
	// Unchecked lists the kinds of violation for which the run had nothing to evaluate.
	Unchecked []checker.Kind `json:"unchecked,omitempty"`
	// StockSilentStallCount is that of checker.Result.
	StockSilentStallCount int64 `json:"stock_silent_stall_count"`
	// UnpromisedMisses holds the violations by HLS viewers in a file of 0.5.0 or earlier. ReadFile moves them to Violations.
	UnpromisedMisses map[checker.Kind]int64 `json:"unpromised_hls_misses,omitempty"`
	Generator        GeneratorMetrics       `json:"generator"`
	Windows          map[string]*Window     `json:"windows"`
	Faults           []FaultMark            `json:"faults,omitempty"`
	TimeSeries       TimeSeries             `json:"time_series"`
	// Deployment describes the machines and what each role used. The caller of Build may set it.
	Deployment any `json:"deployment,omitempty"`
}

// GeneratorMetrics shows whether the load generator kept up.
type GeneratorMetrics struct {
	JoinLateness *Distribution `json:"join_lateness_ms"`
	DeliveryLag  *Distribution `json:"delivery_lag_ms"`
	PacketLag    *Distribution `json:"hls_packet_lag_ms"`
	HasTunedTCP  bool          `json:"tuned_tcp"`
	DropRatio    float64       `json:"drop_ratio"`
	CPUSeconds   float64       `json:"cpu_seconds"`
	FirstError   string        `json:"first_viewer_error,omitempty"`
	// UnexpectedSegmentSeconds is Health.UnexpectedSegmentDuration.
	UnexpectedSegmentSeconds float64 `json:"unexpected_segment_seconds,omitempty"`
}

// ViewerMetrics describes some viewers in one window.
type ViewerMetrics struct {
	Join                    *Distribution `json:"join_ms"`
	Start                   *Distribution `json:"start_ms"`
	JoinOverFloor           *Distribution `json:"join_over_floor_ms"`
	JoinCount               int64         `json:"join_count"`
	UnfinishedJoinCount     int64         `json:"unfinished_join_count"`
	RefusedViewerCount      int64         `json:"refused_viewer_count"`
	FirstRefusal            *Distribution `json:"first_refusal_ms"`
	FailedViewerCount       int64         `json:"failed_viewer_count"`
	PeakViewerCount         int64         `json:"peak_viewer_count"`
	StallRatio              *float64      `json:"stall_ratio"`
	StalledViewerRatio      *float64      `json:"stalled_viewer_ratio"`
	EarlyStalledViewerRatio *float64      `json:"early_stalled_viewer_ratio"`
	AdjustedSpeedRatio      *float64      `json:"adjusted_speed_ratio"`
	FrozenSeconds           float64       `json:"frozen_seconds"`
	SkippedSeconds          float64       `json:"skipped_seconds"`
	LateNoticeCount         int64         `json:"late_notice_count"`
	BitrateRatio            *float64      `json:"bitrate_ratio"`
	RenditionSwitchCount    int64         `json:"rendition_switch_count"`
	OverheadRatio           *float64      `json:"overhead_ratio"`
	VerifiedGbps            float64       `json:"verified_gbps"`
	Failover                *Distribution `json:"failover_ms"`
	RegionLossResume        *Distribution `json:"region_loss_resume_ms"`
	MovedViewerCount        int64         `json:"moved_viewer_count"`
	MovedStalledViewerCount int64         `json:"moved_stalled_viewer_count"`
	RebalancedViewerCount   int64         `json:"rebalanced_viewer_count"`
	RemoteViewerRatio       *float64      `json:"remote_viewer_ratio"`
}

// Window describes all viewers and the servers in one interval.
type Window struct {
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	ViewerMetrics
	MaxLoadRatio            *float64                  `json:"max_load_ratio"`
	CapacityRatio           *float64                  `json:"capacity_ratio,omitempty"`
	OriginFetchesPerSegment *float64                  `json:"origin_fetches_per_segment"`
	FillRatio               *float64                  `json:"fill_ratio"`
	EdgeGbpsPerCore         *float64                  `json:"edge_gbps_per_core"`
	Upload                  *Distribution             `json:"upload_ms"`
	Links                   map[string]*ViewerMetrics `json:"links"`
	Regions                 map[string]*ViewerMetrics `json:"regions"`
	Players                 map[string]*ViewerMetrics `json:"players"`
	EdgeJoinCounts          map[string]int64          `json:"edge_join_counts"`
}

// FaultMark is a fault as it was injected.
type FaultMark struct {
	AtSeconds       float64         `json:"at_seconds"`
	DurationSeconds float64         `json:"duration_seconds,omitempty"`
	Action          scenario.Action `json:"action"`
	Nodes           []string        `json:"nodes"`
}

// TimeSeries holds one element for each second from time 0.
type TimeSeries struct {
	ViewerCount        []*float64 `json:"viewer_count"`
	JoinCount          []*float64 `json:"join_count"`
	StartP50           []*float64 `json:"start_ms_p50"`
	StartP99           []*float64 `json:"start_ms_p99"`
	JoinP50            []*float64 `json:"join_ms_p50"`
	JoinP99            []*float64 `json:"join_ms_p99"`
	RefusalCount       []*float64 `json:"refusal_count"`
	MoveCount          []*float64 `json:"move_count"`
	StalledViewerCount []*float64 `json:"stalled_viewer_count"`
	BitrateRatio       []*float64 `json:"bitrate_ratio"`
	SentGbps           []*float64 `json:"sent_gbps"`
	MaxLoadRatio       []*float64 `json:"max_load_ratio"`
}

// Invalidate marks the run as invalid for reason.
func (r *Report) Invalidate(reason string) {
	r.Valid, r.InvalidReasons = false, append(r.InvalidReasons, reason)
}

// IsPassing reports whether the run is valid and has no violation.
func (r *Report) IsPassing() bool { return r.Valid && r.getChecks().CountViolations() == 0 }

// WriteJSON writes the report file.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// ReadFile reads a report file. A report without a name takes the file's.
func ReadFile(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := &Report{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), report); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if report.Version != Version {
		return nil, fmt.Errorf("%s: report version must be %d, got %d", path, Version, report.Version)
	}
	checks := checker.Result{Counts: report.Violations}
	checks.Merge(&checker.Result{UnpromisedCounts: report.UnpromisedMisses})
	report.Violations, report.UnpromisedMisses = checks.Counts, nil
	maps.DeleteFunc(report.Windows, func(_ string, window *Window) bool { return window == nil })
	if report.Windows[WholeRun] == nil {
		return nil, fmt.Errorf("%s: windows.%s is missing", path, WholeRun)
	}
	return report, nil
}

func (r *Report) getChecks() *checker.Result {
	checked := slices.DeleteFunc(slices.Clone(checker.Kinds), func(kind checker.Kind) bool { return slices.Contains(r.Unchecked, kind) })
	return &checker.Result{Counts: r.Violations, Examples: r.ViolationExamples, Checked: checked, StockSilentStallCount: r.StockSilentStallCount}
}
