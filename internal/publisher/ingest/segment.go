package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// parsedSegment is an upload with its media. Either text or the part's clip is set.
type parsedSegment struct {
	trackSegment
	part trackPart
	text *remux.Text
	// isLate means that later segments of its track have passed it.
	isLate bool
	// isSparse is the result of that function for the encoder's media.
	isSparse bool
}

// parseSegment reads segment. Timestamps that wrap get the value nearest to expectedStart.
func parseSegment(segment trackSegment, expectedStart time.Duration) (*parsedSegment, error) {
	parsed := &parsedSegment{trackSegment: segment, part: trackPart{
		track: segment.track, source: &segment.upload, receipt: segment.receipt, digest: segment.digest, uploadLength: len(segment.body),
		sequence: segment.listing.sequence,
	}}
	var clip *remux.Clip
	var err error
	kind := classifyFile(segment.upload)
	if segment.listing.isOpaque {
		kind = kindCiphertext
	}
	switch kind {
	case kindCiphertext:
		clip, err = newOpaqueClip(segment)
	case kindWebVTT:
		parsed.text = remux.ParseWebVTT(segment.body, expectedStart)
	case kindPackedAudio:
		clip, err = remux.ParsePackedAudio(segment.body, expectedStart)
	case kindSelfInitializing:
		clip, err = remux.ParseFMP4(remux.CutInitSection(segment.body))
	case kindFMP4:
		if parsed.text, err = remux.ParseFMP4Text(segment.initSection, segment.body); parsed.text == nil && err == nil {
			clip, err = remux.ParseFMP4(segment.initSection, segment.body)
		}
	default:
		clip, err = remux.ParseMPEGTS(segment.body, expectedStart)
	}
	if err != nil || clip == nil {
		return parsed, err
	}
	clip = withoutGuessedHole(clip)
	parsed.isSparse = isSparse(clip)
	// Gaps would cover the rest of a longer duration, for which the next fMP4 segment can have the timestamps.
	isOverlong := clip.Container == media.ContainerFMP4 && clip.HasVideo() && clip.GetDuration() > 0 && segment.listing.usualDuration > 0 &&
		segment.listing.duration > getMaxDuration(max(segment.listing.usualDuration, clip.GetDuration()))
	if isOverlong {
		parsed.part.omittedDuration = min(segment.listing.duration-clip.GetDuration(), maxOutage)
	} else if isListedDurationBetter(segment.listing.duration, clip.GetDuration()) {
		clip = clip.WithDuration(segment.listing.duration)
	}
	if duration := clip.GetDuration(); duration <= 0 || duration > maxOutage {
		return nil, fmt.Errorf("segment duration must be positive and at most %v, got %v", maxOutage, duration)
	}
	part := &parsed.part
	*part = part.withClip(clip)
	part.segmentTags, part.bitrate = segment.listing.segmentTags, int64(float64(8*len(segment.body))/part.duration.Seconds())
	part.uploadInterval = min(part.duration, cmp.Or(part.usualDuration, part.duration))
	return parsed, nil
}

// getListedSpan returns the segment's times by its playlistClock.
func (s *trackSegment) getListedSpan() span {
	start := s.listing.start + s.clock.offset
	return span{start, start + s.listing.duration}
}

// setTimeSource gives clear audio or video the times of its playlist if isListed, and else its timestamps.
// Only the former are comparable with the times of opaque tracks.
func (s *parsedSegment) setTimeSource(isListed bool) {
	if s.text != nil || s.listing.isOpaque {
		return
	}
	s.part = s.part.withClip(s.part.clip)
	if s.part.isOpaque = isListed && s.listing.duration > 0; s.part.isOpaque {
		s.part.start = s.getListedSpan().start
	}
}

func newOpaqueClip(segment trackSegment) (*remux.Clip, error) {
	if !segment.listing.isOpaque {
		return nil, errors.New("segment must be MPEG-TS, fMP4, packed audio or WebVTT, unless its playlist has an AES-128 key")
	}
	container := cmp.Or(opaqueContainers[getExtension(segment.upload)], media.ContainerMPEGTS)
	if segment.initSection != nil {
		container = media.ContainerFMP4
	}
	return remux.NewOpaqueClip(container, segment.initSection, segment.body, container <= media.ContainerFMP4 && !segment.hasNoVideo, segment.getListedSpan().start, segment.listing.duration), nil
}

// isListedDurationBetter reports whether a playlist knows how long the last frame
// is shown, which the segment cannot. Some playlists round to whole seconds.
func isListedDurationBetter(listed, measured time.Duration) bool {
	tolerance := 50 * time.Millisecond
	if listed%time.Second == 0 {
		tolerance = time.Second / 2
	}
	return listed > 0 && listed <= maxOutage && (measured <= 0 || (listed-measured).Abs() > tolerance)
}
