package workload

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// TracksChannel is the channel that FMP4WithTracks encodes.
const TracksChannel = "video-tracks"

// Languages are those of the audio tracks of TracksChannel.
var Languages = []string{"en", "es"}

// SubtitleLanguage is that of the subtitles of TracksChannel.
const SubtitleLanguage = "fr"

func computeSubtitleDigest(segment client.Segment) string {
	for _, track := range segment.Tracks {
		if track.Kind == client.TrackSubtitles && track.Data != nil {
			return computeDigest(track.Data)
		}
	}
	return ""
}

// computeSampleDigests hashes the samples of an fMP4 segment, which multiplexing must not change. A digest is
// empty for a track without samples, and holds the parser's error for a malformed segment.
func computeSampleDigests(data []byte) (videoDigest, audioDigest string) {
	var header fmp4.Init
	var fragments fmp4.Parts
	if err := cmp.Or(header.Unmarshal(bytes.NewReader(data)), fragments.Unmarshal(data)); err != nil {
		return err.Error(), err.Error()
	}
	hashSamples := func(isVideo bool) string {
		var payloads []byte
		for _, fragment := range fragments {
			for _, run := range fragment.Tracks {
				if slices.ContainsFunc(header.Tracks, func(track *fmp4.InitTrack) bool { return track.ID == run.ID && track.Codec.IsVideo() == isVideo }) {
					for _, sample := range run.Samples {
						payloads = append(payloads, sample.Payload...)
					}
				}
			}
		}
		if len(payloads) == 0 {
			return ""
		}
		return computeDigest(payloads)
	}
	return hashSamples(true), hashSamples(false)
}

// recordSamples adds a segment in its saved form to record.Record.SampleDigests, and returns its digest.
func (w *Workload) recordSamples(data []byte) string {
	videoDigest, audioDigest := computeSampleDigests(data)
	digest := computeDigest(data)
	sampleDigests := map[string]string{digest: cmp.Or(videoDigest, audioDigest)}
	if videoDigest == "" {
		for length, suffixDigest := range computeSuffixDigests(data) {
			sampleDigests[record.FormatSuffixKey(digest, length)] = suffixDigest
		}
	}
	w.recorder.Update(func(run *record.Record) {
		if run.SampleDigests == nil {
			run.SampleDigests = map[string]string{}
		}
		for key, sampleDigest := range sampleDigests {
			// An error message must not become the expected value.
			if len(sampleDigest) == len(digest) {
				run.SampleDigests[key] = sampleDigest
			}
		}
	})
	return digest
}

// computeSuffixDigests maps the number of bytes after each fragment of an audio segment to the digest of their samples.
func computeSuffixDigests(data []byte) map[int]string {
	const headerLength = 8
	digests, initSection := map[int]string{}, []byte(nil)
	for rest := data; len(rest) >= headerLength; {
		size, boxType := int(binary.BigEndian.Uint32(rest)), string(rest[4:headerLength])
		if size < headerLength || size >= len(rest) {
			break
		}
		switch rest = rest[size:]; boxType {
		case "moov":
			initSection = data[:len(data)-len(rest)]
		case "mdat":
			_, digests[len(rest)] = computeSampleDigests(slices.Concat(initSection, rest))
		}
	}
	return digests
}

// computeTrackDigests returns record.Event.Digest and AudioDigest.
func (w *Workload) computeTrackDigests(viewer Viewer, segment client.Segment) (videoDigest, audioDigest string) {
	if viewer.MultiplexesAudio {
		return computeSampleDigests(segment.Data)
	}
	for _, track := range segment.Tracks {
		if track.Kind == client.TrackAudio && track.Data != nil {
			audioDigest = w.recordSamples(track.Data)
		}
	}
	return w.recordSamples(segment.Data), audioDigest
}
