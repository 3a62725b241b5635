package gateway

import (
	"bytes"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// maxRepeatedCueCount bounds the cues that a cueRepeater holds. The oldest are dropped.
const maxRepeatedCueCount = 32

// cueRepeater adds each WebVTT cue that outlasts a segment to the following files, until a live player has passed its end.
// Before it appends a file, Shaka Player removes every cue that began before the playlist's start, even one that is showing.
type cueRepeater struct {
	// header is that of the last file with cues. Under another timestamp map, a cue's times would round differently, and it would show twice.
	header []byte
	cues   []repeatedCue
	// nextSequence and discontinuity identify the segment that continues the previous one.
	nextSequence  uint64
	discontinuity uint32
}

type repeatedCue struct {
	payload string
	// remainingDuration is the duration of the further files that get the cue.
	remainingDuration time.Duration
}

// repeatCues replaces the Data and Files of segment's selected subtitles.
func (r *cueRepeater) repeatCues(segment *client.Segment) {
	if segment.Sequence != r.nextSequence || segment.Discontinuity != r.discontinuity {
		r.cues = nil
	}
	r.nextSequence, r.discontinuity, segment.Tracks = segment.Sequence+1, segment.Discontinuity, slices.Clone(segment.Tracks)
	for trackIndex, track := range segment.Tracks {
		if !track.IsSelected || track.Container != client.ContainerWebVTT {
			continue
		}
		var data []byte
		files := slices.Clone(track.Files)
		for index, file := range files {
			body := track.Data[file.Offset:][:file.Length]
			if len(file.Keys) == 0 && (len(body) == 0 || remux.IsWebVTT(body)) {
				body = r.extendFile(body, file.Duration, segment.Duration)
			}
			files[index].Offset, files[index].Length, data = len(data), len(body), append(data, body...)
		}
		segment.Tracks[trackIndex].Data, segment.Tracks[trackIndex].Files = data, files
	}
}

// extendFile returns body with the earlier long cues that it lacks, and records its own.
func (r *cueRepeater) extendFile(body []byte, fileDuration, segmentDuration time.Duration) []byte {
	text := remux.ParseWebVTT(body, 0)
	if len(text.Cues) > 0 && !bytes.Equal(text.Header, r.header) {
		r.header, r.cues = text.Header, nil
	}
	var repeated, own []byte
	for index, cue := range r.cues {
		if !slices.ContainsFunc(text.Cues, func(listed remux.Cue) bool { return listed.Payload == cue.payload }) {
			repeated = append(repeated, cue.payload...)
		}
		r.cues[index].remainingDuration -= fileDuration
	}
	r.cues = slices.DeleteFunc(r.cues, func(cue repeatedCue) bool { return cue.remainingDuration <= 0 })
	for _, cue := range text.Cues {
		own = append(own, cue.Payload...)
		if duration := cue.End - cue.Start; duration > segmentDuration && !slices.ContainsFunc(r.cues, func(held repeatedCue) bool { return held.payload == cue.Payload }) {
			r.cues = append(r.cues[max(0, len(r.cues)+1-maxRepeatedCueCount):], repeatedCue{cue.Payload, duration + localhls.LiveListedCount*segmentDuration})
		}
	}
	if len(repeated) == 0 {
		return body
	}
	return slices.Concat(r.header, repeated, own)
}
