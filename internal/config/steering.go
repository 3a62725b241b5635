package config

import (
	"cmp"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// Algorithm selects how steering chooses an edge within a region.
type Algorithm string

const (
	// AlgorithmBoundedRings is bounded-load rendezvous hashing with rings that
	// grow with demand, on reports plus unreported placements.
	AlgorithmBoundedRings Algorithm = "bounded_rings"

	// The baselines below see reports only. They exist for comparison: see journal/placement.md.

	// AlgorithmTextbook takes the first edge in the key's order that is under the bound.
	AlgorithmTextbook Algorithm = "textbook"
	// AlgorithmTwoChoices takes the less utilized of two capacity-weighted draws.
	AlgorithmTwoChoices Algorithm = "two_choices"
	// AlgorithmWeightedRandom draws in proportion to capacity.
	AlgorithmWeightedRandom Algorithm = "weighted_random"
)

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (a *Algorithm) UnmarshalText(text []byte) error {
	return strictyaml.ParseChoice(a, text, AlgorithmBoundedRings, AlgorithmTextbook, AlgorithmTwoChoices, AlgorithmWeightedRandom)
}

// SteeringSettings is the `steering` section, which applies to every steering node.
type SteeringSettings struct {
	// Algorithm is bounded_rings, or one of the baselines textbook, two_choices and weighted_random.
	Algorithm Algorithm `yaml:"algorithm"`
	// Epsilon bounds load: an edge above (1 + epsilon) times the region's utilization gets no new viewers.
	Epsilon float64 `yaml:"epsilon" fraction:"true"`
	// RingFactor is a ring's share of the region's capacity, as a multiple of its key's share of joins.
	// A higher value evens out load and costs shield traffic. Lower values make rings overflow.
	RingFactor float64 `yaml:"ring_factor"`
	// NetworkQuality avoids an edge whose RTT or loss to a client network is worse than its peers'.
	NetworkQuality bool `yaml:"network_quality"`
	// SpillUtilization is the region's demand, as a share of its capacity, above which new viewers go to a
	// region with headroom.
	SpillUtilization units.Percentage `yaml:"spill_utilization"`
	// RetryRate is the number of joins per second at which one node lets refused viewers return.
	RetryRate int `yaml:"retry_rate"`
	// MediaBudget is the rate at which one node may send media: first parts with its tickets, and the start pathways of HLS. 0 turns both off.
	MediaBudget units.Rate `yaml:"media_budget"`
	// DrawRendition gives a viewer without a bitrate limit the ring of a rendition drawn from the region's mix.
	// It spreads a cold channel over up to one edge per rendition, so that an edge failure hits fewer of its viewers.
	// It is off because viewers change renditions anyway, so each of those edges fetches them all; turn it on if
	// viewers keep one rendition. See journal/placement.md.
	DrawRendition bool `yaml:"draw_rendition"`
}

func newDefaultSteeringSettings() SteeringSettings {
	return SteeringSettings{
		Algorithm:        AlgorithmBoundedRings,
		Epsilon:          0.1,
		RingFactor:       4,
		NetworkQuality:   true,
		SpillUtilization: 0.9,
		MediaBudget:      3e9,
		RetryRate:        20_000,
	}
}

func (s *SteeringSettings) validate() error {
	return cmp.Or(
		strictyaml.Require(s.Epsilon > 0 && s.Epsilon <= 1, "epsilon", "above 0 and at most 1, such as 0.1 or 10%", s.Epsilon),
		strictyaml.Require(s.RingFactor >= 1, "ring_factor", "at least 1", s.RingFactor),
		strictyaml.Require(s.SpillUtilization >= 0.2, "spill_utilization", "at least 20%", s.SpillUtilization),
		strictyaml.Require(s.RetryRate > 0, "retry_rate", "positive", s.RetryRate),
	)
}
