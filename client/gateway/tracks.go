package gateway

import (
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// addSegment lists only the selected tracks, because the edge sends no others.
func (p *playback) addSegment(event *client.Segment) {
	extension, _ := hlstag.GetFileFormat(&media.Track{Container: media.ParseContainer(string(event.Container))})
	segment := localhls.Segment{
		Sequence: event.Sequence, Data: event.Data, InitLength: event.InitLength, Extension: extension,
		Discontinuity: event.Discontinuity, Bitrate: event.Bitrate, Duration: event.Duration, ProgramTime: event.ProgramTime,
	}
	segment.Rendition = media.Rendition{Keys: joinKeys(event.Keys), InitKeys: joinKeys(event.InitKeys)}
	segment.Tags, segment.Declarations = joinLines(event.Tags), joinLines(event.Declarations)
	if p.needsConversion && !event.IsEncrypted && event.Container != client.ContainerSynthetic {
		p.converter.convertSegment(&segment)
	}
	if slices.ContainsFunc(event.Tracks, func(track client.Track) bool {
		return track.Kind == client.TrackAudio && track.IsSelected && !track.IsEmbedded
	}) {
		// Nothing shows that clear MPEG-TS is the lead of an encrypted stream. Its audio is therefore
		// both in the segments and in a playlist, which players prefer. They cannot ignore audio in fMP4.
		if p.getEntryCount() == 0 {
			p.listsAudio = event.IsEncrypted || event.Container == client.ContainerMPEGTS && !p.needsConversion
		} else if event.IsEncrypted != p.listsAudio && (event.IsEncrypted || event.Container == client.ContainerFMP4) {
			p.failPlayback(errEncryptionChanged)
			return
		}
	}
	if p.listsAudio {
		segment.Rendition.Codecs = event.Codecs
	}
	for _, track := range event.Tracks {
		if track.IsSelected && !track.IsEmbedded && (track.Kind == client.TrackSubtitles || p.listsAudio) {
			segment.Tracks = append(segment.Tracks, convertTrack(&track))
		}
	}
	p.window.AddSegment(segment)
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
