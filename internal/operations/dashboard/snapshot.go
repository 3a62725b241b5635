package dashboard

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// snapshot is the JSON document that the page draws. static/types.js repeats its shape. Rates are in bit/s.
type snapshot struct {
	// History ends with the current sample.
	History  []sample      `json:"history"`
	Regions  []regionView  `json:"regions"`
	Replicas []replicaView `json:"replicas"`
	Roles    []roleView    `json:"roles"`
	// Problems names the nodes that are not ready, up to maxProblemCount.
	Problems []problemView `json:"problems"`
}

// sample holds the totals of the deployment at one time.
type sample struct {
	UnixMilliseconds int64 `json:"time"`
	ViewerCount      int   `json:"viewers"`
	MaxViewers       int   `json:"max_viewers"`

	JoinsPerSecond    float64 `json:"joins"`
	RefusalsPerSecond float64 `json:"refusals"`
	// The join time quantiles are in milliseconds, and nil if no viewer joined.
	JoinTimeP50 *float64 `json:"join_time_p50"`
	JoinTimeP99 *float64 `json:"join_time_p99"`

	Egress   int64 `json:"egress"`
	Demand   int64 `json:"demand"`
	Capacity int64 `json:"capacity"`
	// RepairShare is the fraction of Egress that is repair data or retransmission.
	RepairShare           float64                      `json:"repair_share"`
	RenditionViewerCounts [media.MaxRenditionCount]int `json:"renditions"`

	// ShieldRequestsPerSecond counts the segment requests to shields, and OriginFetchesPerSecond their misses.
	ShieldRequestsPerSecond float64 `json:"shield_requests"`
	OriginFetchesPerSecond  float64 `json:"origin_fetches"`
}

type regionView struct {
	Name string `json:"name"`
	// Edges is empty if no steering node of the region responds.
	Edges []edgeView `json:"edges"`
}

type edgeView struct {
	Name        string              `json:"name"`
	State       placement.EdgeState `json:"state"`
	ViewerCount int                 `json:"viewers"`
	MaxViewers  int                 `json:"max_viewers"`
	Capacity    int64               `json:"capacity"`
	// Load, Bound and Egress are fractions of Capacity.
	Load        float32 `json:"load"`
	Bound       float32 `json:"bound"`
	Egress      float32 `json:"egress"`
	RepairShare float32 `json:"repair_share"`
}

type replicaView struct {
	Name string `json:"name"`
	// State is "leader", "follower", "no quorum", "recovering" or "unreachable".
	State            string `json:"state"`
	Term             uint64 `json:"term"`
	AppliedIndex     uint64 `json:"applied_index"`
	MissingFileCount int    `json:"missing_files"`
}

type roleView struct {
	Role       string `json:"role"`
	ReadyCount int    `json:"ready"`
	TotalCount int    `json:"total"`
}

type problemView struct {
	Name  string `json:"name"`
	State string `json:"state"`
}

const (
	// pollInterval equals the interval of load reports.
	pollInterval = 2 * time.Second
	// maxHistoryLength is 10 minutes.
	maxHistoryLength = 300
	maxProblemCount  = 50
)
