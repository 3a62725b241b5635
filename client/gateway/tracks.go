package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// listSegments ends the playback if one of segments cannot continue the playlists.
func (p *playback) listSegments(segments ...client.Segment) {
	for _, segment := range segments {
		switch err := p.addSegment(&segment); {
		case err == nil:
			p.passedEnd = nil
			continue
		case p.passedEnd != nil && p.IsReplay():
			p.stopStream()
			p.window.MarkEnded(p.passedEnd.Tags)
		default:
			p.failPlayback(fmt.Errorf("%w: %w", err, errFormatChanged))
		}
		return
	}
}

// addSegment lists only captions and the selected tracks, because the edge sends no others. It returns an error if event cannot continue the playlists.
func (p *playback) addSegment(event *client.Segment) error {
	extension, _ := hlstag.GetFileFormat(&media.Track{Container: media.ParseContainer(string(event.Container))})
	segment := localhls.Segment{
		Sequence: event.Sequence, Data: event.Data, InitLength: event.InitLength, Extension: extension,
		Discontinuity: event.Discontinuity, Bitrate: event.Bitrate, Duration: event.Duration, ProgramTime: event.ProgramTime, IsForBrowser: p.player.IsBrowser(),
	}
	segment.Rendition = media.Rendition{Keys: joinKeys(event.Keys), InitKeys: joinKeys(event.InitKeys)}
	segment.Tags, segment.Declarations = joinLines(event.Tags), joinLines(event.Declarations)
	// The playlist has groups of its own.
	segment.VariantAttributes = attribute.ParseList(event.Attributes).FormatOthers("SUBTITLES", "CLOSED-CAPTIONS")
	if p.needsConversion() && !event.IsEncrypted && event.Container != client.ContainerSynthetic {
		if err := p.converter.convertSegment(&segment); err != nil {
			return err
		}
	}
	if previous := p.window.GetNewestEntry(); previous != nil && previous.InitLength > 0 && segment.InitLength == 0 {
		return errors.New("the channel's container is no longer fMP4") // No tag ends an EXT-X-MAP.
	}
	p.extractEmbeddedAudio(event)
	if p.player.IsBrowser() && !p.IsReplay() {
		splitLongCues(event)
	}
	if err := p.chooseAudioLayout(event); err != nil {
		return err
	}
	if p.listsAudio {
		segment.Rendition.Codecs = event.Codecs
	}
	for _, track := range event.Tracks {
		if track.Kind == client.TrackCaptions {
			segment.Tracks = append(segment.Tracks, convertCaptions(&track, p.subtitles))
		} else if track.IsSelected && !track.IsEmbedded && (track.Kind == client.TrackSubtitles || p.listsAudio) {
			// The name identifies the playlist, but can differ between audio groups and between encoders.
			if _, isListed := p.trackNames[track.Kind]; !isListed {
				p.trackNames[track.Kind] = track.Name
			}
			track.Name = p.trackNames[track.Kind]
			segment.Tracks = append(segment.Tracks, convertTrack(&track))
		}
	}
	p.continueSubtitles(&segment)
	p.recordDateRanges(&segment)
	p.window.AddSegment(segment)
	return nil
}

// addRemainder continues the newest segment with the audio and cues of event. Multiplexed audio needs a segment of its own.
func (p *playback) addRemainder(event client.Segment) {
	event = p.aligner.takeRemainder(event)
	p.listSegments(p.aligner.flushSegment()...)
	previous := p.window.GetNewestEntry()
	if !p.listsAudio && len(event.Data) > 0 && previous != nil && previous.Sequence+1 == event.Sequence {
		p.listSegments(event)
		return
	}
	remainder := localhls.Segment{Sequence: event.Sequence, Discontinuity: event.Discontinuity, Duration: event.Duration}
	for _, track := range event.Tracks {
		if track.IsSelected && !track.IsEmbedded {
			track.Name = p.trackNames[track.Kind]
			remainder.Tracks = append(remainder.Tracks, convertTrack(&track))
		}
	}
	p.window.AddRemainder(remainder)
}

