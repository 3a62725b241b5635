// Package remux reads, splits and merges MPEG-TS, fMP4, packed audio and subtitle segments without decoding their media.
package remux

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/media"
)

var errNoSamples = errors.New("segment has no audio or video samples")

// Clip is the media of one segment. It is immutable.
type Clip struct {
	Container media.Container
	// tracks is not empty. Video comes first, then audio, then data. The first track with samples defines the Clip's times.
	tracks []*track
	// initSection and body are the bytes that the Clip was parsed from, as long as they describe it.
	initSection, body []byte
	// events holds the emsg boxes of an fMP4 Clip.
	events []byte
	// unknownTrackCount counts the fMP4 tracks that only initSection and body have, because they are neither audio nor video.
	unknownTrackCount int
	// protection holds the boxes of an fMP4 initialization section that describe its encryption.
	protection []byte
}

type trackKind uint8

const (
	kindVideo trackKind = iota
	kindAudio
	// kindData is an MPEG-TS stream of PES packets, such as ID3. kindSections is one of tables, such as
	// SCTE-35; each of its samples is a whole transport packet, at the start of the Clip.
	kindData
	kindSections
)

type track struct {
	codec     codecDescription
	kind      trackKind
	timeScale int64
	samples   []sample
	// isContinued means that earlier samples of the track have been encoded into the same segment.
	isContinued bool
	// isPlaceholder means that the track was declared by a Clip that had no samples of it, so that its configuration may be a guess.
	isPlaceholder bool

	// stream and streamID describe an MPEG-TS track.
	stream   *astits.PMTElementaryStream
	streamID uint8
	// programDescriptors holds those of the program map that lists stream.
	programDescriptors []byte
	// programTables holds the packets of that map and of the association table.
	programTables []byte
	// initTrack describes an fMP4 track, and editOffset is the shift of its edit list.
	initTrack  *fmp4.InitTrack
	editOffset time.Duration
	// sampleEntries is the stsd box of an fMP4 track whose initTrack has no Codec.
	sampleEntries []byte
	// trackBox is the trak box that an fMP4 track was parsed from, or nil.
	trackBox []byte
	// defaultDuration and defaultFlags are those of an fMP4 sample whose fragment gives none.
	defaultDuration, defaultFlags uint32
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
	// Configuration identifies what an fMP4 initialization section tells a decoder, without its statistics.
	Configuration string
}

// newClip sorts and validates the tracks of clip.
func newClip(clip *Clip) (*Clip, error) {
	slices.SortStableFunc(clip.tracks, compareKinds)
	if clip.getMainTrack() == nil {
		return nil, errNoSamples
	}
	return clip, nil
}

func compareKinds(a, b *track) int { return cmp.Compare(min(a.kind, kindData), min(b.kind, kindData)) }

// IsEncrypted reports whether the container declares encrypted samples. Splitting or merging such a Clip would lose what decrypts them.
func (c *Clip) IsEncrypted() bool {
	return c.protection != nil || slices.ContainsFunc(c.tracks, func(t *track) bool { return t.stream != nil && clearStreamTypes[t.stream.StreamType] != 0 })
}

// NewOpaqueClip returns a Clip for bytes that cannot be read. It has one sample, so it is never split.
func NewOpaqueClip(container media.Container, initSection, body []byte, hasVideo bool, start, duration time.Duration) *Clip {
	whole := &track{kind: kindAudio, timeScale: int64(time.Second), samples: []sample{{decodeTime: int64(start), duration: int64(duration), isSync: true}}}
	if hasVideo {
		whole.kind = kindVideo
	}
	return &Clip{Container: container, tracks: []*track{whole}, initSection: initSection, body: body, protection: initSection}
}

// getMainTrack returns the track that defines the Clip's times. It is nil only after WithoutSamples.
func (c *Clip) getMainTrack() *track {
	for _, candidate := range c.tracks {
		if len(candidate.samples) > 0 && candidate.kind <= kindAudio {
			return candidate
		}
	}
	return nil
}

