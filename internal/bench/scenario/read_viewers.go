package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/units"
)

const defaultQueueDepth = 100 * time.Millisecond

func (r *reader) readLinks(entries []*mapping) {
	names := instanceNames{}
	for index, share := range readShares(entries) {
		entry := entries[index]
		link := Link{
			Name:       readRequired(entry, "name", parseName),
			Share:      share,
			Bandwidth:  readRequired(entry, "bandwidth", r.parseBandwidth),
			RTT:        readRequired(entry, "rtt", parseRange(parseTime)),
			Jitter:     readOptional(entry, "jitter", 0, parseTime),
			Loss:       readOptional(entry, "loss", Range[float64]{}, parseRange(parseProbability)),
			BurstLoss:  readBurstLoss(entry),
			QueueDepth: readOptional(entry, "queue_depth", defaultQueueDepth, parseTime),

			MeanBandwidthChangeInterval: readOptional(entry, "mean_bandwidth_change_interval", 0, parseInterval("never")),
		}
		for _, change := range entry.openList("changes") {
			link.Changes = append(link.Changes, r.readLinkChange(change))
		}
		slices.SortStableFunc(link.Changes, func(a, b LinkChange) int { return cmp.Compare(a.At, b.At) })
		names.add(entry, link.Name)
		r.Links = append(r.Links, link)
	}
}

// parseInterval accepts a positive time, or the word for its absence, which gives 0.
func parseInterval(absenceWord string) parser[time.Duration] {
	return func(text string) (time.Duration, error) {
		if normalizeWord(text) == absenceWord {
			return 0, nil
		}
		return parsePositiveTime(text)
	}
}

func (r *reader) parseBandwidth(text string) (Range[units.Rate], error) {
	bandwidth, err := parseRange(parseRate)(text)
	return Range[units.Rate]{scaleRate(bandwidth.Min, r.Scale.Bytes), scaleRate(bandwidth.Max, r.Scale.Bytes)}, err
}

func readBurstLoss(entry *mapping) BurstLoss {
	if !entry.hasKey("burst_loss") {
		return BurstLoss{}
	}
	fields := entry.openMapping("burst_loss")
	return BurstLoss{
		TimeFraction: readRequired(fields, "time_fraction", restrict(parseProbability, "below 100%", func(f float64) bool { return f < 1 })),
		MeanDuration: readRequired(fields, "mean_duration", parsePositiveTime),
	}
}

func (r *reader) readLinkChange(entry *mapping) LinkChange {
	change := LinkChange{At: readRequired(entry, "at", parseTime)}
	if entry.hasKey("bandwidth") {
		change.Bandwidth = new(readRequired(entry, "bandwidth", r.parseBandwidth))
	}
	if entry.hasKey("loss") {
		change.Loss = new(readRequired(entry, "loss", parseRange(parseProbability)))
	}
	if change.Bandwidth == nil && change.Loss == nil {
		entry.failKey("bandwidth", "%w: a change needs bandwidth, loss or both", errRequired)
	}
	return change
}

func (r *reader) readGroup(entry *mapping) Group {
	group := Group{
		Viewers: r.readCurve(entry),
		Region:  readOptional(entry, "region", Any, r.regionNames.parseIndex),
		Channel: readOptional(entry, "channel", Any, r.channelNames.parseIndex),

		MeanSessionDuration:       readOptional(entry, "mean_session_duration", 0, parseInterval("unlimited")),
		MeanChannelSwitchInterval: readOptional(entry, "mean_channel_switch_interval", 0, parseInterval("never")),
		ReplayOffset:              readOptional(entry, "replay_offset", Range[time.Duration]{}, parseReplayOffset),
	}
	switches := group.MeanChannelSwitchInterval > 0
	if switches && len(r.Channels) == 1 {
		entry.failKey("mean_channel_switch_interval", "switching needs at least 2 channels, got 1")
	}
	for index, channel := range r.Channels {
		mayJoin := group.Channel == index || channel.Share > 0 && (group.Channel == Any || switches)
		if mayJoin && group.ReplayOffset.Max > channel.History {
			entry.failKey("replay_offset", "%v exceeds the history of channel %s, %v", group.ReplayOffset.Max, channel.Name, channel.History)
		}
	}
	return group
}

func parseReplayOffset(text string) (Range[time.Duration], error) {
	if normalizeWord(text) == "live" {
		return Range[time.Duration]{}, nil
	}
	return parseRange(parseTime)(text)
}

func (r *reader) readCurve(entry *mapping) []CurvePoint {
	entry.requireKey("viewers")
	points := entry.openMapping("viewers")
	var curve []CurvePoint
	usedTimes := map[time.Duration]bool{}
	for _, key := range points.keys {
		at, err := parseTime(key)
		if err != nil {
			points.failKey(key, "invalid time %q: %w", key, err)
		} else if usedTimes[at] {
			points.failKey(key, "the curve has two points at %v", at)
		}
		usedTimes[at] = true
		curve = append(curve, CurvePoint{At: at, ViewerCount: scaleCount(readRequired(points, key, parseCount), r.Scale.Viewers)})
	}
	if len(curve) == 0 {
		entry.failKey("viewers", "must have at least one point, such as {0s: 100}")
	}
	slices.SortFunc(curve, func(a, b CurvePoint) int { return cmp.Compare(a.At, b.At) })
	return curve
}
