// Package remux reads, splits and merges MPEG-TS and fMP4 segments without decoding their media.
package remux

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/bolero-sports/spillway/internal/media"
)

var errNoSamples = errors.New("segment has no audio or video samples")

// Clip is the media of one segment. It is immutable.
type Clip struct {
	Container media.Container
	// tracks is not empty. The first is the video track if there is one; it has samples and defines the Clip's times.
	tracks []*track
	// initSection and body are the bytes that the Clip was parsed from, as long as they describe it.
	initSection, body []byte
}

type track struct {
	codec     codecDescription
	isVideo   bool
	timeScale int64
	samples   []sample

	// stream describes an MPEG-TS track.
	stream *astits.PMTElementaryStream
	// initTrack describes an fMP4 track, and editOffset is the shift of its edit list.
	initTrack  *fmp4.InitTrack
	editOffset time.Duration
}

// sample is an fMP4 sample or a PES packet. Its times are in units of the track's timeScale.
type sample struct {
	decodeTime         int64
	presentationOffset int64
	duration           int64
	isSync             bool
	payload            []byte
}

// Description is what a playlist says about a Clip. A change of it is a discontinuity.
type Description struct {
	// Codecs is an RFC 6381 list, or empty if a codec is not recognized.
	Codecs        string
	Width, Height int
}

func newClip(container media.Container, tracks []*track, initSection, body []byte) (*Clip, error) {
	if index := slices.IndexFunc(tracks, func(t *track) bool { return t.isVideo }); index > 0 {
		tracks[0], tracks[index] = tracks[index], tracks[0]
	}
	if len(tracks) == 0 || len(tracks[0].samples) == 0 {
		return nil, errNoSamples
	}
	clip := &Clip{container, tracks, initSection, body}
	if clip.GetDuration() <= 0 {
		return nil, errors.New("segment timestamps do not increase")
	}
	return clip, nil
}

// HasVideo reports whether the Clip has a video track.
func (c *Clip) HasVideo() bool { return c.tracks[0].isVideo }

// BeginsWithSync reports whether the first sample is marked as decodable by itself.
func (c *Clip) BeginsWithSync() bool { return c.tracks[0].samples[0].isSync }

// GetStart returns the presentation time of the first sample.
func (c *Clip) GetStart() time.Duration { return c.tracks[0].getSampleTime(0) }

// GetDuration returns the time from the first sample to the end of the last.
func (c *Clip) GetDuration() time.Duration {
	return c.tracks[0].measureSamples(len(c.tracks[0].samples))
}

// Describe returns the Clip's codecs and picture size.
func (c *Clip) Describe() Description {
	description := Description{Width: c.tracks[0].codec.width, Height: c.tracks[0].codec.height}
	var names []string
	for _, track := range c.tracks {
		if track.codec.name == "" {
			return description
		}
		names = append(names, track.codec.name)
	}
	description.Codecs = strings.Join(names, ",")
	return description
}

// Encode returns the segment, which for fMP4 begins with an initialization section
// of initLength bytes. A Clip that was neither split nor merged keeps the encoder's bytes.
func (c *Clip) Encode() (segment []byte, initLength int, err error) {
	initSection, body := c.initSection, c.body
	switch {
	case body != nil:
	case c.Container == media.ContainerMPEGTS:
		body, err = encodeMPEGTS(c.tracks)
	default:
		initSection, body, err = encodeFMP4(c.tracks, initSection)
	}
	return slices.Concat(initSection, body), len(initSection), err
}

// Merge returns a Clip with the tracks of c and those of audio, which has the same Container.
func (c *Clip) Merge(audio *Clip) *Clip {
	return &Clip{Container: c.Container, tracks: slices.Concat(c.tracks, audio.tracks)}
}

// Split cuts a Clip that is longer than maxDuration into parts of about
// targetDuration, at sync samples where it can. Only a single sample can remain longer.
func (c *Clip) Split(targetDuration, maxDuration time.Duration) []*Clip {
	var parts []*Clip
	for c.GetDuration() > maxDuration && len(c.tracks[0].samples) > 1 {
		var head *Clip
		head, c = c.cutAt(c.tracks[0].findCut(targetDuration, maxDuration))
		parts = append(parts, head)
	}
	return append(parts, c)
}