// HasVideo reports whether the Clip has a video track.
func (c *Clip) HasVideo() bool { return c.tracks[0].kind == kindVideo }

// HasAudioSamples reports whether an audio track has samples.
func (c *Clip) HasAudioSamples() bool {
	return slices.ContainsFunc(c.tracks, func(t *track) bool { return t.kind == kindAudio && len(t.samples) > 0 })
}

// BeginsWithSync reports whether the first sample is marked as decodable by itself.
func (c *Clip) BeginsWithSync() bool { return c.getMainTrack().samples[0].isSync }

// LosesTracks reports whether Encode omits tracks of the encoder's segment.
func (c *Clip) LosesTracks() bool { return c.unknownTrackCount > 0 && c.body == nil }

// GetStart returns the presentation time of the first sample.
func (c *Clip) GetStart() time.Duration { return c.getMainTrack().getSampleTime(0) }

// GetDuration returns the time from the first sample to the end of the last. It is 0 for one MPEG-TS video frame.
func (c *Clip) GetDuration() time.Duration {
	// Reordered frames after a pause have decode times from before it. A smaller difference is that of a cut between keyframes.
	const maxReorderDelay = 500 * time.Millisecond
	main := c.getMainTrack()
	earliest, latest := main.getSampleTime(0), main.getSampleTime(0)
	for index := range main.samples {
		earliest, latest = min(earliest, main.getSampleTime(index)), max(latest, main.getSampleTime(index))
	}
	decoded, shown := main.measureSamples(len(main.samples)), latest-earliest+convertTicks(main.samples[len(main.samples)-1].duration, main.timeScale)
	if decoded-shown > maxReorderDelay {
		return shown
	}
	return decoded
}

// WithDuration returns a Clip whose last frame is shown until duration. Containers
// omit or guess that time. The result is c if it has a frame after duration, or is audio of a known duration.
func (c *Clip) WithDuration(duration time.Duration) *Clip {
	video := *c.getMainTrack()
	video.samples = slices.Clone(video.samples)
	last := &video.samples[len(video.samples)-1]
	last.duration = video.samples[0].decodeTime + convertToTicks(duration, video.timeScale) - last.decodeTime
	if video.kind != kindVideo && c.GetDuration() > 0 || last.duration <= 0 {
		return c
	}
	changed := *c
	changed.tracks = slices.Clone(c.tracks)
	changed.tracks[slices.Index(c.tracks, c.getMainTrack())] = &video
	return &changed
}

// GetFrameRate returns the frames per second of most frames, to three decimal places, or 0 without video.
func (c *Clip) GetFrameRate() float64 {
	if durations := c.listFrameDurations(); len(durations) > 0 && durations[len(durations)/2] > 0 {
		return math.Round(1000*float64(c.tracks[0].timeScale)/float64(durations[len(durations)/2])) / 1000
	}
	return 0
}

// FrameHole is an interval of decode time without frames.
type FrameHole struct {
	// Offset counts from the Clip's first frame.
	Offset, Duration time.Duration
	// IsSingleFrame means that one frame is absent. IsInsideGOP means that the next one refers to those before the hole.
	IsSingleFrame, IsInsideGOP bool
}

// ListFrameHoles returns where frames are absent from video that otherwise has a constant frame rate. It is empty for any other Clip.
func (c *Clip) ListFrameHoles() (holes []FrameHole) {
	durations := c.listFrameDurations()
	if len(durations) == 0 {
		return nil
	}
	video, limit := c.tracks[0], durations[0]*3/2
	if durations[len(durations)*3/4] >= limit {
		return nil
	}
	for index, frame := range video.samples {
		if frame.duration > limit {
			holes = append(holes, FrameHole{
				Offset: convertTicks(frame.decodeTime+durations[0]-video.samples[0].decodeTime, video.timeScale), Duration: convertTicks(frame.duration-durations[0], video.timeScale),
				IsSingleFrame: frame.duration < limit+durations[0], IsInsideGOP: index+1 < len(video.samples) && !video.samples[index+1].isSync,
			})
		}
	}
	return holes
}

