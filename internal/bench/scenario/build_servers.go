package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

// Limits that keep a typing mistake from exhausting memory.
const (
	maxRegionCount       = 1_000
	maxServersPerRegion  = 1_000
	maxChannelCount      = 100_000
	maxViewerCount       = 1_000_000_000
	minSegmentDuration   = 10 * time.Millisecond
	maxUnscaledEdgeCount = 1_000_000
)

func (b *builder) addRegions() error {
	shares, err := computeShares("regions", b.Regions)
	if err != nil {
		return err
	}
	var inventories []regionServers
	if err := visitEntries("regions", b.Regions, func(index int, entry *regionEntry) error {
		instances, expandErr := entry.expandInstances(shares[index], b.regionNames, maxRegionCount)
		inventory, scaleErr := entry.scaleServers(b.result.Scale)
		for _, instance := range instances {
			b.result.Regions = append(b.result.Regions, Region{Name: instance.name, Share: instance.share})
			inventories = append(inventories, inventory)
		}
		return cmp.Or(expandErr, scaleErr)
	}); err != nil {
		return err
	}
	b.result.addNodes(inventories)
	b.result.drawRegionRTTs(Range[time.Duration](b.RegionRTT))
	return nil
}

func (e *regionEntry) scaleServers(scale Scale) (regionServers, error) {
	servers := regionServers{shieldCount: max(1, scaleCount(e.Shields, scale.Nodes))}
	edgesErr := visitEntries("edges", e.Edges, func(_ int, group *edgeGroupEntry) error {
		scaledCount := max(1, scaleCount(group.Count, scale.Nodes))
		if err := cmp.Or(
			requireCount("count", group.Count, 1, maxUnscaledEdgeCount),
			strictyaml.Require(len(servers.edges)+scaledCount <= maxServersPerRegion, "count",
				fmt.Sprintf("small enough for %d edges per region after scaling", maxServersPerRegion), group.Count),
			strictyaml.Require(group.Capacity > 0, "capacity", "positive", group.Capacity),
			requireCount("max_viewers", group.MaxViewers, 1, maxViewerCount),
		); err != nil {
			return err
		}
		factor := scale.Viewers * float64(group.Count) / float64(scaledCount)
		edge := Node{
			Capacity:   scaleRate(group.Capacity, factor*scale.Bytes*scale.Media),
			MaxViewers: max(1, scaleCount(group.MaxViewers, factor)),
		}
		servers.edges = append(servers.edges, slices.Repeat([]Node{edge}, scaledCount)...)
		return nil
	})
	return servers, cmp.Or(
		requireCount("shields", e.Shields, 1, maxServersPerRegion),
		strictyaml.Require(len(e.Edges) > 0, "edges", "a list of at least 1 group", 0),
		edgesErr,
	)
}
