package remux

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
)

// WebVTTTimeScale is that of the track that EncodeWebVTTInitSection describes.
const WebVTTTimeScale = 1000

// maxCueBoundaryCount bounds the samples of one fragment, each of which can repeat every cue.
const maxCueBoundaryCount = 64

// EncodeWebVTTInitSection returns the initialization section for EncodeWebVTTFragment.
func EncodeWebVTTInitSection() []byte {
	section := mp4.CreateEmptyInit()
	var buffer bytes.Buffer
	// Neither call can fail for these arguments.
	_ = section.AddEmptyTrack(WebVTTTimeScale, "text", "und").SetWvttDescriptor("WEBVTT")
	_ = section.Encode(&buffer)
	return buffer.Bytes()
}

// EncodeWebVTTFragment returns the cues of a WebVTT file between the timestamps start and end, as an fMP4 fragment (ISO/IEC 14496-30).
// It begins earlier if the file has a late cue, which ends before start.
func EncodeWebVTTFragment(body []byte, start, end time.Duration) []byte {
	cues := ParseWebVTT(body, start).Cues
	firstTime := start
	for _, cue := range cues {
		if cue.End <= start {
			firstTime = max(0, min(firstTime, cue.Start))
		}
	}
	toTicks := func(value time.Duration) int64 {
		return convertToTicks(min(max(value, firstTime), end), WebVTTTimeScale)
	}
	boundaries := []int64{toTicks(firstTime), toTicks(end)}
	for _, cue := range cues[:min(len(cues), maxCueBoundaryCount/2)] {
		boundaries = append(boundaries, toTicks(cue.Start), toTicks(cue.End))
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	fragment, _ := mp4.CreateFragment(1, 1) // It returns no error.
	for index, sampleStart := range boundaries[:len(boundaries)-1] {
		var payload []byte
		for _, cue := range cues {
			if toTicks(cue.Start) < boundaries[index+1] && toTicks(cue.End) > sampleStart {
				payload = append(payload, encodeCueBox(cue)...)
			}
		}
		if payload == nil {
			payload = encodeBox("vtte")
		}
		header := mp4.NewSample(mp4.SyncSampleFlags, uint32(boundaries[index+1]-sampleStart), uint32(len(payload)), 0)
		fragment.AddFullSample(mp4.FullSample{Sample: header, DecodeTime: uint64(sampleStart), Data: payload})
	}
	var buffer bytes.Buffer
	_ = fragment.Encode(&buffer) // A bytes.Buffer cannot fail.
	return buffer.Bytes()
}

func encodeCueBox(cue Cue) []byte {
	settings, text, _ := strings.Cut(cue.Payload[cueTiming.FindStringIndex(cue.Payload)[1]:], "\n")
	var boxes []byte
	if settings = strings.TrimSpace(settings); settings != "" {
		boxes = encodeBox("sttg", []byte(settings))
	}
	return encodeBox("vttc", boxes, encodeBox("payl", []byte(strings.TrimRight(text, "\n"))))
}
