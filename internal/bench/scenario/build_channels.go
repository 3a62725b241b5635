package scenario

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/media"
)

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
