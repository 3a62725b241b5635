// Package loadreport defines the periodic report by which an edge registers
// with the steering nodes of its region, and the sender that an edge runs.
package loadreport

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// Path is the versioned URL path to which an edge POSTs a Report as JSON.
	Path = "/v1/load-reports"
	// RoundTripHeader holds the shorter duration of the edge's last two successful requests to the same node, as in "1.5ms".
	RoundTripHeader = "Spillway-Round-Trip"
	// Interval is the time between two reports of an edge.
	Interval = 2 * time.Second
	// OverdueAge is the heartbeat age from which an edge sends extra reports and steering asks other regions. No healthy node reaches it.
	OverdueAge = 750 * time.Millisecond
	// IsolationAge is the heartbeat age from which a node has lost the stream. It is above a change of shield or of origin leader.
	IsolationAge = 1200 * time.Millisecond
	// ReplayFraction of an edge's floors and viewer slots is open to replay, so that live viewers are refused last.
	ReplayFraction = 0.9
	// MaxHomeRegionCount bounds Report.HomeRegions.
	MaxHomeRegionCount = 256
	// MaxNetworkCount bounds Report.Networks.
	MaxNetworkCount = 64
	// MaxSize bounds an encoded Report or Reply, in bytes.
	MaxSize = 64 << 10
	// maxHostLength is the longest DNS name with a port.
	maxHostLength = 253 + len(":65535")
)

