package scenario

import (
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
)

// Defaults of the keys that docs/reference/scenarios.md gives one.
const (
	defaultRegionRTT       = 30 * time.Millisecond
	defaultSegmentDuration = 2 * time.Second
	defaultHistory         = 6 * time.Second
	defaultQueueDepth      = 100 * time.Millisecond
)

// The types in this file mirror the YAML document. A pointer is nil when its key is absent.

type scenarioFile struct {
	Seed        uint64               `yaml:"seed"`
	Duration    timeValue            `yaml:"duration" required:"true"`
	RegionRTT   timeRange            `yaml:"region_rtt"`
	Scale       Scale                `yaml:"scale"`
	Regions     []regionEntry        `yaml:"regions" required:"true"`
	Channels    []channelEntry       `yaml:"channels" required:"true"`
	Links       []linkEntry          `yaml:"links" required:"true"`
	Audience    []groupEntry         `yaml:"audience" required:"true"`
	Faults      []faultEntry         `yaml:"faults"`
	SharedLinks []sharedLinkEntry    `yaml:"shared_links"`
	Windows     map[string]timeRange `yaml:"windows"`

	ClientNetworkCount *int        `yaml:"client_network_count"`
	HLSPlatformShare   probability `yaml:"hls_platform_share"`
	HLSPlatformKinds   []string    `yaml:"hls_platform_kinds"`
}

// SetDefaults implements strictyaml.Defaulter.
func (f *scenarioFile) SetDefaults() {
	f.Seed = 1
	f.RegionRTT = timeRange{defaultRegionRTT, defaultRegionRTT}
	f.Scale = Scale{Viewers: 1, Nodes: 1, Bytes: 1, Media: 1}
}

// sharedEntry holds the keys that regions, channels and links have in common.
type sharedEntry struct {
	Name  string       `yaml:"name" required:"true"`
	Share *probability `yaml:"share"`
}

func (e sharedEntry) getShare() *probability { return e.Share }

// expandedEntry holds the keys of an entry that can stand for several instances.
type expandedEntry struct {
	sharedEntry  `yaml:",inline"`
	Count        *int    `yaml:"count"`
	ZipfExponent float64 `yaml:"zipf_exponent"`
}

type regionEntry struct {
	expandedEntry `yaml:",inline"`
	Shields       int              `yaml:"shields"`
	Edges         []edgeGroupEntry `yaml:"edges" required:"true"`
}

// SetDefaults implements strictyaml.Defaulter.
func (e *regionEntry) SetDefaults() { e.Shields = 1 }

type edgeGroupEntry struct {
	Count      int        `yaml:"count" required:"true"`
	Capacity   units.Rate `yaml:"capacity" required:"true"`
	MaxViewers int        `yaml:"max_viewers" required:"true"`
}

type channelEntry struct {
	expandedEntry     `yaml:",inline"`
	Renditions        []units.Rate `yaml:"renditions" required:"true"`
	SegmentDuration   timeValue    `yaml:"segment_duration"`
	SegmentSizeFactor factorRange  `yaml:"segment_size_factor"`
	History           timeValue    `yaml:"history"`

	AudioTracks []audioTrackEntry `yaml:"audio_tracks"`
}

type audioTrackEntry struct {
	Language string       `yaml:"language" required:"true"`
	Bitrate  units.Rate   `yaml:"bitrate" required:"true"`
	Share    *probability `yaml:"share"`
}

func (e audioTrackEntry) getShare() *probability { return e.Share }

// SetDefaults implements strictyaml.Defaulter.
func (e *channelEntry) SetDefaults() {
	e.SegmentDuration = timeValue(defaultSegmentDuration)
	e.SegmentSizeFactor = factorRange{1, 1}
	e.History = timeValue(defaultHistory)
}

type linkEntry struct {
	sharedEntry `yaml:",inline"`
	Bandwidth   rateRange        `yaml:"bandwidth" required:"true"`
	RTT         timeRange        `yaml:"rtt" required:"true"`
	Jitter      timeValue        `yaml:"jitter"`
	Loss        probabilityRange `yaml:"loss"`
	BurstLoss   *burstLossEntry  `yaml:"burst_loss"`
	QueueDepth  timeValue        `yaml:"queue_depth"`
	Changes     []changeEntry    `yaml:"changes"`

	HLSShare                    probability       `yaml:"hls_share"`
	WebTransportShare           probability       `yaml:"webtransport_share"`
	UpstreamBandwidth           optionalRateRange `yaml:"upstream_bandwidth"`
	MeanBandwidthChangeInterval meanInterval      `yaml:"mean_bandwidth_change_interval"`
}

// SetDefaults implements strictyaml.Defaulter.
func (e *linkEntry) SetDefaults() { e.QueueDepth = timeValue(defaultQueueDepth) }

type burstLossEntry struct {
	TimeFraction probability `yaml:"time_fraction" required:"true"`
	MeanDuration timeValue   `yaml:"mean_duration" required:"true"`
}

type changeEntry struct {
	At        timeValue         `yaml:"at" required:"true"`
	Bandwidth *rateRange        `yaml:"bandwidth"`
	Loss      *probabilityRange `yaml:"loss"`
}

type groupEntry struct {
	Viewers      map[timeValue]int `yaml:"viewers" required:"true"`
	Region       *string           `yaml:"region"`
	Channel      *string           `yaml:"channel"`
	ReplayOffset replayOffset      `yaml:"replay_offset"`

	MeanSessionDuration       meanInterval `yaml:"mean_session_duration"`
	MeanChannelSwitchInterval meanInterval `yaml:"mean_channel_switch_interval"`
}

type faultEntry struct {
	At       timeValue   `yaml:"at" required:"true"`
	Action   Action      `yaml:"action" required:"true"`
	Duration *timeValue  `yaml:"duration"`
	Role     Role        `yaml:"role"`
	Region   *string     `yaml:"region"`
	Count    TargetCount `yaml:"count"`
	Select   selection   `yaml:"select"`

	Disk           *Disk        `yaml:"disk"`
	SnapshotAge    *timeValue   `yaml:"snapshot_age"`
	Peers          *peerSet     `yaml:"peers"`
	CapacityFactor *probability `yaml:"capacity_factor"`
	Loss           *probability `yaml:"loss"`
	Delay          *timeValue   `yaml:"delay"`
}

// SetDefaults implements strictyaml.Defaulter.
func (e *faultEntry) SetDefaults() { e.Count = TargetCount{Fraction: 1} }

// getOrZero returns the value of an optional key, or the zero value if it is absent.
func getOrZero[T any](value *T) (result T) {
	if value != nil {
		result = *value
	}
	return result
}