// CountSamples returns the number of samples in all tracks. The parts of a split Clip have as many together.
func (c *Clip) CountSamples() (count int) {
	for _, each := range c.tracks {
		count += len(each.samples)
	}
	return count
}

// listFrameDurations returns the durations of the video frames in ascending order.
func (c *Clip) listFrameDurations() []int64 {
	if !c.HasVideo() {
		return nil
	}
	return c.tracks[0].listDurations()
}

func (t *track) listDurations() (durations []int64) {
	for _, next := range t.samples {
		durations = append(durations, next.duration)
	}
	slices.Sort(durations)
	return durations
}

// Describe returns the Clip's codecs and picture size.
func (c *Clip) Describe() Description {
	description := Description{Width: c.tracks[0].codec.width, Height: c.tracks[0].codec.height, Configuration: string(c.protection)}
	var names []string
	for _, track := range c.tracks {
		if track.kind <= kindAudio {
			names = append(names, track.codec.name)
		}
		if header := track.initTrack; header != nil {
			configuration, _ := json.Marshal([]any{header.ID, header.TimeScale, header.Codec, track.editOffset, track.sampleEntries}) // No codec has a field that can fail.
			description.Configuration += string(configuration)
		}
	}
	if !slices.Contains(names, "") {
		description.Codecs = strings.Join(names, ",")
	}
	return description
}

// ComputeLayout returns the value of media.Rendition.Layout. It ignores the profile, level and size of the picture.
func (c *Clip) ComputeLayout() uint32 {
	var text []byte
	for _, next := range c.tracks {
		var codec codecs.Codec
		switch {
		case next.initTrack != nil:
			text, codec = fmt.Appendf(text, "%d %d %T;", next.initTrack.ID, next.timeScale, next.initTrack.Codec), next.initTrack.Codec
		case next.stream == nil:
			return 0
		default:
			text = fmt.Appendf(text, "%d %d;", next.stream.ElementaryPID, next.stream.StreamType)
			if len(next.samples) > 0 {
				frame, _ := parseAudioFrame(next.samples[0].payload)
				codec = frame.mp4Codec
			}
		}
		if next.kind == kindAudio {
			configuration, _ := json.Marshal(codec) // No codec has a field that can fail.
			text = append(text, configuration...)
		}
	}
	return max(1, crc32.ChecksumIEEE(text))
}

// Encode returns the segment, which for fMP4 begins with an initialization section
// of initLength bytes. A Clip that was neither split nor merged keeps the encoder's bytes.
func (c *Clip) Encode() (segment []byte, initLength int, err error) {
	initSection, body := c.initSection, c.body
	switch {
	case body != nil:
	case c.Container == media.ContainerPackedAudio:
		body = encodePackedAudio(c.tracks)
	case c.Container == media.ContainerMPEGTS:
		body, err = encodeMPEGTS(c.tracks)
		body = restoreProgram(body, c.tracks)
	default:
		initSection, body, err = encodeFMP4(c.tracks, initSection)
		body = slices.Concat(c.events, body)
	}
	return slices.Concat(initSection, body), len(initSection), err
}

// Merge returns a Clip in which the tracks of audio, which has the same Container, replace the audio of c.
func (c *Clip) Merge(audio *Clip) *Clip {
	tracks := slices.Concat(slices.DeleteFunc(slices.Clone(c.tracks), func(t *track) bool { return t.kind == kindAudio }), audio.tracks)
	slices.SortStableFunc(tracks, compareKinds)
	return &Clip{
		Container: c.Container, tracks: tracks, events: slices.Concat(c.events, audio.events),
		unknownTrackCount: c.unknownTrackCount + audio.unknownTrackCount,
	}
}

