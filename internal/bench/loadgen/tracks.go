package loadgen

import (
	"errors"
	"slices"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
)

// noAudioTrack is the track index on a channel whose renditions contain the audio.
const noAudioTrack = -1

// getAudioTrack returns an index into the channel's AudioTracks, or noAudioTrack.
func (v *visit) getAudioTrack(plan *scenario.Scenario) int {
	tracks := plan.Channels[v.channel].AudioTracks
	random := netem.NewRandom(v.linkSeed, audioTrackStream)
	remainder := random.DrawFraction()
	for index, track := range tracks {
		if remainder -= track.Share; remainder < 0 {
			return index
		}
	}
	return len(tracks) - 1
}

// formatTrackSelection names the language even if it is the default, as an application that remembers a preference does.
func (v *visit) formatTrackSelection(plan *scenario.Scenario) string {
	if track := v.getAudioTrack(plan); track != noAudioTrack {
		return bundle.FormatSelection(plan.Channels[v.channel].AudioTracks[track].Language, "")
	}
	return ""
}

// includeAudio converts the byte counts of event from the video alone to both tracks, at the same media times.
func includeAudio(event *history.Event, audioLength int) {
	convert := func(offset int) int { return offset + (offset*audioLength+event.Length-1)/event.Length }
	start, end := convert(event.PartOffset), convert(event.PartOffset+event.PartLength)
	event.PartOffset, event.PartLength, event.Length = start, end-start, event.Length+audioLength
}

// bundlePrefix is what precedes the video in the bundle that a native viewer is receiving.
type bundlePrefix struct {
	// received holds the parts that end before the video begins.
	received []byte
	// length is 0 until the video has begun.
	length, audioLength int
	// wrongDigest is that of audio that was not published, or zero.
	wrongDigest media.Digest
}

// describeMedia sets the digest of event, whose part or segment is data, and converts its byte counts from the bundle
// to the media. It reports false for a part that adds nothing to play.
func (p *bundlePrefix) describeMedia(references *referenceCache, channel, track int, event *history.Event, data []byte) bool {
	if track == noAudioTrack {
		event.Digest = references.computeDigest(channel, event, data)
		return true
	}
	if event.PartOffset == 0 {
		*p = bundlePrefix{}
	}
	if p.length == 0 {
		if p.received != nil {
			data = slices.Concat(p.received, data)
		}
		header, video, err := bundle.Split(data)
		if len(data) < event.Length && (errors.Is(err, bundle.ErrIncomplete) || len(video) == 0) {
			p.received = slices.Clone(data)
			return false
		}
		var audio []byte
		if index := slices.IndexFunc(header.Tracks, func(track bundle.Track) bool { return track.IsSelected }); index >= 0 && err == nil {
			audio = header.Tracks[index].Data
		}
		if !references.isPublishedAudio(channel, track, event.Sequence, audio) {
			p.wrongDigest = media.ComputeDigest(audio)
		}
		p.received, p.length, p.audioLength, data = nil, len(data)-len(video), len(audio), video
	}
	event.Length = max(1, event.Length-p.length)
	if event.Kind == history.KindPart {
		event.PartOffset, event.PartLength = max(0, event.PartOffset-p.length), len(data)
	}
	if event.Digest = p.wrongDigest; event.Digest == (media.Digest{}) {
		event.Digest = references.computeDigest(channel, event, data)
	}
	includeAudio(event, p.audioLength)
	return true
}
