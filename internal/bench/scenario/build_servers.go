package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/strictyaml"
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

func (b *builder) addChannels() error {
	shares, err := computeShares("channels", b.Channels)
	if err != nil {
		return err
	}
	return visitEntries("channels", b.Channels, func(index int, entry *channelEntry) error {
		instances, expandErr := entry.expandInstances(shares[index], b.channelNames, maxChannelCount)
		channel, scaleErr := entry.scaleChannel(b.result.Scale)
		for _, instance := range instances {
			channel.Name, channel.Share = instance.name, instance.share
			random := b.result.NewRandom("phase", len(b.result.Channels))
			channel.Phase = Range[time.Duration]{Max: channel.SegmentDuration}.Draw(random.Float64())
			b.result.Channels = append(b.result.Channels, channel)
		}
		return cmp.Or(expandErr, scaleErr)
	})
}

func (e *channelEntry) scaleChannel(scale Scale) (Channel, error) {
	channel := Channel{
		SegmentDuration:   time.Duration(e.SegmentDuration),
		SegmentSizeFactor: Range[float64](e.SegmentSizeFactor),
		History:           time.Duration(e.History),
	}
	for index, bitrate := range e.Renditions {
		scaledBitrate := scaleRate(bitrate, scale.Bytes*scale.Media)
		maxLength := scaledBitrate.GetBytesPerSecond() * channel.SegmentDuration.Seconds() * channel.SegmentSizeFactor.Max
		key := strictyaml.FormatIndex("renditions", index)
		if err := cmp.Or(
			strictyaml.Require(bitrate > 0, key, "positive", bitrate),
			strictyaml.Require(index == 0 || bitrate > e.Renditions[index-1], key, "above the previous bitrate", bitrate),
			strictyaml.Require(maxLength <= media.MaxSegmentLength, key, "low enough for segments under 16 MiB", bitrate),
		); err != nil {
			return channel, err
		}
		channel.Renditions = append(channel.Renditions, scaledBitrate)
	}
	return channel, cmp.Or(
		strictyaml.Require(len(e.Renditions) > 0 && len(e.Renditions) <= media.MaxRenditionCount, "renditions",
			fmt.Sprintf("a list of 1 to %d bitrates", media.MaxRenditionCount), e.Renditions),
		strictyaml.Require(channel.SegmentDuration >= minSegmentDuration, "segment_duration", "at least 10ms", e.SegmentDuration),
	)
}