// Report is the state of one edge. Rates are wire rates in bit/s.
type Report struct {
	Name string `json:"name"`
	// Address is where viewers send datagrams, and HTTPSHost the host and port of their URLs.
	Address netip.AddrPort `json:"address"`
	// IPv6Address replaces Address for IPv6 viewers. It is valid only if the edge serves both families.
	IPv6Address netip.AddrPort `json:"ipv6_address,omitzero"`
	HTTPSHost   string         `json:"https_host"`
	// NodeAddress is the edge's mutual TLS address, which other nodes' files need not list.
	NodeAddress string `json:"node_address,omitempty"`

	// Incarnation is random for each start of the edge, and Uptime is the time
	// from that start to this sample. The Reporter sets both.
	Incarnation uint64        `json:"incarnation"`
	Uptime      time.Duration `json:"uptime"`
	// RoundTrip is the value of RoundTripHeader, or 0. It differs between steering nodes, which share the body.
	RoundTrip time.Duration `json:"-"`
	// WasConfigured is set by the Reporter once every reachable steering node has replied with IsConfigured.
	// It tells a steering node that starts later a removed edge from an added one.
	WasConfigured bool `json:"was_configured,omitempty"`

	// Capacity is the lower of the configured and the estimated capacity.
	Capacity int64 `json:"capacity"`
	// Demand is the rate that the attached viewers would use if the edge had no
	// limit. A viewer that is not yet measured counts at MeanDemand.
	Demand int64 `json:"demand"`
	// WithheldDemand is what lowered HLS players would add to it. Placement ignores it.
	WithheldDemand int64 `json:"withheld_demand,omitempty"`
	// MeanDemand is the expected demand of one new viewer; 0 if unknown.
	MeanDemand int64 `json:"mean_demand"`
	// FloorLoad is the sum of the viewers' reserved floors. The edge refuses a
	// viewer whose floor would take it above FloorCapacity; 0 means Capacity.
	FloorLoad     int64 `json:"floor_load"`
	FloorCapacity int64 `json:"floor_capacity,omitempty"`
	// JoinFloorLoad is the sum of the floors at the viewers' admission, whose mean is what a new viewer needs; 0 means FloorLoad.
	JoinFloorLoad int64 `json:"join_floor_load,omitempty"`
	ViewerCount   int   `json:"viewer_count"`
	MaxViewers    int   `json:"max_viewers"`
	// ReservedSlotCount slots beyond MaxViewers are open only to viewers that have played.
	ReservedSlotCount int `json:"reserved_slot_count,omitempty"`
	// YieldableCount sessions of YieldingSubject give way to other subjects when the edge is full.
	YieldingSubject string `json:"yielding_subject,omitempty"`
	YieldableCount  int    `json:"yieldable_count,omitempty"`
	// YieldablePausedCount is how many of those take no media; see auth.CanDisplacePlayingSession.
	YieldablePausedCount int `json:"yieldable_paused_count,omitempty"`
	// ArrivalCount is the number of distinct sessions since the edge's start
	// that presented a ticket for a known channel, admitted or not.
	ArrivalCount uint64 `json:"arrival_count"`
	// DepartureCount is the number of admitted viewers that have left since the edge's start, and have made room for others.
	DepartureCount uint64 `json:"departure_count,omitempty"`
	// ResumeCount is the number of viewers that have arrived from a failed or draining edge since the edge's start.
	ResumeCount int64 `json:"resume_count,omitempty"`
	// RenditionViewerCounts is the number of viewers on each rendition index.
	RenditionViewerCounts [media.MaxRenditionCount]int `json:"rendition_viewer_counts"`
	// RepairShare is the fraction of recent egress that was repair or retransmission.
	RepairShare float64 `json:"repair_share"`
	// Egress is the rate actually sent since the previous report.
	Egress int64 `json:"egress"`
	// Playback describes what the viewers see, by channel and kind of player.
	Playback []qoe.Group `json:"playback,omitempty"`
	// HasPlayback is false in a copy that omits Playback, and while an edge counts its viewers again after a suspension.
	HasPlayback bool `json:"has_playback,omitempty"`
	// Networks describes the client networks with the most viewers.
	Networks []NetworkQuality `json:"networks,omitempty"`
	// HomeRegions lists the other regions that have viewers on this edge.
	HomeRegions []wire.RegionID `json:"home_regions,omitempty"`

	// TimelinePosition is comparable across edges, and grows with each saved segment.
	TimelinePosition uint64 `json:"timeline_position"`
	// HeartbeatAge is the time since the last quorum-confirmed timeline heartbeat.
	HeartbeatAge time.Duration `json:"heartbeat_age"`
	// HasSlowFetches asks steering to compare Transfers with those of the other edges, because several shields or all working ones have been slow.
	HasSlowFetches bool `json:"has_slow_fetches,omitempty"`
	// Transfers holds, for each shield, the recent live transfers that no later one has equalled in duration.
	Transfers []Transfer `json:"transfers,omitempty"`
	// IsStarved says that the edge waits for a core. It implies HasSlowFetches, whatever the shields do.
	IsStarved bool `json:"starved,omitempty"`
	// HasInvalidCertificate is set while clients that verify viewer.crt cannot connect.
	HasInvalidCertificate bool `json:"invalid_certificate,omitempty"`
	// TicketKeyIDs names the keys whose tickets the edge accepts. It is empty if unknown.
	TicketKeyIDs []uint32 `json:"ticket_key_ids,omitempty"`
	// ServiceAddress is nil for an edge without one.
	ServiceAddress *AddressStatus `json:"service_address,omitempty"`
	// Draining is set while the edge takes no new viewers.
	Draining bool `json:"draining,omitempty"`
}

// LacksTicketKey reports whether the edge is known to refuse the tickets of the key with keyID, which is 0 if unknown.
func (r *Report) LacksTicketKey(keyID uint32) bool {
	return keyID != 0 && len(r.TicketKeyIDs) > 0 && !slices.Contains(r.TicketKeyIDs, keyID)
}

// NetworkQuality is the path between an edge and its viewers in one client
// network, as the mean over those viewers of their last few seconds.
type NetworkQuality struct {
	Network uint32 `json:"network"`
	// ViewerCount counts only the viewers that contributed a measurement.
	ViewerCount int           `json:"viewer_count"`
	RTT         time.Duration `json:"rtt"`
	// Loss is the fraction of datagrams lost.
	Loss float64 `json:"loss"`
}

