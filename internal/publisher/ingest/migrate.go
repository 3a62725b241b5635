package ingest

import (
	"cmp"
	"errors"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
)

// migrateLadder makes an alternate track of the audio that a variant named before version 3 of the state.
func migrateLadder(stored ladder) ladder {
	for index := range stored.Variants {
		listed := &stored.Variants[index]
		if listed.AudioTrack == "" {
			continue
		}
		listed.AudioGroup = cmp.Or(listed.AudioGroup, listed.AudioTrack)
		position := slices.IndexFunc(stored.Alternates, func(a alternate) bool { return a.Kind == media.TrackAudio && a.Group == listed.AudioGroup })
		if position < 0 {
			position = len(stored.Alternates)
			stored.Alternates = append(stored.Alternates, alternate{Track: media.Track{Group: listed.AudioGroup, Name: media.TrackAudio.String(), IsDefault: true}})
		}
		stored.Alternates[position].Path, stored.Alternates[position].IsEmbedded, listed.AudioTrack = listed.AudioTrack, false, ""
	}
	return stored
}

// embedAudio multiplexes each rendition with its only audio track, as a client does. A stream that began
// so before version 3 of the state stays so until it ends, because its HLS players know no audio playlist.
// After an error the Submission is unchanged, and still has its audio as a track.
func (c *channel) embedAudio(next output) error {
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
		merged, header, mergeErr := c.unpackers[index].UnpackSegment(bundle.Media{Data: data, Container: submission.Container, Length: len(data), InitLength: saved.InitLength})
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
