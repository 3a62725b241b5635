package loadgen

import (
	"bytes"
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

// bundlePrefix is what a native viewer has received of a bundle.
type bundlePrefix struct {
	position bundlePosition
	// playableLength counts the video bytes whose audio has arrived too.
	videoLength, playableLength int
	// wrongDigest is that of audio that was not published, or zero.
	wrongDigest media.Digest
	// heldVideo holds the bytes from playableLength to videoLength.
	heldVideo []byte
}

// describeMedia sets the digest of event, whose part or segment is data, and converts its byte counts from the bundle
// to the media. It reports false for a part that adds nothing to play.
func (p *bundlePrefix) describeMedia(references *referenceCache, parts *partCache, channel, track int, event *history.Event, data []byte) bool {
	if track == noAudioTrack {
		event.Digest = references.computeDigest(channel, event, data)
		return true
	}
	if event.PartOffset == 0 {
		*p = bundlePrefix{}
	}
	header, video, err := parts.readPart(&p.position, data)
	index := slices.IndexFunc(header.Tracks, func(track bundle.Track) bool { return track.IsSelected })
	if index < 0 || header.Rendition.Length == 0 {
		event.Digest = media.ComputeDigest(data)
		return !errors.Is(err, bundle.ErrIncomplete) || event.Kind != history.KindPart
	}
	audio, published := &header.Tracks[index], references.getAudio(channel, track, event.Sequence)
	if audio.Length != len(published) || !bytes.HasPrefix(published[audio.Offset:], audio.Data) {
		p.wrongDigest = media.ComputeDigest(audio.Data)
	}
	if p.videoLength += len(video); len(p.heldVideo) > 0 {
		video = append(p.heldVideo, video...)
	}
	start, end := p.playableLength, p.videoLength
	if audio.Length > 0 {
		end = min(end, ((audio.Offset+len(audio.Data))*header.Rendition.Length+audio.Length-1)/audio.Length)
	}
	video, p.heldVideo, p.playableLength = video[:end-start], slices.Clone(video[end-start:]), end
	if event.Length = header.Rendition.Length; event.Kind == history.KindPart {
		event.PartOffset, event.PartLength = start, len(video)
	}
	if event.Digest = p.wrongDigest; event.Digest == (media.Digest{}) {
		event.Digest = references.computeDigest(channel, event, video)
	}
	includeAudio(event, audio.Length)
	return len(video) > 0 || event.Kind != history.KindPart
}