// continueSubtitles adds a gap to segment if it lacks the subtitles that have been listed so far. A player stops when one of its playlists does.
func (p *playback) continueSubtitles(segment *localhls.Segment) {
	isSubtitles := func(track bundle.Track) bool { return track.Kind == media.TrackSubtitles }
	previous := p.window.GetNewestEntry()
	if previous == nil || slices.ContainsFunc(segment.Tracks, isSubtitles) {
		return
	}
	if index := slices.IndexFunc(previous.Tracks, isSubtitles); index >= 0 {
		listed := &previous.Tracks[index]
		segment.Tracks = append(segment.Tracks, bundle.Track{Track: media.Track{Kind: listed.Kind, Name: listed.Name, Language: listed.Language, Container: listed.Container}, IsSelected: true})
	}
}

func isSeparateAudio(track client.Track) bool {
	return track.Kind == client.TrackAudio && track.IsSelected && !track.IsEmbedded
}

// extractEmbeddedAudio adds a track to event if its rendition embeds the audio that an MPEG-TS playlist has listed so far.
// If that is not possible, chooseAudioLayout returns the error.
func (p *playback) extractEmbeddedAudio(event *client.Segment) {
	if !p.listsAudio || event.IsEncrypted || event.Container != client.ContainerMPEGTS || slices.ContainsFunc(event.Tracks, isSeparateAudio) {
		return
	}
	for _, listed := range p.window.GetNewestEntry().Tracks {
		if listed.Kind != media.TrackAudio || listed.Container != media.ContainerMPEGTS {
			continue
		}
		if data, err := remux.ExtractAudio(event.Data); err == nil {
			event.Tracks = append(slices.Clip(event.Tracks), client.Track{
				Kind: client.TrackAudio, Language: listed.Language, IsSelected: true, IsMultiplexed: true,
				Container: client.ContainerMPEGTS, Data: data, Files: []client.File{{Length: len(data), Duration: event.Duration}},
			})
		}
	}
}

// chooseAudioLayout sets listsAudio for the first segment, and returns an error for a later one that needs the other value.
// Nothing shows that clear MPEG-TS is the lead of an encrypted stream. Its audio is therefore
// both in the segments and in a playlist, which players prefer. They cannot ignore audio in fMP4.
func (p *playback) chooseAudioLayout(event *client.Segment) error {
	index := slices.IndexFunc(event.Tracks, isSeparateAudio)
	switch needsPlaylist := event.NeedsSeparateAudio() && event.Container != client.ContainerSynthetic; {
	case p.getEntryCount() == 0:
		p.listsAudio = needsPlaylist || index >= 0 && event.Container == client.ContainerMPEGTS && !p.needsConversion()
	case needsPlaylist && !p.listsAudio:
		return errors.New("the channel's audio now needs a playlist of its own")
	case p.listsAudio && (index < 0 || event.Container == client.ContainerFMP4 && event.Tracks[index].IsMultiplexed):
		return errors.New("the channel's audio no longer has a playlist of its own")
	}
	return nil
}

// convertCaptions makes the track the player's default if it matches the name or language in requested.
func convertCaptions(source *client.Track, requested string) bundle.Track {
	track := media.Track{Kind: media.TrackCaptions, Name: source.Name, Language: source.Language, IsEmbedded: true, Rendition: media.Rendition{Attributes: source.Attributes}}
	return bundle.Track{Track: track, IsSelected: source.IsDefault && requested == "" || bundle.MatchesTrack(&track, requested)}
}

func convertTrack(source *client.Track) bundle.Track {
	track := media.Track{
		Kind: media.TrackAudio, Name: source.Name, Language: source.Language, Container: media.ParseContainer(string(source.Container)), IsDeferred: len(source.Files) == 0,
		Rendition: media.Rendition{Codecs: source.Codecs, Attributes: "AUTOSELECT=YES", Length: len(source.Data), InitLength: source.InitLength, InitKeys: joinKeys(source.InitKeys)},
	}
	if source.Kind == client.TrackSubtitles {
		track.Kind = media.TrackSubtitles
	}
	for _, file := range source.Files {
		track.Files = append(track.Files, media.File{Length: file.Length, StartOffset: file.StartOffset, Duration: file.Duration, Keys: joinKeys(file.Keys)})
	}
	return bundle.Track{Track: track, IsSelected: true, Data: source.Data}
}

func joinKeys(keys []client.Key) string {
	var tags []string
	for _, key := range keys {
		tags = append(tags, key.Tag)
	}
	return joinLines(tags)
}

// joinLines ends each line with a newline.
func joinLines(lines []string) string { return strings.Join(slices.Concat(lines, []string{""}), "\n") }
