package remux

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/abema/go-mp4"

	"github.com/bolero-sports/spillway/internal/media"
)

// TrackHeader is what an initialization section says about its first track. Video comes first, then audio.
type TrackHeader struct {
	// Handler is vide, soun, text, subt, or the type of other data.
	Handler string
	// Language is the tag in the elng box, or has three letters, or is empty. Label is the text of a labl box, or empty.
	Language, Label string
	Kinds           []TrackKind
	// Bitrate is the declared mean of all tracks in bit/s, or 0.
	Bitrate int64
	Description
	InitDescription
	// FurtherTracks reads the fragments of the section's other tracks. They have only Handler and the labels.
	FurtherTracks []*TrackHeader

	main     *track
	defaults mp4.Trex
}

// FragmentInfo describes the samples that a moof box has of that track.
type FragmentInfo struct {
	// Start is the decode time.
	Start, Duration time.Duration
	// IsSync is set if the first sample can be decoded by itself.
	IsSync bool
}

// ParseTrackHeader returns an error that names the box which initSection lacks.
func ParseTrackHeader(initSection []byte) (*TrackHeader, error) {
	tracks := listTrackHeaders(initSection)
	if len(tracks) == 0 {
		return nil, errors.New("box moov must have a trak box with a positive time scale in its mdhd box")
	}
	header, err := describeTrack(initSection, tracks[0])
	if err != nil {
		return nil, err
	}
	header.InitDescription = DescribeInitSection(initSection)
	clearInit, _ := removeProtection(initSection)
	if parsed, err := parseInitSection(clearInit); err == nil {
		header.Description = (&Clip{tracks: parsed}).Describe()
	}
	for _, each := range tracks {
		header.Bitrate += readDeclaredBitrate(each)
	}
	for _, each := range tracks[1:min(len(tracks), media.MaxTrackCount)] {
		// A track without a trex box has no fragments.
		if further, err := describeTrack(initSection, each); err == nil {
			header.FurtherTracks = append(header.FurtherTracks, further)
		}
	}
	return header, nil
}

// describeTrack sets only Handler, the labels and what ReadFragment needs.
func describeTrack(initSection []byte, main *track) (*TrackHeader, error) {
	header := &TrackHeader{main: main}
	hasDefaults := false
	for _, box := range extractBoxes(initSection, "moov/mvex/trex") {
		if defaults, ok := box.Payload.(*mp4.Trex); ok && int(defaults.TrackID) == header.main.initTrack.ID {
			header.defaults, hasDefaults = *defaults, true
		}
	}
	if !hasDefaults {
		return nil, fmt.Errorf("box moov must have a trex box for track %d, as fragmented MP4 has", header.main.initTrack.ID)
	}
	for _, box := range extractBoxes(header.main.trackBox, "trak/mdia/mdhd", "trak/mdia/hdlr") {
		switch payload := box.Payload.(type) {
		case *mp4.Hdlr:
			header.Handler = string(payload.HandlerType[:])
		case *mp4.Mdhd: // Each letter has 5 bits.
			if language := payload.Language; min(language[0], language[1], language[2]) >= 1 && max(language[0], language[1], language[2]) <= 26 {
				header.Language = string([]byte{language[0] + 0x60, language[1] + 0x60, language[2] + 0x60})
			}
		}
	}
	header.readLabels()
	return header, nil
}

// TrackKind is a kind box, which has the meaning of a descriptor of DASH.
type TrackKind struct{ Scheme, Value string }

// readLabels reads the boxes elng, kind and labl. Each has strings that end with a zero byte. The label of a group comes before those of its languages.
func (h *TrackHeader) readLabels() {
	const labelIDLength, groupLabelFlag = 2, 1
	cutStrings := func(box []byte, offset int) (first, second string) {
		first, second, _ = strings.Cut(string(box[min(fullBoxHeaderLength+offset, len(box)):]), "\x00")
		second, _, _ = strings.Cut(second, "\x00")
		return first, second
	}
	for _, box := range findBoxes(h.main.trackBox, "trak/mdia/elng") {
		// Some packagers omit the version and the flags.
		tag := strings.Trim(string(box[mp4.SmallHeaderSize:]), "\x00")
		h.Language = cmp.Or(tag, h.Language)
	}
	for _, box := range findBoxes(h.main.trackBox, "trak/udta/kind") {
		scheme, value := cutStrings(box, 0)
		h.Kinds = append(h.Kinds, TrackKind{scheme, value})
	}
	for _, box := range findBoxes(h.main.trackBox, "trak/udta/labl") {
		if _, label := cutStrings(box, labelIDLength); h.Label == "" || readWord(box, -1)&groupLabelFlag != 0 {
			h.Label = label
		}
	}
}

