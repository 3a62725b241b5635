package remux

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/mediatest"
)

// checkKeyframes requires that the extracted frame of each segment decodes to that segment's first picture, at its time.
func checkKeyframes(t *testing.T, source mediatest.Track, inputArguments string) {
	t.Helper()
	for index, body := range source.Bodies {
		frame := testutil.RequireValue(ExtractKeyframe(source.Container, source.InitSection, body))
		expected := mediatest.DecodeFrames(t, "v", inputArguments, source.InitSection, body)[0]
		// One frame is too little for ffmpeg to estimate the frame rate of MPEG-TS without a warning.
		actual := mediatest.DecodeFrames(t, "v", "-v error "+inputArguments, source.InitSection, frame)
		if len(actual) != 1 || actual[0].Checksum != expected.Checksum || actual[0].Start != expected.Start || len(frame) > len(body)/3 {
			t.Errorf("segment %d of %d bytes: got %+v in %d bytes, expected %+v", index, len(body), actual, len(frame), expected)
		}
	}
}

func TestExtractedKeyframeIsTheFirstPicture(t *testing.T) {
	for name, arguments := range map[string]string{"H.264": x264Output, "H.265": x265Output + ":open-gop=0"} {
		for _, container := range segmentContainers {
			t.Run(name+"/"+container.GetName(), func(t *testing.T) {
				t.Parallel()
				checkKeyframes(t, mediatest.EncodeTrack(t, container, pictureInput+toneInput+arguments+" -c:a aac"), "")
			})
		}
	}
	for _, scheme := range []string{"cenc", "cbcs"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			tracks := mediatest.PackageTracks(t, pictureInput+x264Output, "", "--clear_lead 0 --protection_scheme "+scheme, "m4s:in=media.mp4,stream=video")
			checkKeyframes(t, tracks[0], "-decryption_key "+mediatest.Key)
		})
	}
}

func TestSegmentWithoutVideoHasNoKeyframe(t *testing.T) {
	for _, container := range segmentContainers {
		initSection, body := encodeSample(t, container, 0)
		if frame, err := ExtractKeyframe(container, initSection, body); err == nil {
			t.Errorf("%s audio has a keyframe of %d bytes", container.GetName(), len(frame))
		}
	}
}
