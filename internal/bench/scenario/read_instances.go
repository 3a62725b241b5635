package scenario

import (
	"fmt"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/units"
)

const (
	defaultSegmentDuration = 2 * time.Second
	defaultHistory         = 6 * time.Second
	// shareTolerance accepts shares that were rounded, such as three times 33.3%.
	shareTolerance = 0.00101
)

// readShares returns the share of each entry, normalized to a sum of 1.
func readShares(entries []*mapping) []float64 {
	shares := make([]float64, len(entries))
	var sum float64
	for index, entry := range entries {
		if entry.hasKey("share") != entries[0].hasKey("share") {
			entry.failKey("share", "either all entries of the list have a share or none has")
		}
		shares[index] = readOptional(entry, "share", 1/float64(len(entries)), parseProbability)
		sum += shares[index]
	}
	for index, entry := range entries {
		if math.Abs(sum-1) > shareTolerance {
			entry.failKey("share", "the shares of the list must sum to 100%%, got %.6g%%", sum*100)
		}
		shares[index] /= sum
	}
	return shares
}

type instance struct {
	name  string
	share float64
}

// expandEntry returns the instances of a region or channel entry and adds them to names.
func expandEntry(entry *mapping, share float64, names instanceNames, limit int) []instance {
	name := readRequired(entry, "name", parseName)
	exponent := readOptional(entry, "zipf_exponent", 0, parseExponent)
	count := readOptional(entry, "count", 1, parsePositiveCount)
	if len(names)+count > limit {
		entry.failKey("count", "the list must have at most %d instances, got %d", limit, len(names)+count)
	}
	if entry.document.firstError != nil {
		return nil
	}
	instances := make([]instance, count)
	var weightSum float64
	for index := range instances {
		instances[index] = instance{name, math.Pow(float64(index+1), -exponent)}
		if entry.hasKey("count") {
			instances[index].name = fmt.Sprintf("%s-%d", name, index+1)
		}
		names.add(entry, instances[index].name)
		weightSum += instances[index].share
	}
	for index := range instances {
		instances[index].share *= share / weightSum
	}
	return instances
}

func (r *reader) readRegions(entries []*mapping) {
	var inventories []regionServers
	serverCount := 0
	for index, share := range readShares(entries) {
		entry := entries[index]
		inventory := r.readRegionServers(entry)
		for _, instance := range expandEntry(entry, share, r.regionNames, maxRegionCount) {
			r.Regions = append(r.Regions, Region{Name: instance.name, Share: instance.share})
			inventories = append(inventories, inventory)
			serverCount += len(inventory.edges) + inventory.shieldCount
		}
		if serverCount > maxServerCount {
			entry.failKey("edges", "the scenario must have at most %d edges and shields, got %d", maxServerCount, serverCount)
			inventories = nil
		}
	}
	if len(inventories) > 0 && len(inventories) == len(r.Regions) {
		r.addNodes(inventories)
	}
}

func (r *reader) readRegionServers(entry *mapping) regionServers {
	servers := regionServers{shieldCount: max(1, scaleCount(readOptional(entry, "shields", 1, parsePositiveCount), r.Scale.Nodes))}
	for _, group := range entry.openRequiredList("edges") {
		count := readRequired(group, "count", parsePositiveCount)
		scaledCount := max(1, scaleCount(count, r.Scale.Nodes))
		factor := r.Scale.Viewers * float64(count) / float64(scaledCount)
		edge := Node{
			Capacity:   scaleRate(readRequired(group, "capacity", parseRate), factor*r.Scale.Bytes*r.Scale.Media),
			MaxViewers: max(1, scaleCount(readRequired(group, "max_viewers", parsePositiveCount), factor)),
		}
		if len(servers.edges)+scaledCount > maxEdgesPerRegion {
			group.failKey("count", "a region must have at most %d edges, got %d", maxEdgesPerRegion, len(servers.edges)+scaledCount)
			continue
		}
		for range scaledCount {
			servers.edges = append(servers.edges, edge)
		}
	}
	return servers
}

func (r *reader) readChannels(entries []*mapping) {
	for index, share := range readShares(entries) {
		channel := r.readChannel(entries[index])
		for _, instance := range expandEntry(entries[index], share, r.channelNames, maxChannelCount) {
			channel.Name, channel.Share = instance.name, instance.share
			channel.Phase = Range[time.Duration]{Max: channel.SegmentDuration}.Draw(r.NewRandom("phase", len(r.Channels)).Float64())
			r.Channels = append(r.Channels, channel)
		}
	}
}

func (r *reader) readChannel(entry *mapping) Channel {
	channel := Channel{
		Renditions:        r.readRenditions(entry),
		SegmentDuration:   readOptional(entry, "segment_duration", defaultSegmentDuration, parsePositiveTime),
		SegmentSizeFactor: readOptional(entry, "segment_size_factor", Range[float64]{1, 1}, parseRange(parseSizeFactor)),
		History:           readOptional(entry, "history", defaultHistory, parseTime),
	}
	for _, bitrate := range channel.Renditions {
		if length := float64(bitrate) / 8 * channel.SegmentDuration.Seconds() * channel.SegmentSizeFactor.Max; length > media.MaxSegmentLength {
			entry.failKey("renditions", "a segment at %v would have %.0f bytes; the limit is %d", bitrate, length, media.MaxSegmentLength)
		}
	}
	return channel
}

func (r *reader) readRenditions(entry *mapping) []units.Rate {
	entry.requireKey("renditions")
	var renditions []units.Rate
	var previous units.Rate
	for _, node := range entry.listItems("renditions") {
		bitrate := parseNode(entry.document, entry.getPath("renditions"), node, parseRate)
		if bitrate <= previous {
			entry.failKey("renditions", "must be ascending, got %v after %v", bitrate, previous)
		}
		previous = bitrate
		renditions = append(renditions, scaleRate(bitrate, r.Scale.Bytes*r.Scale.Media))
	}
	if len(renditions) == 0 || len(renditions) > media.MaxRenditionCount {
		entry.failKey("renditions", "must list 1 to %d bitrates, got %d", media.MaxRenditionCount, len(renditions))
	}
	return renditions
}
