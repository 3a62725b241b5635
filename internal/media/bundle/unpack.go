// The WebAssembly viewer omits this file, whose libraries would make it a third larger.
//go:build !js

package bundle

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// Media is a segment, or the bytes of one from Offset on.
type Media struct {
	Data      []byte
	Container media.Container
	// Length and InitLength describe the whole segment.
	Offset, Length, InitLength int
	// IsMultiplexed means that the segment has been given the selected audio.
	IsMultiplexed bool
	// Video is the rendition's own segment, in a result of UnpackSegment with IsMultiplexed.
	Video []byte
}

// Unpacker turns the parts and segments that one viewer receives into playable media. The zero value is ready to use.
type Unpacker struct {
	// KeepsAudioSeparate leaves the selected audio in its Track alone. Encrypted media is never multiplexed.
	KeepsAudioSeparate bool

	current unpacking
	// silentAudio declares the audio track while it has no segment.
	silentAudio *remux.Clip
	// emptyVideo declares the video of the last multiplexed segment, which began at videoStart.
	emptyVideo *remux.Clip
	videoStart time.Duration
}

// unpacking is the state of one bundle.
type unpacking struct {
	reader      Reader
	multiplexer remux.Multiplexer
	// received, video and the tracks of header hold all bytes so far.
	received, video []byte
	header          Header
	// output holds all that has been returned, and returnedLengths how much of each track.
	output          Media
	returnedLengths []int
}

// UnpackPart returns the playable bytes that part adds, which can be none, and a header whose tracks have the bytes that they have gained.
// If the audio cannot be multiplexed, it returns the video with the error.
func (u *Unpacker) UnpackPart(part Media) (Media, Header, error) {
	c := &u.current
	if part.Offset == 0 {
		*c = unpacking{output: Media{Container: part.Container}}
	}
	isLast := part.Offset+len(part.Data) >= part.Length
	switch err := c.addPart(part.Data); {
	case errors.Is(err, ErrIncomplete) && !isLast:
		return Media{}, Header{}, nil
	case err != nil || c.received == nil:
		return part, Header{}, err
	}
	var data []byte
	var err error
	if audio := u.findAudio(); audio != nil && (c.output.IsMultiplexed || len(c.output.Data) == 0) {
		switch data, err = u.multiplexAudio(part, audio, isLast); {
		case err != nil && !isLast:
			return Media{}, Header{}, nil
		case err != nil:
			err = fmt.Errorf("multiplex audio track %q: %w", audio.Name, err)
		}
	}
	if !c.output.IsMultiplexed {
		data, c.output.Length, c.output.InitLength = slices.Clone(c.video[len(c.output.Data):]), c.header.Rendition.Length, part.InitLength
	} else if isLast {
		data = remux.AppendPadding(data, part.Container, c.output.Length-len(c.output.Data)-len(data))
	}
	if len(data) == 0 {
		return Media{}, Header{}, err
	}
	c.output.Data = append(c.output.Data, data...)
	c.output.Length = max(c.output.Length, len(c.output.Data))
	added := c.output
	added.Data, added.Offset = data, len(c.output.Data)-len(data)
	return added, c.takeHeader(), err
}

// addPart keeps nothing of a plain segment.
func (c *unpacking) addPart(data []byte) error {
	header, video, err := c.reader.ReadPart(data)
	if err == nil && c.reader.version == 0 {
		return nil
	}
	c.received = append(c.received, data...)
	if err != nil {
		return err
	}
	for index := range header.Tracks {
		var earlier []byte
		if index < len(c.header.Tracks) {
			earlier = c.header.Tracks[index].Data
		}
		header.Tracks[index].Data, header.Tracks[index].Offset = append(earlier, header.Tracks[index].Data...), 0
	}
	c.header, c.video = header, append(c.video, video...)
	return nil
}

// takeHeader returns the header with the bytes of its tracks that have not been returned.
func (c *unpacking) takeHeader() Header {
	header := c.header
	header.Tracks = slices.Clone(header.Tracks)
	if c.returnedLengths == nil {
		c.returnedLengths = make([]int, len(header.Tracks))
	}
	for index := range header.Tracks {
		track := &header.Tracks[index]
		track.Offset, c.returnedLengths[index] = c.returnedLengths[index], len(track.Data)
		track.Data = slices.Clone(track.Data[track.Offset:])
	}
	return header
}

