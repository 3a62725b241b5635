package scenario

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

func (b *builder) addLinks() error {
	shares, err := computeShares("links", b.Links)
	if err != nil {
		return err
	}
	names := instanceNames{}
	return visitEntries("links", b.Links, func(index int, entry *linkEntry) error {
		burstLoss, burstErr := entry.BurstLoss.convertEntry()
		changes, changesErr := b.convertChanges(entry.Changes)
		b.result.Links = append(b.result.Links, Link{
			Name:       entry.Name,
			Share:      shares[index],
			Bandwidth:  b.scaleBandwidth(entry.Bandwidth),
			RTT:        Range[time.Duration](entry.RTT),
			Jitter:     time.Duration(entry.Jitter),
			Loss:       Range[float64](entry.Loss),
			BurstLoss:  burstLoss,
			QueueDepth: time.Duration(entry.QueueDepth),
			Changes:    changes,

			HLSShare:                    float64(entry.HLSShare),
			WebTransportShare:           float64(entry.WebTransportShare),
			UpstreamBandwidth:           Range[units.Rate](entry.UpstreamBandwidth),
			MeanBandwidthChangeInterval: time.Duration(entry.MeanBandwidthChangeInterval),
		})
		return cmp.Or(entry.validateName(), names.addName(entry.Name), strictyaml.Prefix("burst_loss", burstErr), changesErr)
	})
}

func (b *builder) scaleBandwidth(bandwidth rateRange) Range[units.Rate] {
	factor := b.result.Scale.Bytes
	return Range[units.Rate]{scaleRate(bandwidth.Min, factor), scaleRate(bandwidth.Max, factor)}
}

func (e *burstLossEntry) convertEntry() (BurstLoss, error) {
	if e == nil {
		return BurstLoss{}, nil
	}
	return BurstLoss{float64(e.TimeFraction), time.Duration(e.MeanDuration)}, cmp.Or(
		strictyaml.Require(e.TimeFraction < 1, "time_fraction", "below 100%", units.Percentage(e.TimeFraction)),
		strictyaml.Require(e.MeanDuration > 0, "mean_duration", "above 0s", e.MeanDuration),
	)
}

func (b *builder) convertChanges(entries []changeEntry) ([]LinkChange, error) {
	var changes []LinkChange
	err := visitEntries("changes", entries, func(_ int, entry *changeEntry) error {
		change := LinkChange{At: time.Duration(entry.At), Loss: (*Range[float64])(entry.Loss)}
		if entry.Bandwidth != nil {
			change.Bandwidth = new(b.scaleBandwidth(*entry.Bandwidth))
		} else if entry.Loss == nil {
			return strictyaml.Errorf("", "a change needs bandwidth, loss or both")
		}
		changes = append(changes, change)
		return nil
	})
	slices.SortStableFunc(changes, func(a, b LinkChange) int { return cmp.Compare(a.At, b.At) })
	return changes, err
}

func (b *builder) addAudience() error {
	return visitEntries("audience", b.Audience, func(_ int, entry *groupEntry) error {
		region, regionErr := b.regionNames.findIndex("region", entry.Region)
		channel, channelErr := b.channelNames.findIndex("channel", entry.Channel)
		curve, curveErr := b.scaleCurve(entry.Viewers)
		group := Group{
			Viewers:      curve,
			Region:       region,
			Channel:      channel,
			ReplayOffset: Range[time.Duration](entry.ReplayOffset),

			MeanSessionDuration:       time.Duration(entry.MeanSessionDuration),
			MeanChannelSwitchInterval: time.Duration(entry.MeanChannelSwitchInterval),
		}
		b.result.Audience = append(b.result.Audience, group)
		return cmp.Or(regionErr, channelErr, strictyaml.Prefix("viewers", curveErr), b.validateChannelUse(&group))
	})
}

func (b *builder) scaleCurve(viewerCounts map[timeValue]int) ([]CurvePoint, error) {
	if len(viewerCounts) == 0 {
		return nil, strictyaml.Errorf("", "must have at least 1 point, such as {0s: 100}")
	}
	var curve []CurvePoint
	for _, at := range slices.Sorted(maps.Keys(viewerCounts)) {
		if err := requireCount(at.String(), viewerCounts[at], 0, maxViewerCount); err != nil {
			return nil, err
		}
		curve = append(curve, CurvePoint{At: time.Duration(at), ViewerCount: scaleCount(viewerCounts[at], b.result.Scale.Viewers)})
	}
	return curve, nil
}

// validateChannelUse checks the group against every channel that its viewers may join.
func (b *builder) validateChannelUse(group *Group) error {
	isSwitching := group.MeanChannelSwitchInterval > 0
	joinableCount := 0
	for index, channel := range b.result.Channels {
		if group.Channel != index && (channel.Share == 0 || group.Channel != Any && !isSwitching) {
			continue
		}
		joinableCount++
		if group.ReplayOffset.Max > channel.History {
			return strictyaml.Errorf("replay_offset", "must not exceed the history of channel %s, %v, got %v",
				channel.Name, channel.History, group.ReplayOffset.Max)
		}
	}
	if isSwitching && joinableCount < 2 {
		return strictyaml.Errorf("mean_channel_switch_interval", "needs at least 2 channels with a share, got %d", joinableCount)
	}
	return nil
}
