package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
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

func (e *channelEntry) addAudioTracks(channel *Channel, scale Scale) error {
	if len(e.AudioTracks) == 0 {
		return nil
	}
	shares, err := computeShares("audio_tracks", e.AudioTracks)
	if err = cmp.Or(err, strictyaml.Require(len(shares) <= media.MaxTrackCount, "audio_tracks",
		fmt.Sprintf("a list of at most %d tracks", media.MaxTrackCount), len(shares))); err != nil {
		return err
	}
	return visitEntries("audio_tracks", e.AudioTracks, func(index int, entry *audioTrackEntry) error {
		isRepeated := slices.ContainsFunc(channel.AudioTracks, func(track AudioTrack) bool { return strings.EqualFold(track.Language, entry.Language) })
		channel.AudioTracks = append(channel.AudioTracks, AudioTrack{entry.Language, scaleRate(entry.Bitrate, scale.Bytes*scale.Media), shares[index]})
		return cmp.Or(
			strictyaml.Require(media.ValidatePublishedChannelName(entry.Language) == nil, "language", "a language tag such as en or pt-BR", entry.Language),
			strictyaml.Require(!isRepeated, "language", "unique", entry.Language),
			strictyaml.Require(entry.Bitrate > 0, "bitrate", "positive", entry.Bitrate),
		)
	})
}

func (e *channelEntry) scaleChannel(scale Scale) (Channel, error) {
	channel := Channel{
		SegmentDuration:   time.Duration(e.SegmentDuration),
		SegmentSizeFactor: Range[float64](e.SegmentSizeFactor),
		History:           time.Duration(e.History),
	}
	if err := e.addAudioTracks(&channel, scale); err != nil {
		return channel, err
	}
	var audioBitrate units.Rate
	for _, track := range channel.AudioTracks {
		audioBitrate = max(audioBitrate, track.Bitrate)
	}
	for index, bitrate := range e.Renditions {
		scaledBitrate := scaleRate(bitrate, scale.Bytes*scale.Media) + audioBitrate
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
