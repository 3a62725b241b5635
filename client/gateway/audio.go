package gateway

import (
	"bytes"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// audioAligner gives each segment the separate audio of its own time. The origin stores audio that the encoder uploads late
// with the next segment, and a player fails if a join, a skip or a discontinuity cuts its tracks at different times.
// A segment that lacks its audio is held until the next one arrives, before which no player could play it. The zero value is ready to use.
type audioAligner struct {
	// held is nil unless a segment waits for its audio.
	held *alignedSegment
	// previous is the last segment that was added, or nil.
	previous *alignedSegment
	// lastAudio is the last segment with audio, from which silence takes its format.
	lastAudio *alignedSegment
	// multiplexer remembers the audio's format for a segment without any.
	multiplexer bundle.Unpacker
}

// alignedSegment is a segment whose selected audio is divided into its files.
type alignedSegment struct {
	client.Segment
	// audioIndex is that of the audio in Tracks, or -1.
	audioIndex  int
	initSection []byte
	files       []audioFile
	// isChanged means that files differs from what has arrived with the segment.
	isChanged bool
}

// audioFile is a gap if it has no data.
type audioFile struct {
	presentation.Interval
	keys []client.Key
	data []byte
}

func newAlignedSegment(segment client.Segment) *alignedSegment {
	aligned := &alignedSegment{Segment: segment, audioIndex: slices.IndexFunc(segment.Tracks, isSeparateAudio)}
	if aligned.audioIndex >= 0 {
		track := &segment.Tracks[aligned.audioIndex]
		aligned.initSection = track.Data[:track.InitLength]
		for _, file := range track.Files {
			added := audioFile{Interval: presentation.Interval{StartOffset: file.StartOffset, Duration: file.Duration}, keys: file.Keys}
			if file.Length > 0 {
				added.data = track.Data[file.Offset:][:file.Length]
			}
			aligned.files = append(aligned.files, added)
		}
	}
	return aligned
}

// findMissingInterval returns the time between the end of the audio and that of s. It reports whether that is most of s.
func (s *alignedSegment) findMissingInterval() (missing presentation.Interval, lacksAudio bool) {
	if len(s.files) > 0 {
		last := s.files[len(s.files)-1]
		missing.StartOffset = last.StartOffset + last.Duration
	}
	missing.Duration = s.Duration - missing.StartOffset
	return missing, s.audioIndex >= 0 && missing.Duration > s.Duration/2
}

// addSegment returns the segments that are complete once segment has arrived.
func (a *audioAligner) addSegment(segment client.Segment) []client.Segment {
	next := newAlignedSegment(segment)
	if a.lastAudio == nil && hasData(next.files) {
		a.lastAudio = new(*next)
	}
	lateCount := 0
	for lateCount < len(next.files) && next.files[lateCount].Precedes(0) {
		lateCount++
	}
	if a.previous == nil || a.previous.Sequence+1 != next.Sequence {
		next.removeFiles(lateCount) // Their video is not played.
	} else {
		a.moveFiles(next, lateCount)
	}
	complete := a.releaseSegment()
	a.previous = next
	if _, lacksAudio := next.findMissingInterval(); lacksAudio {
		a.held = next
		return complete
	}
	return append(complete, a.finishSegment(next))
}

// takeRemainder gives the held segment the audio of remainder. It returns remainder without what it has taken.
func (a *audioAligner) takeRemainder(remainder client.Segment) client.Segment {
	next := newAlignedSegment(remainder)
	if a.held != nil && a.held.Sequence+1 == next.Sequence {
		a.moveFiles(next, len(next.files))
	}
	if next.isChanged {
		remainder.Data, remainder.Tracks = nil, slices.Delete(slices.Clone(remainder.Tracks), next.audioIndex, next.audioIndex+1)
	}
	return remainder
}

// moveFiles moves the first count files of next to the held segment, if there is one that can play them.
func (a *audioAligner) moveFiles(next *alignedSegment, count int) {
	held := a.held
	if held == nil || count == 0 || held.Discontinuity != next.Discontinuity {
		return
	}
	if hasData(next.files[:count]) {
		if hasData(held.files) && !bytes.Equal(held.initSection, next.initSection) {
			return
		}
		// A change of rendition can change the audio's group, and so its codec.
		isMultiplexed := held.Tracks[held.audioIndex].IsMultiplexed
		held.Tracks, held.initSection = slices.Clone(held.Tracks), next.initSection
		held.Tracks[held.audioIndex] = next.Tracks[next.audioIndex]
		held.Tracks[held.audioIndex].IsMultiplexed = isMultiplexed
	}
	for _, file := range next.files[:count] {
		file.StartOffset += held.Duration
		held.files, held.isChanged = append(held.files, file), true
	}
	next.removeFiles(count)
}

func (s *alignedSegment) removeFiles(count int) {
	s.files, s.isChanged = s.files[count:], s.isChanged || count > 0
}

func hasData(files []audioFile) bool {
	return slices.ContainsFunc(files, func(file audioFile) bool { return len(file.data) > 0 })
}

// releaseSegment returns the held segment, if there is one.
func (a *audioAligner) releaseSegment() []client.Segment {
	held := a.held
	if a.held = nil; held == nil {
		return nil
	}
	return []client.Segment{a.finishSegment(held)}
}

// flushSegment is releaseSegment before a skip or an end, after which the audio that the segment lacks never comes.
func (a *audioAligner) flushSegment() []client.Segment {
	if held := a.held; held != nil {
		if missing, lacksAudio := held.findMissingInterval(); lacksAudio {
			held.files, held.isChanged = append(held.files, audioFile{Interval: missing}), true
		}
	}
	return a.releaseSegment()
}

// finishSegment replaces the gaps of s by silence, and returns s with its files in its audio track and, unless it is encrypted, in its Data.
func (a *audioAligner) finishSegment(s *alignedSegment) client.Segment {
	if hasData(s.files) {
		a.lastAudio = s
	}
	if a.addSilence(s); !s.isChanged {
		return s.Segment
	}
	segment := s.Segment
	segment.Tracks = slices.Clone(segment.Tracks)
	track := &segment.Tracks[s.audioIndex]
	track.Data, track.InitLength, track.Files = slices.Clone(s.initSection), len(s.initSection), nil
	for _, file := range s.files {
		track.Files = append(track.Files, client.File{Offset: len(track.Data), Length: len(file.data), StartOffset: file.StartOffset, Duration: file.Duration, Keys: file.keys})
		track.Data = append(track.Data, file.data...)
	}
	if !segment.IsEncrypted {
		// Audio that the container cannot carry stays in its track alone, and gets a playlist.
		output, _ := a.multiplexer.MultiplexSegment(s.getVideo(), convertTrack(track))
		segment.Data, segment.InitLength, track.IsMultiplexed = output.Data, output.InitLength, output.IsMultiplexed
	}
	return segment
}

// getVideo returns the rendition's segment as the origin has saved it.
func (s *alignedSegment) getVideo() bundle.Media {
	video := bundle.Media{Data: s.Data, InitLength: s.InitLength, Container: media.ParseContainer(string(s.Container))}
	if s.SavedData != nil {
		video.Data, video.InitLength = s.SavedData, s.SavedInitLength
	}
	video.Length = len(video.Data)
	return video
}

// addSilence fills the gaps of s, if it is clear and earlier audio of the same encoding shows the format.
func (a *audioAligner) addSilence(s *alignedSegment) {
	isGap := func(file audioFile) bool { return len(file.data) == 0 }
	source := a.lastAudio
	if !slices.ContainsFunc(s.files, isGap) || s.IsEncrypted || source == nil || source.Discontinuity != s.Discontinuity {
		return
	}
	video := s.getVideo()
	clip, err := remux.ParseSegment(video.Container, video.Data, video.InitLength, 0)
	if err != nil {
		return
	}
	samples := slices.DeleteFunc(slices.Clone(source.files), isGap)[0].data
	template, err := remux.ParseTemplate(media.ParseContainer(string(source.Tracks[source.audioIndex].Container)), source.initSection, samples, clip.GetStart())
	for index := 0; err == nil && index < len(s.files); index++ {
		if file := &s.files[index]; isGap(*file) {
			if file.data, err = buildSilence(template, clip.GetStart()+file.StartOffset, file.Duration); err == nil {
				s.initSection, s.isChanged = source.initSection, true
			}
		}
	}
}

func buildSilence(template *remux.Template, start, duration time.Duration) ([]byte, error) {
	filler, err := template.BuildFiller(start, start+duration, nil)
	return filler.Body, err
}
