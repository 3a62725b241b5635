package translate

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// maxAudioShortfall is how long before its video the audio of a segment may end.
const maxAudioShortfall = 250 * time.Millisecond

// FurtherTracks follows the tracks after a header's first, whose samples can have moof boxes of their own.
// Those fragments join the segment that is open, or else the next. Its exported fields must survive a restart.
type FurtherTracks struct {
	// Latest has the newest fragment of each track.
	Latest []remux.FragmentInfo `json:"latest,omitempty"`
	// Held has the fragments that wait for the next segment.
	Held []byte `json:"held,omitempty"`

	// current has the part of each track in the moof box in progress, and goesBack whether one precedes Latest.
	current  []remux.FragmentInfo
	goesBack bool
	// repeated has the fragments that have gone back, until the first track shows whether the encoder has restarted. repeatedLatest is their Latest.
	repeated       []byte
	repeatedLatest []remux.FragmentInfo
	// isInterleaved means that a moof box has had samples of the first track and another, so that no segment need wait.
	isInterleaved bool
	isLost        bool
}

// readFragment takes each moof box. hasMainSamples refers to the first track.
func (f *FurtherTracks) readFragment(header *remux.TrackHeader, moof []byte, hasMainSamples bool) error {
	if len(f.Latest) != len(header.FurtherTracks) {
		f.Latest = make([]remux.FragmentInfo, len(header.FurtherTracks))
	}
	f.current, f.goesBack = make([]remux.FragmentInfo, len(f.Latest)), false
	for index, track := range header.FurtherTracks {
		info, hasSamples, err := track.ReadFragment(moof)
		if err != nil {
			return err
		} else if hasSamples {
			f.current[index], f.isInterleaved = info, f.isInterleaved || hasMainSamples
			f.goesBack = f.goesBack || precedesEnd(info, f.Latest[index].Start+f.Latest[index].Duration)
		}
	}
	return nil
}

// precedesEnd reports whether a fragment overlaps those before it, which last until end.
func precedesEnd(info remux.FragmentInfo, end time.Duration) bool {
	return info.Start < end-min(cutTolerance, info.Duration/2)
}

// mergeCurrent returns latest with the tracks of the moof box in progress.
func (f *FurtherTracks) mergeCurrent(latest []remux.FragmentInfo) []remux.FragmentInfo {
	merged := slices.Clone(f.current)
	for index := range min(len(merged), len(latest)) {
		if merged[index].Duration == 0 {
			merged[index] = latest[index]
		}
	}
	return merged
}

// addFragment takes one without samples of the first track.
func (f *FurtherTracks) addFragment(fragment []byte) {
	switch {
	case len(f.Held)+len(f.repeated)+len(fragment) > maxSegmentLength/2:
		f.isLost = true
	case f.goesBack:
		f.repeated, f.repeatedLatest = append(f.repeated, fragment...), f.mergeCurrent(f.repeatedLatest)
	default:
		f.Held, f.Latest = append(f.Held, fragment...), f.mergeCurrent(f.Latest)
	}
}

// followMainFragment takes a fragment of the first track that is no repeat.
func (f *FurtherTracks) followMainFragment(isRestart bool) {
	if isRestart {
		f.discardHeld()
		f.Held, f.Latest = f.repeated, f.repeatedLatest
	}
	f.Latest, f.repeated, f.repeatedLatest = f.mergeCurrent(f.Latest), nil, nil
}

func (f *FurtherTracks) discardHeld() { f.isLost, f.Held = f.isLost || len(f.Held) > 0, nil }

// hasAudioUntil reports whether the next fragment of each audio track belongs after end.
func (f *FurtherTracks) hasAudioUntil(header *remux.TrackHeader, end time.Duration) bool {
	for index, latest := range f.Latest {
		if !f.isInterleaved && header.FurtherTracks[index].Handler == "soun" && latest.Start+latest.Duration+min(latest.Duration/2, maxAudioShortfall) < end {
			return false
		}
	}
	return true
}

// TakeLoss reports whether a fragment has been discarded since the last call, because none of the first track has followed it.
func (f *FurtherTracks) TakeLoss() (isLost bool) {
	isLost, f.isLost = f.isLost, false
	return isLost
}