// UnpackSegment returns a whole segment and its header. After its parts, that is the concatenation of their results.
func (u *Unpacker) UnpackSegment(received Media) (Media, Header, error) {
	c := &u.current
	var err error
	if !slices.Equal(c.received, received.Data) {
		_, _, err = u.UnpackPart(received)
	}
	segment, header := c.output, c.header
	if segment.IsMultiplexed {
		segment.Video = c.video
	}
	*c = (unpacking{})
	if len(segment.Data) == 0 {
		return received, Header{}, err
	}
	segment.Length = len(segment.Data)
	return segment, header, err
}

// UnpackRemainder reads a bundle for which HasRemainder holds. The result continues the previous segment
// with the selected audio, and is empty unless that segment was multiplexed.
func (u *Unpacker) UnpackRemainder(received Media) (Media, Header, error) {
	header, _, err := Split(received.Data)
	output := Media{Container: received.Container}
	u.current = unpacking{header: header, output: output}
	track := u.findAudio()
	if u.current = (unpacking{}); track == nil || len(track.Data) <= track.InitLength || u.emptyVideo == nil || u.emptyVideo.Container != received.Container {
		return output, header, err
	}
	audio, err := remux.ParseSegment(track.Container, track.Data, track.InitLength, u.videoStart)
	if err == nil {
		audio, err = audio.ConvertAudio(received.Container)
	}
	if err == nil {
		output.Data, output.InitLength, err = new(remux.Multiplexer).EncodeNext(u.emptyVideo, audio)
	}
	if err != nil {
		return output, header, fmt.Errorf("multiplex audio track %q: %w", track.Name, err)
	}
	output.Length, output.IsMultiplexed = len(output.Data), true
	return output, header, nil
}

// MultiplexSegment returns a rendition's whole segment with the audio of track, or unchanged if that is not possible.
func (u *Unpacker) MultiplexSegment(video Media, track Track) (Media, error) {
	u.current = unpacking{video: video.Data, header: Header{Rendition: media.Rendition{Length: video.Length}}}
	data, err := u.multiplexAudio(video, &track, true)
	if output := u.current.output; output.IsMultiplexed {
		video.Data, video.Length, video.InitLength, video.IsMultiplexed = data, len(data), output.InitLength, true
	}
	u.current = unpacking{}
	return video, err
}

// findAudio returns the track to multiplex, or nil.
func (u *Unpacker) findAudio() *Track {
	header := &u.current.header
	index := slices.IndexFunc(header.Tracks, func(track Track) bool { return track.Kind == media.TrackAudio && track.IsSelected && !track.IsEmbedded })
	if index < 0 || u.KeepsAudioSeparate || header.IsEncrypted || u.current.output.Container == media.ContainerSynthetic {
		return nil
	}
	return &header.Tracks[index]
}

// multiplexAudio returns the next bytes of the multiplexed segment. Its length is not known before
// its last part, but every part must state it, so the first one sets a length to which the last is padded.
func (u *Unpacker) multiplexAudio(part Media, track *Track, isLast bool) ([]byte, error) {
	c := &u.current
	video, err := remux.ParsePrefix(part.Container, c.video, min(c.header.Rendition.Length, part.Length), part.InitLength, 0)
	if err != nil {
		return nil, err
	}
	u.videoStart = video.GetStart()
	audio := u.silentAudio
	hasSamples := track.Length > track.InitLength
	if hasSamples {
		audio, err = remux.ParsePrefix(track.Container, track.Data, min(track.Length, part.Length), track.InitLength, video.GetStart())
	} else if audio == nil || audio.Container != video.Container {
		audio, err = remux.DeclareAudio(video.Container, track.Codecs, track.Data)
	}
	switch {
	case err != nil:
		return nil, err
	case audio == nil:
		return nil, nil
	}
	if audio, err = audio.ConvertAudio(video.Container); err != nil {
		return nil, err
	}
	u.silentAudio, u.emptyVideo = audio.WithoutSamples(), video.WithoutSamples()
	data, initLength, err := c.multiplexer.EncodeNext(video, audio)
	if err == nil && !c.output.IsMultiplexed {
		c.output.IsMultiplexed, c.output.InitLength = true, initLength
		if !isLast {
			c.output.Length = c.multiplexer.EstimateLength(len(c.received), part.Length)
		}
	}
	return data, err
}
