// Package scenario reads the benchmark scenario format of docs/reference/scenarios.md.
// A Scenario is expanded and scaled: its users see instances and final values.
package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config/units"
)

// The warm-up, relative to time 0. Publishing starts at -WarmUp, and the
// viewers present at time 0 join between InitialJoinStart and InitialJoinEnd.
const (
	WarmUp           = 10 * time.Second
	InitialJoinStart = -6 * time.Second
	InitialJoinEnd   = -2 * time.Second
)

// Any is the region or channel index of a group or fault that names none.
const Any = -1

// Scenario is one benchmark run. Every time is relative to the start of the
// measurement, and every percentage is a fraction. It is immutable.
type Scenario struct {
	Seed     uint64
	Duration time.Duration
	Scale    Scale
	Regions  []Region
	Channels []Channel
	Links    []Link
	Audience []Group
	// ClientNetworkCount is the number of client networks in each region, or 0 for one per link class.
	ClientNetworkCount int `json:",omitzero"`
	// HLSPlatformShare is the fraction of the HLS viewers that are the built-in player of a television or phone.
	HLSPlatformShare float64 `json:",omitzero"`
	// HLSPlatformKinds divide that fraction evenly. It is empty for all kinds.
	HLSPlatformKinds []PlatformKind `json:",omitzero"`
	// Faults is in order of At.
	Faults      []Fault
	SharedLinks []SharedLink `json:",omitzero"`
	// Windows is in order of Start, and does not include the whole run.
	Windows []Window
	// Nodes lists every process. The first EdgeCount are the edges, so an edge
	// index is also a node index.
	Nodes     []Node
	EdgeCount int

	regionRTTs [][]time.Duration
}

// Region is one region instance. The shares of all regions sum to 1.
type Region struct {
	Name  string
	Share float64
}

// Channel is one channel instance. The shares of all channels sum to 1.
type Channel struct {
	Name  string
	Share float64
	// Renditions includes the highest bitrate of AudioTracks, whose first is the default.
	Renditions        []units.Rate
	AudioTracks       []AudioTrack `json:",omitzero"`
	SegmentDuration   time.Duration
	SegmentSizeFactor Range[float64]
	History           time.Duration
	// Phase, in [0, SegmentDuration), delays the channel's publishing schedule.
	Phase time.Duration
}

// AudioTrack is one language of a channel. The shares of a channel's tracks sum to 1.
type AudioTrack struct {
	Language string
	Bitrate  units.Rate
	Share    float64
}

// Link is one class of access link. The shares of all classes sum to 1.
type Link struct {
	Name       string
	Share      float64
	Bandwidth  Range[units.Rate]
	RTT        Range[time.Duration]
	Jitter     time.Duration
	Loss       Range[float64]
	BurstLoss  BurstLoss
	QueueDepth time.Duration
	// MeanBandwidthChangeInterval is 0 if the bandwidth is never redrawn.
	MeanBandwidthChangeInterval time.Duration
	// Changes is in order of At.
	Changes []LinkChange
	// HLSShare is the fraction of the class's viewers that are stock HLS players.
	HLSShare float64 `json:",omitzero"`
	// WebTransportShare is the fraction of the other viewers that are browsers with error correction.
	WebTransportShare float64 `json:",omitzero"`
	// UpstreamBandwidth is the zero range if the upstream rate is unlimited.
	UpstreamBandwidth Range[units.Rate] `json:",omitzero"`
}

// BurstLoss describes outages of a link. The zero value means none.
type BurstLoss struct {
	TimeFraction float64
	MeanDuration time.Duration
}

// LinkChange replaces the ranges of a link class. A nil range stays as it was.
type LinkChange struct {
	At        time.Duration
	Bandwidth *Range[units.Rate]
	Loss      *Range[float64]
}

// Group is an independent group of viewers.
type Group struct {
	// Viewers is the audience curve in order of At, and is never empty.
	Viewers []CurvePoint
	// Region and Channel are indexes, or Any to draw by share.
	Region, Channel int
	// MeanSessionDuration is 0 for unlimited sessions.
	MeanSessionDuration time.Duration
	// MeanChannelSwitchInterval is 0 if viewers never switch.
	MeanChannelSwitchInterval time.Duration
	// ReplayOffset is the zero range for live viewers.
	ReplayOffset Range[time.Duration]
}

// GetViewerCount returns the size of the group at time now: linear between the
// points of its curve, and constant before the first and after the last.
func (g *Group) GetViewerCount(now time.Duration) float64 {
	var count float64
	for index, point := range g.Viewers {
		if index > 0 && now < point.At {
			start := g.Viewers[index-1].At
			fraction := max(0, float64(now-start)/float64(point.At-start))
			return count + fraction*(float64(point.ViewerCount)-count)
		}
		count = float64(point.ViewerCount)
	}
	return count
}

// CurvePoint is the number of concurrent viewers at one time.
type CurvePoint struct {
	At          time.Duration
	ViewerCount int
}

// Window is a named interval [Start, End) for which metrics are reported.
type Window struct {
	Name       string
	Start, End time.Duration
}

// Range is a closed interval from which values are drawn uniformly.
type Range[T ~int64 | ~float64] struct {
	Min, Max T
}

// Draw maps uniform, a random number in [0, 1), into the range.
func (r Range[T]) Draw(uniform float64) T {
	return r.Min + T(uniform*float64(r.Max-r.Min))
}

// HasHLSViewers reports whether any viewer can be a stock HLS player.
func (s *Scenario) HasHLSViewers() bool {
	return slices.ContainsFunc(s.Links, func(link Link) bool { return link.Share > 0 && link.HLSShare > 0 })
}

// GetRegionRTT returns the round-trip time added between two regions, 0 inside one.
func (s *Scenario) GetRegionRTT(region, otherRegion int) time.Duration {
	return s.regionRTTs[region][otherRegion]
}

// NewRandom returns a random stream that depends only on the seed, purpose and index.
func (s *Scenario) NewRandom(purpose string, index int) *rand.Rand {
	stream := rand.NewPCG(xxhash.Sum64String(purpose), uint64(index)).Uint64()
	return rand.New(rand.NewPCG(s.Seed, stream))
}

func (s *Scenario) drawRegionRTTs(rtt Range[time.Duration]) {
	random := s.NewRandom("region_rtt", 0)
	s.regionRTTs = make([][]time.Duration, len(s.Regions))
	for region := range s.Regions {
		s.regionRTTs[region] = make([]time.Duration, len(s.Regions))
		for otherRegion := range region {
			value := rtt.Draw(random.Float64())
			s.regionRTTs[region][otherRegion] = value
			s.regionRTTs[otherRegion][region] = value
		}
	}
}
