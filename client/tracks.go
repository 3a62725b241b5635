package client

import (
	"cmp"
	"crypto/sha256"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// TrackKind is the role of a Track.
type TrackKind string

// The kinds of Track.
const (
	TrackAudio     TrackKind = "audio"
	TrackSubtitles TrackKind = "subtitles"
	// TrackCaptions is always embedded in the video.
	TrackCaptions TrackKind = "captions"
)

// Track is an audio or text track that the channel offers.
type Track struct {
	Kind TrackKind
	// Name and Language, a BCP 47 tag, are the encoder's. Either selects the track.
	Name, Language        string
	IsDefault, IsSelected bool
	// IsEmbedded means that the encoder has put the track into the channel's segments.
	IsEmbedded bool
	// IsMultiplexed means that the client has also put this audio into the Data of the Segment or Part. It never does so in an encrypted stream.
	IsMultiplexed bool
	// Codecs is an RFC 6381 list, or empty if it is not known.
	Codecs string
	// Attributes is the rest of the encoder's EXT-X-MEDIA tag, such as INSTREAM-ID="CC1".
	Attributes string
	// Data is the track's segment as the origin saved it, and in a Part its next bytes, from Offset on.
	// It is empty if the track is not selected, has a gap, or is embedded in the channel's segments.
	Data      []byte
	Offset    int
	Container Container
	// InitLength is the size of the fMP4 initialization section that begins Data.
	InitLength int
	// InitKeys decrypt the initialization section.
	InitKeys []Key
	// Files divides the whole segment into the encoder's files. Most have one. An encoder
	// cuts audio at other times than video, so some have several, or none.
	Files []File
}

// File is one segment of the encoder's playlist for a Track.
type File struct {
	// Offset and Length locate the file in the track's segment. Length is 0 for a gap.
	Offset, Length int
	// StartOffset is the time from the start of the Segment to that of the file. It can be negative.
	StartOffset, Duration time.Duration
	// Keys is empty if the file is clear.
	Keys []Key
}

// Key tells a player where to get a content key. It is an EXT-X-KEY tag of the encoder (RFC 8216, section 4.3.2.4).
type Key struct {
	// Method is AES-128, SAMPLE-AES or SAMPLE-AES-CTR, and Format the KEYFORMAT, which is "identity" by default.
	Method, Format, URI string
	// ID and IV are nil if the tag has none. An IV that the encoder's sequence number implied is stated.
	ID, IV []byte
	// Tag is the whole line.
	Tag string
}

// Program is what the encoder sends beside a segment.
type Program struct {
	Tracks []Track
	// Codecs is the RFC 6381 list of the saved segment. It can be empty.
	Codecs string
	// Attributes is the rest of the rendition's EXT-X-STREAM-INF tag, such as VIDEO-RANGE=PQ.
	Attributes string
	// IsEncrypted holds for an encrypted stream, also during its clear lead and clear advertisements.
	IsEncrypted bool
	// Keys has one element for each key format, and is empty if the segment is clear.
	// InitKeys is empty unless the initialization section is encrypted too.
	Keys, InitKeys []Key
	// Tags holds the lines that precede the segment in the encoder's media playlist, such as advertisement cues, after
	// those of earlier segments that were skipped. Declarations holds those of its multivariant playlist, such as session data.
	// After a long skip, the tags are spread over several segments in their order, so a segment's own can come with a later one.
	Tags, Declarations []string
	// defersTags and firstTagSequence are those of the viewer.Event, until the event is unpacked.
	defersTags       bool
	firstTagSequence uint64
}

// listTags returns all tags of an event that is not unpacked yet, and whose bundle has header.
func (p *Program) listTags(header *bundle.Header) []string {
	if p.defersTags {
		return slices.Clone(p.Tags)
	}
	return slices.Concat(p.Tags, splitLines(header.Tags))
}

// NeedsSeparateAudio reports whether the selected audio is only in its Track: with Options.SeparateAudio,
// in an encrypted stream, or because the container of the video cannot carry it.
func (p *Program) NeedsSeparateAudio() bool {
	return slices.ContainsFunc(p.Tracks, func(track Track) bool {
		return track.Kind == TrackAudio && track.IsSelected && !track.IsEmbedded && (p.IsEncrypted || !track.IsMultiplexed && track.Offset+len(track.Data) > track.InitLength)
	})
}

func formatSelection(audio, subtitles string, codecs []string, keepsAudioSeparate bool) string {
	selection := bundle.WithRemainders(bundle.WithCodecs(bundle.FormatSelection(audio, subtitles), codecs, wire.MaxTracksLength), wire.MaxTracksLength)
	if keepsAudioSeparate {
		return bundle.WithWholeTracks(selection)
	}
	return selection
}

// unpacker separates the tags and tracks from the bytes of segments. It runs in
// the application's ReadEvent, so that multiplexing does not delay any datagram.
type unpacker struct {
	logger *slog.Logger

	// mutex is held from taking an event out of the queue until it is unpacked, which keeps parts in order.
	mutex   sync.Mutex
	bundles bundle.Unpacker
	// heldPart has the play time of the first part that could not be returned yet, and the stalls since.
	heldPart *Part
}

// unpackEvent returns the application's form of event, or nil for a part that adds nothing playable.
func (u *unpacker) unpackEvent(event Event) Event {
	switch event := event.(type) {
	case Part:
		return u.unpackPart(event)
	case Segment:
		return u.unpackSegment(event, u.bundles.UnpackSegment)
	case Skip:
		if event.Remainder != nil {
			*event.Remainder = u.unpackSegment(*event.Remainder, u.bundles.UnpackRemainder)
		}
	}
	return event
}

func (u *unpacker) unpackPart(part Part) Event {
	unpacked, header, err := u.bundles.UnpackPart(bundle.Media{
		Data: part.Data, Container: media.ParseContainer(string(part.Container)), Offset: part.Offset, Length: part.SegmentLength, InitLength: part.InitLength,
	})
	u.logError(part.Sequence, err)
	if held := u.heldPart; held != nil && part.Offset > 0 {
		part.PlayAt, part.StartOffset, part.Speed, part.Stall = held.PlayAt.Add(part.Stall), held.StartOffset, held.Speed, held.Stall+part.Stall
		part.Program = held.Program
	}
	u.heldPart = nil
	if len(unpacked.Data) == 0 {
		u.heldPart = &part
		return nil
	}
	part.Data, part.Offset, part.SegmentLength, part.InitLength = unpacked.Data, unpacked.Offset, unpacked.Length, unpacked.InitLength
	if unpacked.Offset > 0 {
		header.Tags, header.Declarations = "", ""
	}
	part.Program = convertHeader(&header, part.listTags(&header), part.Duration, unpacked.IsMultiplexed)
	return part
}

func (u *unpacker) unpackSegment(segment Segment, unpackBundle func(bundle.Media) (bundle.Media, bundle.Header, error)) Segment {
	unpacked, header, err := unpackBundle(bundle.Media{
		Data: segment.Data, Container: media.ParseContainer(string(segment.Container)), Length: len(segment.Data), InitLength: segment.InitLength,
	})
	u.logError(segment.Sequence, err)
	if unpacked.IsMultiplexed {
		segment.Digest = sha256.Sum256(unpacked.Data)
		segment.SavedData, segment.SavedInitLength = unpacked.Video, segment.InitLength
	}
	segment.Data, segment.InitLength, segment.Program = unpacked.Data, unpacked.InitLength, convertHeader(&header, segment.listTags(&header), segment.Duration, unpacked.IsMultiplexed)
	return segment
}

func (u *unpacker) logError(sequence uint64, err error) {
	if err != nil {
		u.logger.Warn("segment is delivered without its tracks", "sequence", sequence, "error", err)
	}
}

func convertHeader(header *bundle.Header, tags []string, duration time.Duration, isMultiplexed bool) Program {
	program := Program{
		Codecs: header.Rendition.Codecs, Attributes: header.Rendition.Attributes, IsEncrypted: header.IsEncrypted,
		Keys: parseKeys(header.Rendition.Keys), InitKeys: parseKeys(header.Rendition.InitKeys), Tags: tags,
		Declarations: splitLines(header.Declarations),
	}
	for _, track := range header.Tracks {
		program.Tracks = append(program.Tracks, Track{
			Kind: TrackKind(track.Kind.String()), Name: track.Name, Language: track.Language, IsDefault: track.IsDefault, IsSelected: track.IsSelected,
			Data: track.Data, Container: convertContainer(track.Container), InitLength: track.InitLength,
			Offset: track.Offset, Codecs: track.Codecs, InitKeys: parseKeys(track.InitKeys), Files: convertFiles(&track, duration),
			Attributes: track.Attributes, IsEmbedded: track.IsEmbedded, IsMultiplexed: isMultiplexed && track.IsSelected && track.Kind == media.TrackAudio,
		})
	}
	return program
}

func convertFiles(track *bundle.Track, duration time.Duration) (files []File) {
	if !track.IsSelected || track.IsEmbedded {
		return nil
	}
	for offset, file := range track.ListFiles(duration) {
		files = append(files, File{offset, file.Length, file.StartOffset, file.Duration, parseKeys(file.Keys)})
	}
	return files
}

func parseKeys(tags string) (keys []Key) {
	for _, tag := range splitLines(tags) {
		attributes := attribute.ParseList(tag)
		keys = append(keys, Key{
			Method: attributes.GetValue("METHOD"), Format: cmp.Or(attributes.GetValue("KEYFORMAT"), "identity"), URI: attributes.GetValue("URI"),
			ID: attributes.GetBytes("KEYID"), IV: attributes.GetBytes("IV"), Tag: tag,
		})
	}
	return keys
}

func splitLines(text string) (lines []string) {
	for line := range strings.Lines(text) {
		lines = append(lines, strings.TrimSuffix(line, "\n"))
	}
	return lines
}