// readDeclaredBitrate returns the last field of the btrt box of a video or audio track, or 0.
func readDeclaredBitrate(t *track) int64 {
	childOffset := map[trackKind]int{kindVideo: videoEntryLength, kindAudio: audioEntryLength}[t.kind]
	for _, descriptions := range findBoxes(t.trackBox, "trak/"+sampleEntriesPath) {
		for _, entry := range ListBoxes(descriptions[min(firstEntryOffset, len(descriptions)):]) {
			for _, box := range findBoxes(entry[min(childOffset, len(entry)):], "btrt") {
				return int64(readWord(box, 1))
			}
		}
	}
	return 0
}

// ReadFragment describes moof. hasSamples is false if that has none of the track.
func (h *TrackHeader) ReadFragment(moof []byte) (info FragmentInfo, hasSamples bool, err error) {
	const maxSeconds = 1 << 32
	var ticks int64
	trafs := findBoxes(moof, "moof/traf")
	if len(trafs) == 0 {
		return info, false, errors.New("box moof must have a traf box")
	}
	for _, traf := range trafs {
		fragment := parseTrackFragment(traf)
		switch {
		case fragment.decodeTime == nil:
			return info, false, errors.New("box traf must have a valid tfhd and tfdt box; give ffmpeg -f mp4 -movflags cmaf")
		case fragment.header.CheckFlag(mp4.TfhdBaseDataOffsetPresent):
			return info, false, errors.New("box tfhd must have no base_data_offset; give ffmpeg -movflags cmaf")
		case fragment.decodeTime.GetBaseMediaDecodeTime()/uint64(h.main.timeScale) >= maxSeconds || fragment.decodeTime.GetBaseMediaDecodeTime() >= 1<<62:
			return info, false, fmt.Errorf("baseMediaDecodeTime of box tfdt must be below 2^32 s, got %d ticks", fragment.decodeTime.GetBaseMediaDecodeTime())
		case !fragment.isOfTrack(h.main):
			continue
		}
		for _, run := range findBoxes(traf, "traf/trun") {
			runTicks, firstFlags, err := h.readRun(run, &fragment.header)
			if err != nil {
				return info, false, err
			}
			if ticks += runTicks; !hasSamples && readWord(run, 0) > 0 {
				hasSamples, info.IsSync = true, firstFlags&nonSyncFlag == 0 || h.main.kind != kindVideo
				info.Start = convertTicks(int64(fragment.decodeTime.GetBaseMediaDecodeTime()), h.main.timeScale)
			}
			if ticks/h.main.timeScale >= maxFragmentSeconds {
				return info, false, fmt.Errorf("sample durations of box trun must total less than %d s, got %d ticks", maxFragmentSeconds, ticks)
			}
		}
	}
	info.Duration = convertTicks(ticks, h.main.timeScale)
	return info, hasSamples, nil
}

const maxFragmentSeconds = 3600

// readRun returns the duration of run, and the flags of its first sample.
func (h *TrackHeader) readRun(run trackRun, header *mp4.Tfhd) (ticks int64, firstFlags uint32, err error) {
	const maxSampleCount = 1 << 20
	sampleCount := int(readWord(run, 0))
	if sampleCount > maxSampleCount || fullBoxHeaderLength+4*run.findSample(sampleCount) > len(run) {
		return 0, 0, fmt.Errorf("sample_count of box trun must fit its %d bytes, got %d", len(run), sampleCount)
	}
	if firstFlags = run.getSampleFlags(0, header, h.defaults.DefaultSampleFlags); run.countFields(runDurationFlag) == 0 {
		return int64(sampleCount) * int64(cmp.Or(header.DefaultSampleDuration, h.defaults.DefaultSampleDuration)), firstFlags, nil
	}
	for index := range sampleCount {
		ticks += int64(readWord(run, run.findSample(index)))
	}
	return ticks, firstFlags, nil
}

// MeasureSegment returns the duration of the fragments in body, or 0 if one is malformed.
func (h *TrackHeader) MeasureSegment(body []byte) (duration time.Duration) {
	for _, moof := range findBoxes(body, "moof") {
		info, _, err := h.ReadFragment(moof)
		if err != nil {
			return 0
		}
		duration += info.Duration
	}
	return duration
}
