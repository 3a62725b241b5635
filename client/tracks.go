package client

import (
	"crypto/sha256"
	"log/slog"
	"strings"
	"sync"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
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
	// Data is the track's segment as the origin saved it. It is nil if the track
	// is not selected, has a gap, or is embedded in the channel's segments.
	Data      []byte
	Container Container
	// InitLength is the size of the fMP4 initialization section that begins Data.
	InitLength int
}

// Program is what the encoder sends beside a segment.
type Program struct {
	Tracks []Track
	// Tags holds the lines that precede the segment in the encoder's media playlist, such as
	// advertisement cues. Declarations holds those of its multivariant playlist, such as session data.
	Tags, Declarations []string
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
		if event.Container != ContainerSynthetic {
			return u.unpackPart(event)
		}
	case Segment:
		if event.Container != ContainerSynthetic {
			return u.unpackSegment(event)
		}
	}
	return event
}

func (u *unpacker) unpackPart(part Part) Event {
	unpacked, header, err := u.bundles.UnpackPart(bundle.Media{
		Data: part.Data, Container: parseContainer(part.Container), Offset: part.Offset, Length: part.SegmentLength, InitLength: part.InitLength,
	})
	u.logError(part.Sequence, err)
	if held := u.heldPart; held != nil && part.Offset > 0 {
		part.PlayAt, part.StartOffset, part.Speed, part.Stall = held.PlayAt.Add(part.Stall), held.StartOffset, held.Speed, held.Stall+part.Stall
	}
	if u.heldPart = nil; len(unpacked.Data) == 0 {
		u.heldPart = &part
		return nil
	}
	part.Data, part.Offset, part.SegmentLength, part.InitLength = unpacked.Data, unpacked.Offset, unpacked.Length, unpacked.InitLength
	part.Program = convertHeader(&header)
	return part
}

func (u *unpacker) unpackSegment(segment Segment) Segment {
	unpacked, header, err := u.bundles.UnpackSegment(bundle.Media{
		Data: segment.Data, Container: parseContainer(segment.Container), Length: len(segment.Data), InitLength: segment.InitLength,
	})
	u.logError(segment.Sequence, err)
	if len(header.Tracks) > 0 {
		segment.Digest = sha256.Sum256(unpacked.Data)
	}
	segment.Data, segment.InitLength, segment.Program = unpacked.Data, unpacked.InitLength, convertHeader(&header)
	return segment
}

func (u *unpacker) logError(sequence uint64, err error) {
	if err != nil {
		u.logger.Warn("segment is delivered without its tracks", "sequence", sequence, "error", err)
	}
}

func parseContainer(container Container) media.Container {
	if container == ContainerFMP4 {
		return media.ContainerFMP4
	}
	return media.ContainerMPEGTS
}

func convertHeader(header *bundle.Header) Program {
	program := Program{Tags: splitLines(header.Tags), Declarations: splitLines(header.Declarations)}
	for _, track := range header.Tracks {
		program.Tracks = append(program.Tracks, Track{
			Kind: TrackKind(track.Kind.String()), Name: track.Name, Language: track.Language, IsDefault: track.IsDefault, IsSelected: track.IsSelected,
			Data: track.Data, Container: containers[track.Container], InitLength: track.InitLength,
		})
	}
	return program
}

func splitLines(text string) (lines []string) {
	for line := range strings.Lines(text) {
		lines = append(lines, strings.TrimSuffix(line, "\n"))
	}
	return lines
}