// ExtractAudio returns the audio tracks of an MPEG-TS segment as another, or an error if they have no samples.
func ExtractAudio(segment []byte) ([]byte, error) {
	clip, err := ParseMPEGTS(segment, 0)
	if err != nil {
		return nil, err
	}
	audio, err := newClip(&Clip{tracks: slices.DeleteFunc(clip.tracks, func(t *track) bool { return t.kind != kindAudio })})
	if err != nil {
		return nil, err
	}
	return encodeMPEGTS(audio.tracks)
}

// SplitAudio returns the video and the audio tracks of an fMP4 Clip as two Clips, or an error if either has no samples.
func (c *Clip) SplitAudio() (video, audio *Clip, err error) {
	video, audio = &Clip{Container: c.Container, events: c.events}, &Clip{Container: c.Container}
	for _, source := range c.tracks {
		if source.kind != kindAudio {
			video.tracks = append(video.tracks, source)
			continue
		}
		// encodeFMP4 removes a negative editOffset of the video, which must delay the audio equally.
		shifted := *source
		shifted.editOffset -= min(c.tracks[0].editOffset, 0)
		audio.tracks = append(audio.tracks, &shifted)
	}
	if video.getMainTrack() == nil || audio.getMainTrack() == nil {
		return nil, nil, errNoSamples
	}
	return video, audio, nil
}

// WithoutSamples returns an argument for Merge that declares the tracks of c while they pause.
func (c *Clip) WithoutSamples() *Clip {
	empty := &Clip{Container: c.Container}
	for _, source := range c.tracks {
		declared := *source
		declared.samples, declared.isPlaceholder = nil, len(source.samples) == 0
		empty.tracks = append(empty.tracks, &declared)
	}
	return empty
}

// Split cuts a Clip that is longer than maxDuration into parts of about
// targetDuration, at sync samples where it can. A part remains longer only if its last sample is held.
func (c *Clip) Split(targetDuration, maxDuration time.Duration) []*Clip {
	var parts []*Clip
	for c.GetDuration() > maxDuration && c.getMainTrack().canCut(targetDuration, maxDuration) {
		var head *Clip
		head, c = c.cutAt(c.getMainTrack().findCut(targetDuration, maxDuration))
		parts = append(parts, head)
	}
	return append(parts, c)
}

// cutAt splits the main track before cutIndex, and the others at the same time.
func (c *Clip) cutAt(cutIndex int) (head, tail *Clip) {
	head = &Clip{Container: c.Container, initSection: c.initSection, unknownTrackCount: c.unknownTrackCount, events: c.events}
	tail = &Clip{Container: c.Container, initSection: c.initSection, unknownTrackCount: c.unknownTrackCount}
	main := c.getMainTrack()
	for _, whole := range c.tracks {
		headCount := cutIndex
		if whole != main {
			headCount = whole.countSamplesBefore(main.getSampleTime(cutIndex))
		}
		first, second := *whole, *whole
		first.samples, second.samples = whole.samples[:headCount], whole.samples[headCount:]
		head.tracks, tail.tracks = append(head.tracks, &first), append(tail.tracks, &second)
	}
	return head, tail
}

// canCut reports whether t, which is longer than maxDuration, would be so without a held last sample. A sample
// is held if it outlasts the previous one by more than the tolerance between targetDuration and maxDuration.
func (t *track) canCut(targetDuration, maxDuration time.Duration) bool {
	lastIndex := len(t.samples) - 1
	if lastIndex == 0 {
		return false
	}
	isHeld := convertTicks(t.samples[lastIndex].duration-t.samples[lastIndex-1].duration, t.timeScale) > maxDuration-targetDuration
	return !isHeld || t.measureSamples(lastIndex) > maxDuration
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
	return media.ConvertTicks(ticks, timeScale)
}

func convertToTicks(duration time.Duration, timeScale int64) int64 {
	return media.ConvertToTicks(duration, timeScale)
}
