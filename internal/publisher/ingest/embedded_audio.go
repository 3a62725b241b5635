package ingest

import (
	"errors"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
)

// embedAudio multiplexes each rendition with its only audio track, as a client does. A stream that began
// so before version 3 of the state stays so until it ends, because its HLS players know no audio playlist.
// After an error the Submission is unchanged, and still has its audio as a track.
func (s *encoderSession) embedAudio(next output) error {
	submission, renditionCount := next.submission, len(next.submission.Renditions)
	if !next.isLate {
		next.slot.tracks, next.slot.trackSegments = slices.Clone(submission.Tracks), slices.Clone(submission.Segments[renditionCount:])
	}
	var groups []string
	for _, track := range submission.Tracks {
		if track.Kind == media.TrackAudio {
			groups = append(groups, track.Group)
		}
	}
	if slices.Sort(groups); submission.IsEncrypted || len(slices.Compact(groups)) < len(groups) {
		return nil
	}
	entry := media.Entry{Container: submission.Container, Renditions: slices.Clone(submission.Renditions), Program: media.Program{Tracks: next.slot.tracks}}
	segments := slices.Concat(submission.Segments[:renditionCount], next.slot.trackSegments)
	for index, segment := range segments {
		entry.GetSegment(index).Length = len(segment)
	}
	renditions, mergedSegments := slices.Clone(submission.Renditions), slices.Clone(submission.Segments)
	for index, saved := range entry.Renditions {
		if saved.IsGap() {
			continue
		}
		data, _, buildErr := bundle.Build(&entry, index, "", func(index int) ([]byte, error) { return segments[index], nil })
		merged, header, mergeErr := s.unpackers[index].UnpackSegment(bundle.Media{Data: data, Container: submission.Container, Length: len(data), InitLength: saved.InitLength})
		if err := errors.Join(buildErr, mergeErr); err != nil {
			return err
		}
		if merged.IsMultiplexed {
			audio := header.Tracks[slices.IndexFunc(header.Tracks, func(track bundle.Track) bool { return track.IsSelected })]
			mergedSegments[index], renditions[index].InitLength, renditions[index].Codecs = merged.Data, merged.InitLength, saved.Codecs+","+audio.Codecs
		}
	}
	submission.Renditions, submission.Segments = renditions, mergedSegments
	for index := range submission.Tracks {
		if track := &submission.Tracks[index]; track.Kind == media.TrackAudio {
			track.IsEmbedded, track.IsDeferred, track.Files, track.Container, submission.Segments[renditionCount+index] = true, false, nil, submission.Container, nil
		}
	}
	return nil
}
