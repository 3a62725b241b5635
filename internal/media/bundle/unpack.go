// The WebAssembly viewer omits this file, whose libraries would make it a third larger.
//go:build !js

package bundle

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// Media is a segment, or the bytes of one from Offset on.
type Media struct {
	Data      []byte
	Container media.Container
	// Length and InitLength describe the whole segment.
	Offset, Length, InitLength int
}

// Unpacker turns the parts and segments that one viewer receives into playable media. The zero value is ready to use.
type Unpacker struct {
	// KeepsAudioSeparate leaves the selected audio in its Track instead of multiplexing it into the segment.
	KeepsAudioSeparate bool

	// received holds the parts of the current segment that have not been returned, and prefixLength
	// the bytes before its rendition's segment, or -1 while that is not known.
	received     []byte
	prefixLength int
	header       Header
	// multiplexed is the current segment, if its parts had to be multiplexed.
	multiplexed *Media
	// silentAudio declares the audio track while it has a gap.
	silentAudio *remux.Clip
}

// UnpackPart returns the playable bytes that part adds, which can be none, and the header with the first of them.
// Audio can be multiplexed only into a whole segment, which is then returned for the last part.
func (u *Unpacker) UnpackPart(part Media) (Media, Header, error) {
	if part.Offset == 0 {
		u.received, u.prefixLength, u.multiplexed = nil, -1, nil
	}
	if u.prefixLength >= 0 {
		part.Offset, part.Length = part.Offset-u.prefixLength, part.Length-u.prefixLength
		return part, Header{}, nil
	}
	u.received = append(u.received, part.Data...)
	header, segment, err := Split(u.received)
	switch {
	case len(u.received) == part.Length:
		part.Data, part.Offset = u.received, 0
		part, u.header, err = u.UnpackSegment(part)
		u.multiplexed = &Media{slices.Clone(part.Data), part.Container, 0, part.Length, part.InitLength}
		return part, u.header, err
	case errors.Is(err, ErrIncomplete) || len(segment) == 0 || u.findAudio(&header) != nil:
		return Media{}, Header{}, nil
	}
	u.prefixLength = len(u.received) - len(segment)
	part.Data, part.Offset, part.Length, u.received = segment, 0, part.Length-u.prefixLength, nil
	return part, header, err
}

// UnpackSegment returns a whole segment and its header. If the audio cannot be multiplexed, it returns the video with the error.
func (u *Unpacker) UnpackSegment(received Media) (Media, Header, error) {
	if segment := u.multiplexed; segment != nil && slices.Equal(u.received, received.Data) {
		u.multiplexed, u.received = nil, nil
		return *segment, u.header, nil
	}
	header, segment, err := Split(received.Data)
	if err != nil {
		return received, Header{}, fmt.Errorf("split bundle: %w", err)
	}
	received.Data, received.Length = segment, len(segment)
	if audio := u.findAudio(&header); audio != nil {
		multiplexed, err := u.multiplexAudio(received, audio)
		if err != nil {
			return received, header, fmt.Errorf("multiplex audio track %q: %w", audio.Name, err)
		}
		received = multiplexed
	}
	return received, header, nil
}

// findAudio returns the track to multiplex, or nil.
func (u *Unpacker) findAudio(header *Header) *Track {
	for index := range header.Tracks {
		if track := &header.Tracks[index]; track.Kind == media.TrackAudio && track.IsSelected && !track.IsEmbedded && !u.KeepsAudioSeparate {
			return track
		}
	}
	return nil
}

func (u *Unpacker) multiplexAudio(segment Media, track *Track) (Media, error) {
	video, err := remux.ParseSegment(segment.Container, segment.Data, segment.InitLength, 0)
	if err != nil {
		return segment, err
	}
	audio := u.silentAudio
	if track.Data != nil {
		if audio, err = remux.ParseSegment(track.Container, track.Data, track.InitLength, video.GetStart()); err != nil {
			return segment, err
		}
		u.silentAudio = audio.WithoutSamples()
	}
	if audio == nil || audio.Container != video.Container {
		return segment, nil
	}
	data, initLength, err := video.Merge(audio).Encode()
	return Media{data, segment.Container, 0, len(data), initLength}, err
}