// CutBefore returns the samples of an audio Clip that begin before cutTime, and the others. A part without samples is nil.
func (c *Clip) CutBefore(cutTime time.Duration) (head, tail *Clip) {
	switch cutIndex := c.tracks[0].countSamplesBefore(cutTime); cutIndex {
	case 0:
		return nil, c
	case len(c.tracks[0].samples):
		return c, nil
	default:
		return c.cutAt(cutIndex)
	}
}

// Append returns a Clip with the samples of c and then those of next, or nil if their encodings differ.
func (c *Clip) Append(next *Clip) *Clip {
	if !bytes.Equal(c.initSection, next.initSection) || len(c.tracks) != len(next.tracks) || c.Describe() != next.Describe() {
		return nil
	}
	joined := &Clip{Container: c.Container, initSection: c.initSection}
	for index, first := range c.tracks {
		whole := *first
		whole.samples = slices.Concat(first.samples, next.tracks[index].samples)
		// An fMP4 run has only one decode time, so the sample before missing media lasts until the next.
		if count := len(first.samples); 0 < count && count < len(whole.samples) {
			last := &whole.samples[count-1]
			last.duration = max(whole.samples[count].decodeTime-last.decodeTime, last.duration)
		}
		joined.tracks = append(joined.tracks, &whole)
	}
	return joined
}

// cutAt splits the first track before cutIndex, and the others at the same time.
func (c *Clip) cutAt(cutIndex int) (head, tail *Clip) {
	head = &Clip{Container: c.Container, initSection: c.initSection}
	tail = &Clip{Container: c.Container, initSection: c.initSection}
	cutTime := c.tracks[0].getSampleTime(cutIndex)
	for trackIndex, whole := range c.tracks {
		if trackIndex > 0 {
			cutIndex = whole.countSamplesBefore(cutTime)
		}
		first, second := *whole, *whole
		first.samples, second.samples = whole.samples[:cutIndex], whole.samples[cutIndex:]
		head.tracks, tail.tracks = append(head.tracks, &first), append(tail.tracks, &second)
	}
	return head, tail
}

// findCut returns the index of the sync sample nearest to targetDuration within
// maxDuration, or else of the first sample from targetDuration on. t has at least 2 samples.
func (t *track) findCut(targetDuration, maxDuration time.Duration) int {
	getDistance := func(index int) time.Duration { return (t.measureSamples(index) - targetDuration).Abs() }
	syncIndex, targetIndex := 0, 1
	for index := 1; index < len(t.samples) && t.measureSamples(index) <= maxDuration; index++ {
		if t.samples[index].isSync && (syncIndex == 0 || getDistance(index) < getDistance(syncIndex)) {
			syncIndex = index
		}
		if t.measureSamples(targetIndex) < targetDuration {
			targetIndex = index
		}
	}
	return cmp.Or(syncIndex, targetIndex)
}

// countSamplesBefore returns the number of leading samples that begin before cutTime.
func (t *track) countSamplesBefore(cutTime time.Duration) int {
	count := 0
	for count < len(t.samples) && t.getSampleTime(count) < cutTime {
		count++
	}
	return count
}

// getSampleTime returns a presentation time, which is comparable between tracks.
func (t *track) getSampleTime(index int) time.Duration {
	return convertTicks(t.samples[index].decodeTime+t.samples[index].presentationOffset, t.timeScale) + t.editOffset
}

// measureSamples returns the duration of the samples before endIndex.
func (t *track) measureSamples(endIndex int) time.Duration {
	last := t.samples[endIndex-1]
	return convertTicks(last.decodeTime+last.duration-t.samples[0].decodeTime, t.timeScale)
}

// convertTicks avoids the overflow of ticks times 1e9, which a 90 kHz clock reaches after 28 hours.
func convertTicks(ticks, timeScale int64) time.Duration {
	return time.Duration(ticks/timeScale)*time.Second + time.Duration(ticks%timeScale)*time.Second/time.Duration(timeScale)
}