// Reply is a steering node's answer to a Report.
type Reply struct {
	// PeersAhead is set if the reporting edge misses timeline heartbeats that other nodes receive,
	// if its region is cut off, or if its fetches are slow and those of other edges are not.
	PeersAhead bool `json:"peers_ahead"`
	// ArePeersFaster says whether the fetches are among the reasons for PeersAhead. It is never omitted, because an edge of 0.6 would take that for true.
	ArePeersFaster bool `json:"peers_faster"`
	// IsConfigured is set if the steering node's configuration lists the edge.
	IsConfigured bool `json:"is_configured,omitempty"`
	// MeanDemand is the region's expected demand of one new viewer in bit/s; 0 if unknown.
	MeanDemand int64     `json:"mean_demand"`
	Moves      MoveOffer `json:"moves,omitzero"`
	// FailedCDNs holds the pathway IDs of the CDNs that fail the steering node's probes.
	FailedCDNs []string `json:"failed_cdns,omitempty"`
	// HasCDNFailed says the same of the CDN without a name. Version 0.5 has only this field.
	HasCDNFailed bool `json:"cdn_failed,omitempty"`
}

// MoveOffer bounds the viewers that an edge may ask to rebalance before its next report.
type MoveOffer struct {
	// Count is the number for which other edges have room. The edge uses it for the
	// demand above MaxUtilization of its capacity, or for any viewers if IsDegraded.
	Count          int     `json:"count"`
	MaxUtilization float64 `json:"max_utilization"`
	// IsDegraded is set if other edges of the region have better paths to most of this edge's viewers.
	IsDegraded bool          `json:"is_degraded,omitempty"`
	Returns    []ReturnOffer `json:"returns,omitempty"`
}

// ReturnOffer is the number of viewers that may return to Region, which is one of Report.HomeRegions.
type ReturnOffer struct {
	Region wire.RegionID `json:"region"`
	Count  int           `json:"count"`
}

// Validate checks the ranges that steering relies on.
func (r *Report) Validate() error {
	switch {
	case r.Name == "":
		return fmt.Errorf("name must not be empty")
	case !r.Address.IsValid():
		return fmt.Errorf("address must be an IP address and port, got %q", r.Address)
	case len(r.HTTPSHost) > maxHostLength:
		return fmt.Errorf("https_host must have at most %d bytes, got %d", maxHostLength, len(r.HTTPSHost))
	case len(r.NodeAddress) > maxHostLength:
		return fmt.Errorf("node_address must have at most %d bytes, got %d", maxHostLength, len(r.NodeAddress))
	case r.Capacity <= 0 || r.MaxViewers <= 0:
		return fmt.Errorf("capacity and max_viewers must be positive, got %d and %d", r.Capacity, r.MaxViewers)
	case min(r.Demand, r.MeanDemand, r.FloorLoad, r.FloorCapacity, int64(r.ViewerCount)) < 0:
		return fmt.Errorf("demand, mean_demand, floor_load, floor_capacity and viewer_count must not be negative, got %d, %d, %d, %d and %d",
			r.Demand, r.MeanDemand, r.FloorLoad, r.FloorCapacity, r.ViewerCount)
	case len(r.HomeRegions) > MaxHomeRegionCount:
		return fmt.Errorf("home_regions must have at most %d entries, got %d", MaxHomeRegionCount, len(r.HomeRegions))
	case len(r.Transfers) > MaxTransferCount:
		return fmt.Errorf("transfers must have at most %d entries, got %d", MaxTransferCount, len(r.Transfers))
	case len(r.Networks) > MaxNetworkCount:
		return fmt.Errorf("networks must have at most %d entries, got %d", MaxNetworkCount, len(r.Networks))
	}
	return nil
}

// SelectAddress returns the address for a viewer that has reached steering from viewer.
func (r *Report) SelectAddress(viewer netip.Addr) netip.AddrPort {
	if r.IPv6Address.IsValid() && viewer.Unmap().Is6() {
		return r.IPv6Address
	}
	return r.Address
}
